//! What may have been saved since a site's newest seal.
//!
//! Too few sites cannot sign, and after a crash they may not even know which blocks are final. But
//! each can execute the blocks that it has, on a copy, and see what they would change.

use crate::{attempt::attempt, consensus::Blocks, mempool::Held};
use septet_follower::Hooks;
use septet_ledger::{Affairs, Cluster, Ledger, Progress, Rehearsal, Version, contained};
use septet_protocol::{
    outage::{Change, MAX_BLOCKS},
    pacemaker::limits::SMALL_BLOCK_BYTES,
};
use septet_zone::{Revision, trie::Hash};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

/// So many small blocks count as one. Those that the site has voted for count as none: they pile up
/// for as long as no view is finalized, no faster than the throttle lets them, and are in memory anyway.
const SMALL_PER_BLOCK: usize = 32;
/// A new block has all executed again, unless it follows one of so many latest, or a parent of those.
const RECENT_BLOCKS: usize = 12;
/// From 2001 to 2106, in milliseconds. No quorum votes for another date, and execution relies on that.
const DATES_MS: Range<u64> = 1_000_000_000_000..u32::MAX as u64 * 1000;

/// What each block has come to, by its digest. A replica that is short of cores is behind with its
/// seals, and must not execute all that backlog again for each new block.
pub(super) type Rehearsed = BTreeMap<Hash, Outcome>;

/// Blocks above the seal that are proven final, and that were fetched only to be listed.
pub(super) type Borrowed = BTreeMap<Hash, Arc<Held>>;

/// What one block has come to.
pub(super) struct Outcome {
    pub progress: Progress,
    pub affairs: Affairs,
    change: Option<Change>,
    /// For its children. It has an index of all edits since the seal, so few are kept.
    rehearsal: Option<Rehearsal>,
}

impl From<Rehearsal> for Outcome {
    fn from(rehearsal: Rehearsal) -> Self {
        let (progress, affairs) = (*rehearsal.progress(), rehearsal.affairs().clone());
        let change = rehearsal.changes().map(|(facts, revision)| Change {
            height: progress.height,
            revision,
            facts: facts.to_vec(),
        });
        Self { progress, affairs, change, rehearsal: Some(rehearsal) }
    }
}

/// The blocks above a sealed version that may be final, by height and digest.
#[derive(Default)]
pub(super) struct Branches {
    pub blocks: BTreeMap<(u64, Hash), Arc<Held>>,
    /// One of them that the replica does not have.
    pub missing: Option<Hash>,
}

impl Branches {
    /// `head` is the last block that was executed, if it is above `sealed`, and `epoch` follows that.
    /// `proven` is that or a later one.
    pub fn of(
        blocks: &Blocks,
        borrowed: &Borrowed,
        sealed: &Version,
        [head, proven]: [Option<Hash>; 2],
        epoch: u64,
    ) -> Self {
        // In this order, since a new vote takes the place of the last one.
        let last_voted = blocks.last_voted_above(&sealed.state().progress);
        let mut certified = blocks.certified_above(sealed.height());
        certified.extend(last_voted.iter().chain(&proven).chain(borrowed.keys()));
        let get = |digest: &Hash| blocks.get(digest).or_else(|| borrowed.get(digest).cloned());
        Self::among(get, certified, sealed.height(), head, epoch)
    }

    fn among(
        get: impl Fn(&Hash) -> Option<Arc<Held>>,
        certified: Vec<Hash>,
        sealed: u64,
        head: Option<Hash>,
        epoch: u64,
    ) -> Self {
        let (mut found, mut wanted) = (Self::default(), certified);
        // A block of an epoch that has ended is void, unless it is among the head's ancestors.
        wanted.retain(|digest| get(digest).is_none_or(|held| held.block.epoch >= epoch));
        let voted = BTreeSet::from_iter(wanted.iter().copied());
        wanted.extend(head);
        let mut room = MAX_BLOCKS * SMALL_PER_BLOCK;
        while let Some(digest) = wanted.pop() {
            let Some(held) = get(&digest).filter(|_| room > 0) else {
                found.missing = Some(digest);
                continue;
            };
            let (height, parent) = (held.block.height, held.block.parent);
            let weight = if held.bytes <= SMALL_BLOCK_BYTES {
                usize::from(!voted.contains(&digest))
            } else {
                SMALL_PER_BLOCK
            };
            if found.blocks.insert((height, digest), held).is_none() {
                room = room.saturating_sub(weight);
                wanted.extend((height > sealed + 1).then_some(parent));
            }
        }
        found
    }

    /// Executes those that descend from `sealed`, unless they are `rehearsed` already. The others can
    /// never be final. Also gives a block whose execution has failed, if nothing [bounds](Self::bound)
    /// the changes.
    pub fn changes_and_failure(
        &self,
        hooks: &dyn Hooks,
        cluster: &Arc<Cluster>,
        sealed: &Version,
        rehearsed: &mut Rehearsed,
    ) -> (Vec<Change>, Option<Hash>) {
        let root = Ledger::new(cluster.clone(), sealed.state());
        let mut earlier = std::mem::take(rehearsed);
        let blocks = in_order(self.blocks.values().filter(may_be_final));
        let (last_uses, mut failed) = (last_uses(&blocks), None);
        for (place, held) in blocks.into_iter().enumerate() {
            let Held { block, digest, .. } = &**held;
            let follows = |it: &Progress| (it.digest, it.epoch) == (block.parent, block.epoch);
            let parent = rehearsed.get_mut(&block.parent).filter(|it| follows(&it.progress));
            let outcome = match (earlier.remove(digest), parent.map(|it| &mut it.rehearsal)) {
                (_, None) if !follows(root.progress()) => continue,
                (Some(outcome), _) => Ok(outcome),
                (None, Some(Some(parent))) => {
                    parent.rebase(sealed.state());
                    attempt(hooks, (block, digest), || {
                        parent.rehearse(block, *digest, |_| None).into()
                    })
                }
                (None, Some(None)) => {
                    drop(earlier);
                    rehearsed.clear();
                    return self.changes_and_failure(hooks, cluster, sealed, rehearsed);
                }
                (None, None) => attempt(hooks, (block, digest), || {
                    root.rehearse(block, *digest, |_| None).into()
                }),
            };
            let Ok(outcome) = outcome else {
                failed = Some(*digest);
                continue;
            };
            rehearsed.insert(*digest, outcome);
            for used in [block.parent, *digest].into_iter().filter(|it| last_uses[it] == place) {
                rehearsed.entry(used).and_modify(|it| it.rehearsal = None);
            }
        }
        let changes = self.blocks.keys().filter_map(|(_, it)| rehearsed.get(it)?.change.clone());
        let bound = failed.and_then(|_| self.bound(cluster, sealed));
        let unbounded = failed.filter(|_| bound.is_none());
        (changes.chain(bound).collect(), unbounded)
    }

    /// All that the blocks may change, judged without executing them, as one version after the last.
    ///
    /// Its serial lies below the seal's. That puts the serial in doubt, and accounts for no later seal.
    fn bound(&self, cluster: &Cluster, sealed: &Version) -> Option<Change> {
        let blocks = self.blocks.values().filter(may_be_final).map(|held| &*held.block);
        Some(Change {
            height: self.blocks.last_key_value()?.0.0,
            revision: Revision::exact(sealed.seal().claim.serial.wrapping_sub(1)),
            facts: contained::run(|| sealed.state().reach_of(cluster, blocks))??,
        })
    }
}

/// A journal also holds the site's own proposals, which no voter has judged.
fn may_be_final(held: &&Arc<Held>) -> bool {
    DATES_MS.contains(&held.block.time_ms) && held.block.is_within_limits()
}

/// One branch after the other, and at each fork the largest last. A fork's ledger then waits only
/// for a branch of at most half its blocks, so few wait at a time.
fn in_order<'a>(by_height: impl Iterator<Item = &'a Arc<Held>>) -> Vec<&'a Arc<Held>> {
    let blocks = Vec::from_iter(by_height);
    // With its height, so that a block with a false one takes no sibling ahead of their parent.
    let parent_of = |held: &Held| (held.block.height.wrapping_sub(1), held.block.parent);
    // The branches that begin with a child of each block, and their sizes.
    let mut forks = BTreeMap::<(u64, Hash), Vec<(usize, &Arc<Held>)>>::new();
    for held in blocks.iter().rev() {
        let children = forks.get(&(held.block.height, held.digest)).into_iter().flatten();
        let size = 1 + children.map(|it| it.0).sum::<usize>();
        forks.entry(parent_of(held)).or_default().push((size, held));
    }
    let mut ordered = Vec::new();
    for lowest in blocks {
        let (mut waiting, mut parent) = (Vec::new(), parent_of(lowest));
        loop {
            let mut children = forks.remove(&parent).unwrap_or_default();
            children.sort_by_key(|it| Reverse(it.0));
            waiting.extend(children);
            let Some((_, held)) = waiting.pop() else { break };
            ordered.push(held);
            parent = (held.block.height, held.digest);
        }
    }
    ordered
}

/// For each of `blocks` and their parents, the place among them after which its ledger is not needed.
fn last_uses(blocks: &[&Arc<Held>]) -> BTreeMap<Hash, usize> {
    let mut by_age = blocks.to_vec();
    by_age.sort_by_key(|held| (held.block.epoch, held.block.view));
    let recent = by_age.iter().rev().take(RECENT_BLOCKS).map(|held| (usize::MAX, held));
    let mut last_uses = BTreeMap::new();
    for (place, held) in blocks.iter().enumerate().chain(recent) {
        last_uses.extend([(held.digest, place), (held.block.parent, place)]);
    }
    last_uses
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::{
        Block, Level, Notice, Statement,
        operators::Action,
        testing::{Log, registrar_key},
        update::sign,
    };
    use septet_protocol::outage::Position;
    use septet_zone::{Fact, Validity, differences};

    impl Branches {
        fn changes(
            &self,
            cluster: &Arc<Cluster>,
            sealed: &Version,
            rehearsed: &mut Rehearsed,
        ) -> Vec<Change> {
            let (changes, failed) =
                self.changes_and_failure(&septet_follower::Honest, cluster, sealed, rehearsed);
            assert_eq!(failed, None);
            changes
        }
    }

    #[test]
    fn the_void_blocks_of_an_epoch_that_has_ended_do_not_keep_a_site_from_pledging() {
        let handover = Held::new(Block { height: 11, ..Block::default() }.into());
        let mut held = BTreeMap::from([(handover.digest, handover.clone())]);
        for epoch in [0, 1] {
            let mut parent = handover.digest;
            for height in 12..12 + 256 {
                let block = Held::new(Block { epoch, height, parent, ..Block::default() }.into());
                parent = block.digest;
                held.insert(parent, block);
            }
        }
        let (get, certified) = (|it: &Hash| held.get(it).cloned(), held.keys().copied().collect());
        let Branches { blocks, missing } =
            Branches::among(get, certified, 10, Some(handover.digest), 1);
        assert_eq!((blocks.len(), missing), (1 + 256, None));
    }

    /// Whether a site can pledge with so many blocks that are notarized and not final.
    fn can_pledge_with(large: u64, small: u64) -> bool {
        let (mut held, mut parent) = (BTreeMap::new(), Hash::default());
        for height in 1..=large + small {
            let updates = Vec::from_iter((height <= large).then(|| vec![0; 9_000].into()));
            let block = Held::new(Block { height, parent, updates, ..Block::default() }.into());
            parent = block.digest;
            held.insert(parent, block);
        }
        let (get, certified) = (|it: &Hash| held.get(it).cloned(), held.keys().copied().collect());
        Branches::among(get, certified, 0, None, 0).missing.is_none()
    }

    /// A week of the throttle's pauses leaves under 9,000 views.
    #[test]
    fn the_blocks_of_a_week_without_a_finalization_do_not_keep_a_site_from_pledging() {
        assert!(can_pledge_with(128, 9_000));
        assert!(!can_pledge_with(513, 0));
    }

    #[test]
    fn nor_do_the_blocks_of_a_month() {
        assert!(can_pledge_with(128, 20_000), "the zone is dark");
    }

    #[test]
    fn a_proposal_with_a_date_that_no_quorum_accepts_is_not_executed() {
        let log = Log::serving(1, 0);
        let sealed = &log.versions.last().unwrap().0;
        let last = sealed.state().progress;
        let versions_after = |time_ms| {
            let (epoch, height, parent) = (last.epoch, last.height + 1, last.digest);
            let held = Held::new(
                Block { epoch, height, parent, time_ms, leader: 1, ..Block::default() }.into(),
            );
            let branches =
                Branches { blocks: [((height, held.digest), held)].into(), missing: None };
            branches.changes(&log.cluster, sealed, &mut Rehearsed::new()).len()
        };
        assert_eq!([last.time_ms + 60_000, 0, u64::MAX].map(versions_after), [1, 0, 0]);
    }

    /// Only a later release can have stored such a block.
    #[test]
    fn a_raise_to_an_unknown_level_keeps_it_from_pledging() {
        let log = Log::serving(1, 0);
        let sealed = &log.versions.last().unwrap().0;
        let Progress { epoch, height, digest: parent, time_ms, .. } = sealed.state().progress;
        let statement = Statement::Raise(Level(Level::NEWEST.0 + 1));
        let (notices, height) = (vec![Notice { statement, ..Notice::raise() }], height + 1);
        let held =
            Held::new(Block { epoch, height, parent, time_ms, notices, ..Block::default() }.into());
        let branches =
            Branches { blocks: [((height, held.digest), held.clone())].into(), missing: None };
        let (hooks, mut rehearsed) = (septet_follower::Honest, Rehearsed::new());
        let (_, failed) =
            branches.changes_and_failure(&hooks, &log.cluster, sealed, &mut rehearsed);
        assert_eq!(failed, Some(held.digest));
    }

    /// An update that delegates a name of one label.
    fn addition_of(label: &[u8], now_s: u32) -> bytes::Bytes {
        let header = [0, 0x2800, 1, 0, 1, 0].map(u16::to_be_bytes);
        let zone = b"\x05quill\0\0\x06\0\x01";
        let record = b"\xc0\x0c\0\x02\0\x01\0\0\x0e\x10\0\x04\x02ns\0";
        let message = [header.as_flattened(), zone, &[label.len() as u8], label, record].concat();
        let validity = Validity { inception: now_s, expiration: now_s + 60 };
        sign(message, &"r1.".parse().unwrap(), &registrar_key(), validity).into()
    }

    struct FailsOnUpdates;

    impl Hooks for FailsOnUpdates {
        fn execute(&self, block: &Block) {
            assert!(block.updates.is_empty(), "a planted bug");
        }
    }

    /// Other sites execute an update, whatever `go_on` adds, and another update. Gives what they change,
    /// and the doubts of a site that fails at the first update.
    fn changed_and_doubted(go_on: impl FnOnce(&mut Log)) -> (Vec<Fact>, Option<Vec<Fact>>) {
        let mut log = Log::serving(1, 200);
        let (sealed, first) = (log.versions.last().unwrap().0.clone(), log.blocks.len());
        let add = |log: &mut Log, label| {
            let update = addition_of(label, (log.time_ms / 1000) as u32);
            log.append(|block| block.updates.push(update));
        };
        add(&mut log, b"a");
        go_on(&mut log);
        add(&mut log, b"b");
        let held = log.blocks[first..].iter().map(|it| Held::new(it.block().clone().into()));
        let blocks = held.map(|it| ((it.block.height, it.digest), it)).collect();
        let (branches, rehearsed) = (Branches { blocks, missing: None }, &mut Rehearsed::new());
        let (mut changes, failed) =
            branches.changes_and_failure(&FailsOnUpdates, &log.cluster, &sealed, rehearsed);
        assert_eq!(changes.len(), usize::from(failed.is_none()));
        let doubted = changes.pop().map(|Change { height, revision, facts }| {
            assert!(
                height == log.state().height() && revision.serial != sealed.seal().claim.serial
            );
            facts
        });
        let mut changed = differences(&sealed.state().zone, &log.state().zone);
        changed.sort();
        (changed, doubted)
    }

    /// Bug 800.
    #[test]
    fn a_site_that_cannot_execute_a_block_doubts_what_that_and_later_ones_change() {
        let (changed, doubted) = changed_and_doubted(|log| {
            log.open_refresh(2);
            log.finish_resharing();
        });
        assert_eq!((changed.len(), doubted), (6, Some(changed)));

        let (changed, doubted) = changed_and_doubted(|log| {
            let order = log.mandate(Action::RollKey { algorithm: None });
            log.append(|block| block.mandates.push(order));
            log.idle(5_000);
            log.finish_resharing();
            (0..30).for_each(|_| drop(log.idle(5_000)));
        });
        assert!(changed.contains(&Fact::Records(septet_zone::nsec3::hash(b"\x05quill\0"))));
        assert!(doubted.is_some_and(|doubted| changed.iter().all(|it| doubted.contains(it))));
    }

    fn pledges_beside_a_raise(approvals: usize) -> bool {
        let (_, doubted) = changed_and_doubted(|log| {
            let mut order =
                log.mandate(Action::RaiseLevel { level: Level::NEWEST, without: Vec::new() });
            order.approvals.truncate(approvals);
            log.append(|block| block.mandates.push(order));
        });
        doubted.is_some()
    }

    #[test]
    fn an_order_that_lacks_its_approvals_does_not_keep_it_from_pledging() {
        assert!(pledges_beside_a_raise(1));
    }

    #[test]
    #[should_panic(expected = "the zone is dark")]
    fn known_bug_800_it_pledges_beside_a_raise_of_the_level() {
        assert!(pledges_beside_a_raise(usize::MAX), "the zone is dark");
    }

    /// The seal trails by ten blocks, each of which adds a name.
    #[test]
    fn each_unsealed_block_is_executed_once_and_changes_what_it_did_in_the_log() {
        let mut log = Log::serving(1, 50);
        let (first, mut made) = (log.versions.len() - 1, Vec::new());
        for letter in b'a'..=b'z' {
            log.time_ms += 30_000;
            let update = addition_of(&[letter], (log.time_ms / 1000) as u32);
            let executed = log.append(|block| block.updates.push(update)).unwrap();
            let Position { height, revision, .. } =
                Position::of(&log.versions.last().unwrap().0, 0);
            assert!(!executed.zone.touched().is_empty());
            made.push(Change { height, revision, facts: executed.zone.touched().to_vec() });
        }
        let blocks = &log.blocks[log.blocks.len() - made.len()..];
        let (mut rehearsed, mut executions) = (Rehearsed::new(), 0);
        for end in 1..=made.len() {
            let start = end.saturating_sub(10);
            let held = blocks[start..end].iter().map(|it| Held::new(it.block().clone().into()));
            let blocks = held.map(|it| ((it.block.height, it.digest), it)).collect();
            // A second execution would write its messages to other memory.
            let message =
                |it: &Outcome| it.rehearsal.as_ref().unwrap().to_sign().unwrap().0[0].1[0].as_ptr();
            let before: BTreeMap<_, _> =
                rehearsed.iter().map(|it| (*it.0, message(it.1))).collect();
            let sealed = &log.versions[first + start].0;
            let changes =
                Branches { blocks, missing: None }.changes(&log.cluster, sealed, &mut rehearsed);
            assert_eq!((&changes[..], rehearsed.len()), (&made[start..end], end - start));
            executions +=
                rehearsed.iter().filter(|it| before.get(it.0) != Some(&message(it.1))).count();
        }
        assert_eq!(executions, made.len());
    }

    /// No view is finalized for a while, and each block adds a name. Then one forks off near the seal.
    #[test]
    fn a_long_chain_keeps_few_copies_of_the_ledger_and_can_still_be_forked() {
        const BLOCKS: u32 = 100;
        let log = Log::serving(1, 50);
        let sealed = &log.versions.last().unwrap().0;
        let Progress { epoch, mut height, digest: mut parent, time_ms, .. } =
            sealed.state().progress;
        let mut branches = Branches::default();
        let add = |branches: &mut Branches, height, parent, name: u32| {
            let updates = vec![addition_of(format!("n{name}").as_bytes(), (time_ms / 1000) as u32)];
            let block =
                Block { epoch, height, parent, time_ms, leader: 1, updates, ..Block::default() };
            let held = Held::new(block.into());
            branches.blocks.insert((height, held.digest), held.clone());
            held.digest
        };
        for name in 0..BLOCKS {
            height += 1;
            parent = add(&mut branches, height, parent, name);
        }
        let mut rehearsed = Rehearsed::new();
        let chain = branches.changes(&log.cluster, sealed, &mut rehearsed);
        assert_eq!(chain.iter().filter(|it| !it.facts.is_empty()).count(), BLOCKS as usize);
        let copies = rehearsed.values().filter(|it| it.rehearsal.is_some()).count();
        assert!(copies < 20, "the memory grows with the square of the chain");

        let &(height, parent) = branches.blocks.keys().next().unwrap();
        add(&mut branches, height + 1, parent, BLOCKS);
        let forked = branches.changes(&log.cluster, sealed, &mut rehearsed);
        assert!(forked.len() == chain.len() + 1 && chain.iter().all(|it| forked.contains(it)));
    }

    /// Views are both notarized and nullified. So each block of a chain has a sibling, and the last has
    /// many children, and each of those goes on for one more block.
    #[test]
    fn many_branches_that_go_on_need_few_copies_of_the_ledger_at_a_time() {
        let mut branches = Branches::default();
        let mut add = |(height, parent): (u64, Hash)| {
            let (height, view) = (height + 1, branches.blocks.len() as u64);
            let held = Held::new(Block { height, view, parent, ..Block::default() }.into());
            branches.blocks.insert((height, held.digest), held.clone());
            (height, held.digest)
        };
        let (mut tip, mut forks) = ((0, Hash::default()), Vec::new());
        for _ in 0..100 {
            forks.push(add(tip));
            tip = add(tip);
        }
        forks.extend((0..100).map(|_| add(tip)));
        forks.into_iter().for_each(|fork| _ = add(fork));

        let blocks = in_order(branches.blocks.values());
        let (last_uses, mut kept, mut most) = (last_uses(&blocks), vec![Hash::default()], 0);
        assert_eq!(blocks.len(), branches.blocks.len());
        for (place, held) in blocks.iter().enumerate() {
            assert!(kept.contains(&held.block.parent), "a block comes before its parent");
            kept.push(held.digest);
            most = most.max(kept.len());
            kept.retain(|it| last_uses[it] > place);
        }
        assert!(most < 3 * RECENT_BLOCKS, "it keeps {most} copies");
    }

    /// Blocks come one by one, anywhere in a tree, and some have a false height. Now and then the site
    /// restarts. The changes are compared with those of a site that keeps a ledger for every block.
    #[test]
    fn no_shape_of_the_branches_keeps_a_change_out_of_the_doubts() {
        let log = Log::serving(1, 5);
        let sealed = &log.versions.last().unwrap().0;
        let root = Ledger::new(log.cluster.clone(), sealed.state());
        let Progress { epoch, time_ms, .. } = *root.progress();
        for seed in 0..8u64 {
            let mut dice = seed;
            let mut draw = |below: usize| {
                dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                (dice >> 33) as usize % below
            };
            let (mut branches, mut rehearsed) = (Branches::default(), Rehearsed::new());
            let (mut ledgers, mut expected) = (Vec::<Rehearsal>::new(), Vec::new());
            for name in 0..50 {
                let reach = [2, 5, 50][draw(3)];
                let parent = ledgers.iter().rev().nth(draw(reach));
                let last = parent.map_or(root.progress(), Rehearsal::progress);
                let is_true = draw(6) > 0;
                let height = if is_true { last.height + 1 } else { [0, last.height, 999][draw(3)] };
                let update = addition_of(format!("n{name}").as_bytes(), (time_ms / 1000) as u32);
                let (parent_digest, view) = (last.digest, draw(100) as u64);
                let block = Block { epoch, view, height, time_ms, leader: 1, ..Block::default() };
                let block = Block { parent: parent_digest, updates: vec![update], ..block };
                let held = Held::new(block.into());
                if is_true {
                    let ledger = match parent {
                        Some(parent) => parent.rehearse(&held.block, held.digest, |_| None),
                        None => root.rehearse(&held.block, held.digest, |_| None),
                    };
                    let (facts, revision) = ledger.changes().unwrap();
                    assert!(!facts.is_empty());
                    expected.push(Change { height, revision, facts: facts.to_vec() });
                    ledgers.push(ledger);
                }
                branches.blocks.insert((height, held.digest), held);
                if draw(10) == 0 {
                    rehearsed.clear();
                }
                let changes = branches.changes(&log.cluster, sealed, &mut rehearsed);
                assert!(
                    expected.iter().all(|it| changes.contains(it)),
                    "seed {seed}, block {name}"
                );
                assert!(changes.is_sorted_by_key(|it| it.height));
            }
        }
    }

    /// A child that came before its parent would not be executed, and its changes be in no doubt.
    #[test]
    fn a_block_with_a_false_height_takes_no_sibling_ahead_of_their_parent() {
        let block = |height, parent| Held::new(Block { height, parent, ..Block::default() }.into());
        let parent = block(5, Hash::default());
        let by_height = [block(1, parent.digest), parent.clone(), block(6, parent.digest)];
        let heights = in_order(by_height.iter()).into_iter().map(|held| held.block.height);
        assert_eq!(Vec::from_iter(heights), [1, 5, 6]);
    }

    /// Views are notarized for a while, and then only nullified. A restart reads all their blocks.
    #[test]
    fn many_children_of_a_long_chain_keep_few_copies_of_the_ledger() {
        const CHAIN: u64 = 100;
        let log = Log::serving(1, 50);
        let sealed = &log.versions.last().unwrap().0;
        let Progress { epoch, mut height, digest: mut parent, time_ms, .. } =
            sealed.state().progress;
        let (mut branches, mut rehearsed) = (Branches::default(), Rehearsed::new());
        for view in 1..=2 * CHAIN {
            let updates = vec![addition_of(format!("n{view}").as_bytes(), (time_ms / 1000) as u32)];
            let block = Block { epoch, view, parent, time_ms, updates, ..Block::default() };
            let held = Held::new(Block { height: height + 1, leader: 1, ..block }.into());
            branches.blocks.insert((height + 1, held.digest), held.clone());
            if view <= CHAIN {
                (height, parent) = (height + 1, held.digest);
            }
        }
        let changes = branches.changes(&log.cluster, sealed, &mut rehearsed);
        assert_eq!(changes.iter().filter(|it| !it.facts.is_empty()).count() as u64, 2 * CHAIN);
        let copies = rehearsed.values().filter(|it| it.rehearsal.is_some()).count();
        assert!(copies < 20, "it keeps {copies} copies");
        assert!(rehearsed[&parent].rehearsal.is_some(), "the next child has all executed again");
    }
}
