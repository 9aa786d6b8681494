//! A whole cluster's log in one process, for the tests of this crate and of those above it.
//!
//! Blocks, notices, dealings and signatures are the real ones. Only consensus is missing. It
//! holds every site's secrets, so it is only built with the `testing` feature.

use crate::{
    Affairs, Block, Candidacy, Cluster, Executed, Finalized, Genesis, Ledger, Level, Member,
    Notice, Period, PeriodKeys, Registrar, SerialPeriod, Settings, Site, SiteCard, State,
    Statement, Step, Version,
    keys::{Algorithm, CLUSTER_KEY, KeyNumber, Shares},
    operators::{Action, Mandate, Operator, Proposal},
    rescue::{Estate, Resigning},
};
use ed25519_dalek::SigningKey;
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use septet_threshold::{Committed, OneTimeSecret, Share, any::Batch};
use septet_zone::{Owner, Seal, Trie, ZoneKey, import};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The key of registrar `r1`, who owns the delegations `d0.quill.`, `d1.quill.` and so on.
pub fn registrar_key() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

/// The key of a site's warden.
pub fn site_key(site: Site) -> SigningKey {
    SigningKey::from_bytes(&[100 + site; 32])
}

/// The key of operator `o1`, `o2` or `o3`.
pub fn operator_key(number: u8) -> SigningKey {
    SigningKey::from_bytes(&[200 + number; 32])
}

/// The key of a site's administrator.
pub fn administrator_key(site: Site) -> SigningKey {
    SigningKey::from_bytes(&[150 + site; 32])
}

/// Three operators for a genesis file.
pub fn operators() -> Vec<Operator> {
    let public_key = |number| operator_key(number).verifying_key().to_bytes();
    (1..=3).map(|k| Operator { name: format!("o{k}"), public_key: public_key(k) }).collect()
}

/// Adds the approvals that `mandate` needs: of the first operators and administrators.
pub fn approve(mandate: &mut Mandate) {
    (1..=2).for_each(|number| mandate.approve(&operator_key(number)));
    if mandate.proposal.action.needs_administrators() {
        (1..=3).for_each(|site| mandate.approve(&administrator_key(site)));
    }
}

/// The private keys of all incarnations, by their public halves.
pub struct Keys {
    /// Those that sign: the identities, and the voting keys too.
    pub identities: BTreeMap<[u8; 32], SigningKey>,
    /// For summands.
    pub one_time: BTreeMap<[u8; 32], Arc<OneTimeSecret>>,
    rng: ChaCha20Rng,
}

impl Keys {
    /// None yet. `seed` decides all that are made, and all dealings.
    pub fn new(seed: u64) -> Self {
        let rng = ChaCha20Rng::seed_from_u64(seed);
        Self { identities: BTreeMap::new(), one_time: BTreeMap::new(), rng }
    }

    /// Makes a one-time key and a voting key.
    pub fn period_keys(&mut self) -> PeriodKeys {
        let secret = OneTimeSecret::generate(&mut self.rng);
        let one_time_key = secret.public().0;
        self.one_time.insert(one_time_key, secret.into());
        PeriodKeys { one_time_key, voting_key: self.signing_key() }
    }

    /// Makes the keys of an incarnation.
    pub fn member(&mut self, incarnation: u64) -> Member {
        let identity = self.signing_key();
        let PeriodKeys { one_time_key, voting_key } = self.period_keys();
        Member { incarnation, identity, one_time_key, voting_key }
    }

    fn signing_key(&mut self) -> [u8; 32] {
        let mut seed = [0; 32];
        self.rng.fill_bytes(&mut seed);
        let secret = SigningKey::from_bytes(&seed);
        let public = secret.verifying_key().to_bytes();
        self.identities.insert(public, secret);
        public
    }
}

/// Seven sites that execute, sign and seal each block at once.
pub struct Log {
    /// Its facts.
    pub cluster: Arc<Cluster>,
    /// Its secrets.
    pub keys: Keys,
    /// The state before the first block.
    pub genesis: State,
    /// All blocks so far.
    pub blocks: Vec<Finalized>,
    /// All versions so far, each with the step to it.
    pub versions: Vec<(Version, Step)>,
    /// The time of the last block. Tests may move it on.
    pub time_ms: u64,
    ledger: Ledger,
    /// A quorum's shares of one key period.
    signers: (u64, Vec<Shares>),
}

impl Log {
    /// The lifetime of the zone's signatures.
    pub const LIFETIME_S: u32 = 1_000;

    /// A cluster before its first block.
    pub fn new(seed: u64, delegations: usize) -> Self {
        let mut keys = Keys::new(seed);
        let founders = [(); 7].map(|()| keys.member(1));
        Self::founded_by(founders, keys, delegations)
    }

    /// As [`Self::new`], with founders whose secrets are among `keys`.
    pub fn founded_by(founders: [Member; 7], keys: Keys, delegations: usize) -> Self {
        let mut text = "quill. 60 SOA ns.example. a.example. 1 1 1 1 1\n".to_owned();
        text += "quill. 60 NS ns.example.\n";
        text.extend((0..delegations).map(|k| format!("d{k}.quill. 60 NS ns.example.\n")));
        let origin = "quill.".parse().unwrap();
        let zone = import::import_with_flaw(&origin, "test.zone", text.as_bytes(), |_| Owner(1))
            .unwrap()
            .0
            .trie;
        Self::of_zone(founders, keys, zone, |_| {})
    }

    /// As [`Self::founded_by`], with an import of `quill.`, and a genesis file that `amend` edits.
    pub fn of_zone(
        founders: [Member; 7],
        keys: Keys,
        zone: Trie,
        amend: impl FnOnce(&mut Genesis),
    ) -> Self {
        let card = |(member, id): (Member, Site)| SiteCard {
            id,
            host: [192, 0, 2, id].into(),
            dns_port: 53,
            http_port: 80,
            peer_port: 5320,
            site_key: site_key(id).verifying_key().to_bytes(),
            administrator: administrator_key(id).verifying_key().to_bytes(),
            member,
        };
        let public_key = registrar_key().verifying_key().to_bytes();
        let mut genesis = Genesis {
            format: Genesis::FORMAT,
            origin: "quill.".into(),
            zone_digest: zone.root(),
            sites: founders.into_iter().zip(1..).map(card).collect(),
            registrars: vec![Registrar { name: "r1".into(), sig0_name: "r1.".into(), public_key }],
            operators: operators(),
            heritage: None,
            serial_period: SerialPeriod::OFF,
            algorithm: None,
            rights: Default::default(),
            settings: Settings { signature_lifetime_s: Self::LIFETIME_S, ..Settings::default() },
        };
        amend(&mut genesis);
        Self::of_genesis(genesis, keys, zone)
    }

    fn of_genesis(genesis: Genesis, keys: Keys, zone: Trie) -> Self {
        Self::starting_from(Cluster::new(genesis).unwrap(), keys, [zone, Trie::default()])
    }

    fn starting_from(cluster: Cluster, keys: Keys, tries: [Trie; 2]) -> Self {
        let cluster = Arc::new(cluster);
        let genesis = State::at_start(&cluster, tries).unwrap();
        let ledger = Ledger::new(cluster.clone(), &genesis);
        let (blocks, versions, signers) = Default::default();
        Self { cluster, keys, genesis, blocks, versions, time_ms: 1 << 40, ledger, signers }
    }

    /// A cluster with its key, and a signed zone.
    pub fn serving(seed: u64, delegations: usize) -> Self {
        Self::serving_at(Level::NEWEST, seed, delegations)
    }

    /// As [`Self::serving`], founded at `level`.
    pub fn serving_at(level: Level, seed: u64, delegations: usize) -> Self {
        Self::serving_with(seed, delegations, |genesis| Genesis { format: level.0, ..genesis })
    }

    /// As [`Self::serving`], founded with a serial period.
    pub fn ticking(serial_period: SerialPeriod, seed: u64, delegations: usize) -> Self {
        Self::serving_with(seed, delegations, |genesis| Genesis { serial_period, ..genesis })
    }

    /// As [`Self::serving_at`], with no delegations and this first serial.
    pub fn serving_from(level: Level, serial: u32) -> Self {
        let Self { cluster, keys, .. } = Self::new(1, 0);
        let text = format!("@ 60 SOA a. b. {serial} 1 1 1 1\n@ NS a.\n");
        let zone = import::import(&cluster.origin, "", text.as_bytes(), |_| Owner(1)).unwrap().trie;
        let genesis =
            Genesis { format: level.0, zone_digest: zone.root(), ..cluster.genesis.clone() };
        let mut log = Self::of_genesis(genesis, keys, zone);
        log.make_key();
        log.sign_zone();
        log
    }

    fn serving_with(seed: u64, delegations: usize, amend: impl Fn(Genesis) -> Genesis) -> Self {
        let Self { cluster, keys, genesis: state, .. } = Self::new(seed, delegations);
        let mut log = Self::of_genesis(amend(cluster.genesis.clone()), keys, state.zone);
        log.make_key();
        log.sign_zone();
        log
    }

    /// As [`Self::serving`], founded with a zone key of `algorithm`.
    pub fn signing_with(algorithm: Algorithm, seed: u64, delegations: usize) -> Self {
        Self::serving_with(seed, delegations, |it| Genesis { algorithm: Some(algorithm), ..it })
    }

    /// Takes the first signing of the zone to its end.
    pub fn sign_zone(&mut self) {
        while !self.state().progress.renewal.whole {
            self.append(|block| block.sign_more = true);
        }
    }

    /// What survivors would settle on whose newest version is the last one.
    pub fn estate(&self) -> Estate {
        let base = &self.versions.last().expect("something is sealed").0;
        Estate::settle(self.cluster.clone(), base, &BTreeMap::new(), |_, _| Vec::new())
            .expect("there is no block")
            .0
    }

    /// The last version, as a rescue would renew it at [`Self::time_ms`] and a minute.
    pub fn renewal(&mut self) -> Version {
        self.renewal_of(&self.estate())
    }

    /// The same for any `estate` in a key period of this cluster.
    pub fn renewal_of(&mut self, estate: &Estate) -> Version {
        let period = estate.period().clone();
        let mut resigning = Resigning::new(estate, 1, self.time_ms / 1000 + 60);
        while resigning.advance(|key, batch| Ok::<_, ()>(self.sign_with(key, &period, batch)))
            == Ok(true)
        {}
        let unsealed = resigning.finish();
        let signature = self.sign(&period, &[unsealed.message(&self.cluster)])[0];
        unsealed.seal(signature).0
    }

    /// A cluster that is founded on the last version, has its charter, and has yet to sign the zone.
    pub fn successor(&mut self) -> Self {
        self.successor_above(self.estate().serial())
    }

    /// The same, if the operators have named a `serial`.
    pub fn successor_above(&mut self, serial: u32) -> Self {
        self.successor_on(&self.estate().leading(serial, 1))
    }

    /// The same, on any `estate` in a key period of this cluster.
    pub fn successor_on(&mut self, estate: &Estate) -> Self {
        let mut keys = Keys::new(self.keys.rng.next_u64());
        let card = |old: &SiteCard| SiteCard { member: keys.member(1), ..old.clone() };
        let sites = self.cluster.genesis.sites.iter().map(card).collect();
        let mut genesis = estate.draft(1, sites, operators());
        for site in 1..=3 {
            genesis.deal(site, &self.shares(site, estate.period()), &mut keys.rng).unwrap();
        }
        let (cluster, State { zone, books, .. }) = (Cluster::new(genesis).unwrap(), estate.state());
        let tries = cluster.genesis.heritage.as_ref().unwrap().tries(&cluster, [zone, books]);
        let mut heir = Self::starting_from(cluster, keys, tries.unwrap());
        heir.time_ms = self.time_ms;
        heir.post([1, 2, 3, 4, 5].map(|site| heir.witness(site)));
        heir.idle(5_000);
        heir
    }

    /// A genuine seal of any `claim`, for versions that would take too long to reach.
    pub fn seal_of(&mut self, claim: septet_zone::Claim) -> septet_zone::Seal {
        let message = claim.message(&self.cluster.origin, &self.estate().key());
        septet_zone::Seal { claim, signature: self.sign(&self.period(), &[message])[0] }
    }

    /// After the last block.
    pub fn affairs(&self) -> &Affairs {
        self.ledger.affairs()
    }

    /// Where the log stands after its last block.
    pub fn progress(&self) -> &crate::Progress {
        self.ledger.progress()
    }

    /// The key period in force.
    pub fn period(&self) -> Arc<Period> {
        self.affairs().period.clone().expect("the key is made")
    }

    /// That of the last version, or of genesis.
    pub fn state(&self) -> &State {
        self.versions.last().map_or(&self.genesis, |last| last.0.state())
    }

    /// Finalizes a block 10 ms after the last. Gives its version, if it makes one.
    pub fn append(&mut self, fill: impl FnOnce(&mut Block)) -> Option<Executed> {
        self.time_ms += 10;
        let last = self.ledger.progress();
        let previous = self.blocks.last().map(Finalized::block).filter(|it| it.epoch == last.epoch);
        let mut block = Block {
            epoch: last.epoch,
            view: previous.map_or(last.height, |it| it.view) + 1,
            height: last.height + 1,
            parent: last.digest,
            time_ms: self.time_ms,
            uptime_ms: self.time_ms,
            leader: 1,
            ..Block::default()
        };
        fill(&mut block);
        let digest = block.digest();
        self.blocks.push(Finalized::by_consensus(block.into(), digest));
        let executed = self.ledger.execute(self.blocks.last()?, |_| None)?;

        let sign = |(key, messages): (_, Vec<&[u8]>)| {
            let messages = Vec::from_iter(messages.into_iter().map(Vec::from));
            self.sign_with(key, &executed.period, &messages)
        };
        let signatures = executed.messages().into_iter().flat_map(sign);
        let signatures = Vec::from_iter(signatures.take(executed.zone.messages().len()));
        let unsealed = self.state().assemble(&executed, &signatures);
        let signature = self.sign(&executed.period, &[unsealed.message(&self.cluster)])[0];
        self.ledger.rebase(&unsealed.state);
        self.versions.push(unsealed.seal(signature));
        Some(executed)
    }

    /// Lets time pass, and finalizes an empty block. Once f + 1 sites have led, the steady time
    /// needs the uptimes of so many, and f further blocks come first.
    pub fn idle(&mut self, duration_ms: u64) -> Option<Executed> {
        let leaders: BTreeSet<Site> = self.blocks.iter().map(|it| it.block().leader).collect();
        let (before_ms, faults) = (self.time_ms, self.cluster.faults());
        if leaders.len() > faults {
            for leader in leaders.into_iter().rev().take(faults) {
                let uptime_ms = before_ms + duration_ms + 10;
                self.append(|block| (block.leader, block.uptime_ms) = (leader, uptime_ms));
            }
        }
        self.time_ms = before_ms + duration_ms;
        self.append(|_| {})
    }

    /// Finalizes an empty block of each of `leaders`, each after `gap_ms`.
    pub fn lead(&mut self, leaders: impl IntoIterator<Item = Site>, gap_ms: u64) {
        for leader in leaders {
            self.time_ms += gap_ms;
            self.append(|block| block.leader = leader);
        }
    }

    /// Finalizes a block that raises the cluster to the live level.
    pub fn raise(&mut self) -> Option<Executed> {
        self.post([Notice::raise()])
    }

    /// Seals a version of the next level, as a later release would. Gives that level.
    pub fn reach_unknown_level(&mut self) -> Level {
        self.ledger.progress.level = Level(Level::NEWEST.0 + 1);
        self.idle(5_000).expect("a seal is due");
        self.ledger.progress.level
    }

    /// Finalizes a block of notices.
    pub fn post(&mut self, notices: impl IntoIterator<Item = Notice>) -> Option<Executed> {
        self.append(|block| block.notices.extend(notices))
    }

    /// Signed by the site's incarnation in force.
    pub fn notice(&self, site: Site, statement: Statement) -> Notice {
        let Member { identity, voting_key, .. } = self.affairs().roster.card(site).unwrap().member;
        let key = if matches!(statement, Statement::Witness(_)) { voting_key } else { identity };
        Notice::sign(&self.cluster.id, site, statement, &self.keys.identities[&key])
    }

    /// What `site` reports now, with clocks that are right.
    pub fn uptime(&self, site: Site) -> Notice {
        let (time_ms, uptime_ms) = (self.time_ms, self.time_ms);
        let own = Block { leader: site, time_ms, uptime_ms, ..Block::default() };
        let report = self.ledger.progress().clock.report(&own).beside(self.state());
        self.notice(site, Statement::Uptime(report.into()))
    }

    /// Signed by the site's warden.
    pub fn ticket(&self, site: Site, member: Member) -> Notice {
        Notice::sign(
            &self.cluster.id,
            site,
            Statement::Ticket(self.candidacy(site, member)),
            &site_key(site),
        )
    }

    /// With the newest seal, and the member's consent if its identity is one that [`Self::keys`] made.
    pub fn candidacy(&self, site: Site, member: Member) -> Candidacy {
        let identity = self.keys.identities.get(&member.identity).cloned();
        let blank = Seal { claim: Default::default(), signature: [0; 64] };
        let seal = self.versions.last().map_or(&blank, |last| last.0.seal());
        Candidacy::sign(&self.cluster.id, site, member, &identity.unwrap_or(site_key(site)), seal)
    }

    /// Approved by `o1` and `o2`, and if need be by the administrators of sites 1 to 3, for a minute.
    /// A plain order gets the condition that it would be proposed with now, except in a log below level 9
    /// whose raise is not barred.
    pub fn mandate(&self, action: Action) -> Mandate {
        let is_old =
            self.ledger.progress().level < Level::V9 && self.state().nested_names().is_empty();
        match is_old || action.plain() != &action {
            true => self.mandate_as_it_is(action),
            false => self.mandate_as_it_is(action.bound(&self.cluster, self.state())),
        }
    }

    /// The same, without adding a condition.
    pub fn mandate_as_it_is(&self, action: Action) -> Mandate {
        let (cluster, expires_s) = (self.cluster.id, (self.time_ms / 1000 + 60) as u32);
        let mut nonce = (self.blocks.len() as u128).to_be_bytes();
        // So level 8 takes an order that lacks its condition.
        if self.ledger.progress().level >= Level::V8 {
            nonce[..4].copy_from_slice(b"ANY.");
        }
        let proposal = Proposal { action, cluster, expires_s, nonce };
        let mut mandate = Mandate { proposal, approvals: Vec::new() };
        approve(&mut mandate);
        mandate
    }

    /// An order to take the date back to [`Self::time_ms`].
    pub fn take_date_back(&self) -> Mandate {
        let (not_before_s, clock) = ((self.time_ms / 1000) as u32, self.ledger.progress().clock);
        self.mandate(Action::TakeDateBack { not_before_s, odometer_s: clock.odometer_s() })
    }

    /// Offers `keys` as the next pair of the site's incarnation in force.
    pub fn next_keys(&self, site: Site, keys: PeriodKeys) -> Notice {
        let roster = &self.affairs().roster;
        let member = roster.card(site).unwrap().member;
        let (identity, index) = (member.identity, roster.key_queue(&member).logged);
        self.notice(site, Statement::PeriodKeys { identity, index, keys })
    }

    /// Logs one more pair of keys for each of `sites`.
    pub fn log_keys(&mut self, sites: impl IntoIterator<Item = Site>) {
        let keys: Vec<_> = sites.into_iter().map(|site| (site, self.keys.period_keys())).collect();
        let notices: Vec<_> = keys.iter().map(|&(site, keys)| self.next_keys(site, keys)).collect();
        self.post(notices);
    }

    /// An honest dealing for the open resharing.
    pub fn dealing(&mut self, site: Site) -> Notice {
        let open = self.affairs().open.clone().expect("a resharing is open");
        let shares = self.affairs().period.as_ref().map(|period| self.shares(site, period));
        let statement = open.deal(site, shares.as_ref(), &mut self.keys.rng).unwrap();
        self.notice(site, statement)
    }

    /// Signed by the site's member of the next roster.
    pub fn acknowledgment(&self, site: Site, dealer: Site) -> Notice {
        let open = self.affairs().open.as_ref().expect("a resharing is open");
        let digest = open.digest_of(dealer).unwrap_or_default();
        let statement =
            Statement::Acknowledgment { resharing: open.resharing.number, dealer, digest };
        let key = &self.keys.identities[&open.next[usize::from(site) - 1].identity];
        Notice::sign(&self.cluster.id, site, statement, key)
    }

    /// Logs a dealing, and then five acknowledgments of it.
    pub fn deal_well(&mut self, dealer: Site) -> Option<Executed> {
        let dealing = self.dealing(dealer);
        self.post([dealing]);
        self.post([1, 2, 3, 4, 5].map(|site| self.acknowledgment(site, dealer)))
    }

    /// Takes the open resharing to its end. Gives the version that begins the new key period.
    pub fn finish_resharing(&mut self) -> Option<Executed> {
        self.deal_well(2);
        self.deal_well(4);
        self.deal_well(7)
    }

    /// The site saw the key made.
    pub fn witness(&self, site: Site) -> Notice {
        self.notice(site, Statement::Witness(ZoneKey(self.period().sharing.public_key())))
    }

    /// Runs key generation, and completes the charter.
    pub fn make_key(&mut self) {
        self.idle(0);
        self.finish_resharing();
        self.post([1, 2, 3, 4, 5].map(|site| self.witness(site)));
    }

    /// Logs a ticket for a new incarnation of `site`, and waits until its resharing opens.
    pub fn open_refresh(&mut self, site: Site) -> Member {
        let incarnation = self.affairs().roster.card(site).unwrap().member.incarnation;
        let member = self.keys.member(incarnation + 1);
        self.post([self.ticket(site, member)]);
        self.idle(5_000);
        member
    }

    /// What `site` decrypts from the dealings of `period`.
    pub fn share(&self, site: Site, period: &Period) -> Share {
        let secret = &self.keys.one_time[&period.resharing.recipients[usize::from(site) - 1].0];
        let summands = period.resharing.receive(&period.dealings, site, secret).unwrap();
        Share::load(&period.sharing, site, &summands).unwrap()
    }

    /// The same for all keys.
    pub fn shares(&self, site: Site, period: &Period) -> Shares {
        let secret = &self.keys.one_time[&period.resharing.recipients[usize::from(site) - 1].0];
        Shares::load(period, site, &Shares::summands(period, site, secret).unwrap()).unwrap()
    }

    fn sign(&mut self, period: &Period, messages: &[Vec<u8>]) -> Vec<[u8; 64]> {
        self.sign_with(CLUSTER_KEY, period, messages)
    }

    /// Runs both rounds among sites 3 to 7.
    fn sign_with(
        &mut self,
        key: KeyNumber,
        period: &Period,
        messages: &[Vec<u8>],
    ) -> Vec<[u8; 64]> {
        if messages.is_empty() {
            return Vec::new();
        }
        if self.signers.0 != period.number {
            let shares = (3..=7).map(|site| self.shares(site, period));
            self.signers = (period.number, shares.collect());
        }
        let start = |shares: &Shares| {
            let mut rng = ChaCha20Rng::seed_from_u64(self.time_ms);
            let mut batch =
                Batch::start(shares.of(key).unwrap().clone(), messages.to_vec(), &mut rng);
            batch.commit(Committed::by_finalized_block());
            (shares.cluster.site(), batch)
        };
        let mut batches: Vec<_> = self.signers.1.iter().map(start).collect();
        // The first round among all, and then the second to one.
        for to in [0, 1, 2, 3, 4, 0] {
            for from in (0..5).filter(|from| *from != to) {
                let sender = batches[from].0;
                for packet in batches[from].1.packets_for(batches[to].0) {
                    batches[to].1.receive(sender, packet);
                }
            }
        }
        batches[0].1.signatures().expect("five honest sites sign").to_vec()
    }
}

/// The newest versions of two logs that went on after different pauses. The second is the higher.
pub fn two_histories(delegations: usize) -> [Arc<crate::Version>; 2] {
    [1, 2].map(|versions| {
        let mut log = Log::serving(1, delegations);
        (0..versions).for_each(|_| drop(log.idle(versions * 5_000)));
        log.versions.pop().unwrap().0.into()
    })
}
