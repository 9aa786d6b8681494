//! Blocks, and the notices, updates and mandates in them, through execution.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use septet_ledger::operators::{Action, Mandate, Preview, Verb};
use septet_ledger::testing::{self, Log, site_key};
use septet_ledger::{
    Affairs, Block, Finalized, Ledger, Level, Notice, Registrar, State, Statement,
};
use septet_zone::Validity;

use crate::{SEPARATOR, audit, decode, encode, parts, update};

const MAX_BLOCKS: usize = 16;
/// Voters keep a block's time near their clocks, so it only passes. This is two days.
const MAX_PAUSE_MS: u64 = 172_800_000;

/// An honest log: key generation, first signing, and a refresh of site 3.
pub struct History {
    pub log: Log,
    /// Where inputs start: the state, and how many of the log's blocks lead to it.
    stages: Vec<(State, usize)>,
}

pub static HISTORY: LazyLock<History> = LazyLock::new(|| {
    let mut log = Log::serving(1, 4);
    let stage = |log: &Log| {
        // Stamps take the place of the signatures, as in all that follows.
        let mut state = log.state().clone();
        let mut draft = septet_zone::Draft::new(crate::origin(), state.zone.clone());
        draft.renew(&[0; 20], None, usize::MAX);
        let key = state.affairs.zone_key(&log.cluster).unwrap();
        state.zone = audit::finish(&mut draft, &state.zone, &key, 0);
        (state, log.blocks.len())
    };
    let mut stages = vec![(log.genesis.clone(), 0), stage(&log)];
    log.log_keys([1, 2]);
    log.open_refresh(3);
    stages.push(stage(&log));
    log.finish_resharing();
    History { log, stages }
});

/// Two replicas, of which one is restarted after each version.
struct Replicas {
    steady: Ledger,
    restarted: Ledger,
    state: State,
}

impl Replicas {
    fn at(state: &State) -> Self {
        let ledger = || Ledger::new(HISTORY.log.cluster.clone(), state);
        Self { steady: ledger(), restarted: ledger(), state: state.clone() }
    }

    /// Gives the block a place and a time that voters would accept, and the signatures of those
    /// whom it quotes. Only what has a signature of zeros stays forged.
    fn prepare(&self, mut block: Block) -> Finalized {
        let (last, log) = (self.steady.progress(), &HISTORY.log);
        (block.epoch, block.height, block.parent) = (last.epoch, last.height + 1, last.digest);
        block.time_ms = last.time_ms.max(1 << 40) + (block.time_ms % MAX_PAUSE_MS).max(1);
        block.leader = block.leader % 7 + 1;
        for notice in block.notices.iter_mut().filter(|notice| notice.signature != [0; 64]) {
            sign_notice(notice, self.steady.affairs());
        }
        let now_s = (block.time_ms / 1000) as u32;
        let validity = Validity { inception: now_s, expiration: now_s + 60 };
        block.updates.iter_mut().for_each(|it| *it = update::signed(it, validity));
        for mandate in block.mandates.iter_mut().filter(|it| it.approvals.is_empty()) {
            mandate.proposal.cluster = log.cluster.id;
            mandate.proposal.expires_s = now_s + mandate.proposal.expires_s % 1_000_000;
            testing::approve(mandate);
        }
        let digest = block.digest();
        Finalized::by_consensus(block.into(), digest)
    }

    /// True if the block made a version.
    fn execute(&mut self, block: Block) -> bool {
        let (block, cluster) = (self.prepare(block), &HISTORY.log.cluster);
        let key = self.steady.affairs().zone_key(cluster);
        let [steady, restarted] = [&mut self.steady, &mut self.restarted].map(|ledger| {
            let executed = ledger.execute(&block, |_| None)?;
            Some(self.state.assemble(&executed, &audit::stamps(&executed.zone)).state)
        });
        let roots = |state: &State| (state.zone.root(), state.books.root());
        assert_eq!(steady.as_ref().map(roots), restarted.as_ref().map(roots), "replicas differ");
        assert!(key.is_none() || key == self.steady.affairs().zone_key(cluster), "another key");
        audit_affairs(self.steady.affairs());
        let Some(state) = steady else { return false };
        self.restarted = Ledger::new(cluster.clone(), &state);
        self.state = state;
        true
    }

    fn run(mut self, blocks: impl Iterator<Item = Block>) -> bool {
        let first_root = self.state.zone.root();
        // `prepare` replaces all of these numbers but the view.
        let bounded = |it: Block| {
            let (view, time_ms) = (it.view.min(Block::MAX_NUMBER), it.time_ms % MAX_PAUSE_MS);
            Block { epoch: 0, view, height: 0, time_ms, ..it }
        };
        let blocks = blocks.map(bounded).filter(Block::is_within_limits).take(MAX_BLOCKS);
        let versions = blocks.map(|block| self.execute(block)).filter(|made| *made).count();
        let State { zone, progress, affairs, .. } = &self.state;
        if progress.renewal.whole && zone.root() != first_root {
            audit::zone(zone, &affairs.zone_key(&HISTORY.log.cluster).unwrap());
            audit::holds(&self.state);
        }
        versions > 0
    }
}

fn sign_notice(notice: &mut Notice, affairs: &Affairs) {
    let (log, site) = (&HISTORY.log, notice.site);
    let Some(signer) = affairs.expects(&log.cluster, site, &notice.statement) else { return };
    if let Statement::Ticket(candidacy) = &mut notice.statement {
        *candidacy = log.candidacy(site, candidacy.member);
    }
    let key = log.keys.identities.get(&signer).cloned().unwrap_or_else(|| site_key(site));
    *notice = Notice::sign(&log.cluster.id, site, notice.statement.clone(), &key);
}

fn audit_affairs(affairs: &Affairs) {
    let mut sites = BTreeMap::new();
    for (site, member) in affairs.incarnations() {
        assert_eq!(*sites.entry(member.identity).or_insert(site), site, "a key of two sites");
    }
    assert!(affairs.schedule.out().count() <= HISTORY.log.cluster.faults());
    if let (Some(period), Some(charter)) = (&affairs.period, &affairs.charter) {
        assert_eq!(period.sharing.public_key(), charter.key.0);
    }
}

/// A stage, then blocks. Replicas agree, the zone key stays, the roster and the zone stay sound.
pub fn blocks(input: &[u8]) -> bool {
    let Some((stage, blocks)) = input.split_first() else { return false };
    let (state, _) = &HISTORY.stages[usize::from(*stage) % HISTORY.stages.len()];
    Replicas::at(state).run(parts(blocks).filter_map(decode))
}

/// Actions in JSON, each approved and put in a block.
pub fn mandates(input: &[u8]) -> bool {
    let approve = |action| Mandate { approvals: Vec::new(), ..HISTORY.log.mandate(action) };
    let actions = parts(input).filter_map(|text| serde_json::from_slice(text).ok());
    let blocks =
        actions.map(|action| Block { mandates: vec![approve(action)], ..Block::default() });
    Replicas::at(&HISTORY.stages[1].0).run(blocks)
}

/// Actions as a stranger sends them for a preview. Each is tried at level 7 too. It is then ordered, so
/// that the next meets what it has left.
pub fn previews(input: &[u8]) -> bool {
    static OLD: LazyLock<Log> = LazyLock::new(|| Log::serving_at(Level::V7, 1, 4));
    let (mut replicas, mut is_any_allowed) = (Replicas::at(&HISTORY.stages[1].0), false);
    for action in parts(input).filter_map(decode::<Action>).take(MAX_BLOCKS) {
        let _is_well_formed = action.check_form(&crate::origin());
        for (log, state) in [(&*OLD, OLD.state()), (&HISTORY.log, &replicas.state)] {
            let preview = || Preview::of(&log.cluster, state, action.clone());
            let first = preview();
            assert_eq!(decode(&encode(&first)), Some(preview()), "two sites' previews differ");
            is_any_allowed |= first.decision.is_ok();
        }
        let mandate = Mandate { approvals: Vec::new(), ..HISTORY.log.mandate(action) };
        let block = Block { mandates: vec![mandate], ..Block::default() };
        if block.is_within_limits() {
            replicas.execute(block);
        }
    }
    is_any_allowed
}

pub fn preview_seeds() -> Vec<Vec<u8>> {
    let actions = Vec::from_iter(actions().iter().map(encode));
    actions.windows(3).chain(actions.chunks(8)).map(|run| run.join(SEPARATOR)).collect()
}

fn actions() -> Vec<Action> {
    let set = |name: &str, rtype: &str, data: &[&str]| Action::SetRecords {
        name: format!("{name}quill."),
        rtype: rtype.into(),
        ttl: 60,
        data: data.iter().map(|data| data.to_string()).collect(),
    };
    let public_key = site_key(9).verifying_key().to_bytes();
    let registrar =
        |name: &str| Registrar { name: name.into(), sig0_name: format!("{name}."), public_key };
    let card = HISTORY.log.cluster.genesis.sites[2].clone();
    let for_names = |verb, labels: &[&str]| Action::ForNames {
        verb,
        names: labels.iter().map(|label| format!("{label}.quill.")).collect(),
    };
    vec![
        Action::SetRole { registrar: "r1".into(), role: septet_ledger::Role::Backend },
        Action::SetBrake {
            registrar: None,
            deletions: septet_ledger::DeletionLimit::PerHour(1),
            quota: None,
        },
        for_names(Verb::Lock, &["d1", "d2"]),
        set("ns.d2.", "A", &["192.0.2.1"]),
        for_names(Verb::Hold, &["d2", "d3"]),
        set("d1.", "NS", &["ns.d2.quill."]),
        for_names(Verb::Reserve, &["a.new", "d2"]),
        for_names(Verb::Move { to: Some("r1".into()) }, &["a.new", "d2"]),
        for_names(Verb::Release, &["d2"]),
        Action::AddRegistrar(registrar("r2")),
        Action::Move { delegation: "d1.quill.".into(), to: Some("r2".into()) },
        Action::Move { delegation: "d2.quill.".into(), to: None },
        set("ns.d2.", "A", &["192.0.2.1"]),
        set("d2.", "NS", &[]),
        set("a.b.", "TXT", &["one", "\"t w o\""]),
        set("c.b.", "NS", &["ns.example."]),
        set("a.b.", "TXT", &[]),
        set("", "SOA", &["ns.example. b.example. 9 2 2 2 1"]),
        set("", "MX", &["1 a.b", "\\# 3 000200"]),
        Action::Suspend { registrar: "r1".into() },
        Action::Reinstate { registrar: "r1".into() },
        Action::ChangeKey(registrar("r1")),
        Action::SetDelays(septet_ledger::Delays::from_fn(7, |a, b| 9 * u16::from(a * b)).into()),
        Action::RollKey { algorithm: Some(septet_ledger::keys::Algorithm::P256) },
        Action::RetireKey { tag: 1, ds_ttl_s: 60 },
        Action::SetForeignKeys { keys: Vec::new(), other_algorithm: false },
        Action::Disown { name: "d2.quill.".into() },
        Action::IfUnchanged {
            prior: septet_ledger::operators::Prior::Owner(None),
            order: Action::Move { delegation: "d2.quill.".into(), to: Some("r1".into()) }.into(),
        },
        Action::Freeze,
        Action::Thaw,
        Action::ReplaceSite(septet_ledger::SiteCard { site_key: public_key, ..card }),
        Action::CancelReplacement { site: 3 },
        Action::ChangeAdministrator { site: 3, public_key },
        Action::SetQuota {
            registrar: None,
            quota: septet_ledger::Quota { growth_mib: 0, outcomes: 2 },
        },
    ]
}

pub fn mandate_seeds() -> Vec<Vec<u8>> {
    let texts: Vec<_> = actions().iter().map(|it| serde_json::to_vec(it).unwrap()).collect();
    texts
        .windows(3)
        .chain(texts.chunks(8))
        .map(|run| run.join(SEPARATOR))
        .chain(texts.clone())
        .collect()
}

pub fn block_seeds() -> Vec<Vec<u8>> {
    let History { log, stages } = &*HISTORY;
    let seed = |stage: usize, blocks: &[Block]| {
        let blocks: Vec<_> = blocks.iter().map(encode).collect();
        [vec![stage as u8], blocks.join(SEPARATOR)].concat()
    };
    let mut last_ms = 1 << 40;
    let relative = |block: &Finalized| {
        let block = block.block().clone();
        Block { time_ms: block.time_ms - std::mem::replace(&mut last_ms, block.time_ms), ..block }
    };
    let honest: Vec<_> = log.blocks.iter().map(relative).collect();
    let mut seeds = Vec::new();
    for (stage, (_, start)) in stages.iter().enumerate() {
        seeds.extend([2, 3, 10].map(|n| seed(stage, &honest[*start..honest.len().min(start + n)])));
    }
    let accuse =
        |leader| Block { leader, accusations: [(6, 9), (7, 8)].into(), ..Block::default() };
    seeds.push(seed(1, &[0, 1, 2, 3].map(accuse)));
    for (action, message) in actions().into_iter().zip(update::messages().into_iter().cycle()) {
        let mandates = vec![Mandate { approvals: Vec::new(), ..log.mandate(action) }];
        let block = Block { mandates, updates: vec![message.into()], ..Block::default() };
        seeds.push(seed(2, &[block.clone(), Block { time_ms: 400_000, ..block }]));
    }
    let with = |message: Vec<u8>| Block { updates: vec![message.into()], ..Block::default() };
    seeds.push(seed(1, &Vec::from_iter(update::messages().into_iter().map(with))));
    seeds
}
