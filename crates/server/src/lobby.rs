//! Updates whose signatures have not been checked, and whose turn it is.
//!
//! Forgeries can be sent faster than they can be checked. So senders take turns, and every second
//! turn is for the *familiar* addresses: those that are listed, or from which an update has been
//! saved. Inventing addresses then takes turns only from strangers.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::settings::Networks;

/// Familiar senders and strangers may each have this much waiting, however it is shared among them:
/// some 7,000 small updates. Then only modest senders get in, up to twice as much.
const ROOM_BYTES: usize = 8 << 20;
/// With its new update. A thousand networks that each have this much leave room for others.
const MODEST_BYTES: usize = 7 << 10;
const MAX_FAMILIAR: usize = 4_096;

pub struct Lobby<T> {
    /// Strangers, and then the familiar.
    sides: [Side<T>; 2],
    turn: usize,
    listed: Networks,
    familiar: HashSet<IpAddr>,
    /// The same, the oldest first.
    met: VecDeque<IpAddr>,
}

struct Side<T> {
    lines: HashMap<IpAddr, Line<T>>,
    /// Each sender that has a line, once.
    turns: VecDeque<IpAddr>,
    bytes: usize,
}

struct Line<T> {
    waiting: VecDeque<(usize, T)>,
    bytes: usize,
}

impl<T> Lobby<T> {
    pub fn new(listed: Networks) -> Self {
        let side = |()| Side { lines: HashMap::new(), turns: VecDeque::new(), bytes: 0 };
        Self {
            sides: [(); 2].map(side),
            turn: 0,
            listed,
            familiar: HashSet::new(),
            met: VecDeque::new(),
        }
    }

    /// Of all that waits.
    pub fn bytes(&self) -> usize {
        self.sides.iter().map(|side| side.bytes).sum()
    }

    /// False if the sender has had its share.
    pub fn enter(&mut self, from: IpAddr, bytes: usize, update: T) -> bool {
        let (side, sender) = match self.familiar.contains(&from) || self.listed.contains(from) {
            true => (&mut self.sides[1], from),
            false => (&mut self.sides[0], network(from)),
        };
        let is_modest =
            side.lines.get(&sender).map_or(0, |line| line.bytes) + bytes <= MODEST_BYTES;
        if side.bytes >= if is_modest { 2 * ROOM_BYTES } else { ROOM_BYTES } {
            return false;
        }
        let line = side.lines.entry(sender).or_insert_with(|| {
            side.turns.push_back(sender);
            Line { waiting: VecDeque::new(), bytes: 0 }
        });
        line.waiting.push_back((bytes, update));
        line.bytes += bytes;
        side.bytes += bytes;
        true
    }

    /// A sender's updates come in their order, except just as it becomes familiar.
    pub fn call(&mut self) -> Option<T> {
        self.turn ^= 1;
        self.sides[self.turn].call().or_else(|| self.sides[self.turn ^ 1].call())
    }

    /// An update from there has been saved.
    pub fn befriend(&mut self, address: IpAddr) {
        if self.familiar.insert(address) {
            self.met.push_back(address);
        }
        if self.met.len() > MAX_FAMILIAR {
            self.met.pop_front().map(|oldest| self.familiar.remove(&oldest));
        }
    }
}

impl<T> Side<T> {
    fn call(&mut self) -> Option<T> {
        let sender = self.turns.pop_front()?;
        let line = self.lines.get_mut(&sender)?;
        let (bytes, update) = line.waiting.pop_front()?;
        line.bytes -= bytes;
        self.bytes -= bytes;
        match line.waiting.is_empty() {
            true => drop(self.lines.remove(&sender)),
            false => self.turns.push_back(sender),
        }
        Some(update)
    }
}

/// What one stranger can be taken to hold: a /24 or a /48.
fn network(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(v4) => Ipv4Addr::from_bits(v4.to_bits() >> 8 << 8).into(),
        IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() >> 80 << 80).into(),
    }
}
