//! What resolvers ask a top-level zone: 60% for a referral, 30% for a fresh name that does not
//! exist, 8% for a DS, and 1% each for the SOA and the DNSKEY. Nine in ten set DO.

use crate::zone::{self, Dice, Zone};
use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::Rtype;
use rand::RngExt;
use std::io;

/// Of the questions about a delegation, the share that goes to names in the midst of an update.
const CHANGING_SHARE: f64 = 0.03;
/// Those are drawn from this many updates, by Zipf's law, the one due last first.
const CHANGING_UPDATES: u32 = 1_000;
const HOSTS: [&str; 5] = ["", "", "www.", "www.", "mail."];

/// One query, small enough to remember by the million.
#[derive(Clone, Copy, Debug)]
pub struct Question {
    /// Empty, or labels below the subject, each with its dot.
    pub host: &'static str,
    /// The name, or its end.
    pub subject: Subject,
    /// The type asked for.
    pub rtype: Rtype,
    /// The DO flag.
    pub dnssec: bool,
}

/// What a question is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// The origin.
    Apex,
    /// The name with this index, delegated or not.
    Name(u32),
    /// A name that never exists, made from this number.
    Absent(u64),
}

impl Question {
    /// Asks about the subject itself, with DO.
    pub fn new(subject: Subject, rtype: Rtype) -> Self {
        Self { host: "", subject, rtype, dnssec: true }
    }

    /// Draws the next question, and says whether it aims at a name that is being updated.
    /// `updated` has the names of the planned updates whose time has come, in their order.
    pub fn draw(zone: &Zone, updated: &[u32], dice: &mut Dice) -> (Self, bool) {
        const TYPES: [Rtype; 6] = [Rtype::A, Rtype::A, Rtype::A, Rtype::AAAA, Rtype::NS, Rtype::MX];
        let (updates_due, mut changing) = (updated.len() as u32, false);
        let mut name = |dice: &mut Dice| {
            changing = updates_due > 0 && dice.random_bool(CHANGING_SHARE);
            if !changing {
                return Subject::Name(zone::zipf(dice, zone.size));
            }
            let back = zone::zipf(dice, updates_due.min(CHANGING_UPDATES));
            Subject::Name(updated[(updates_due - 1 - back) as usize])
        };
        let (host, subject, rtype) = match dice.random_range(0..100_u32) {
            0 => ("", Subject::Apex, Rtype::SOA),
            1 => ("", Subject::Apex, Rtype::DNSKEY),
            2..10 => ("", name(dice), Rtype::DS),
            10..40 => ("", Subject::Absent(dice.random()), Rtype::A),
            kind => (HOSTS[kind as usize % 5], name(dice), TYPES[kind as usize % 6]),
        };
        (Self { host, subject, rtype, dnssec: dice.random_bool(0.9) }, changing)
    }

    /// Appends the name asked for.
    pub fn push_name(&self, out: &mut String, zone: &Zone) {
        out.push_str(self.host);
        match self.subject {
            Subject::Apex => out.push_str(&zone.origin),
            Subject::Name(index) => zone.push_name(out, index),
            Subject::Absent(random) => zone.push_absent_name(out, random),
        }
    }

    /// The name asked for.
    pub fn name(&self, zone: &Zone) -> String {
        let mut name = String::new();
        self.push_name(&mut name, zone);
        name
    }
}

/// For a question that was drawn, between two processes of one run.
impl BorshSerialize for Question {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let host = HOSTS.iter().position(|host| *host == self.host);
        let host = host.ok_or(io::ErrorKind::InvalidInput)? as u8;
        (host, self.subject, self.rtype.to_int(), self.dnssec).serialize(writer)
    }
}

impl BorshDeserialize for Question {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (host, subject, rtype, dnssec) = <(u8, _, _, _)>::deserialize_reader(reader)?;
        let host = HOSTS.get(usize::from(host)).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { host, subject, rtype: Rtype::from_int(rtype), dnssec })
    }
}
