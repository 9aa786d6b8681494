//! One-time keys, and the encryption of one summand to one site.
//!
//! This is HPKE (RFC 9180) in base mode, with one twist: its randomness is a hash of the summand
//! and its context. Anyone who learns the summand can therefore repeat the encryption, and so
//! check what the other recipients were sent. To everybody else the summand is a random scalar,
//! which is what makes deterministic encryption safe.

use std::{convert::Infallible, fmt};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::MontgomeryPoint;
use hpke::aead::{AeadTag, ChaCha20Poly1305};
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use hpke::{kdf::HkdfSha256, kem::X25519HkdfSha256};
use rand_core::{CryptoRng, TryCryptoRng, TryRng, utils::next_word_via_fill};
use zeroize::Zeroizing;

use crate::{curve::Curve, hash};

/// The X25519 key under which a site receives the summands of a resharing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct OneTimeKey(pub [u8; 32]);

impl OneTimeKey {
    /// Whether this is the canonical encoding of a point of prime order. Only such keys may go on
    /// the log: encryption to one never fails, so no hostile site can make an honest dealer fail.
    pub fn is_valid(&self) -> bool {
        // The identity has no Montgomery encoding, so a point without torsion has prime order.
        let point = MontgomeryPoint(self.0).to_edwards(0);
        point.is_some_and(|point| point.is_torsion_free() && point.to_montgomery().0 == self.0)
    }
}

/// The private half of a [`OneTimeKey`].
pub struct OneTimeSecret(Box<Zeroizing<[u8; 32]>>);

impl OneTimeSecret {
    /// A new key. Store it before sending its public half.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut secret = Self(Box::default());
        rng.fill_bytes(&mut secret.0[..]);
        secret
    }

    /// The public half, which is always valid.
    pub fn public(&self) -> OneTimeKey {
        OneTimeKey(MontgomeryPoint::mul_base_clamped(**self.0).0)
    }

    /// The form to store.
    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(**self.0)
    }

    /// Any 32 bytes are a key.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        let mut secret = Self(Box::default());
        secret.0.copy_from_slice(bytes);
        secret
    }
}

impl fmt::Debug for OneTimeSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("OneTimeSecret(<redacted>)")
    }
}

/// One summand, encrypted to one site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ciphertext {
    /// The sender's ephemeral key.
    pub encapsulated: [u8; 32],
    /// The encrypted scalar.
    pub body: [u8; 32],
    /// The Poly1305 tag.
    pub tag: [u8; 16],
}

impl Ciphertext {
    /// `None` only if the key is not valid.
    pub(super) fn seal<C: Curve>(
        summand: &C::Scalar,
        context: &[u8; 32],
        key: &OneTimeKey,
    ) -> Option<Self> {
        let key = <X25519HkdfSha256 as Kem>::PublicKey::from_bytes(&key.0).ok()?;
        let mut body = Zeroizing::new(C::scalar_to_bytes(summand));
        let mut hasher = hash::secret(hash::COINS);
        hasher.update(context).update(&body[..]);
        let mut coins = Coins(Zeroizing::new(hasher.finalize_xof()));
        let (encapsulated, tag) =
            hpke::single_shot_seal_inout_detached_with_rng::<
                ChaCha20Poly1305,
                HkdfSha256,
                X25519HkdfSha256,
            >(&OpModeS::Base, &key, context, (&mut body[..]).into(), &[], &mut coins)
            .ok()?;
        let (encapsulated, tag) = (encapsulated.to_bytes().into(), tag.to_bytes().into());
        Some(Self { encapsulated, body: *body, tag })
    }

    pub(super) fn open<C: Curve>(
        &self,
        context: &[u8; 32],
        secret: &OneTimeSecret,
    ) -> Option<Zeroizing<C::Scalar>> {
        let mut body = Zeroizing::new(self.body);
        hpke::single_shot_open_inout_detached::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &Deserializable::from_bytes(&secret.0[..]).ok()?,
            &Deserializable::from_bytes(&self.encapsulated).ok()?,
            context,
            (&mut body[..]).into(),
            &[],
            &AeadTag::from_bytes(&self.tag).ok()?,
        )
        .ok()?;
        C::scalar_from_bytes(&body).map(Zeroizing::new)
    }
}

/// The output of a hash, in the shape of the generator that HPKE draws its ephemeral key from.
struct Coins(Zeroizing<blake3::OutputReader>);

impl TryRng for Coins {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Coins {}
