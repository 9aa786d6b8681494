//! TSIG (RFC 8945): checks requests, and signs their replies.
//!
//! Rule: every reply to a request with a good MAC is signed, whatever it says (§5.3).
//! `journal/bug-381-tsig.md` says why this is not left to `domain`.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use aws_lc_rs::{constant_time, hmac};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::BufMut;
use domain::base::iana::{Class, ExtendedErrorCode, OptRcode, Rtype, TsigRcode};
use domain::base::{HeaderCounts, Message, Name, ParsedName, ToName};
use domain::rdata::tsig::Tsig;
use septet_zone::answer::{Query, Reply, TCP_REPLY_BYTES, Transport, UDP_REPLY_BYTES};

/// §10 recommends it.
const FUDGE_S: u16 = 300;
/// No MAC is cut shorter than this, or than half its length (§5.2.2.1).
const MIN_MAC_BYTES: usize = 10;
/// All fields of a TSIG record that have a fixed length.
const FIXED_BYTES: usize = 26;

/// A shared secret, with its name.
pub struct Key {
    names: Names,
    secret: hmac::Key,
}

/// In wire form and lower case.
#[derive(Clone, PartialEq)]
struct Names {
    key: Vec<u8>,
    algorithm: Vec<u8>,
}

impl Key {
    /// `secret` is in base 64. The error completes a sentence that starts with the key.
    pub fn new(name: &str, algorithm: &str, secret: &str, min_bytes: usize) -> Result<Key, String> {
        let hash = match algorithm.to_ascii_lowercase().trim_end_matches('.') {
            "hmac-sha1" => hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY,
            "hmac-sha224" => hmac::HMAC_SHA224,
            "hmac-sha256" => hmac::HMAC_SHA256,
            "hmac-sha384" => hmac::HMAC_SHA384,
            "hmac-sha512" => hmac::HMAC_SHA512,
            _ => return Err("needs an algorithm such as hmac-sha256".into()),
        };
        let secret = zeroize::Zeroizing::new(BASE64_STANDARD.decode(secret).unwrap_or_default());
        if secret.len() < min_bytes {
            return Err(format!("needs a secret of at least {min_bytes} bytes, in base 64"));
        }
        let parse = |text: &str| match Name::vec_from_str(text) {
            Ok(name) => Ok(canonical(&name)),
            Err(_) => Err("needs a domain name as its name"),
        };
        let names = Names { key: parse(name)?, algorithm: parse(algorithm)? };
        Ok(Key { names, secret: hmac::Key::new(hash, &secret) })
    }

    fn mac_bytes(&self) -> usize {
        self.secret.algorithm().digest_algorithm().output_len()
    }
}

/// A request whose TSIG is good.
pub struct Authentic {
    /// As it was before the TSIG was added, with its original ID.
    pub message: Vec<u8>,
    /// By the sender's clock.
    pub signed_at_s: u64,
    /// For the replies.
    pub signer: Signer,
}

/// A request whose TSIG is not.
pub struct Rejected {
    /// The whole reply.
    pub reply: Vec<u8>,
    /// Whether that is for lack of its key.
    pub is_key_unknown: bool,
}

/// Checks `message`, which has been parsed as `query`, in the order of §5.2. None if it has no TSIG.
pub fn check(
    keys: &[Arc<Key>],
    message: &[u8],
    query: &Query,
) -> Result<Option<Authentic>, Rejected> {
    if !query.has_tsig() {
        return Ok(None);
    }
    let failure = |rcode, text| {
        short_reply(query, |reply| {
            reply.fail(rcode);
            reply.set_extended_error(ExtendedErrorCode::OTHER.to_int(), text);
        })
    };
    let rejected = |reply| Rejected { reply, is_key_unknown: false };
    let malformed = || rejected(failure(OptRcode::FORMERR, "the TSIG is malformed or misplaced"));
    let (message, fields, mac) = split(message).ok_or_else(malformed)?;
    let unsigned = |error, text| {
        let mut reply = failure(OptRcode::NOTAUTH, text);
        Fields { error, other: Vec::new(), ..fields.clone() }.append(&[], &mut reply);
        reply
    };
    let Some(key) = keys.iter().find(|key| key.names == fields.names) else {
        let reply = unsigned(TsigRcode::BADKEY, "no TSIG key here has that name and algorithm");
        return Err(Rejected { reply, is_key_unknown: true });
    };
    if !(MIN_MAC_BYTES.max(key.mac_bytes() / 2)..=key.mac_bytes()).contains(&mac.len()) {
        return Err(malformed());
    }
    let expected = Signer::new(key.clone()).mac(&message, &fields);
    if constant_time::verify_slices_are_equal(&expected[..mac.len()], &mac).is_err() {
        return Err(rejected(unsigned(TsigRcode::BADSIG, "the TSIG was made with another secret")));
    }

    let (is_cut_short, now_s) = (mac.len() < key.mac_bytes(), now_s());
    let mut signer = Signer { last_mac: Some(mac), ..Signer::new(key.clone()) };
    let (error, other, text) = if now_s.abs_diff(fields.time_s) > fields.fudge_s.into() {
        (TsigRcode::BADTIME, now_s.to_be_bytes()[2..].to_vec(), "check the clocks")
    } else if is_cut_short {
        (TsigRcode::BADTRUNC, Vec::new(), "send the whole MAC")
    } else {
        return Ok(Some(Authentic { message, signed_at_s: fields.time_s, signer }));
    };
    let mut reply = failure(OptRcode::NOTAUTH, text);
    signer.append(&Fields { error, other, ..fields }, &mut reply);
    Err(rejected(reply))
}

/// Signs messages, each of which continues from the MAC before it.
#[derive(Clone)]
pub struct Signer {
    key: Arc<Key>,
    last_mac: Option<Vec<u8>>,
    has_signed: bool,
}

impl Signer {
    /// For a request.
    pub fn new(key: Arc<Key>) -> Signer {
        Signer { key, last_mac: None, has_signed: false }
    }

    /// Whether it signs with a key of that one's name.
    pub fn uses(&self, key: &Key) -> bool {
        self.key.names.key == key.names.key
    }

    /// Appends the TSIG to a finished message.
    pub fn sign(&mut self, message: &mut Vec<u8>) {
        let (names, error, other) = (self.key.names.clone(), TsigRcode::NOERROR, Vec::new());
        self.append(&Fields { names, time_s: now_s(), fudge_s: FUDGE_S, error, other }, message);
    }

    /// Signs the only reply to `query`. One that leaves no room for that is truncated first (§5.3).
    pub fn sign_reply(mut self, mut reply: Vec<u8>, query: &Query, over: Transport) -> Vec<u8> {
        let asked_bytes = query.edns().map_or(0, |edns| edns.udp_bytes.into());
        let room = match over {
            Transport::Tcp => TCP_REPLY_BYTES,
            Transport::Udp => usize::clamp(asked_bytes, 512, UDP_REPLY_BYTES),
        };
        let Names { key, algorithm } = &self.key.names;
        if reply.len() + key.len() + algorithm.len() + FIXED_BYTES + self.key.mac_bytes() > room {
            // It keeps its code: NOERROR to an update would mean "saved".
            let rcode = OptRcode::masked_from_int((reply[3] & 0xf).into());
            reply = short_reply(query, |reply| {
                reply.fail(rcode);
                reply.truncate();
            });
        }
        self.sign(&mut reply);
        reply
    }

    fn append(&mut self, fields: &Fields, message: &mut Vec<u8>) {
        let mac = self.mac(message, fields);
        fields.append(&mac, message);
        (self.last_mac, self.has_signed) = (Some(mac), true);
    }

    /// §4.3, and §5.3.1 for the later messages of a transfer.
    fn mac(&self, message: &[u8], fields: &Fields) -> Vec<u8> {
        let mut context = hmac::Context::with_key(&self.key.secret);
        self.last_mac.iter().for_each(|mac| context.update(&sized(mac)));
        context.update(message);
        if self.has_signed {
            context.update(&fields.timers());
        } else {
            let Names { key, algorithm } = &fields.names;
            let parts = [&key[..], &CLASS_AND_TTL, algorithm, &fields.timers(), &fields.end()];
            parts.into_iter().for_each(|part| context.update(part));
        }
        context.sign().as_ref().into()
    }
}

/// Checks the messages that answer one request.
pub struct Replies {
    signer: Signer,
    /// The messages since the last TSIG, and their number.
    unsigned: (Vec<u8>, usize),
}

/// Why a reply is not believed.
#[derive(Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum BadReply {
    #[error("it has rejected the TSIG with {0}: compare the keys and the clocks")]
    Rejected(TsigRcode),
    #[error("its reply has no TSIG")]
    Unsigned,
    #[error("its TSIG was made with another key, or for another message")]
    Forged,
    #[error("the time in its TSIG is too far from this machine's: check the clocks")]
    Time,
}

impl Replies {
    /// §5.3.1.
    const MAX_UNSIGNED: usize = 99;

    /// Signs `request`.
    pub fn to(request: &mut Vec<u8>, key: Arc<Key>) -> Self {
        let mut signer = Signer::new(key);
        signer.sign(request);
        Self { signer: Signer { has_signed: false, ..signer }, unsigned: Default::default() }
    }

    /// Takes the next message. False if it has no TSIG, so that only a later one can vouch for it.
    pub fn check(&mut self, message: &[u8]) -> Result<bool, BadReply> {
        let (Self { signer, unsigned: (earlier, count) }, parts) = (self, split(message));
        let Some((message, fields, mac)) = parts else {
            if !signer.has_signed || *count == Self::MAX_UNSIGNED {
                return Err(BadReply::Unsigned);
            }
            earlier.extend_from_slice(message);
            *count += 1;
            return Ok(false);
        };
        if fields.error != TsigRcode::NOERROR {
            return Err(BadReply::Rejected(fields.error));
        }
        earlier.extend_from_slice(&message);
        let expected = signer.mac(earlier, &fields);
        if fields.names != signer.key.names
            || constant_time::verify_slices_are_equal(&expected, &mac).is_err()
        {
            return Err(BadReply::Forged);
        } else if now_s().abs_diff(fields.time_s) > fields.fudge_s.into() {
            return Err(BadReply::Time);
        }
        (signer.last_mac, signer.has_signed, *count) = (Some(mac), true, 0);
        earlier.clear();
        Ok(true)
    }
}

/// ANY, and zero.
const CLASS_AND_TTL: [u8; 6] = [0, 255, 0, 0, 0, 0];

/// What a MAC covers of its record (§4.3.3).
#[derive(Clone)]
struct Fields {
    names: Names,
    time_s: u64,
    fudge_s: u16,
    error: TsigRcode,
    other: Vec<u8>,
}

impl Fields {
    fn timers(&self) -> [u8; 8] {
        (self.time_s << 16 | u64::from(self.fudge_s)).to_be_bytes()
    }

    fn end(&self) -> Vec<u8> {
        [&self.error.to_int().to_be_bytes(), &sized(&self.other)[..]].concat()
    }

    fn append(&self, mac: &[u8], message: &mut Vec<u8>) {
        let id = &message[..2];
        let rdata =
            [&self.names.algorithm, &self.timers()[..], &sized(mac), id, &self.end()].concat();
        message.put_slice(&self.names.key);
        message.put_u16(Rtype::TSIG.to_int());
        message.put_slice(&CLASS_AND_TTL);
        message.put_slice(&sized(&rdata));
        let counts = HeaderCounts::for_message_slice_mut(message);
        counts.set_arcount(counts.arcount() + 1);
    }
}

/// The message as it was signed, its TSIG's fields, and the MAC. None unless the TSIG is well
/// formed, the only one, and the end of the additional section.
fn split(bytes: &[u8]) -> Option<(Vec<u8>, Fields, Vec<u8>)> {
    let message = Message::from_octets(bytes).ok()?;
    let mut earlier = message.answer().ok()?.chain(message.authority().ok()?);
    earlier.all(|record| record.is_ok_and(|it| it.rtype() != Rtype::TSIG)).then_some(())?;
    let mut additional = message.additional().ok()?;
    let (start, record) = loop {
        let (start, record) = (additional.pos(), additional.next()?.ok()?);
        if record.rtype() == Rtype::TSIG {
            break (start, record.into_record::<Tsig<_, ParsedName<_>>>().ok()??);
        }
    };
    let is_last = additional.pos() == bytes.len() && additional.next().is_none();
    (is_last && record.class() == Class::ANY && record.ttl().as_secs() == 0).then_some(())?;

    let (data, mut signed) = (record.data(), bytes[..start].to_vec());
    signed[..2].copy_from_slice(&data.original_id().to_be_bytes());
    HeaderCounts::for_message_slice_mut(&mut signed).dec_arcount();
    let fields = Fields {
        names: Names { key: canonical(record.owner()), algorithm: canonical(data.algorithm()) },
        time_s: data.time_signed().into(),
        fudge_s: data.fudge(),
        error: data.error(),
        other: data.other().to_vec(),
    };
    Some((signed, fields, data.mac().to_vec()))
}

/// A reply with no records.
fn short_reply(query: &Query, fill: impl FnOnce(&mut Reply)) -> Vec<u8> {
    let mut buffer = [0; 512];
    let mut reply = Reply::new(query, Transport::Udp, &mut buffer);
    fill(&mut reply);
    let length = reply.finish();
    buffer[..length].to_vec()
}

fn canonical(name: &impl ToName) -> Vec<u8> {
    name.to_canonical_name::<Vec<u8>>().into_octets()
}

fn sized(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

fn now_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
