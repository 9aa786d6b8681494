//! Which keys sign and which are published, step by step through a rollover (RFC 6781, section 4.1.4).
//!
//! Rule: every RRset is signed by every key of this cluster that a resolver may have in its cache.
//! Rule: the steps follow the walk's cursor and the steady time, and never a signature or the date.

use super::{
    CLUSTER_KEY, Caches, KeyNumber,
    foreign::{MAX_BYTES, MAX_KEYS},
};
use crate::{State, legacy, renewal::BATCH_LEAVES};
use borsh::{BorshDeserialize, BorshSerialize, io};
use septet_zone::{Draft, Fact, PublicKey, ZoneKey, differences, trie};
use serde::{Deserialize, Serialize};

/// Where no leader offers a batch, the walk signs one leaf for each millisecond, within these limits for one version.
const WALK_LEAVES: (usize, usize) = (8, 256);

/// A DNSSEC algorithm with which a cluster can sign.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(into = "u8", try_from = "u8")]
#[borsh(use_discriminant = true)]
pub enum Algorithm {
    /// ECDSA on P-256 with SHA-256.
    P256 = 13,
    /// Ed25519.
    Ed25519 = 15,
}

/// The zone's keys, if they are not simply the cluster key.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ZoneKeys {
    /// Those that sign, the older first.
    pub signing: Vec<Key>,
    /// That of the key which the next resharing is to make.
    pub wanted: Option<Algorithm>,
    /// How many later keys have been made.
    pub made: KeyNumber,
    /// The data of other signers' DNSKEY records (RFC 8901).
    pub foreign: Vec<Vec<u8>>,
}

/// A key that signs the zone.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Key {
    /// Names its shares.
    pub number: KeyNumber,
    /// Its public half.
    pub public: PublicKey,
    /// How far it has come.
    pub stage: Stage,
}

/// A key's stages, in order. Their times are steady ones.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Stage {
    /// It is not published, and has signed the leaves before the cursor.
    Signing { cursor: trie::Key },
    /// Caches may still hold records that lack its signature.
    Published { until_ms: u64 },
    /// The parent may have its DS.
    Active,
    /// Its DS is gone from the parent, but caches may still hold it.
    Retiring { until_ms: u64 },
    /// Its DNSKEY is gone too, but caches may still hold it.
    Withdrawn { until_ms: u64 },
    /// The rollover to it was cancelled after the CDS had named it. It stays published until a second
    /// order vouches that the parent has no DS for it.
    Recalled,
}

/// Why the log refused an order about keys. The order is part of the replicated state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum KeyObjection {
    #[error("a rollover is under way: `septet status` says what comes next")]
    UnderWay,
    #[error("another signer's keys are published: remove them first, with set-foreign-keys")]
    BesideForeignKeys,
    #[error("no key with that tag signs the zone")]
    NoSuchKey,
    #[error("that key is being retired already")]
    Retired,
    #[error("no other key is active yet: `septet status` says what comes next")]
    NoOtherKey,
    #[error(
        "a key must have flags 256 or 257, protocol 3, and be a well-formed key of a known \
         algorithm: is it mistyped?"
    )]
    BadKey,
    #[error("there can be at most {MAX_KEYS} foreign keys, of {MAX_BYTES} bytes in all")]
    TooManyKeys,
    #[error(
        "that is this cluster's own key, or one with its tag and algorithm, for which BIND would \
         reject the zone: the other signer must roll such a key first"
    )]
    OwnKey,
    #[error(
        "a key is of another algorithm than this cluster's, so strict validators would reject the \
         zone: roll one side to the other's algorithm first, or add --other-algorithm"
    )]
    OtherAlgorithm,
}

impl State {
    /// What a site must not answer from this state, if it knows of a `later` one. That is everything if
    /// a key has been published since that has not signed all of this zone.
    pub fn outdated_by(&self, later: &Self) -> Vec<Fact> {
        let [own, theirs] =
            [self, later].map(|it| it.affairs.zone_keys().map_or(Vec::new(), |it| it.signing));
        let is_published =
            |key: &&Key| !matches!(key.stage, Stage::Signing { .. } | Stage::Withdrawn { .. });
        let has_signed =
            |key: &Key| own.iter().filter(is_published).any(|it| it.public == key.public);
        let mut facts = differences(&self.zone, &later.zone);
        if !theirs.iter().filter(is_published).all(has_signed) {
            facts.extend(differences(&self.zone, &trie::Trie::default()));
        }
        facts
    }
}

impl ZoneKeys {
    /// Those of a cluster that has had no order about keys.
    pub fn only(cluster_key: &ZoneKey) -> Self {
        let key = Key { number: CLUSTER_KEY, public: cluster_key.public(), stage: Stage::Active };
        Self { signing: vec![key], wanted: None, made: 0, foreign: Vec::new() }
    }

    /// Those of a cluster whose first resharing also makes its first zone key.
    pub(crate) fn to_be_made(algorithm: Algorithm) -> Self {
        Self { signing: Vec::new(), wanted: Some(algorithm), made: 0, foreign: Vec::new() }
    }

    /// The newest key whose DS the parent may have.
    pub fn active(&self) -> Option<&Key> {
        self.signing.iter().rfind(|key| key.stage == Stage::Active)
    }

    /// The later keys that a key period must have, in order.
    pub(crate) fn later_numbers(&self) -> impl Iterator<Item = KeyNumber> {
        let later = self.signing.iter().map(|key| key.number).filter(|it| *it != CLUSTER_KEY);
        later.chain(self.wanted.map(|_| self.made + 1))
    }

    /// Whether a rollover has been ordered, and has not ended.
    pub fn is_rolling(&self) -> bool {
        self.wanted.is_some() || self.signing.len() > 1
    }

    /// Begins a rollover, by default to a key of the same algorithm.
    pub(crate) fn roll(&mut self, algorithm: Option<Algorithm>) -> Result<(), KeyObjection> {
        if self.is_rolling() {
            return Err(KeyObjection::UnderWay);
        } else if !self.foreign.is_empty() {
            return Err(KeyObjection::BesideForeignKeys);
        }
        self.wanted = algorithm.or(self.signing[0].public.id().algorithm.try_into().ok());
        Ok(())
    }

    /// Takes the key that was wanted. If its tag is in use, another one is made.
    pub(crate) fn admit(&mut self, public: PublicKey) {
        self.made += 1;
        if self.signing.iter().all(|key| key.public.id().tag != public.id().tag) {
            let is_first = self.signing.is_empty();
            let stage = if is_first { Stage::Active } else { Stage::Signing { cursor: [0; 20] } };
            self.signing.push(Key { number: self.made, public, stage });
            self.wanted = None;
        }
    }

    /// The operators vouch that the parent no longer has the key's DS. For the newer key, that
    /// cancels the rollover.
    ///
    /// Rule: nobody can vouch for that while the CDS names the key, since the parent may read it at
    /// any time. Such an order only [recalls](Stage::Recalled) the key.
    pub(crate) fn retire(
        &mut self,
        tag: u16,
        ds_ttl_s: u32,
        now_ms: u64,
    ) -> Result<(), KeyObjection> {
        let is_named = |key: &Key| key.public.id().tag == tag;
        let is_offered = self.active().is_some_and(is_named);
        let has_other = self.signing.iter().any(|it| !is_named(it) && it.stage == Stage::Active);
        let key = self.signing.iter_mut().find(|it| is_named(it)).ok_or(KeyObjection::NoSuchKey)?;
        key.stage = match key.stage {
            Stage::Retiring { .. } | Stage::Withdrawn { .. } => return Err(KeyObjection::Retired),
            _ if !has_other => return Err(KeyObjection::NoOtherKey),
            _ if is_offered => Stage::Recalled,
            Stage::Signing { .. } => Stage::Withdrawn { until_ms: now_ms },
            Stage::Published { .. } | Stage::Active | Stage::Recalled => {
                Stage::Retiring { until_ms: now_ms + 1000 * u64::from(ds_ttl_s) }
            }
        };
        Ok(())
    }

    /// The key that waits for the caches, and until when.
    pub(super) fn wait(&self) -> Option<(KeyNumber, u64)> {
        self.signing.iter().find_map(|key| Some((key.number, key.stage.until_ms()?)))
    }

    /// Moves the end of that wait.
    pub(super) fn put_off(&mut self, end_ms: u64) {
        for key in &mut self.signing {
            match &mut key.stage {
                Stage::Signing { .. } | Stage::Active | Stage::Recalled => {}
                Stage::Published { until_ms }
                | Stage::Retiring { until_ms }
                | Stage::Withdrawn { until_ms } => *until_ms = end_ms,
            }
        }
    }

    /// Whether [`Self::advance`] would change anything.
    pub(crate) fn is_step_due(&self, now_ms: u64) -> bool {
        self.signing.iter().any(|key| key.stage.is_due(now_ms))
    }

    /// Takes the steps that are due. `gap_ms` is the steady time since the last version, and
    /// this one may have room for a batch.
    pub(crate) fn advance(
        &mut self,
        zone: &mut Draft,
        caches: Caches,
        now_ms: u64,
        gap_ms: u64,
        has_room: bool,
    ) {
        let after = |wait_s: u64| now_ms + 1000 * wait_s;
        let step = (gap_ms as usize).clamp(WALK_LEAVES.0, WALK_LEAVES.1);
        let leaves = if has_room { BATCH_LEAVES } else { step };
        self.signing.retain_mut(|key| {
            key.stage = match key.stage {
                stage if !stage.is_due(now_ms) => stage,
                Stage::Signing { cursor } => match zone.renew(&cursor, None, leaves) {
                    Some(cursor) => Stage::Signing { cursor },
                    None => Stage::Published { until_ms: after(caches.records_s) },
                },
                Stage::Published { .. } => Stage::Active,
                stage @ (Stage::Active | Stage::Recalled) => stage,
                Stage::Retiring { .. } => Stage::Withdrawn { until_ms: after(caches.dnskeys_s) },
                Stage::Withdrawn { .. } => return false,
            };
            true
        });
    }

    /// Brings the zone's records about keys up to date.
    pub(crate) fn publish(&self, zone: &mut Draft, cluster_key: &ZoneKey) {
        let is_out =
            |it: &&Key| !matches!(it.stage, Stage::Signing { .. } | Stage::Withdrawn { .. });
        let own = self.signing.iter().filter(is_out).map(|key| key.public.dnskey_rdata());
        // Rule: there is no CDS beside a foreign key. The parent would drop the other signer's DS.
        let offered = self.active().filter(|_| self.foreign.is_empty());
        zone.publish_keys(own.chain(self.foreign.clone()).collect(), offered.map(|key| key.public));
        zone.name_cluster_key(Some(cluster_key).filter(|_| self.made > 0));
    }

    /// Has `zone` ask for these keys' signatures, and gives their numbers.
    pub(crate) fn sign(keys: Option<&Self>, zone: &mut Draft) -> Vec<KeyNumber> {
        let named = keys.filter(|keys| keys.made > 0).map_or(&[][..], |keys| &keys.signing);
        zone.sign_with(named.iter().map(|key| key.public.id()).collect());
        if named.is_empty() {
            vec![CLUSTER_KEY]
        } else {
            named.iter().map(|key| key.number).collect()
        }
    }
}

impl Stage {
    /// Whether it is [`Self::Recalled`], in a state of any level.
    pub fn is_recalled(self) -> bool {
        self == Self::Recalled || legacy::keys::is_recalled(self)
    }

    /// When it ends, if time alone ends it.
    pub fn until_ms(self) -> Option<u64> {
        match self {
            _ if legacy::keys::is_recalled(self) => None,
            Self::Signing { .. } | Self::Active | Self::Recalled => None,
            Self::Published { until_ms }
            | Self::Retiring { until_ms }
            | Self::Withdrawn { until_ms } => Some(until_ms),
        }
    }

    fn is_due(self, now_ms: u64) -> bool {
        matches!(self, Self::Signing { .. }) || self.until_ms().is_some_and(|ms| ms <= now_ms)
    }
}

impl Algorithm {
    /// Writes nothing for none, so that a genesis file without one keeps its digest.
    pub(crate) fn write_last(
        algorithm: &Option<Self>,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        algorithm.iter().try_for_each(|algorithm| BorshSerialize::serialize(algorithm, writer))
    }
}

impl std::str::FromStr for Algorithm {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match &*text.to_ascii_uppercase() {
            "ECDSAP256SHA256" => Ok(Self::P256),
            "ED25519" => Ok(Self::Ed25519),
            number => number.parse::<u8>().unwrap_or(0).try_into(),
        }
    }
}

impl From<Algorithm> for u8 {
    fn from(algorithm: Algorithm) -> u8 {
        algorithm as u8
    }
}

impl TryFrom<u8> for Algorithm {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        let known = [Self::P256, Self::Ed25519].into_iter().find(|it| *it as u8 == number);
        known.ok_or("the algorithm is 13 (ECDSAP256SHA256) or 15 (ED25519)")
    }
}
