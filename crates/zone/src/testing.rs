//! Signs zones with an ordinary Ed25519 key, for the tests of this crate and of those above it.
//!
//! No process of a cluster ever holds such a key, so this is only built with the `testing`
//! feature.

use ed25519_dalek::{Signer as _, SigningKey};

use crate::{
    Claim, Draft, Name, Owner, Salt, Seal, Trie, Unsigned, Validity, ZoneKey, import, seal,
};

/// That of the zones that are signed here.
pub const SALT: Salt = Salt([0x5a; 32]);

/// A whole zone key, and the validity that it gives to signatures.
pub struct LocalSigner {
    secret: SigningKey,
    /// Tests may move it.
    pub validity: Validity,
}

impl LocalSigner {
    /// A signer with a fixed key.
    pub fn new(validity: Validity) -> LocalSigner {
        LocalSigner { secret: SigningKey::from_bytes(&[7; 32]), validity }
    }

    /// The public key.
    pub fn key(&self) -> ZoneKey {
        ZoneKey(self.secret.verifying_key().to_bytes())
    }

    /// Imports a zone file, gives its delegations to the first registrar, and signs it. The zone
    /// may have the flaws that one from an earlier release can have.
    ///
    /// # Panics
    /// If the import fails.
    pub fn sign_zone(&self, origin: &Name, text: &str) -> Trie {
        let imported = import::import_with_flaw(origin, "test.zone", text.as_bytes(), |_| Owner(1));
        let zone = imported.unwrap_or_else(|error| panic!("{error}")).0.trie.with_salt(Some(SALT));
        let mut draft = Draft::new(origin.clone(), zone.clone());
        draft.publish_key(&self.key());
        draft.renew(&[0; 20], None, usize::MAX);
        self.sign(&draft.finish(0, &self.key(), self.validity, false), &zone)
    }

    /// The signed zone that follows `previous`.
    pub fn sign(&self, unsigned: &Unsigned, previous: &Trie) -> Trie {
        let sign = |message: &Vec<u8>| self.secret.sign(message).to_bytes();
        let signatures: Vec<_> = unsigned.messages().iter().map(sign).collect();
        previous.apply(&unsigned.signed(previous, &signatures))
    }

    /// Seals `zone` as the version at `height`, beside books whose root is all zeros.
    pub fn seal(&self, origin: &Name, zone: &Trie, height: u64) -> Seal {
        let claim = Claim {
            height,
            serial: Draft::new(origin.clone(), zone.clone()).serial(),
            root: seal::root(&zone.root(), &[0; 32]),
            whole: true,
            validity: self.validity,
            ..Claim::default()
        };
        Seal { claim, signature: self.secret.sign(&claim.message(origin, &self.key())).to_bytes() }
    }
}
