//! From a stranger's bytes to an update whose signature has been checked.

use super::{
    Refusal, allowance, cost,
    directive::{Authority, Directory},
    limits::{MAX_MESSAGE_BYTES, MAX_RECORDS},
    plan::Plan,
    precedence::Precedence,
    sig0::{self, Sig0},
    wire::{self, Fields, HEADER_BYTES, Reader, Sections},
};
use crate::{Level, purpose::Purpose, registry::Role};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use domain::base::{
    HeaderCounts, HeaderSection, ParsedName,
    iana::{Class, Opcode, Rtype},
};
use septet_zone::{Draft, Name, Owner, Validity, names::below, nsec3, trie::Key, trie::Overlay};
use std::{fmt, ops::Range, sync::Arc};

/// Names an update: a hash of the bytes that its signature covers.
///
/// The signature itself is left out, so a forged copy has the same id as the real update. Only
/// a [`Verified`] update may have its outcome remembered under it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct UpdateId(pub [u8; 32]);

impl fmt::Display for UpdateId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for UpdateId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "UpdateId({})", hex::encode(&self.0[..8]))
    }
}

/// An UPDATE for this zone that ends in a SIG(0), which has not been checked.
#[derive(Clone, Debug)]
pub struct Request(Arc<Parsed>);

#[derive(Debug)]
struct Parsed {
    bytes: Bytes,
    /// Where the SIG(0) record starts.
    body_bytes: usize,
    sig0: Sig0,
    id: UpdateId,
    account_key: Key,
    cost_us: u32,
    labels: usize,
    edns: Edns,
    only_deletes: bool,
}

/// What an OPT record says.
#[derive(Debug, Default)]
struct Edns {
    version: u8,
    /// Where its options are.
    options: Range<usize>,
}

static ID: Purpose = Purpose::new("septet 1 update");

impl Parsed {
    /// The caller fills in the id and the key of the account.
    fn without_hashes(bytes: Bytes, origin: &Name) -> Result<Self, Refusal> {
        Refusal::TooLarge.unless(bytes.len() <= MAX_MESSAGE_BYTES)?;
        let mut reader = Reader::from_ref(&bytes[..]);
        let counts = read_header(&mut reader)?;
        ParsedName::skip(&mut reader)?;
        let (ztype, zclass) = (Rtype::parse(&mut reader)?, Class::parse(&mut reader)?);
        Refusal::Malformed.unless(ztype == Rtype::SOA)?;
        let records = usize::from(counts.prcount()) + usize::from(counts.upcount());
        let records_start = reader.pos();
        let mut only_deletes = counts.upcount() > 0;
        for index in 0..records {
            let Fields { class, rtype, .. } = Fields::after_name(&mut reader)?;
            // To delete a TXT record is a directive, such as a release.
            only_deletes &=
                index < counts.prcount().into() || class != Class::IN && rtype != Rtype::TXT;
        }
        let (sig_start, edns) = find_sig(&mut reader, counts.adcount())?;

        let (body, record) = bytes.split_at(sig_start.unwrap_or(bytes.len()));
        Refusal::WrongZone.unless(zclass == Class::IN && zone_name(body)? == *origin)?;
        Refusal::TooLarge.unless(records <= MAX_RECORDS)?;
        Refusal::Unsigned.unless(sig_start.is_some())?;
        let sig0 = Sig0::parse(record)?;
        let (cost_us, labels) = cost::cost_us(body, records_start, counts, bytes.len(), origin)?;
        let (body_bytes, id, account_key) = (body.len(), UpdateId([0; 32]), Key::default());
        Ok(Self { body_bytes, bytes, sig0, id, account_key, cost_us, labels, edns, only_deletes })
    }

    fn covered(&self) -> Vec<u8> {
        let (body, record) = self.bytes.split_at(self.body_bytes);
        sig0::covered(body, record)
    }
}

impl Request {
    /// Checks the framing and the zone section (RFC 2136 section 3.1), and finds the signature.
    pub fn parse(bytes: Bytes, origin: &Name) -> Result<Self, Refusal> {
        let parsed = Parsed::without_hashes(bytes, origin)?;
        let (id, account_key) =
            (ID.hash(&parsed.covered()), crate::account_key(&parsed.sig0.signer));
        Ok(Self(Arc::new(Parsed { id: UpdateId(id), account_key, ..parsed })))
    }

    /// As [`Self::parse`], and faster for many.
    pub fn parse_each(
        messages: impl Iterator<Item = Bytes>,
        origin: &Name,
    ) -> Vec<Result<Self, Refusal>> {
        let all = Vec::from_iter(messages.map(|bytes| Parsed::without_hashes(bytes, origin)));
        let covered = Vec::from_iter(all.iter().flatten().map(Parsed::covered));
        let ids = ID.hash_each(covered.iter().map(Vec::as_slice));
        let keys = crate::books::account_keys(all.iter().flatten().map(|it| &it.sig0.signer));
        let mut hashes = ids.into_iter().zip(keys);
        let complete = |parsed: Result<Parsed, Refusal>| {
            let (parsed, (id, account_key)) = (parsed?, hashes.next().expect("each has them"));
            Ok(Self(Arc::new(Parsed { id: UpdateId(id), account_key, ..parsed })))
        };
        all.into_iter().map(complete).collect()
    }

    /// The place in the books of its signer's account.
    pub(crate) fn account_key(&self) -> &Key {
        &self.0.account_key
    }

    /// The same for every copy of this update.
    pub fn id(&self) -> UpdateId {
        self.0.id
    }

    /// What it costs a replica at most, in microseconds of one core, unless it touches large
    /// delegations.
    pub fn cost_us(&self) -> u32 {
        self.0.cost_us
    }

    /// What it can add to its registrar's quota at most.
    pub fn most_growth_bytes(&self) -> i64 {
        allowance::most_growth_bytes(self.0.bytes.len(), self.0.labels)
    }

    /// Whether all its changes are deletions, so that it cannot make the zone larger.
    pub fn only_deletes(&self) -> bool {
        self.0.only_deletes
    }

    /// The whole message, as it was received.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// The name of the key that it claims to be signed with, in lower case.
    pub fn signer(&self) -> &Name {
        &self.0.sig0.signer
    }

    /// Zero if it has no OPT record.
    pub(crate) fn edns_version(&self) -> u8 {
        self.0.edns.version
    }

    /// What it says of earlier updates, which is usually nothing.
    pub fn precedence(&self) -> Result<Precedence, Refusal> {
        let mut options = Reader::from_ref(&self.0.bytes[self.0.edns.options.clone()]);
        while let (Ok(code), Ok(length)) = (options.parse_u16_be(), options.parse_u16_be()) {
            if code == Precedence::OPTION {
                return Precedence::decode(options.peek(length.into())?);
            }
            if options.advance(length.into()).is_err() {
                break;
            }
        }
        Ok(Precedence::default())
    }

    /// When its signature is valid.
    pub fn validity(&self) -> Validity {
        self.0.sig0.validity
    }

    /// Whether its SIG(0) has the form of a signer that adds no nonce, and so may make the same bytes twice
    /// in one second: no original TTL, and one of two lengths of validity.
    pub fn may_be_made_twice(&self) -> bool {
        const OF_NSUPDATE_S: u32 = 600;
        const OF_A_GUARD_FOR_TSIG_S: u32 = 360;
        let Sig0 { validity: Validity { inception, expiration }, backdating_s, .. } = self.0.sig0;
        backdating_s.is_none()
            && matches!(expiration.wrapping_sub(inception), OF_NSUPDATE_S | OF_A_GUARD_FOR_TSIG_S)
    }

    /// False if it only tests prerequisites.
    pub fn has_changes(&self) -> bool {
        self.0.bytes[8..10] != [0, 0]
    }

    /// When it was signed, as a Unix time. If it does not say, that is the latest time at which it can
    /// have been, for a log that has it at `date_s`.
    pub(crate) fn signed_at_s(&self, date_s: u32) -> u32 {
        let Sig0 { validity: Validity { inception, expiration }, backdating_s, .. } = self.0.sig0;
        let age_s = date_s.saturating_sub(inception).min(sig0::MAX_BACKDATING_S);
        inception.saturating_add(backdating_s.unwrap_or(age_s)).min(expiration)
    }

    /// The key of the leaf that it most likely reads first: that of its first record's name, cut
    /// down to one label below `origin`.
    pub(crate) fn first_leaf(&self, origin: &Name) -> Option<Key> {
        let name = wire::first_name(&self.0.bytes[..self.0.body_bytes]).ok()?;
        below(&name, origin.as_slice()).last().map(nsec3::hash)
    }

    /// Gives `visit` the name, type and data of each record of the update section, unless it is malformed.
    pub(crate) fn for_each_change(&self, mut visit: impl FnMut(&[u8], Rtype, &[u8])) {
        for change in self.sections().iter().flat_map(Sections::changes) {
            visit(change.record.name, change.record.rtype, change.record.rdata);
        }
    }

    fn sections(&self) -> Result<Sections, Refusal> {
        Sections::read(&self.0.bytes[..self.0.body_bytes])
    }

    /// Takes the signature for genuine, so that a benchmark need not wait for its check.
    #[cfg(feature = "testing")]
    pub fn assume_signed_by(self, public_key: [u8; 32]) -> Verified {
        Verified { request: self, public_key }
    }

    /// Checks the signature, but not its times.
    pub fn verify(self, public_key: &[u8; 32]) -> Result<Verified, Refusal> {
        Self::verify_each(&[(self, *public_key)]).pop().expect("there is a result for each")
    }

    /// As [`Self::verify`], and several times as fast for eight or more.
    pub fn verify_each(requests: &[(Self, [u8; 32])]) -> Vec<Result<Verified, Refusal>> {
        let covered = Vec::from_iter(requests.iter().map(|(request, _)| request.0.covered()));
        let signed = requests.iter().zip(&covered).map(|((request, key), message)| {
            let signature = request.0.bytes.last_chunk().expect("parsing has found a signature");
            septet_simd::Signed { key, message, signature }
        });
        let verdicts = septet_simd::verify_each(&signed.collect::<Vec<_>>());
        let result = |((request, public_key), is_good): (&(Self, _), bool)| {
            Refusal::BadSignature.unless(is_good)?;
            Ok(Verified { request: request.clone(), public_key: *public_key })
        };
        requests.iter().zip(verdicts).map(result).collect()
    }
}

/// The signer and the validity, if it has a SIG(0), and [`Request::most_growth_bytes`] of an update that may also bear a
/// TSIG, or no signature yet.
pub fn growth_claim(
    message: &[u8],
    origin: &Name,
) -> Result<(Option<(Name, Validity)>, i64), Refusal> {
    let mut reader = Reader::from_ref(message);
    let counts = read_header(&mut reader)?;
    ParsedName::skip(&mut reader)?;
    reader.advance(4)?;
    let (_, labels) = cost::cost_us(message, reader.pos(), counts, message.len(), origin)?;
    for _ in 0..usize::from(counts.prcount()) + usize::from(counts.upcount()) {
        Fields::after_name(&mut reader)?;
    }
    let mut signer = None;
    for _ in 0..counts.adcount() {
        let start = reader.pos();
        if Fields::after_name(&mut reader)?.rtype == Rtype::SIG {
            let sig0 = Sig0::parse(&message[start..reader.pos()])?;
            signer = Some((sig0.signer, sig0.validity));
            break;
        }
    }
    Ok((signer, allowance::most_growth_bytes(message.len(), labels)))
}

/// An update that was signed with the key it was checked against.
#[derive(Clone, Debug)]
pub struct Verified {
    request: Request,
    public_key: [u8; 32],
}

impl Verified {
    /// The update.
    pub fn request(&self) -> &Request {
        &self.request
    }

    /// The key that signed it.
    pub fn public_key(&self) -> &[u8; 32] {
        &self.public_key
    }

    /// Applies the update to a zone that has no books, on behalf of the registrar `owner`: all of it, or,
    /// if it is refused, none. A name that it holds is forgotten.
    pub fn apply(&self, owner: Owner, draft: &mut Draft) -> Result<(), Refusal> {
        let (books, directory) = (&mut Overlay::default(), &Directory::default());
        let sender = Authority {
            owner,
            role: Role::Registrar,
            level: Level::NEWEST,
            directory,
            recorder: &Default::default(),
            asked: &Default::default(),
        };
        let plan = self.plan(sender, (draft, books), &mut { i64::MAX })?;
        plan.carry_out(draft, books, |_, _| {});
        Ok(())
    }

    /// See [`Plan::of`].
    pub(crate) fn plan(
        &self,
        sender: Authority,
        state: (&Draft, &Overlay),
        rewrite_bytes: &mut i64,
    ) -> Result<Plan, Refusal> {
        Plan::of(&self.request.sections()?, sender, state, rewrite_bytes)
    }
}

fn read_header(reader: &mut Reader) -> Result<HeaderCounts, Refusal> {
    let section = HeaderSection::for_message_slice(reader.peek(HEADER_BYTES)?);
    let (header, counts) = (*section.header(), *section.counts());
    reader.advance(HEADER_BYTES)?;
    let is_update = !header.qr() && header.opcode() == Opcode::UPDATE;
    Refusal::Malformed.unless(is_update && counts.zocount() == 1)?;
    Ok(counts)
}

fn zone_name(body: &[u8]) -> Result<Name, Refusal> {
    let mut reader = Reader::from_ref(body);
    reader.seek(HEADER_BYTES)?;
    wire::name(&mut reader)
}

/// Reads the additional section to the message's end, and gives the start of its SIG and its OPT.
/// Records other than OPT, TSIG and SIG are ignored, as RFC 2136 section 2.6 allows.
fn find_sig(reader: &mut Reader, count: u16) -> Result<(Option<usize>, Edns), Refusal> {
    let (mut sig_start, mut edns) = (None, None);
    for _ in 0..count {
        // The signature comes last (RFC 2931 section 3.1).
        Refusal::Malformed.unless(sig_start.is_none())?;
        let start = reader.pos();
        let fields = Fields::after_name(reader)?;
        match fields.rtype {
            Rtype::TSIG => return Err(Refusal::Tsig),
            Rtype::SIG => sig_start = Some(start),
            // RFC 6891 section 6.1.1
            Rtype::OPT if edns.is_some() => return Err(Refusal::Malformed),
            Rtype::OPT => {
                let options = fields.rdata.pos()..reader.pos();
                edns = Some(Edns { version: fields.ttl.to_be_bytes()[1], options });
            }
            _ => {}
        }
    }
    Refusal::Malformed.unless(reader.remaining() == 0)?;
    Ok((sig_start, edns.unwrap_or_default()))
}
