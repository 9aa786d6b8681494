//! Response rate limiting: a forged source address gets only so many replies a second.
//!
//! Each pair of a network and a class of reply counts in one slot of a fixed table. Pairs that
//! meet in a slot share its allowance, so a flood from other addresses can never reset a count.
//! All threads share the table, because a forger chooses the port, and with it the thread.
//!
//! A large resolver asks for thousands of names in a second, and for each only once or twice, since it
//! caches. So a reply that is over the limit still passes if it is about a name of the zone that its
//! network has hardly been told of in this second. A forger can list names too, so those replies have
//! a second allowance, which counts the bytes that a victim would get.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use domain::base::iana::Opcode;
use domain::base::{Header, Message};

use crate::counts::{self, Event};
use crate::settings::RateLimit;

/// 512 KB, which stays in the processor's cache.
const SLOT_BITS: u32 = 16;
/// So many replies about one name pass in a second, as for A and AAAA from two resolvers.
const MAX_REPEATS: u32 = 4;
/// The bits of an entry in [`Limiter::subjects`] that count those.
const REPEATS_MASK: u32 = 7;

/// How many replies this process has limited, with the minute of the uptime, for even and odd minutes.
static LIMITED: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

/// How many replies this process has limited in this minute of the [uptime](crate::uptime) and the last.
pub fn rate_limited_lately(now: Duration) -> u32 {
    let counts = LIMITED.iter().map(|it| it.load(Relaxed));
    let recent = counts.filter(|it| (it >> 32) + 1 >= now.as_secs() / 60);
    recent.fold(0, |sum, it| sum.saturating_add(it as u32))
}

pub enum Fate {
    Send,
    /// An empty, truncated reply tells a real client to come back over TCP, or with its cookie.
    Slip,
    Drop,
}

#[derive(Clone, Copy)]
enum Class {
    Answer,
    Referral,
    NoData,
    NoName,
    Error,
    /// Apart from errors, so that a forger's junk cannot use up a registrar's acknowledgments.
    Saved,
    /// The second allowance.
    Distinct,
}

pub struct Limiter {
    settings: RateLimit,
    /// The second in the upper half, and its count of replies in the lower.
    slots: Box<[AtomicU64]>,
    /// Secret and odd, so that nobody can aim for a slot.
    multiplier: u64,
    /// Each is a fingerprint of a second, a network and a name, and its count of replies. One that is
    /// evicted counts as new, which only the second allowance makes harmless.
    subjects: Box<[AtomicU32]>,
    hasher: RandomState,
}

impl Limiter {
    pub fn new(settings: RateLimit) -> Limiter {
        let slots = (0..1 << SLOT_BITS).map(|_| AtomicU64::new(0)).collect();
        let subjects = (0..1 << SLOT_BITS).map(|_| AtomicU32::new(0)).collect();
        let (multiplier, hasher) = (rand::random::<u64>() | 1, RandomState::new());
        Limiter { settings, slots, multiplier, subjects, hasher }
    }

    #[inline]
    pub fn judge(&self, client: IpAddr, reply: &[u8], now: Duration) -> Fate {
        let RateLimit { per_second, ref exempt, .. } = self.settings;
        if per_second == 0 || exempt.iter().any(|network| network.contains(&client)) {
            return Fate::Send;
        }
        let class = class(reply);
        match add(self.slot(client, class), now.as_secs(), 1).checked_sub(per_second) {
            None => Fate::Send,
            Some(excess) => self.judge_excess(client, (reply, class), excess, now),
        }
    }

    #[inline(never)]
    fn judge_excess(
        &self,
        client: IpAddr,
        (reply, class): (&[u8], Class),
        excess: u32,
        now: Duration,
    ) -> Fate {
        let RateLimit { per_second, distinct_kb_per_second, slip, .. } = self.settings;
        let most_bytes = 1000 * distinct_kb_per_second.map_or(4 * u64::from(per_second), u64::from);
        let (spent, second) = (self.slot(client, Class::Distinct), now.as_secs());
        // A flood that has used the allowance up is not parsed.
        if u64::from(add(spent, second, 0)) < most_bytes
            && self.is_distinct(client, (reply, class), second) == Some(true)
        {
            add(spent, second, reply.len() as u32);
            return Fate::Send;
        }
        let minute = second / 60;
        // The thousandth of a minute is likely to be for the network that is limited the most.
        if add(&LIMITED[minute as usize % 2], minute, 1) == 1000 {
            tracing::warn!(%client, "the rate limit holds back replies, also to this address");
        }
        if excess.checked_rem(slip) == Some(0) {
            counts::event(Event::Slipped);
            Fate::Slip
        } else {
            counts::event(Event::Dropped);
            Fate::Drop
        }
    }

    #[inline]
    fn slot(&self, client: IpAddr, class: Class) -> &AtomicU64 {
        let key = network(client) | class as u64;
        &self.slots[(key.wrapping_mul(self.multiplier) >> (64 - SLOT_BITS)) as usize]
    }

    /// Counts the reply for the name that it is about. None if a forger could have made that name up.
    fn is_distinct(
        &self,
        client: IpAddr,
        (reply, class): (&[u8], Class),
        second: u64,
    ) -> Option<bool> {
        let reply = Message::from_slice(reply).ok()?;
        let name = match class {
            Class::Referral => reply.authority().ok()?.next()?.ok()?.owner(),
            Class::Answer | Class::NoData => reply.first_question()?.into_qname(),
            _ => return None,
        };
        // A name hashes alike in any case.
        let hash = self.hasher.hash_one((second, network(client), name));
        let entry = &self.subjects[(hash >> (64 - SLOT_BITS)) as usize];
        let (old, fingerprint) = (entry.load(Relaxed), hash as u32 & !REPEATS_MASK);
        let repeats = if old & !REPEATS_MASK == fingerprint { old & REPEATS_MASK } else { 0 };
        entry.store(fingerprint | (repeats + 1).min(MAX_REPEATS), Relaxed);
        Some(repeats < MAX_REPEATS)
    }
}

/// Adds to the count of a slot for this `period`, which is in its upper half. Gives the count before.
#[inline]
fn add(slot: &AtomicU64, period: u64, amount: u32) -> u32 {
    if slot.load(Relaxed) < period << 32 {
        slot.fetch_max(period << 32, Relaxed);
    }
    slot.fetch_add(amount.into(), Relaxed) as u32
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

#[cfg(test)]
mod tests {
    use domain::base::iana::{Rcode, Rtype};
    use domain::base::{MessageBuilder, Name};
    use domain::rdata::Ns;

    use super::*;

    const NOW: Duration = Duration::from_secs(1 << 30);

    /// A referral of 600 bytes for `www` below `cut`, or a denial of that name.
    fn reply(www: &str, cut: &str, rcode: Rcode) -> Vec<u8> {
        let name = |text: &str| Name::vec_from_str(text).unwrap();
        let mut message = MessageBuilder::new_vec().question();
        message.header_mut().set_rcode(rcode);
        message.push((name(&format!("{www}.{cut}")), Rtype::A)).unwrap();
        let mut message = message.authority();
        message.push((name(cut), 60, Ns::new(name("ns.example")))).unwrap();
        let mut bytes = message.finish();
        bytes.resize(600, 0);
        bytes
    }

    /// How many of so many replies to one address pass in a second, by default.
    fn passed(count: usize, reply: impl Fn(usize) -> Vec<u8>) -> usize {
        let (limiter, client) = (Limiter::new(RateLimit::default()), [192, 0, 2, 1].into());
        let passes = |k: &usize| matches!(limiter.judge(client, &reply(*k), NOW), Fate::Send);
        (0..count).filter(passes).count()
    }

    #[test]
    fn a_large_resolver_gets_its_referrals_and_a_forger_a_bounded_flood() {
        let referral = |k: usize| reply("www", &format!("d{k}.quill"), Rcode::NOERROR);
        assert_eq!(passed(5_000, referral), 5_000);
        assert_eq!(passed(6_000, |k| referral(k / 2)), 6_000);
        assert_eq!(passed(50_000, referral), 1_000 + 4_000_000_usize.div_ceil(600));

        let in_any_case = |k: usize| ["ink.quill", "INK.quill", "iNk.Quill"][k % 3];
        assert_eq!(passed(5_000, |k| reply(&k.to_string(), in_any_case(k), Rcode::NOERROR)), 1_004);
        assert_eq!(passed(5_000, |k| reply("www", &format!("d{k}.quill"), Rcode::NXDOMAIN)), 1_000);
        assert!(rate_limited_lately(NOW + Duration::from_secs(60)) > 40_000);
        assert_eq!(rate_limited_lately(NOW + Duration::from_secs(120)), 0);
    }
}
