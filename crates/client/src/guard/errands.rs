//! Which messages of local clients are new updates, and which repeat an earlier one.
//!
//! Rule: a message with a TSIG always makes the same signed update, whose dates follow from the
//! TSIG's. The cluster applies that once, so no replay depends on this memory or this clock. The sites
//! keep its sender from making that message twice (Rule 3.6).
//!
//! Without a TSIG each signing makes a new update, and nothing tells a retransmission from the wish
//! to make the same change again. Rule: a repeated message shares the first one's outcome only while
//! that is open, and no later update has named one of its names. It is signed again only if the same
//! port or connection has shown that it is done with the first. Otherwise neither is safe, and it gets
//! SERVFAIL, for as long as [`Signed`] has it. So any errand can be forgotten to make room.

use super::{Sender, gateway::Verdict, signed::Signed};
use crate::{DEFAULT_LIFETIME, RegistrarKey, SignedUpdate};
use domain::base::Message;
use septet_server::{tsig::Authentic, uptime};
use septet_zone::Name;
use std::{
    collections::HashMap,
    hash::BuildHasher,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};
use tokio::sync::{Mutex, OnceCell};

const MAX_REMEMBERED_BYTES: usize = 128 << 20;
/// What a remembered update is taken to cost besides two copies of its bytes, and its names.
const OVERHEAD_BYTES: usize = 512;
const NAME_BYTES: usize = 64;
const SWEEP_GAP: Duration = Duration::from_secs(1);
pub(super) const AMBIGUOUS: &str = "outcome unknown: this repeats an earlier message, which may have taken \
                         effect. Send a new update under another message ID";

/// A local client's message, and what became of it.
pub(super) struct Errand {
    pub update: SignedUpdate,
    /// With the time at which it came.
    pub settled: OnceCell<(Verdict, tokio::time::Instant)>,
    /// The last verdict for a copy that came after that, and when the sites were asked for it.
    pub asked_again: Mutex<Option<(Verdict, tokio::time::Instant)>>,
    hash: [u8; 32],
    from: Channel,
    /// Hashes of the names of its prerequisites and changes, unless it has a TSIG.
    names: Vec<u64>,
    stamp: Stamp,
}

#[derive(Clone, Copy, PartialEq)]
struct Stamp {
    number: u64,
    kept_until: Instant,
}

/// A UDP port, or a TCP connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Channel(SocketAddr, Option<u64>);

impl From<Sender> for Channel {
    fn from(sender: Sender) -> Self {
        Self(sender.address, sender.connection)
    }
}

/// What a retransmission has in common with its original.
#[derive(PartialEq, Eq, Hash)]
enum Recall {
    Tsig([u8; 32]),
    Id(Channel, [u8; 2]),
}

#[derive(Default)]
pub(super) struct Errands {
    by_recall: HashMap<Recall, Arc<Errand>>,
    /// The last errand without a TSIG for each hash, whoever sent it.
    by_hash: HashMap<[u8; 32], Arc<Errand>>,
    /// The last errand that had each name.
    by_name: HashMap<u64, Stamp>,
    signed: Signed,
    count: u64,
    bytes: usize,
    swept: Option<Instant>,
}

impl Errands {
    pub fn new(signed: Signed) -> Self {
        Self { signed, ..Self::default() }
    }

    /// The errand that `message` repeats, or else a new one. It comes without its TSIG.
    pub fn find_or_sign(
        &mut self,
        message: &[u8],
        tsig: Option<&Authentic>,
        from: Sender,
        (origin, key): (&Name, &RegistrarKey),
    ) -> Result<Arc<Errand>, Verdict> {
        self.sweep();
        let signed_at_s = tsig.map(|tsig| tsig.signed_at_s);
        let mut hasher = blake3::Hasher::new();
        hasher.update(&signed_at_s.unwrap_or(0).to_be_bytes()).update(message);
        let hash = hasher.finalize().into();
        let recall = tsig.map_or(Recall::id(from, message), |_| Recall::Tsig(hash));
        let known = self.by_recall.get(&recall).filter(|errand| errand.hash == hash);
        // Many clients make their second try from another port.
        let is_done_with =
            |errand: &Errand| errand.from == from.into() && errand.settled.initialized();
        let earlier = known.or(self.by_hash.get(&hash).filter(|errand| !is_done_with(errand)));
        let is_ambiguous = match earlier {
            Some(it) => tsig.is_none() && (it.settled.initialized() || self.is_overtaken(it)),
            None => !self.by_hash.contains_key(&hash) && self.signed.has(&hash),
        };
        let errand = match earlier {
            _ if is_ambiguous => return Err(Verdict::unknown(AMBIGUOUS)),
            Some(errand) if known.is_some() => return Ok(errand.clone()),
            Some(errand) => errand.clone(),
            None => {
                let update = match signed_at_s {
                    Some(at_s) => SignedUpdate::adopt_dated(message, origin, key, at_s),
                    None => {
                        let came = SystemTime::now() - (uptime() - from.earliest_arrival);
                        SignedUpdate::adopt(message, origin, key, came)
                    }
                }?;
                if tsig.is_none() {
                    let unnoted = |error| format!("the guard cannot write to its state: {error}");
                    self.signed.note(&hash).map_err(|it| Verdict::unknown(unnoted(it)))?;
                }
                self.remember(update, hash, from, signed_at_s)
            }
        };
        self.bytes += errand.bytes();
        self.by_recall.insert(recall, errand.clone());
        Ok(errand)
    }

    /// Nobody retransmits on a TCP connection that has brought the verdict. The same ID and bytes
    /// are then a new update (RFC 7766 section 6.2.1).
    pub fn note_told(&mut self, message: &[u8], from: Sender, errand: &Arc<Errand>) {
        let recall = Recall::id(from, message);
        let is_last = self.by_recall.get(&recall).is_some_and(|last| Arc::ptr_eq(last, errand));
        if from.connection.is_some() && is_last {
            self.by_recall.remove(&recall);
        }
    }

    fn remember(
        &mut self,
        update: SignedUpdate,
        hash: [u8; 32],
        from: Sender,
        signed_at_s: Option<u64>,
    ) -> Arc<Errand> {
        let left = update.expiry().duration_since(SystemTime::now()).unwrap_or_default();
        // Without a TSIG a later update can have the earlier date, and must not be forgotten first.
        let left = signed_at_s.map_or(DEFAULT_LIFETIME, |_| left);
        self.count += 1;
        let stamp = Stamp { number: self.count, kept_until: Instant::now() + left };
        let message = Message::from_octets(&update.bytes()[..]).expect("it has been parsed");
        let records = [message.prerequisite(), message.update()].into_iter().flatten().flatten();
        let names = records.flatten().map(|record| self.by_name.hasher().hash_one(record.owner()));
        let mut names: Vec<_> = names.filter(|_| signed_at_s.is_none()).collect();
        names.dedup();
        self.by_name.extend(names.iter().map(|&name| (name, stamp)));
        let errand = Arc::new(Errand {
            update,
            settled: OnceCell::new(),
            asked_again: Mutex::default(),
            hash,
            from: from.into(),
            names,
            stamp,
        });
        if signed_at_s.is_none() {
            self.by_hash.insert(hash, errand.clone());
        }
        errand
    }

    fn is_overtaken(&self, Errand { names, stamp, .. }: &Errand) -> bool {
        let mut last = names.iter().filter_map(|name| self.by_name.get(name));
        last.any(|last| last.number > stamp.number)
    }

    fn sweep(&mut self) {
        let (now, is_full) = (Instant::now(), self.bytes > MAX_REMEMBERED_BYTES);
        if is_full || self.swept.is_none_or(|swept| now > swept + SWEEP_GAP) {
            self.swept = Some(now);
            let oldest = || self.by_recall.values().map(|it| it.stamp.number).min();
            let older_half = is_full.then(oldest).flatten().map_or(0, |it| it.midpoint(self.count));
            let stays = |stamp: &Stamp| stamp.kept_until >= now && stamp.number > older_half;
            self.by_recall.retain(|_, errand| stays(&errand.stamp));
            self.by_hash.retain(|_, errand| stays(&errand.stamp));
            self.by_name.retain(|_, stamp| stays(stamp));
            let errands = self.by_recall.values().chain(self.by_hash.values());
            self.bytes = errands.map(|it| it.bytes() / Arc::strong_count(it)).sum::<usize>()
                + self.by_name.len() * NAME_BYTES;
        }
    }
}

impl Recall {
    fn id(from: Sender, message: &[u8]) -> Self {
        Self::Id(from.into(), [message[0], message[1]])
    }
}

impl Errand {
    fn bytes(&self) -> usize {
        2 * self.update.bytes().len() + size_of_val(&self.names[..]) + OVERHEAD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether an update with so many bytes of data is signed.
    fn is_signed(errands: &mut Errands, id: u16, bytes: u16, connection: u64) -> bool {
        let head =
            b"\x28\0\0\x01\0\0\0\x01\0\0\x05quill\0\0\x06\0\x01\x01a\xc0\x0c\0\x2b\0\x01\0\0\0\x3c";
        let data = vec![1; bytes.into()];
        let message = [&id.to_be_bytes()[..], head, &bytes.to_be_bytes(), &data].concat();
        let from = Sender {
            address: ([127, 0, 0, 1], 1).into(),
            connection: (connection > 0).then_some(connection),
            earliest_arrival: uptime(),
        };
        let signer = (&"quill.".parse().unwrap(), &RegistrarKey::generate("r1.".parse().unwrap()));
        let Ok(errand) = errands.find_or_sign(&message, None, from, signer) else { return false };
        errands.note_told(&message, from, &errand);
        let saved = Verdict::of(domain::base::iana::Rcode::NOERROR);
        errand.settled.set((saved, tokio::time::Instant::now())).is_ok()
    }

    /// Bug 668.
    #[test]
    fn a_new_connection_from_the_same_port_has_had_no_verdict() {
        let errands = &mut Errands::default();
        assert_eq!([1, 1, 2].map(|it| is_signed(errands, 7, 24, it)), [true, true, false]);
    }

    /// Bug 668.
    #[test]
    fn a_message_is_not_signed_again_once_its_update_has_expired() {
        let mut errands = Errands::default();
        assert!(is_signed(&mut errands, 7, 24, 0));
        assert!(!is_signed(&mut Errands::new(errands.signed), 7, 24, 0));
    }

    /// Bug 680.
    #[test]
    fn settled_updates_make_room_for_new_ones_and_are_still_not_repeated() {
        let errands = &mut Errands::default();
        assert!((0..10_000).all(|id| is_signed(errands, id, 8_000, 0)));
        assert!(errands.by_recall.len() < 9_000 && !is_signed(errands, 0, 8_000, 0));
    }
}
