//! Building an RFC 2136 update, and signing it.

use crate::{Receipt, RegistrarKey};
use bytes::{BufMut, Bytes};
use domain::base::iana::{Class, Opcode, Rcode, Rtype};
use septet_ledger::update::{
    Directive, Precedence, Refusal, Request, acknowledgment, growth_claim,
    limits::MAX_MESSAGE_BYTES,
};
use septet_server::Claim;
use septet_zone::{Name, Owner, Record, Validity, answer::UDP_REPLY_BYTES, marks::Holder};
use std::{
    collections::HashMap,
    sync::{
        LazyLock,
        atomic::{AtomicU16, Ordering},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// Long enough to outlast a restart of the cluster, and short enough to wait out when an
/// outcome stays unknown.
pub const DEFAULT_LIFETIME: Duration = Duration::from_secs(120);

/// The fudge that RFC 8945 section 10 recommends for a TSIG.
const TSIG_LIFETIME: Duration = Duration::from_secs(300);

/// A signature is valid from this long before it was made, in case our clock runs ahead.
const BACKDATING_S: u32 = 60;

/// Carries the nonce. From the range for local use (RFC 6891 section 9); replicas ignore it.
const NONCE_OPTION: u16 = 65_301;

const MAX_POINTER: usize = 0x3fff;
/// The root's name, and the fixed fields.
const MIN_RECORD_BYTES: usize = 11;

/// Message IDs count up, because two updates with one ID cannot share a connection.
static NEXT_MESSAGE_ID: LazyLock<AtomicU16> = LazyLock::new(|| AtomicU16::new(rand::random()));

/// Prerequisites and changes that take effect together or not at all. Changes apply in order.
#[derive(Clone, Debug, PartialEq)]
pub struct Update {
    pub(crate) zone: Name,
    prerequisites: Vec<(Class, Record)>,
    changes: Vec<(Class, Record)>,
}

impl Update {
    /// An update of `zone` that does nothing yet.
    pub fn new(zone: &Name) -> Self {
        Self { zone: zone.clone(), prerequisites: Vec::new(), changes: Vec::new() }
    }

    /// Whether it has neither prerequisites nor changes.
    pub fn is_empty(&self) -> bool {
        self.prerequisites.is_empty() && self.changes.is_empty()
    }

    /// Bounds the memory of an update that is far too large to be sent. It stays too large.
    pub(crate) fn shed_excess(&mut self) {
        let records = MAX_MESSAGE_BYTES / MIN_RECORD_BYTES + 1;
        self.prerequisites.truncate(records);
        self.changes.truncate(records);
    }

    /// Requires that `name` has a record of some type. Otherwise NXDOMAIN.
    pub fn require_name(&mut self, name: &Name) -> &mut Self {
        self.require_rrset(name, Rtype::ANY)
    }

    /// Requires that `name` has no records. Otherwise YXDOMAIN.
    pub fn require_no_name(&mut self, name: &Name) -> &mut Self {
        self.require_no_rrset(name, Rtype::ANY)
    }

    /// Requires that the RRset exists. Otherwise NXRRSET.
    pub fn require_rrset(&mut self, name: &Name, rtype: Rtype) -> &mut Self {
        self.prerequisites.push((Class::ANY, without_data(name, rtype)));
        self
    }

    /// Requires that the RRset does not exist. Otherwise YXRRSET.
    pub fn require_no_rrset(&mut self, name: &Name, rtype: Rtype) -> &mut Self {
        self.prerequisites.push((Class::NONE, without_data(name, rtype)));
        self
    }

    /// Requires that the record's RRset holds just those records that are required in this way,
    /// whatever their TTL. Otherwise NXRRSET.
    pub fn require_record(&mut self, record: &Record) -> &mut Self {
        self.prerequisites.push((Class::IN, Record { ttl: 0, ..record.clone() }));
        self
    }

    /// Adds a record, and gives its TTL to its whole RRset.
    pub fn add(&mut self, record: &Record) -> &mut Self {
        self.changes.push((Class::IN, record.clone()));
        self
    }

    /// Deletes a record, whatever its TTL.
    pub fn delete(&mut self, record: &Record) -> &mut Self {
        self.changes.push((Class::NONE, Record { ttl: 0, ..record.clone() }));
        self
    }

    /// Deletes an RRset.
    pub fn delete_rrset(&mut self, name: &Name, rtype: Rtype) -> &mut Self {
        self.changes.push((Class::ANY, without_data(name, rtype)));
        self
    }

    /// Deletes all RRsets at `name`. Glue below it stays, unless that is deleted too.
    pub fn delete_name(&mut self, name: &Name) -> &mut Self {
        self.delete_rrset(name, Rtype::ANY)
    }

    /// Takes the delegation at `name` out of the DNS. It keeps its owner and its records.
    pub fn hold(&mut self, name: &Name) -> &mut Self {
        self.add(&directive(name, Directive::Hold(None)))
    }

    /// Lifts all holds of `name`. The update is refused if one of them outranks its sender.
    pub fn release(&mut self, name: &Name) -> &mut Self {
        self.delete(&directive(name, Directive::Hold(None)))
    }

    /// Sets or lifts the hold of one `holder`, and leaves any other.
    pub fn set_hold(&mut self, name: &Name, holder: Holder, is_held: bool) -> &mut Self {
        let record = directive(name, Directive::Hold(Some(holder)));
        if is_held { self.add(&record) } else { self.delete(&record) }
    }

    /// Gives `name`, which this update may create, to a registrar. Only a back end can.
    pub fn set_owner(&mut self, name: &Name, registrar: &str) -> &mut Self {
        self.add(&directive(name, Directive::Owner(registrar.into())))
    }

    /// Registers `name`, or keeps it registered, although this update leaves it no NS records. Its
    /// addresses are then orphan glue. With `false`, frees a name that has an owner and no records.
    /// Only a back end can do either.
    pub fn set_undelegated(&mut self, name: &Name, is_registered: bool) -> &mut Self {
        let record = directive(name, Directive::Undelegated);
        if is_registered { self.add(&record) } else { self.delete(&record) }
    }

    /// Requires that `name` is this registrar's. Otherwise NXRRSET.
    pub fn require_owner(&mut self, name: &Name, registrar: &str) -> &mut Self {
        self.require_record(&directive(name, Directive::Owner(registrar.into())))
    }

    /// Requires that `name` is on hold, or that it is not. Otherwise NXRRSET, or YXRRSET.
    pub fn require_held(&mut self, name: &Name, is_held: bool) -> &mut Self {
        match is_held {
            true => self.require_record(&directive(name, Directive::Hold(None))),
            false => self.require_no_rrset(name, Rtype::TXT),
        }
    }

    /// Requires that nobody owns `name`, even without records. Otherwise NXRRSET.
    pub fn require_free(&mut self, name: &Name) -> &mut Self {
        self.require_record(&directive(name, Directive::Free))
    }

    /// Requires that no update or order has touched `name` after the cluster's first
    /// `count` changes. Of registrars' deletions that found it free, those of `deleter` count. Otherwise NXRRSET.
    pub fn require_untouched(&mut self, name: &Name, count: u64, deleter: Owner) -> &mut Self {
        self.require_record(&directive(name, Directive::UntouchedSince(count, deleter)))
    }

    /// Requires that `name` has the hold of `holder`, or that it has not. Otherwise NXRRSET.
    pub fn require_hold(&mut self, name: &Name, holder: Holder, is_held: bool) -> &mut Self {
        let wanted =
            if is_held { Directive::Hold(Some(holder)) } else { Directive::NoHold(holder) };
        self.require_record(&directive(name, wanted))
    }

    /// Each signing makes a new update, which takes effect once. So to try again, submit the
    /// result again: do not sign again.
    pub fn sign(&self, key: &RegistrarKey, now: SystemTime, lifetime: Duration) -> SignedUpdate {
        self.sign_after(&Precedence::default(), key, now, lifetime)
    }

    /// As [`Self::sign`], for an update that the sites are to refuse if it passes earlier ones. Sites of
    /// release 0.3.0 and before ignore that. A [`Pipeline`](crate::Pipeline) does all this by itself.
    pub fn sign_after(
        &self,
        precedence: &Precedence,
        key: &RegistrarKey,
        now: SystemTime,
        lifetime: Duration,
    ) -> SignedUpdate {
        let message_id = next_message_id();
        let message = self.encode(message_id, rand::random(), precedence);
        let bytes = append_sig0(message, key, now, lifetime);
        SignedUpdate {
            signer: key.name().clone(),
            sent: bytes.clone(),
            bytes,
            message_id,
            expiry: now + lifetime,
            may_be_made_twice: false,
            asker: Asker::Program,
        }
    }

    /// As [`Self::sign`], with the dates that `nsupdate` gives. That is for benchmarks: it gains nothing,
    /// and some replies come later.
    pub fn sign_as_nsupdate(
        &self,
        key: &RegistrarKey,
        now: SystemTime,
    ) -> Result<SignedUpdate, Refusal> {
        let (message, now_s) = (
            self.encode(next_message_id(), rand::random(), &Precedence::default()),
            signature_time(now),
        );
        let validity =
            Validity { inception: now_s.wrapping_sub(300), expiration: now_s.wrapping_add(300) };
        let signed = septet_ledger::update::sign(message, key.name(), &key.secret, validity);
        SignedUpdate::from_bytes(signed.into(), &self.zone)
    }

    /// Counts and lengths that overflow make a message far above the size limit, never sent.
    fn encode(&self, message_id: u16, nonce: [u8; 16], precedence: &Precedence) -> Vec<u8> {
        let mut message = Vec::with_capacity(512);
        let mut offsets = HashMap::new();
        message.put_u16(message_id);
        message.put_u16(u16::from(Opcode::UPDATE.to_int()) << 11);
        for count in [1, self.prerequisites.len(), self.changes.len(), 1] {
            message.put_u16(count as u16);
        }
        put_name(&mut message, &mut offsets, &self.zone);
        message.put_u16(Rtype::SOA.to_int());
        message.put_u16(Class::IN.to_int());
        for (class, record) in self.prerequisites.iter().chain(&self.changes) {
            put_name(&mut message, &mut offsets, &record.name);
            put_fields(&mut message, record.rtype, class.to_int(), record.ttl, &record.rdata);
        }

        // With EDNS, a refusal comes with its reason.
        let mut options = Vec::new();
        let precedence = (*precedence != Precedence::default()).then(|| precedence.encode());
        let precedence = precedence.as_deref().map(|data| (Precedence::OPTION, data));
        let usual = [(NONCE_OPTION, &nonce[..]), (acknowledgment::OPTION, &[])];
        for (code, data) in usual.into_iter().chain(precedence) {
            options.put_u16(code);
            options.put_u16(data.len() as u16);
            options.put_slice(data);
        }
        message.put_u8(0);
        put_fields(&mut message, Rtype::OPT, UDP_REPLY_BYTES as u16, 0, &options);
        message
    }
}

/// Why an outcome is kept from the update's signer for a moment.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wait {
    /// An honest site has asked for that.
    Asked,
    /// Those who have asked for it may all be hostile.
    InDoubt,
    /// The sites are of a release that does not say.
    OlderSites,
}

/// Who waits for an update's outcome.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Asker {
    /// It wants the outcome of these very bytes.
    Program,
    /// A guard's client, which may have made them twice.
    StockClient,
    /// The same, and this guard has told their outcome before.
    StockClientAgain,
}

/// An update that is ready to be sent, any number of times.
#[derive(Clone, Debug)]
pub struct SignedUpdate {
    bytes: Bytes,
    /// The update, or a message that encloses it.
    pub(crate) sent: Bytes,
    /// That of `sent`.
    pub(crate) message_id: u16,
    expiry: SystemTime,
    pub(crate) signer: Name,
    /// See [`Request::may_be_made_twice`].
    pub(crate) may_be_made_twice: bool,
    asker: Asker,
}

impl SignedUpdate {
    /// Takes an update that was signed earlier, or by another program such as `nsupdate`. It need
    /// not ask for signed acknowledgments itself. Its signature is left to the replicas.
    pub fn from_bytes(bytes: Bytes, zone: &Name) -> Result<Self, Refusal> {
        let request = Request::parse(bytes.clone(), zone)?;
        let (expiration, signer) = (request.validity().expiration, request.signer().clone());
        let (message_id, may_be_made_twice) = (next_message_id(), request.may_be_made_twice());
        let sent = match may_be_made_twice {
            true => acknowledgment::enclose_and_wait(&bytes, message_id),
            false => acknowledgment::enclose(&bytes, message_id),
        };
        Ok(Self {
            signer,
            may_be_made_twice,
            asker: Asker::Program,
            sent: sent.into(),
            bytes,
            message_id,
            expiry: UNIX_EPOCH + Duration::from_secs(expiration.into()),
        })
    }

    /// Signs a well-framed update that another program has built. It gets an ID of ours, so that
    /// two signings within one second differ.
    pub(crate) fn adopt(
        message: &[u8],
        zone: &Name,
        key: &RegistrarKey,
        now: SystemTime,
    ) -> Result<Self, Refusal> {
        let message = [&next_message_id().to_be_bytes(), &message[2..]].concat();
        Self::from_bytes(append_sig0(message, key, now, DEFAULT_LIFETIME), zone)
    }

    /// As [`Self::adopt`], for a message that bears its own time. The same arguments always give the
    /// same update, since Ed25519 is deterministic (RFC 8032 section 8.2).
    pub(crate) fn adopt_dated(
        message: &[u8],
        zone: &Name,
        key: &RegistrarKey,
        signed_at_s: u64,
    ) -> Result<Self, Refusal> {
        let signed_at = UNIX_EPOCH + Duration::from_secs(signed_at_s);
        // These bytes must never change: a replay at an upgraded guard would be a second update.
        // The sites also tell by this form that the client may repeat itself (Rule 3.6).
        let validity = validity(signed_at, TSIG_LIFETIME);
        let signed =
            septet_ledger::update::sign(message.to_vec(), key.name(), &key.secret, validity);
        Self::from_bytes(Bytes::from(signed), zone)
    }

    /// The DNS message.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// When its signature expires.
    pub fn expiry(&self) -> SystemTime {
        self.expiry
    }

    /// Why its signer may learn of this outcome only [a second](septet_server::REPEAT_WAIT) after handing it in.
    ///
    /// Rule 3.6: a saved update that may be made twice waits, unless f+1 sites have signed that it need not.
    pub(crate) fn wait_after(&self, receipt: &Receipt) -> Option<Wait> {
        (self.may_be_made_twice && receipt.rcode == Rcode::NOERROR).then_some(())?;
        let said = Vec::from_iter(receipt.signatures.values().filter_map(|it| it.must_wait()));
        let threshold = crate::cluster::threshold(receipt.roster.voting_keys.len());
        let free = said.iter().filter(|must_wait| !**must_wait).count();
        (free < threshold).then_some(match receipt.signatures.len() - free < threshold {
            true => Wait::InDoubt,
            false if said.is_empty() => Wait::OlderSites,
            false => Wait::Asked,
        })
    }

    pub(crate) fn asked_by(self, asker: Asker) -> Self {
        Self { asker, ..self }
    }

    /// Whether the outcome in `receipt` may be that of an earlier wish, and have been undone since.
    ///
    /// Rule 3.6: a site that these bytes reach late finds the outcome overtaken, so one that `found_it_new`
    /// is believed. But that takes f+1 sites if the bytes are known to have been here before.
    pub(crate) fn is_overtaken(&self, receipt: &Receipt, found_it_new: bool) -> bool {
        let as_new = receipt.signatures.values().filter(|it| !it.is_overtaken()).count();
        match self.asker {
            Asker::Program => false,
            Asker::StockClient => !found_it_new,
            Asker::StockClientAgain => {
                as_new < crate::cluster::threshold(receipt.roster.voting_keys.len())
            }
        }
    }

    /// What it may take of its registrar's quota.
    pub(crate) fn claim(&self, origin: &Name) -> Option<Claim> {
        let expiry_s = self.expiry.duration_since(UNIX_EPOCH).ok();
        Some(Claim {
            expiry_s: expiry_s.map(|it| it.as_secs() as u32),
            ..claim_of(&self.bytes, origin)?
        })
    }
}

/// What `message` may take of a quota, by this machine's clock.
pub(crate) fn claim_of(message: &[u8], origin: &Name) -> Option<Claim> {
    let (signature, most_bytes) = growth_claim(message, origin).ok()?;
    let (signer, validity) = signature.unzip();
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let is_early = validity.is_some_and(|it| septet_ledger::is_early(it, now_ms));
    Some(Claim { signer, most_bytes, expiry_s: None, is_early, zone_serial: None })
}

fn next_message_id() -> u16 {
    NEXT_MESSAGE_ID.fetch_add(1, Ordering::Relaxed)
}

fn validity(now: SystemTime, lifetime: Duration) -> Validity {
    let inception = signature_time(now).wrapping_sub(BACKDATING_S);
    Validity { inception, expiration: signature_time(now + lifetime) }
}

fn append_sig0(message: Vec<u8>, key: &RegistrarKey, now: SystemTime, lifetime: Duration) -> Bytes {
    let validity = validity(now, lifetime);
    septet_ledger::update::sign_backdated(message, key.name(), &key.secret, validity, BACKDATING_S)
        .into()
}

/// A text that is too long for its length byte is no directive, and the sites refuse it.
fn directive(name: &Name, directive: Directive) -> Record {
    let text = directive.to_string();
    let rdata = [&[text.len() as u8], text.as_bytes()].concat().into();
    Record { rdata, ..without_data(name, Rtype::TXT) }
}

fn without_data(name: &Name, rtype: Rtype) -> Record {
    Record { name: name.clone(), rtype, ttl: 0, rdata: Bytes::new() }
}

/// Seconds since 1970, modulo 2³² (RFC 4034 section 3.1.5).
fn signature_time(time: SystemTime) -> u32 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as u32
}

/// Writes a name, compressed against the `offsets` of the names written before.
fn put_name<'a>(message: &mut Vec<u8>, offsets: &mut HashMap<&'a [u8], u16>, name: &'a Name) {
    let mut rest = name.as_slice();
    while rest != [0] {
        if let Some(offset) = offsets.get(rest) {
            return message.put_u16(0xc000 | offset);
        }
        if message.len() <= MAX_POINTER {
            offsets.insert(rest, message.len() as u16);
        }
        let (label, parent) = rest.split_at(1 + usize::from(rest[0]));
        message.put_slice(label);
        rest = parent;
    }
    message.put_u8(0);
}

fn put_fields(message: &mut Vec<u8>, rtype: Rtype, class: u16, ttl: u32, rdata: &[u8]) {
    message.put_u16(rtype.to_int());
    message.put_u16(class);
    message.put_u32(ttl);
    message.put_u16(rdata.len() as u16);
    message.put_slice(rdata);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sites delay replies by that (Rule 3.6).
    #[test]
    fn only_an_update_for_a_tsig_can_be_made_twice_and_says_so() {
        let (zone, now): (Name, _) = ("quill.".parse().unwrap(), SystemTime::now());
        let (key, update) = (RegistrarKey::generate("r1.".parse().unwrap()), Update::new(&zone));
        let message = update.encode(7, [0; 16], &Precedence::default());
        let parse = |it: SignedUpdate| Request::parse(it.bytes, &zone).unwrap();
        let own = [300, 540, 540, 600].map(|it| update.sign(&key, now, Duration::from_secs(it)));
        let adopted = [(); 2].map(|()| SignedUpdate::adopt(&message, &zone, &key, now).unwrap());
        let mut ids = std::collections::HashSet::new();
        for request in own.into_iter().chain(adopted).map(parse) {
            assert!(!request.may_be_made_twice() && ids.insert(request.id()));
        }
        let for_tsig = SignedUpdate::adopt_dated(&message, &zone, &key, 1_000).unwrap();
        assert!(parse(for_tsig).may_be_made_twice());
    }
}
