//! The SIG(0) record (RFC 2931), with Ed25519 (RFC 8080).

use super::{
    Refusal,
    wire::{self, HEADER_BYTES, Reader},
};
use domain::base::iana::{Class, Rtype};
use ed25519_dalek::{SIGNATURE_LENGTH, Signer, SigningKey};
use septet_zone::{Name, Validity};

const ED25519: u8 = 15;

/// No known client dates an inception back by more. `nsupdate` does by this much.
pub(super) const MAX_BACKDATING_S: u32 = 300;

/// The record up to its RDLENGTH: owner root, type SIG, class ANY, TTL 0. The signature does not
/// cover these bytes, so no others are accepted.
const RECORD_START: [u8; 9] =
    [0, 0, Rtype::SIG.to_int() as u8, 0, Class::ANY.to_int() as u8, 0, 0, 0, 0];

/// Where a record's RDATA starts, if its owner is the root.
const RDATA_OFFSET: usize = RECORD_START.len() + 2;

/// What a SIG(0) record says, but for the signature, which is the end of the message.
#[derive(Debug)]
pub(super) struct Sig0 {
    pub signer: Name,
    pub validity: Validity,
    /// By how much the inception is dated back, if the signer says so in the original TTL.
    pub backdating_s: Option<u32>,
}

impl Sig0 {
    /// Reads the last `record` of a message.
    pub fn parse(record: &[u8]) -> Result<Self, Refusal> {
        Refusal::Malformed.unless(record.starts_with(&RECORD_START))?;
        let mut reader = Reader::from_ref(record);
        reader.seek(RDATA_OFFSET)?;
        let type_covered = reader.parse_u16_be()?;
        Refusal::Unsigned.unless(type_covered == 0)?;
        Refusal::WrongAlgorithm.unless(reader.parse_u8()? == ED25519)?;
        reader.advance(1)?; // The count of labels means nothing here.
        let backdating_s =
            Some(reader.parse_u32_be()?).filter(|it| (1..=MAX_BACKDATING_S).contains(it));
        let expiration = reader.parse_u32_be()?;
        let inception = reader.parse_u32_be()?;
        reader.advance(2)?; // A signer has one key, so the key tag selects nothing.

        // Read apart from all before it, the name has nothing to point at (RFC 3597 section 4).
        let signer = reader.peek_all().split_last_chunk::<SIGNATURE_LENGTH>();
        let mut reader = Reader::from_ref(signer.ok_or(Refusal::Malformed)?.0);
        let signer = wire::name(&mut reader)?;
        Refusal::Malformed.unless(reader.remaining() == 0 && reader.pos() == signer.len())?;
        Ok(Self { signer, validity: Validity { inception, expiration }, backdating_s })
    }
}

/// The bytes that the signature covers (RFC 2931 section 3.1): the SIG's RDATA up to the
/// signature, then the message as it was before the SIG was added.
///
/// `record` has passed [`Sig0::parse`], and `body` is all that comes before it.
pub(super) fn covered(body: &[u8], record: &[u8]) -> Vec<u8> {
    let fields = &record[RDATA_OFFSET..record.len() - SIGNATURE_LENGTH];
    let mut covered = [fields, body].concat();
    add_to_arcount(&mut covered[fields.len()..], -1);
    covered
}

/// Appends a SIG(0) to a finished `message`.
///
/// # Panics
/// If `message` is shorter than a DNS header.
pub fn sign(message: Vec<u8>, signer: &Name, key: &SigningKey, validity: Validity) -> Vec<u8> {
    sign_backdated(message, signer, key, validity, 0)
}

/// As [`sign`], and says that it is made `backdating_s` after its inception. Zero says nothing.
pub fn sign_backdated(
    mut message: Vec<u8>,
    signer: &Name,
    key: &SigningKey,
    validity: Validity,
    backdating_s: u32,
) -> Vec<u8> {
    let mut rdata = vec![0, 0, ED25519, 0];
    rdata.extend(backdating_s.to_be_bytes());
    rdata.extend(validity.expiration.to_be_bytes());
    rdata.extend(validity.inception.to_be_bytes());
    rdata.extend(key_tag(key.verifying_key().as_bytes()).to_be_bytes());
    rdata.extend(signer.as_slice());
    rdata.extend(key.sign(&[&rdata[..], &message].concat()).to_bytes());

    add_to_arcount(&mut message, 1);
    message.extend(RECORD_START);
    message.extend((rdata.len() as u16).to_be_bytes());
    message.extend(rdata);
    message
}

/// The tag (RFC 4034 appendix B) of `KEY 512 3 15 <public_key>`, the record that
/// `dnssec-keygen -T KEY -n HOST` makes.
pub fn key_tag(public_key: &[u8; 32]) -> u16 {
    septet_zone::key::tag(512, public_key)
}

fn add_to_arcount(message: &mut [u8], change: i16) {
    let field = &mut message[HEADER_BYTES - 2..HEADER_BYTES];
    let count = u16::from_be_bytes([field[0], field[1]]).wrapping_add_signed(change);
    field.copy_from_slice(&count.to_be_bytes());
}
