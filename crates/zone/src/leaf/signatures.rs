//! The signatures of one RRset, in the form in which its leaf has them.
//!
//! ```text
//! signatures = 0x00                                              none
//!            | 0x01 validity bytes:64                            by the cluster key
//!            | 0x02 validity count:1 (algorithm:1 tag:2 bytes:64)*
//! validity   = inception:4 expiration:4
//! ```

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::{KeyId, Validity};

const BY_CLUSTER_KEY: u8 = 1;
const BY_NAMED_KEYS: u8 = 2;
/// The form, and the validity.
const HEAD_BYTES: usize = 9;
const NAMED_BYTES: usize = 3 + 64;
const MAX_BYTES: usize = HEAD_BYTES + 1 + MAX_SIGNING_KEYS * NAMED_BYTES;

/// The old key and the new one of a rollover.
pub const MAX_SIGNING_KEYS: usize = 2;

/// The parts of an RRset's RRSIGs that do not follow from it and the zone. They are owned, or with
/// `&[u8]` they are a view into a leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signatures<B = [u8; MAX_BYTES]>(B);

impl Signatures {
    /// The only one in a zone that has had no rollover.
    pub fn by_cluster_key(validity: Validity, bytes: &[u8; 64]) -> Self {
        let mut new = Self::with_head(BY_CLUSTER_KEY, validity);
        new.0[HEAD_BYTES..][..64].copy_from_slice(bytes);
        new
    }

    /// One for each of at most [`MAX_SIGNING_KEYS`].
    pub fn by_keys<'a>(
        validity: Validity,
        each: impl Iterator<Item = (KeyId, &'a [u8; 64])>,
    ) -> Self {
        let mut new = Self::with_head(BY_NAMED_KEYS, validity);
        for (index, (key, bytes)) in each.enumerate() {
            new.0[HEAD_BYTES] += 1;
            let entry = &mut new.0[HEAD_BYTES + 1 + index * NAMED_BYTES..][..NAMED_BYTES];
            entry[0] = key.algorithm;
            entry[1..3].copy_from_slice(&key.tag.to_be_bytes());
            entry[3..].copy_from_slice(bytes);
        }
        new
    }

    fn with_head(form: u8, validity: Validity) -> Self {
        let mut bytes = [0; MAX_BYTES];
        bytes[0] = form;
        bytes[1..5].copy_from_slice(&validity.inception.to_be_bytes());
        bytes[5..9].copy_from_slice(&validity.expiration.to_be_bytes());
        Self(bytes)
    }
}

impl<'a> Signatures<&'a [u8]> {
    /// Takes them off the front of any bytes. The outer `None` is for malformed ones.
    #[inline]
    pub(super) fn split_off(rest: &mut &'a [u8]) -> Option<Option<Self>> {
        let encoded = rest.split_off(..length(rest)?)?;
        Some((encoded.len() > 1).then_some(Self(encoded)))
    }

    /// A copy.
    pub fn owned(self) -> Signatures {
        let mut bytes = [0; MAX_BYTES];
        bytes[..self.0.len()].copy_from_slice(self.0);
        Signatures(bytes)
    }
}

impl<B: AsRef<[u8]>> Signatures<B> {
    /// When they hold.
    #[inline]
    pub fn validity(&self) -> Validity {
        let times = self.0.as_ref()[1..HEAD_BYTES].as_chunks().0;
        Validity {
            inception: u32::from_be_bytes(times[0]),
            expiration: u32::from_be_bytes(times[1]),
        }
    }

    /// Each with its key, in a zone with this `cluster_key`.
    #[inline]
    pub fn each(&self, cluster_key: KeyId) -> impl Iterator<Item = (KeyId, &[u8; 64])> {
        let encoded = self.encoded();
        let is_named = encoded[0] == BY_NAMED_KEYS;
        let mut rest = &encoded[HEAD_BYTES + usize::from(is_named)..];
        std::iter::from_fn(move || {
            let key = match *rest.split_off(..3 * usize::from(is_named))? {
                [algorithm, high, low] => KeyId { algorithm, tag: u16::from_be_bytes([high, low]) },
                _ => cluster_key,
            };
            Some((key, rest.split_off(..64)?.try_into().ok()?))
        })
    }

    #[inline]
    pub(crate) fn encoded(&self) -> &[u8] {
        let bytes = self.0.as_ref();
        &bytes[..length(bytes).expect("checked when they were made")]
    }
}

/// That of the encoding which begins with these bytes.
#[inline]
fn length(start: &[u8]) -> Option<usize> {
    match *start.first()? {
        0 => Some(1),
        BY_CLUSTER_KEY => Some(HEAD_BYTES + 64),
        BY_NAMED_KEYS => {
            let count = usize::from(*start.get(HEAD_BYTES)?);
            (1..=MAX_SIGNING_KEYS).contains(&count).then_some(HEAD_BYTES + 1 + count * NAMED_BYTES)
        }
        _ => None,
    }
}

impl BorshSerialize for Signatures {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.encoded())
    }
}

impl BorshDeserialize for Signatures {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = [0; MAX_BYTES];
        reader.read_exact(&mut bytes[..=HEAD_BYTES])?;
        let length =
            length(&bytes).filter(|length| *length > 1).ok_or(io::ErrorKind::InvalidData)?;
        reader.read_exact(&mut bytes[HEAD_BYTES + 1..length])?;
        Ok(Self(bytes))
    }
}
