//! Response rate limiting: a forged source address gets only so many replies a second.
//!
//! Each pair of a network and a class of reply counts in one slot of a fixed table. Pairs that
//! meet in a slot share its allowance, so a flood from other addresses can never reset a count.
//! All threads share the table, because a forger chooses the port, and with it the thread.

use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use domain::base::Header;
use domain::base::iana::Opcode;

use crate::counts::{self, Event};
use crate::settings::RateLimit;

/// 512 KB, which stays in the processor's cache.
const SLOT_BITS: u32 = 16;

pub enum Fate {
    Send,
    /// An empty, truncated reply tells a real client to come back over TCP, or with its cookie.
    Slip,
    Drop,
}

enum Class {
    Answer,
    Referral,
    NoData,
    NoName,
    Error,
    /// Apart from errors, so that a forger's junk cannot use up a registrar's acknowledgments.
    Saved,
}

pub struct Limiter {
    settings: RateLimit,
    /// The second in the upper half, and its count of replies in the lower.
    slots: Box<[AtomicU64]>,
    /// Secret and odd, so that nobody can aim for a slot.
    multiplier: u64,
}

impl Limiter {
    pub fn new(settings: RateLimit) -> Limiter {
        let slots = (0..1 << SLOT_BITS).map(|_| AtomicU64::new(0)).collect();
        Limiter { settings, slots, multiplier: rand::random::<u64>() | 1 }
    }

    #[inline]
    pub fn judge(&self, client: IpAddr, reply: &[u8], now: Duration) -> Fate {
        let RateLimit { per_second, slip, ref exempt } = self.settings;
        if per_second == 0 || exempt.iter().any(|network| network.contains(&client)) {
            return Fate::Send;
        }
        let key = network(client) | class(reply) as u64;
        let slot = &self.slots[(key.wrapping_mul(self.multiplier) >> (64 - SLOT_BITS)) as usize];
        let second = now.as_secs() << 32;
        if slot.load(Relaxed) < second {
            slot.fetch_max(second, Relaxed);
        }
        match (slot.fetch_add(1, Relaxed) as u32).checked_sub(per_second) {
            None => Fate::Send,
            Some(excess) if excess.checked_rem(slip) == Some(0) => {
                counts::event(Event::Slipped);
                Fate::Slip
            }
            Some(_) => {
                counts::event(Event::Dropped);
                Fate::Drop
            }
        }
    }
}

/// A /24 or a /56, with the lowest bits left free for the class.
fn network(client: IpAddr) -> u64 {
    match client {
        IpAddr::V4(address) => u64::from(address.to_bits() & !0xff) | 0x80,
        IpAddr::V6(address) => (address.to_bits() >> 64) as u64 & !0xff,
    }
}

fn class(reply: &[u8]) -> Class {
    let (is_authoritative, has_answer) = (reply[2] & 0x04 != 0, reply[6..8] != [0, 0]);
    match reply[3] & 0xf {
        0 if Header::for_message_slice(reply).opcode() == Opcode::UPDATE => Class::Saved,
        0 if has_answer => Class::Answer,
        0 if is_authoritative => Class::NoData,
        0 => Class::Referral,
        3 => Class::NoName,
        _ => Class::Error,
    }
}
