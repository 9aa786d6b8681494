//! Signing with only f+1 sites, by FROST (RFC 9591) on the same shares.
//!
//! A [`Batch`](crate::Batch) needs 2f+1 sites. With fewer left, operators can still sign: each of
//! f+1 sites calls [`commit`], all learn all the commitments, each calls [`sign`], and anyone
//! calls [`aggregate`]. The signature is an ordinary one, but random, so it differs from the one
//! that a batch would give. Each site must decide for itself that the message deserves signing.
//!
//! Values cross to `frost-ed25519` as bytes, since it uses another release of the curve library.

use std::{collections::BTreeMap, fmt};

use borsh::{BorshDeserialize, BorshSerialize};
use frost_ed25519::keys::{KeyPackage, PublicKeyPackage, SigningShare, VerifyingShare};
use frost_ed25519::round1::{self, NonceCommitment, SigningCommitments, SigningNonces};
use frost_ed25519::round2::{self, SignatureShare};
use frost_ed25519::{Identifier, SigningPackage, VerifyingKey, rand_core as frost_rand};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::sharing::is_threshold;
use crate::{Error, Share, Sharing};

/// The secret half of a [`Commitment`]. Using one twice would give the share away, so it cannot
/// be stored or copied, and [`sign`] consumes it.
pub struct Nonces(Box<Zeroizing<SigningNonces>>);

impl fmt::Debug for Nonces {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Nonces(<redacted>)")
    }
}

/// What a site announces in round 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commitment {
    /// The hiding nonce's point.
    pub hiding: [u8; 32],
    /// The binding nonce's point.
    pub binding: [u8; 32],
}

/// What a site announces in round 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Response(pub [u8; 32]);

/// Round 1, for one signature.
pub fn commit(share: &Share, rng: &mut impl CryptoRng) -> Result<(Nonces, Commitment), Error> {
    let (nonces, points) = round1::commit(key_package(share)?.signing_share(), &mut Bridge(rng));
    let nonces = Nonces(Box::new(Zeroizing::new(nonces)));
    let hiding = array(points.hiding().serialize()?)?;
    Ok((nonces, Commitment { hiding, binding: array(points.binding().serialize()?)? }))
}

/// Round 2, given the commitments of exactly f+1 sites, ours among them.
pub fn sign(
    share: &Share,
    nonces: Nonces,
    message: &[u8],
    commitments: &[(u8, Commitment)],
) -> Result<Response, Error> {
    let package = signing_package(share.sharing(), message, commitments)?;
    let response = round2::sign(&package, &nonces.0, &*key_package(share)?)?;
    array(response.serialize()).map(Response)
}

/// The verified signature, or an error that names a site whose response is wrong.
pub fn aggregate(
    sharing: &Sharing,
    message: &[u8],
    commitments: &[(u8, Commitment)],
    responses: &[(u8, Response)],
) -> Result<[u8; 64], Error> {
    let package = signing_package(sharing, message, commitments)?;
    let responses = by_signer(sharing, responses, |bytes| SignatureShare::deserialize(&bytes.0))?;
    let public = public_package(sharing, commitments)?;
    match frost_ed25519::aggregate(&package, &responses, &public) {
        Ok(signature) => array(signature.serialize()?),
        Err(error) => {
            let blamed =
                |site: &u8| identifier(*site).is_ok_and(|id| error.culprits().contains(&id));
            Err(sharing.group().sites().find(blamed).map_or_else(|| error.into(), Error::BadSigner))
        }
    }
}

fn signing_package(
    sharing: &Sharing,
    message: &[u8],
    commitments: &[(u8, Commitment)],
) -> Result<SigningPackage, Error> {
    let commitments = by_signer(sharing, commitments, |commitment| {
        let hiding = NonceCommitment::deserialize(&commitment.hiding)?;
        Ok(SigningCommitments::new(hiding, NonceCommitment::deserialize(&commitment.binding)?))
    })?;
    Ok(SigningPackage::new(commitments, message))
}

/// Decodes what exactly f+1 different sites sent.
fn by_signer<T, U>(
    sharing: &Sharing,
    sent: &[(u8, T)],
    decode: impl Fn(&T) -> Result<U, frost_ed25519::Error>,
) -> Result<BTreeMap<Identifier, U>, Error> {
    let mut sites: Vec<u8> = sent.iter().map(|(site, _)| *site).collect();
    sites.sort_unstable();
    if !is_threshold(sharing.group(), &sites) {
        return Err(Error::WrongSites(sharing.group().threshold()));
    }
    let entry = |(site, value): &(u8, T)| {
        Ok((identifier(*site)?, decode(value).map_err(|_| Error::BadSigner(*site))?))
    };
    sent.iter().map(entry).collect()
}

fn key_package(share: &Share) -> Result<Zeroizing<KeyPackage>, Error> {
    let sharing = share.sharing();
    Ok(Zeroizing::new(KeyPackage::new(
        identifier(share.site())?,
        SigningShare::deserialize(share.secret[0].as_bytes())?,
        verifying_share(sharing, share.site())?,
        VerifyingKey::deserialize(&sharing.public_key())?,
        sharing.group().threshold().into(),
    )))
}

/// Rule: only the `signers`' share points are read. A hostile dealer can make its own share zero,
/// whose point the library refuses.
fn public_package(
    sharing: &Sharing,
    signers: &[(u8, Commitment)],
) -> Result<PublicKeyPackage, Error> {
    let entry = |&(site, _): &(u8, _)| {
        Ok((identifier(site)?, verifying_share(sharing, site).or(Err(Error::BadSigner(site)))?))
    };
    let shares = signers.iter().map(entry).collect::<Result<_, Error>>()?;
    let key = VerifyingKey::deserialize(&sharing.public_key())?;
    Ok(PublicKeyPackage::new(shares, key, Some(sharing.group().threshold().into())))
}

fn verifying_share(sharing: &Sharing, site: u8) -> Result<VerifyingShare, Error> {
    let point = sharing.share_point(site).ok_or(Error::UnknownSite(site))?;
    Ok(VerifyingShare::deserialize(&point)?)
}

fn identifier(site: u8) -> Result<Identifier, Error> {
    Identifier::try_from(u16::from(site)).map_err(|_| Error::UnknownSite(site))
}

fn array<const N: usize>(bytes: Vec<u8>) -> Result<[u8; N], Error> {
    bytes.try_into().map_err(|_| Error::Frost("an encoding has an unexpected length".into()))
}

impl From<frost_ed25519::Error> for Error {
    fn from(error: frost_ed25519::Error) -> Self {
        Self::Frost(error.to_string())
    }
}

/// Our generator, under the traits of the older `rand_core` that FROST uses.
struct Bridge<'a, R>(&'a mut R);

impl<R: CryptoRng> frost_rand::RngCore for Bridge<'_, R> {
    fn next_u32(&mut self) -> u32 {
        self.0.next_u32()
    }

    fn next_u64(&mut self) -> u64 {
        self.0.next_u64()
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        self.0.fill_bytes(bytes);
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), frost_rand::Error> {
        self.0.fill_bytes(bytes);
        Ok(())
    }
}

impl<R: CryptoRng> frost_rand::CryptoRng for Bridge<'_, R> {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ed25519, curve::Curve, sign::tests::shares};

    #[test]
    fn a_share_of_zero_at_a_site_that_does_not_sign_spoils_no_signature() {
        let (shares, rng) = (shares::<Ed25519>(4, &mut rand::rng()), &mut rand::rng());
        let [(first, of_first), (second, of_second)] =
            [0, 1].map(|at| commit(&shares[at], rng).unwrap());
        let commitments = [(1, of_first), (2, of_second)];
        let responses = [(&shares[0], first), (&shares[1], second)]
            .map(|(share, nonces)| (share.site(), sign(share, nonces, b"", &commitments).unwrap()));
        let mut sharing = shares[0].sharing().clone();
        sharing.holdings[3].share_point = Ed25519::encode(&Default::default());
        aggregate(&sharing, b"", &commitments, &responses).unwrap();
    }
}
