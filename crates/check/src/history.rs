//! What the clients sent and got back: one JSON value a line, all times on one monotonic clock.
//!
//! Answers are kept as they arrived, so that everything is judged afterwards.
//!
//! The workload makes every value name its writer. Update number `id` creates a delegation of its
//! own, its *receipt*, which nothing changes again. In the same message it may replace or delete
//! one of a few *hot* delegations, whose NS, DS and glue then each hold `id`.

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

/// Microseconds since the recording began.
pub type Micros = i64;

/// One second.
pub const SECOND: Micros = 1_000_000;

/// Each founding after a rescue adds this to its sites' numbers: 101 is the first successor's site 1.
pub const FOUNDING: u8 = 100;

/// The first line of a history.
#[derive(Clone, Serialize, Deserialize)]
pub struct Header {
    /// The wall clock at time 0, which places faults and signatures.
    pub unix_us: i64,
    /// The zone's name.
    pub origin: String,
    /// The zone's key, as `cluster.json` gives it.
    pub dnskey: String,
    /// Other keys than that may sign the zone.
    #[serde(default)]
    pub other_keys: bool,
    /// Starts each name that this recording made, so that recordings can share a zone.
    pub tag: String,
    /// Who was asked.
    pub servers: Vec<Server>,
}

/// Someone who answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Server {
    /// The replica of this site.
    Replica(u8),
    /// A guard in `fresh` mode.
    Guard(u8),
    /// Of this site, the mirror with this number. It is held to all that its site's answers promise.
    Mirror(u8, u8),
}

/// What an update does besides creating its receipt.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Nothing, so there is no ground to refuse it.
    Nothing,
    /// Creates or replaces a hot delegation.
    Write(u16, Prerequisite),
    /// Deletes a hot delegation.
    Delete(u16),
}

/// What a write expects to find.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Prerequisite {
    /// Anything.
    None,
    /// No such name.
    Free,
    /// What this update wrote.
    Value(u64),
}

/// One signed message, and every time that it was sent.
#[derive(Clone, Serialize, Deserialize)]
pub struct Update {
    /// Its number.
    pub id: u64,
    /// Which key signed it.
    pub registrar: usize,
    /// What it does to a hot name.
    pub change: Change,
    /// Whether it went over TCP.
    #[serde(default)]
    pub tcp: bool,
    /// Just before it first left.
    pub sent_us: Micros,
    /// In no order.
    pub attempts: Vec<Attempt>,
}

/// An update's trip to one replica.
#[derive(Clone, Serialize, Deserialize)]
pub struct Attempt {
    /// The replica.
    pub site: u8,
    /// Just before it left.
    pub sent_us: Micros,
    /// Just after the reply came, or the client stopped waiting.
    pub ended_us: Micros,
    /// The reply's code. "Signature expired" settles nothing, and is written as SERVFAIL.
    pub rcode: Option<u8>,
}

/// How a delegation is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Form {
    /// Its NS.
    Referral,
    /// An address below it.
    Below,
    /// Its DS.
    Ds,
}

/// What is asked.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// The zone's SOA.
    Soa,
    /// The TXT at `_seal`.
    Seal,
    /// The proof of the zone's SOA. Only replicas are asked.
    Proof,
    /// The zone's DNSKEY.
    Key,
    /// A hot delegation.
    Hot(u16, Form),
    /// An update's receipt, whether or not there is such an update.
    Receipt(u64, Form),
    /// A delegation like a hot one, which only a scene's commands change.
    Staged(u16, Form),
    /// A name that never exists, without EDNS, so that its denial cannot be marked.
    Plain,
}

/// One question, put to all servers at once.
#[derive(Clone, Serialize, Deserialize)]
pub struct Round {
    /// The question.
    pub question: Question,
    /// Whether it asked for the serial too (RFC 9660).
    pub zone_version: bool,
    /// Whether it is part of the audit, which reads everything back after the load has ended.
    pub audit: bool,
    /// Just before the first copy left.
    pub sent_us: Micros,
    /// The different replies.
    pub replies: Vec<Reply>,
    /// How much of the wait for each server's reply was the recorder's own: the question had not
    /// left, or the kernel had the reply. Older histories lack it.
    #[serde(default)]
    pub own_us: Vec<(Server, Micros)>,
}

/// A message, and everyone who gave exactly that.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reply {
    /// As it arrived.
    #[serde(with = "hex")]
    pub message: Vec<u8>,
    /// Who, and just after it was read.
    pub from: Vec<(Server, Micros)>,
}

/// A time when the recorder itself was held up, and so may have seen replies late.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lag {
    /// When it should have run.
    pub due_us: Micros,
    /// How much later it did.
    pub late_us: Micros,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Line {
    Header(Header),
    Update(Update),
    Round(Round),
    Lag(Lag),
    End { load_ended_us: Micros },
}

/// A whole recording.
#[derive(Clone)]
pub struct History {
    /// Its first line.
    pub header: Header,
    /// In no order.
    pub updates: Vec<Update>,
    /// In no order.
    pub rounds: Vec<Round>,
    /// In the order of time.
    pub lags: Vec<Lag>,
    /// When the steady load ended.
    pub load_ended_us: Micros,
}

impl History {
    /// Reads a recording that ran to its end. A shorter one lacks updates that took effect.
    pub fn read(file: &Path) -> Result<Self> {
        let name = file.display();
        let reader = BufReader::new(File::open(file).with_context(|| format!("reading {name}"))?);
        let (mut header, mut updates, mut rounds, mut lags) = (None, vec![], vec![], vec![]);
        for (number, line) in (1..).zip(reader.lines()) {
            match serde_json::from_str(&line?).with_context(|| format!("{name}:{number}"))? {
                Line::Header(first) => header = Some(first),
                Line::Update(update) => updates.push(update),
                Line::Round(round) => rounds.push(round),
                Line::Lag(lag) => lags.push(lag),
                Line::End { load_ended_us } => {
                    let header = header.with_context(|| format!("{name} has no header"))?;
                    return Ok(Self { header, updates, rounds, lags, load_ended_us });
                }
            }
        }
        bail!("{name} is cut short: end `record` with SIGINT or SIGTERM, and let it finish")
    }
}

impl Header {
    /// The numbers of the first cluster's sites.
    pub fn sites(&self) -> impl Iterator<Item = u8> {
        self.servers.iter().filter_map(|server| match server {
            Server::Replica(site) => (*site < FOUNDING).then_some(*site),
            _ => None,
        })
    }

    /// How many replicas must say the same: three of seven.
    pub fn quorum(&self) -> usize {
        crate::cluster::tolerated(self.sites().count()) + 1
    }
}

impl Question {
    /// Whether this server is asked it. With other keys the seal is in class CH, which guards refuse.
    pub fn is_for(self, server: Server, other_keys: bool) -> bool {
        match self {
            Self::Proof => matches!(server, Server::Replica(_)),
            Self::Seal => !other_keys || server.site().is_some(),
            _ => true,
        }
    }
}

impl Change {
    /// The hot name that it touches.
    pub fn hot(self) -> Option<u16> {
        match self {
            Self::Nothing => None,
            Self::Write(hot, _) | Self::Delete(hot) => Some(hot),
        }
    }
}

impl Update {
    /// When `quorum` different replicas had given this code.
    pub fn agreed_us(&self, rcode: u8, quorum: usize) -> Option<Micros> {
        let with_code = self.attempts.iter().filter(|attempt| attempt.rcode == Some(rcode));
        let mut replies: Vec<_> = with_code.map(|it| (it.site, it.ended_us)).collect();
        replies.sort_unstable();
        replies.dedup_by_key(|(site, _)| *site);
        replies.sort_unstable_by_key(|(_, time)| *time);
        replies.get(quorum - 1).map(|(_, time)| *time)
    }

    /// When it was refused for good, and with which code.
    pub fn refused_us(&self, quorum: usize) -> Option<(Micros, u8)> {
        let codes = (1..16).filter(|&rcode| rcode != crate::dns::SERVFAIL);
        codes.filter_map(|rcode| Some((self.agreed_us(rcode, quorum)?, rcode))).min()
    }
}

impl Server {
    /// The site for which it speaks.
    pub fn site(self) -> Option<u8> {
        match self {
            Self::Replica(site) | Self::Mirror(site, _) => Some(site),
            Self::Guard(_) => None,
        }
    }
}

impl fmt::Display for Server {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Replica(site) => write!(out, "replica {site}"),
            Self::Guard(number) => write!(out, "guard {number}"),
            Self::Mirror(site, number) => write!(out, "mirror {number} of site {site}"),
        }
    }
}

/// The wall clock.
pub(crate) fn unix_us() -> i64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
}
