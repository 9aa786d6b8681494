//! The replicated state, and the only ways to come by a sealed one.

use crate::{
    Account, Affairs, Charter, Clock, Cluster, DeletionLimit, Executed, Pauses, Progress,
    RecentSoas, UnknownLevel, books, index::Index, legacy, rescue, salt_in, ticker::Ticker,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Claim, Name, Owner, Seal, ZoneKey,
    proof::ProvenLeaf,
    seal,
    trie::{Changes, Hash, Key, Overlay, Prefix, Trie},
};
use std::sync::Arc;

/// All replicated state after some block. Immutable, and cheap to clone.
#[derive(Clone)]
pub struct State {
    /// The zone's leaves.
    pub zone: Trie,
    /// Everything else.
    pub books: Trie,
    /// Read from the books.
    pub progress: Progress,
    /// Read from the books.
    pub affairs: Affairs,
    /// Made from the books.
    pub index: Index,
    /// Only this is not replicated. Execution never reads it.
    pub recent_soas: RecentSoas,
}

/// A state that the zone key has sealed.
#[derive(Clone)]
pub struct Version {
    state: State,
    seal: Seal,
    key: ZoneKey,
    /// If it is not exact: an exact version with its serial, if this site has had one.
    last_exact: Option<Arc<Version>>,
}

/// What leads from one version to the next. It is what replicas store, and hand to each other.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Step {
    /// The height of the version before.
    pub after: u64,
    /// Changed leaves.
    pub zone: Changes,
    /// Changed books.
    pub books: Changes,
    /// The seal of the result.
    pub seal: Seal,
}

/// A version that is signed but for its seal.
#[derive(Clone)]
pub struct Signed {
    /// Its state.
    pub state: State,
    /// What its seal will say.
    pub claim: Claim,
    /// The zone key.
    pub key: ZoneKey,
}

/// A [`Signed`] version, and what it takes to make its [`Step`].
pub struct Unsealed {
    /// Its state.
    pub state: State,
    pub(crate) claim: Claim,
    pub(crate) key: ZoneKey,
    pub(crate) after: u64,
    pub(crate) changes: [Changes; 2],
}

/// Enough to check any part of a version, given only the genesis file.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// Vouches for the key.
    pub charter: Charter,
    /// Vouches for the roots.
    pub seal: Seal,
    /// Of the zone and of the books.
    pub roots: [Hash; 2],
}

/// Why a state from a disk or a peer is not to be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsound {
    /// It belongs to another cluster, or to none.
    #[error("its zone key is not this cluster's")]
    Charter,
    /// Its seal is forged or damaged.
    #[error("its seal does not verify")]
    Seal,
    /// Its contents are forged or damaged.
    #[error("its contents are not those that were sealed")]
    Root,
    /// It is several steps made into one.
    #[error("it leaps over a version of the zone")]
    Leap,
    /// It was sealed, but in another history than the state that it would replace.
    #[error("it belongs to another history")]
    Fork,
    /// It is genuine, and only a later release can read it. Nobody is to blame, and it must be kept.
    #[error(transparent)]
    Level(#[from] UnknownLevel),
}

impl State {
    /// The state before the first block. `zone` is as imported.
    pub fn at_genesis(cluster: &Cluster, zone: Trie) -> Result<Self, Unsound> {
        Self::at_start(cluster, [zone, Trie::default()])
    }

    /// As [`Self::at_genesis`], with the books that a re-founded cluster carries over.
    pub fn at_start(cluster: &Cluster, [zone, books]: [Trie; 2]) -> Result<Self, Unsound> {
        let carried = match &cluster.genesis.heritage {
            Some(heritage) => {
                Some(rescue::carried(&books)).filter(|it| it.root() == heritage.books_digest)
            }
            None => Some(Trie::default()),
        };
        let carried = carried.filter(|_| zone.root() == cluster.genesis.zone_digest);
        let books = Self::books_at_genesis(cluster, &carried.ok_or(Unsound::Root)?);
        let affairs = Affairs::read(&books, None);
        Ok(Self::read(zone, books, affairs))
    }

    /// The books before the first block, given those that are `carried` over, if any.
    pub fn books_at_genesis(cluster: &Cluster, carried: &Trie) -> Trie {
        let heritage = cluster.genesis.heritage.as_ref();
        let (height, steady_ms, dates_had) =
            heritage.map(|it| (it.height, it.steady_ms, it.dates_had)).unwrap_or_default();
        let progress = Progress {
            height,
            clock: Clock::starting_at(steady_ms, dates_had),
            digest: cluster.id,
            anchor: cluster.id,
            level: cluster.genesis.first_level(),
            ..Progress::default()
        };
        let mut entries = Affairs::at_genesis(cluster).changes(None);
        entries.insert(books::PROGRESS, Some(books::encode(&progress)));
        if !cluster.genesis.serial_period.is_off() {
            let ticker = Ticker::at_genesis(cluster.genesis.serial_period);
            entries.insert(books::TICKER, Some(books::encode(&ticker)));
        }
        if heritage.is_none() && !legacy::blocks::begins_without_brake(progress.level) {
            entries.insert(DeletionLimit::key(None), Some(books::encode(&DeletionLimit::Standard)));
        }
        let crate::Genesis { registrars, rights, .. } = &cluster.genesis;
        rights.write(&mut entries, registrars);
        for (registrar, number) in registrars.iter().zip(1..) {
            let signer = books::parse_name(&registrar.sig0_name).expect("genesis is checked");
            let revoked = rights.revoked.iter().filter(|it| it.name == registrar.name);
            let used = rights.used_until_s(&registrar.name);
            let account = Account {
                owner: Owner(number),
                registrar: registrar.clone(),
                dates_before_key: used
                    .map(|it| crate::Spans::default().with(0, it))
                    .unwrap_or_default(),
                earlier_keys: revoked.map(|it| it.public_key).collect(),
                suspended: rights.keys.get(&registrar.name).is_some_and(|it| it.suspended),
            };
            entries.insert(books::account_key(&signer), Some(books::encode(&account)));
        }
        carried.apply(&entries)
    }

    /// The height of its last block. Zero before the first, even in a re-founded cluster, whose
    /// blocks go on from its predecessor's heights.
    pub fn height(&self) -> u64 {
        let Progress { epoch, digest, anchor, height, .. } = self.progress;
        if epoch == 0 && digest == anchor { 0 } else { height }
    }

    /// The registrar that signs as `signer`.
    pub fn account(&self, signer: &Name) -> Option<Account> {
        self.books.get(&books::account_key(signer)).map(books::decode)
    }

    /// All accounts, for [`Account::proven_by`].
    pub fn prove_accounts(&self) -> Vec<ProvenLeaf> {
        let keys = self.books.iter_from(&books::REGISTRARS).map(|(key, _)| key);
        let keys = keys.take_while(|key| key[0] == books::REGISTRARS[0]);
        keys.filter_map(|key| ProvenLeaf::of(&self.books, key)).collect()
    }

    /// Each registrar's present key and the [dates before it](crate::Account::postdates), behind the
    /// [hash](crate::account_key) of its signer's name.
    pub fn registrars_keys(&self) -> Vec<(Key, ([u8; 32], crate::Spans))> {
        let entries = || self.books.iter_from(&books::REGISTRARS);
        let keys =
            books::accounts(entries()).map(|it| (it.registrar.public_key, it.dates_before_key));
        entries().map(|(signer, _)| *signer).zip(keys).collect()
    }

    /// Differs between two states if any account does.
    pub fn accounts_digest(&self) -> Hash {
        self.books.hash_of(Prefix::new(&books::REGISTRARS, 8))
    }

    /// Whether the operators have frozen updates.
    pub fn is_frozen(&self) -> bool {
        self.books.get(&books::FROZEN).is_some()
    }

    /// Whether the log has carried out `proposal`, or refused it.
    pub fn has_decided(&self, proposal: &crate::operators::Proposal) -> bool {
        self.books.get(&books::decision_key(proposal)).is_some()
    }

    /// The next version, given the signatures of its messages.
    pub fn assemble(&self, executed: &Executed, signatures: &[[u8; 64]]) -> Unsealed {
        let zone_changes = executed.zone.signed(&self.zone, signatures);
        let books = self.books.apply(&executed.books);
        let state = State {
            zone: self.zone.apply(&zone_changes).with_salt(salt_in(&books)),
            books,
            progress: executed.progress,
            affairs: executed.affairs.clone(),
            index: executed.index.clone(),
            recent_soas: self.recent_soas.after(&zone_changes),
        };
        let root = seal::root(&state.zone.root(), &state.books.root());
        Unsealed {
            state,
            claim: Claim { root, ..executed.claim },
            key: executed.key,
            after: self.height(),
            changes: [zone_changes, executed.books.clone()],
        }
    }

    /// The version to which a peer's `step` leads from here.
    ///
    /// Rule: a step shows every leaf that changed on the way, since a follower fences no others.
    /// Several made into one would hide a change that was undone. Each version that changes the zone
    /// ticks the serial, or else adds one to a count in the books.
    pub fn follow(&self, cluster: &Cluster, step: &Step) -> Result<Version, Unsound> {
        let books = self.books.apply(&step.books);
        let key = match self.affairs.zone_key(cluster) {
            Some(key) => key,
            None => chartered_key(cluster, &books)?,
        };
        // Only the step that brings the salt has the zone hashed anew, so no liar can have that repeated later.
        let zone = self.zone.apply(&step.zone).with_salt(self.zone.salt().or(salt_in(&books)));
        check_seal(cluster, &key, &step.seal, [zone.root(), books.root()])?;
        check_level(cluster, &books)?;
        let affairs = Affairs::read(&books, Some((&self.affairs, &step.books)));
        let recent_soas = self.recent_soas.after(&step.zone);
        let both = [&self.books, &books].map(|it| Overlay::new(it.clone()));
        let (index, progress) =
            (self.index.after(&step.books, both.each_ref()), books::progress(&books));
        let state = State { zone, books, progress, affairs, index, recent_soas };
        let serial =
            self.revision(&cluster.origin).serial.wrapping_add(Ticker::skipped([self, &state]));
        let rise = step.seal.claim.serial.wrapping_sub(serial);
        let ticks = rise.div_ceil(Ticker::step(serial, self.progress.level));
        let unticked = Ticker::of(&state).unticked.wrapping_sub(Ticker::of(self).unticked);
        if unticked.saturating_add(ticks.into()) > 1 {
            return Err(Unsound::Leap);
        }
        if !Pauses::read(self).agree_up_to(self.height(), &Pauses::read(&state)) {
            return Err(Unsound::Fork);
        }
        Ok(Version { state, seal: step.seal.clone(), key, last_exact: None })
    }

    pub(crate) fn read(zone: Trie, books: Trie, affairs: Affairs) -> Self {
        Self {
            progress: books::progress(&books),
            index: Index::of(&books),
            affairs,
            zone,
            books,
            recent_soas: RecentSoas::default(),
        }
    }
}

impl Step {
    /// Its encoding, in a buffer that never has to grow.
    pub fn encode(&self) -> bytes::Bytes {
        books::encode(self)
    }
}

impl Unsealed {
    /// The version alone.
    pub fn signed(&self) -> Signed {
        Signed { state: self.state.clone(), claim: self.claim, key: self.key }
    }

    /// What the zone key must sign.
    pub fn message(&self, cluster: &Cluster) -> Vec<u8> {
        self.claim.message(&cluster.origin, &self.key)
    }

    /// `signature` is the verified signature of [`Self::message`].
    pub fn seal(self, signature: [u8; 64]) -> (Version, Step) {
        let (seal, [zone, books]) = (Seal { claim: self.claim, signature }, self.changes);
        let step = Step { after: self.after, zone, books, seal: seal.clone() };
        (Version { state: self.state, seal, key: self.key, last_exact: None }, step)
    }
}

impl Version {
    /// Believes a whole state, from anywhere, if and only if this cluster sealed it.
    pub fn verify(cluster: &Cluster, tries: [Trie; 2], seal: Seal) -> Result<Self, Unsound> {
        Self::verify_without_index(cluster, tries, seal).map(Self::indexed)
    }

    /// The same, in a time that does not grow with the outcomes and the history. The result can answer
    /// queries, and must be [indexed](Self::indexed) for any other use.
    pub fn verify_without_index(
        cluster: &Cluster,
        [zone, books]: [Trie; 2],
        seal: Seal,
    ) -> Result<Self, Unsound> {
        let key = chartered_key(cluster, &books)?;
        check_seal(cluster, &key, &seal, [zone.root(), books.root()])?;
        check_level(cluster, &books)?;
        let affairs = Affairs::read(&books, None);
        let recent_soas = RecentSoas::of(cluster.apex(&zone));
        let (progress, index) = (books::progress(&books), Index::default());
        let state = State { zone, books, progress, affairs, index, recent_soas };
        Ok(Self { state, seal, key, last_exact: None })
    }

    /// Makes its [`Index`] from its books.
    pub fn indexed(mut self) -> Self {
        self.state.index = Index::of(&self.state.books);
        self
    }

    /// For a version that was read or fetched whole, and so does not know the SOAs before it.
    pub fn after_soas(mut self, earlier: &RecentSoas) -> Self {
        self.state.recent_soas = earlier.followed_by(&self.state.recent_soas);
        self
    }

    /// Takes over the [last exact version](Self::last_exact) from the one `before`. Readers that see
    /// only the newest version would otherwise miss the ticks of a busy zone.
    pub fn after(self: Arc<Self>, before: Option<&Arc<Self>>) -> Arc<Self> {
        if self.seal.claim.is_exact() {
            return self;
        }
        let last_exact = before.and_then(Self::last_exact);
        let last_exact = last_exact.filter(|it| it.seal.claim.serial == self.seal.claim.serial);
        let moved = |it: &Arc<Self>| match it.state.zone.moved() {
            Some(zone) => {
                Arc::new(Self { state: State { zone, ..it.state.clone() }, ..Self::clone(it) })
            }
            None => it.clone(),
        };
        Self { last_exact: last_exact.map(moved), ..Arc::unwrap_or_clone(self) }.into()
    }

    /// The zone that its serial names, which is what transfers and exports give. That is this version
    /// if it is exact. A site that has started or leapt since the last tick has none.
    pub fn last_exact(self: &Arc<Self>) -> Option<&Arc<Self>> {
        if self.seal.claim.is_exact() { Some(self) } else { self.last_exact.as_ref() }
    }

    /// What was sealed.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Its seal.
    pub fn seal(&self) -> &Seal {
        &self.seal
    }

    /// The zone key.
    pub fn key(&self) -> ZoneKey {
        self.key
    }

    /// The height of its last block.
    pub fn height(&self) -> u64 {
        self.state.height()
    }

    /// What a peer needs before it fetches this version.
    pub fn summary(&self) -> Summary {
        let charter = self.state.affairs.charter.as_deref().expect("a charter precedes all seals");
        let roots = [self.state.zone.root(), self.state.books.root()];
        Summary { charter: charter.clone(), seal: self.seal.clone(), roots }
    }
}

impl Summary {
    /// Whether this cluster sealed these roots.
    pub fn verify(&self, cluster: &Cluster) -> Result<(), Unsound> {
        let key = self.charter.verify(cluster).ok_or(Unsound::Charter)?;
        check_seal(cluster, &key, &self.seal, self.roots)
    }
}

/// Comes before any other entry of sealed `books` is decoded.
pub(crate) fn check_level(cluster: &Cluster, books: &Trie) -> Result<(), UnknownLevel> {
    cluster.knows(books::progress(books).level)
}

fn chartered_key(cluster: &Cluster, books: &Trie) -> Result<ZoneKey, Unsound> {
    books::alleged_charter(books)
        .and_then(|charter| charter.verify(cluster))
        .ok_or(Unsound::Charter)
}

fn check_seal(
    cluster: &Cluster,
    key: &ZoneKey,
    seal: &Seal,
    roots: [Hash; 2],
) -> Result<(), Unsound> {
    if !seal.verify(&cluster.origin, key) {
        return Err(Unsound::Seal);
    }
    (seal.claim.root == seal::root(&roots[0], &roots[1])).then_some(()).ok_or(Unsound::Root)
}
