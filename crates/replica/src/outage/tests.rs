//! A replica's own part, with its real journals, and with one peer at most.

use crate::{
    Replica,
    execute::Pipeline,
    mempool::Held,
    net::links::Outbox,
    secrets::{self, Folder, Vault as _},
    votes::{Scheme, store_vote_to_finalize},
};
use commonware_codec::{DecodeExt as _, Encode as _};
use commonware_consensus::{
    simplex::types::{Finalization, Finalize, Proposal},
    types::{Epoch, Round, View as ViewNumber},
};
use commonware_cryptography::{Signer as _, ed25519::PrivateKey, sha256::Digest};
use commonware_macros::select;
use commonware_parallel::Sequential;
use commonware_runtime::{
    Clock, Listener, Network, Runner as _, Supervisor,
    deterministic::{Context, Runner},
};
use commonware_utils::iter::NonEmpty;
use ed25519_dalek::SigningKey;
use septet_follower::{
    Head,
    store::Writer,
    sync::{self, Source, deltas::Fetched},
};
use septet_ledger::{
    Block, Finalized, Notice, PausesProof, SiteCard, Statement, Version, handover::Report,
    operators::Action, testing::Log,
};
use septet_protocol::{
    Identity, encode,
    leases::Ceiling,
    outage::{Change, Conclusion, Doubts, Inquiry, PledgeClient, Position, Word},
    wire::{Reply, Request},
};
use std::{cell::Cell, path::Path, sync::Arc, time::Duration};
use tokio::sync::mpsc;

const MOMENT: Duration = Duration::from_millis(100);

fn newest(log: &Log) -> Arc<Version> {
    log.versions.last().unwrap().0.clone().into()
}

/// Site 7 starts from `version` and the journals on this disk, and gets no lease.
async fn start(ctx: &Context, version: &Arc<Version>) -> Replica {
    start_as(Replica::for_test(0), ctx, version).await
}

async fn start_as(replica: Replica, ctx: &Context, version: &Arc<Version>) -> Replica {
    let mut head = Head::of(version.state());
    Arc::make_mut(&mut head.affairs.roster).sites[6].member.identity = replica.node.identity;
    replica.finalizations.read(ctx, head.progress.epoch).await;
    replica.follower.tip.head.set(head);
    [&replica.follower.tip.sealed, &*replica.follower.stored]
        .iter()
        .for_each(|it| it.set(Some(version.clone())));
    let blocks = replica.open_blocks(ctx, Outbox::without_links());
    assert!(replica.watcher.blocks.set((blocks.await.unwrap().0.into(), 0)).is_ok());
    replica.follower.progress.has_surveyed.set(true);
    replica.outage.set_vouching(false);
    replica
}

/// What it pledges after a moment, and whether its queries wait for the pledges of others.
async fn stance(ctx: &Context, replica: &Replica) -> (Option<Arc<Doubts>>, bool) {
    select! {
        _ = replica.watcher.watch_for_outage(ctx.child("outage")) => unreachable!("it never ends"),
        _ = ctx.sleep(MOMENT) => {},
    }
    let mut witness = PledgeClient::default();
    let question = witness.question(replica.node.identity, u64::MAX, [0; 16]);
    let word = witness.hear(
        &question,
        &[],
        replica.outage.answer(&question, &replica.watcher.keyring).await,
        Duration::MAX,
    );
    let Conclusion { awaits_pledges, .. } = replica.outage.take_conclusion().0;
    (if let Word::Pledges(_, doubts) = word { Some(doubts) } else { None }, awaits_pledges)
}

/// Site 1 is asked for its newest version, and shows the seal of `shown` with the proof of `proven`.
async fn show(ctx: &Context, replica: &Replica, shown: &Version, proven: &Version) {
    let address = shown.state().affairs.roster.card(1).unwrap().transfer_address(1);
    let mut listener = ctx.bind(address).await.unwrap();
    let reply = Reply::Newest(shown.summary().into(), PausesProof::of(proven).unwrap().into());
    let answer = async {
        let (_, mut sink, mut stream) = listener.accept().await.unwrap();
        sync::receive::<([u8; 32], Request)>(&mut stream, 1 << 20).await.unwrap();
        sync::send(&mut sink, &reply).await.unwrap();
        (sink, stream)
    };
    let mut source = Source::new(ctx.child("source"), replica.follower.transfers.clone(), 1);
    let _ends = futures::join!(source.newest(MOMENT), answer);
}

/// A version, one that is far above it and a month later, and one that a rollback puts after the first.
fn histories() -> [Arc<Version>; 3] {
    let [mut lost, mut restored] = [(); 2].map(|()| Log::serving(1, 0));
    let first = newest(&lost);
    (0..septet_protocol::outage::MAX_BLOCKS).for_each(|_| drop(lost.append(|_| {})));
    lost.idle(30 * 86_400_000);
    lost.append(|block| block.sign_more = true);
    restored.idle(60_000);
    assert_ne!(newest(&lost).seal().claim.serial, first.seal().claim.serial);
    [first, newest(&lost), newest(&restored)]
}

/// Bug 784. Its disk was confirmed at the moment of the snapshot. It has woken and cast a vote, and its
/// warden has yet to read the witness, which has later ones.
#[test]
fn a_machine_that_is_restored_with_its_memory_gives_no_pledge() {
    let own = newest(&Log::serving(1, 0));
    Runner::default().start(|ctx| async move {
        let replica = start(&ctx, &own).await;
        replica.expect_witness(Default::default());
        replica.confirm_disk();
        let (pledge, _) = select! {
            _ = replica.gate.wait_for_witness(Default::default()) => unreachable!("no warden answers"),
            stance = stance(&ctx, &replica) => stance,
        };
        assert!(pledge.is_none_or(|it| !it.is_disk_confirmed), "its pledge counts");
        replica.send_vote(2);
        assert!(replica.gate.is_disk_confirmed());
    });
}

/// A site that may be paused, in an outage.
struct Pausable<'a> {
    ctx: &'a Context,
    replica: &'a Replica,
    /// Its warden answers no more once the witness has later votes, or hangs.
    is_answered: &'a Cell<bool>,
}

impl Pausable<'_> {
    fn play(is_answered: bool, scene: impl AsyncFnOnce(Pausable)) {
        let (own, is_answered) = (newest(&Log::serving(1, 0)), &Cell::new(is_answered));
        Runner::default().start(|ctx| async move {
            let (clock, began) = (ctx.child("uptime"), ctx.current());
            let replica = Replica::for_test_with(|config| {
                config.policy.may_be_paused = true;
                config.uptime = Arc::new(move || clock.current().duration_since(began).unwrap());
            });
            let (ctx, replica) = (&ctx, &start_as(replica, &ctx, &own).await);
            replica.expect_witness(Default::default());
            replica.gate.witnessed.note_lease();
            let warden = |report| match report {
                Report::Vote(number, _) if is_answered.get() => replica.send_vote(number),
                _ => {}
            };
            let scene = async {
                ctx.sleep(20 * MOMENT).await;
                scene(Pausable { ctx, replica, is_answered }).await
            };
            select! {
                _ = replica.watcher.watch_for_outage(ctx.child("outage")) => unreachable!("it never ends"),
                _ = replica.gate.report_watermarks(ctx, || true, &warden) => unreachable!("it never ends"),
                _ = replica.gate.serve_rereads(ctx) => unreachable!("it never ends"),
                _ = scene => {},
            }
        });
    }

    /// Whether its pledge is that of a confirmed disk, if it gives one within a moment.
    async fn counts(&self) -> Option<bool> {
        let (mut asker, Replica { node, outage, watcher, .. }) =
            (PledgeClient::default(), self.replica);
        let question = asker.question(node.identity, u64::MAX, [0; 16]);
        let answer = select! {
            answer = outage.answer(&question, &watcher.keyring) => answer,
            _ = self.ctx.sleep(MOMENT) => None,
        };
        match asker.hear(&question, &[], answer, Duration::MAX) {
            Word::Pledges(_, doubts) => Some(doubts.is_disk_confirmed),
            _ => None,
        }
    }
}

/// Bug 784. Nothing tells the replica that it has slept.
#[test]
fn nor_does_one_whose_snapshot_was_taken_in_an_outage() {
    Pausable::play(true, async |site| {
        assert_eq!(site.counts().await, Some(true));
        site.is_answered.set(false);
        assert_eq!(site.counts().await, None, "its pledge counts");
    });
}

/// Bug 784.
#[test]
fn a_site_whose_witness_stops_counts_again_when_that_answers_or_on_its_administrators_word() {
    let remedies: [fn(&Pausable); 2] =
        [|it| it.is_answered.set(true), |it| it.replica.confirm_disk()];
    Pausable::play(true, async |site| {
        for remedy in remedies {
            site.is_answered.set(false);
            site.ctx.sleep(20 * MOMENT).await;
            assert_eq!(site.counts().await, Some(false), "its pledge counts");
            assert!(site.replica.status().is_disk_unconfirmed);
            remedy(&site);
            site.ctx.sleep(20 * MOMENT).await;
            assert_eq!(site.counts().await, Some(true));
        }
    });
}

#[test]
#[should_panic(expected = "its pledge does not count")]
fn known_bug_1511_a_site_whose_witness_stops_still_counts() {
    Pausable::play(true, async |site| {
        site.is_answered.set(false);
        site.ctx.sleep(20 * MOMENT).await;
        assert_eq!(site.counts().await, Some(true), "its pledge does not count");
    });
}

/// Bug 1534.
#[test]
fn that_word_outlasts_a_late_answer_of_the_witness_but_not_a_lease() {
    Pausable::play(true, async |site| {
        site.replica.confirm_disk();
        for counts in [true, false] {
            for is_answered in [true, false] {
                site.is_answered.set(is_answered);
                site.ctx.sleep(20 * MOMENT).await;
            }
            assert_eq!(site.counts().await, Some(counts));
            site.replica.gate.witnessed.note_lease();
        }
    });
}

#[test]
fn nor_does_one_whose_witness_has_failed_since_it_started() {
    Pausable::play(false, async |site| {
        assert_ne!(site.counts().await, Some(true), "its pledge counts");
    });
}

/// Bug 784.
#[test]
fn an_earlier_runs_waiver_stands_in_for_a_witness_that_has_failed_since_it_started() {
    Pausable::play(false, async |site| {
        site.replica.expect_witness(crate::Recalled { is_waived: true, ..Default::default() });
        site.ctx.sleep(20 * MOMENT).await;
        assert_eq!(site.counts().await, Some(true));
    });
}

/// Bug 402. Its reads may come from the restored kernel's cache.
#[test]
fn a_witness_on_an_unfit_volume_confirms_no_pledge() {
    Pausable::play(true, async |site| {
        let kind = septet_ledger::ProblemKind::WitnessUnfit;
        let problem = septet_ledger::Problem { kind, text: String::new() };
        site.replica.gate.witnessed.note_problems(&[problem]);
        for counts in [false, true] {
            site.ctx.sleep(20 * MOMENT).await;
            assert_eq!(site.counts().await, Some(counts));
            site.replica.confirm_disk();
        }
    });
}

#[test]
fn a_replica_that_is_shown_a_seal_far_above_its_own_waits_for_no_pledges() {
    let [own, far, _] = histories();
    Runner::default().start(|ctx| async move {
        let replica = start(&ctx, &own).await;
        assert!(stance(&ctx, &replica).await.1);
        show(&ctx, &replica, &far, &far).await;
        assert!(!stance(&ctx, &replica).await.1, "it may serve a zone that it knows to be old");
    });
}

#[test]
fn a_site_that_is_told_to_serve_shows_a_serial_that_is_in_doubt() {
    let log = Log::serving(1, 0);
    let (version, policy) =
        (newest(&log), septet_protocol::outage::Policy { serve_stale: true, ..Default::default() });
    let (position, roster) = (Position::of(&version, 0), &version.state().affairs.roster);
    let next = Change {
        height: position.height + 1,
        revision: septet_zone::Revision::exact(position.revision.serial + 1),
        facts: vec![],
    };
    let own = Arc::new(Doubts {
        position,
        roster: vec![],
        leaving: None,
        has_lost_votes: false,
        is_disk_confirmed: true,
        changes: vec![next],
    });
    let mut inquiry = Inquiry::new(log.cluster.clone(), 1, policy, roster, Duration::ZERO);
    let conclusion = inquiry.conclude(&version, 0, Some(&own), Duration::from_secs(10));
    assert!(conclusion.outage.unwrap().is_serial_sure);
}

/// The liar shows it with the proof of another seal, or before the restored cluster has gone on.
#[test]
fn a_seal_of_a_lost_history_neither_darkens_an_outage_nor_expires_the_signatures() {
    let [first, lost, own] = &histories();
    let harms = [(own, own), (first, lost)].map(|(version, proven)| {
        Runner::default().start(|ctx| async move {
            let replica = start(&ctx, version).await;
            show(&ctx, &replica, lost, proven).await;
            replica.follower.tip.sealed.set(Some(own.clone()));
            let is_expired = replica.dates.expiry_time_s() >= Some(lost.seal().claim.time_s());
            (!stance(&ctx, &replica).await.1, is_expired)
        })
    });
    assert_eq!(harms, [(false, false); 2]);
}

/// Begins to move site 3, and gives the identity on its old machine.
fn open_move(log: &mut Log) -> Identity {
    let (old, key) =
        (log.affairs().roster.card(3).unwrap().clone(), SigningKey::from_bytes(&[73; 32]));
    let card = SiteCard { site_key: key.verifying_key().to_bytes(), ..old.clone() };
    let (mandate, member) = (log.mandate(Action::ReplaceSite(card)), log.keys.member(2));
    log.append(|block| block.mandates.push(mandate));
    let ticket = Statement::Ticket(log.candidacy(3, member));
    log.post([Notice::sign(&log.cluster.id, 3, ticket, &key)]);
    log.idle(5_000);
    old.member.identity
}

/// After a restart only its journal of blocks may have the move.
#[test]
fn a_replica_that_knows_of_a_move_names_the_old_machine_in_its_pledge() {
    let mut log = Log::serving(1, 0);
    let (before, first_block) = (newest(&log), log.blocks.len());
    let old = open_move(&mut log);
    let blocks = Vec::from_iter(log.blocks[first_block..].iter().map(|it| encode(it.block())));
    let cases = [(&before, &[][..]), (&before, &blocks), (&newest(&log), &[])];
    let named = cases.map(|(version, records)| {
        Runner::default().start(|ctx| async move {
            Writer::create(&ctx, "blocks", 0).await.unwrap().append(records).await.unwrap();
            stance(&ctx, &start(&ctx, version).await).await.0.unwrap().leaving
        })
    });
    assert_eq!(named, [None, Some(old), Some(old)]);
}

/// How many versions a replica doubts, if it pledges. It has voted to finalize the second of three
/// blocks, has `sealed` so many of them, and can read those that are `kept`.
fn doubted_after_damage(sealed: usize, kept: std::ops::Range<usize>) -> Option<usize> {
    let mut log = Log::serving(1, 0);
    (0..4).for_each(|_| drop(log.idle(5_000).unwrap()));
    let version = Arc::new(log.versions[log.versions.len() - 4 + sealed].0.clone());
    let blocks = &log.blocks[log.blocks.len() - 3..];
    let voted = Held::new(blocks[1].block().clone().into());
    let records = Vec::from_iter(blocks[kept].iter().map(|it| encode(it.block())));
    Runner::default().start(|ctx| async move {
        Writer::create(&ctx, "blocks", 0).await.unwrap().append(&records).await.unwrap();
        store_vote_to_finalize(&ctx, &version.state().affairs.roster, &voted).await;
        let replica = start(&ctx, &version).await;
        stance(&ctx, &replica).await.0.map(|doubts| doubts.changes.len())
    })
}

#[test]
fn a_replica_gives_no_pledge_without_the_last_block_that_it_has_voted_to_finalize() {
    assert_eq!(doubted_after_damage(0, 0..2), Some(2));
    assert_eq!(doubted_after_damage(0, 0..1), None, "its pledge lacks a block that may be final");
    assert_eq!(doubted_after_damage(1, 0..0), None);
    // A version covers the block.
    for (sealed, kept) in [(2, 0..0), (3, 1..2), (3, 2..3)] {
        assert_eq!(doubted_after_damage(sealed, kept), Some(0));
    }
}

/// Its signatures are of no use, so it must be noted as verified.
fn finalization(before: &Version, handover: &Block) -> Finalization<Scheme, Digest> {
    let round = Round::new(Epoch::new(handover.epoch), ViewNumber::new(1));
    let proposal = Proposal::new(round, ViewNumber::zero(), Digest(handover.digest()));
    let roster = &before.state().affairs.roster;
    let scheme = |site| Scheme::signer(&[0; 32], roster, site, PrivateKey::from_seed(1).into());
    let votes = [1, 2, 3, 4, 5].map(|it| Finalize::sign(&scheme(it).unwrap(), proposal.clone()));
    let votes = NonEmpty::try_new(votes.iter().flatten()).unwrap();
    Finalization::from_finalizes(&scheme(1).unwrap(), votes, &Sequential).unwrap()
}

/// Whether a replica pledges that starts from before a handover, whose roster does not name it.
fn pledges_after_restart(has_finalization: bool) -> bool {
    let mut log = Log::serving(1, 0);
    log.open_refresh(7);
    let (before, first_block) = (newest(&log), log.blocks.len());
    log.finish_resharing();
    let blocks = Vec::from_iter(log.blocks[first_block..].iter().map(|it| it.block().clone()));
    let handover = blocks.iter().rfind(|it| it.epoch == before.state().progress.epoch).unwrap();
    let proof = finalization(&before, handover);
    let records = Vec::from_iter(blocks.iter().map(encode));
    Runner::default().start(|ctx| async move {
        Writer::create(&ctx, "blocks", 0).await.unwrap().append(&records).await.unwrap();
        let replica = start(&ctx, &before).await;
        if has_finalization {
            replica.finalizations.note(proof);
        }
        stance(&ctx, &replica).await.0.is_some()
    })
}

/// Its earlier run may have released the handover, and its successor then releases what it likes.
#[test]
fn a_restart_does_not_make_a_replica_pledge_that_has_been_replaced() {
    assert_eq!([false, true].map(pledges_after_restart), [true, false]);
}

/// Whether a replica pledges that waits for the next version, and has so many blocks from that one on.
/// A peer has shown that the block `final_at` so many above its seal is final.
fn pledges_while_it_waits(blocks_held: usize, final_at: usize) -> bool {
    let mut log = Log::serving(1, 0);
    let (own, sealed_at) = (newest(&log), log.blocks.len() - 1);
    (0..2).for_each(|_| drop(log.append(|block| block.sign_more = true)));
    let blocks = Vec::from_iter(log.blocks[sealed_at..].iter().map(|it| it.block().clone()));
    let records = Vec::from_iter(blocks[1..=blocks_held].iter().map(encode));
    Runner::default().start(|ctx| async move {
        Writer::create(&ctx, "blocks", 0).await.unwrap().append(&records).await.unwrap();
        let replica = start(&ctx, &own).await;
        let key = |site: u8| PrivateKey::from_seed(site.into());
        let mut head = replica.chain.head.get();
        for card in &mut Arc::make_mut(&mut head.affairs.roster).sites {
            card.member.voting_key.copy_from_slice(key(card.id).public_key().as_ref());
        }
        replica.follower.tip.head.set(head.clone());
        let round = Round::new(Epoch::new(head.progress.epoch), ViewNumber::new(1));
        let proposal = Proposal::new(round, ViewNumber::zero(), Digest(blocks[final_at].digest()));
        let (anchor, roster) = (&head.progress.anchor, &head.affairs.roster);
        let scheme = |site| Scheme::signer(anchor, roster, site, key(site).into()).unwrap();
        let votes = [1, 2, 3, 4, 5].map(|it| Finalize::sign(&scheme(it), proposal.clone()));
        let votes = NonEmpty::try_new(votes.iter().flatten()).unwrap();
        let proof = Finalization::from_finalizes(&scheme(1), votes, &Sequential).unwrap();
        replica.finalizations.hear(vec![commonware_codec::Encode::encode(&proof)], 7);
        replica.gate.lack_only(blocks[1].digest());
        stance(&ctx, &replica).await.0.is_some()
    })
}

/// Five such replicas, whose disks have gone back, would outvote the two that have the last block.
#[test]
fn a_replica_that_waits_for_a_version_pledges_only_with_the_final_blocks_beyond_it() {
    assert!([(1, 0), (1, 1), (2, 2)].iter().all(|it| pledges_while_it_waits(it.0, it.1)));
    assert!(!pledges_while_it_waits(1, 2), "it pledges without a saved update");
}

/// The proof that `block` is final, by the roster that is in force at `version`.
fn genuine_finalization(log: &Log, version: &Version, block: &Block) -> bytes::Bytes {
    let Head { progress, affairs, .. } = Head::of(version.state());
    let scheme = |site| {
        let key = &log.keys.identities[&affairs.roster.card(site).unwrap().member.voting_key];
        let key = PrivateKey::decode(bytes::Bytes::copy_from_slice(key.as_bytes())).unwrap();
        Scheme::signer(&progress.anchor, &affairs.roster, site, key.into()).unwrap()
    };
    let round = Round::new(Epoch::new(block.epoch), ViewNumber::new(block.view));
    let proposal = Proposal::new(round, ViewNumber::zero(), Digest(block.digest()));
    let votes = [1, 2, 3, 4, 5].map(|it| Finalize::sign(&scheme(it), proposal.clone()));
    let votes = NonEmpty::try_new(votes.iter().flatten()).unwrap();
    Finalization::from_finalizes(&scheme(1), votes, &Sequential).unwrap().encode()
}

/// The last block that a peer proves to be final, around a handover.
#[derive(Clone, Copy, PartialEq)]
enum Last {
    BeforeHandover,
    Handover,
    /// A child of the handover's block in the old epoch.
    Void,
    OfNextEpoch,
}

/// Whether a replica pledges that waits for a version from before a handover, or for the handover's
/// own. It has all blocks of the old epoch, and none of the next.
fn pledges_around_handover(waits_for_handover: bool, last: Last) -> bool {
    let mut log = Log::serving(1, 0);
    let (own, first_block) = (newest(&log), log.blocks.len());
    log.idle(5_000).unwrap();
    log.open_refresh(3);
    log.finish_resharing();
    let mut blocks = Vec::from_iter(log.blocks[first_block..].iter().map(|it| it.block().clone()));
    let (after, handover) = (newest(&log), blocks.last().unwrap().clone());
    log.idle(5_000).unwrap();
    let next = log.blocks.last().unwrap().block().clone();
    assert_eq!(next.epoch, handover.epoch + 1);
    let void = Block { epoch: handover.epoch, ..next.clone() };
    let prove = |version, block| genuine_finalization(&log, version, block);
    let shown = match last {
        Last::BeforeHandover => vec![prove(&own, &blocks[0])],
        Last::Handover => vec![prove(&own, &handover)],
        Last::Void => vec![prove(&own, &void)],
        Last::OfNextEpoch => vec![prove(&own, &handover), prove(&after, &next)],
    };
    let withheld = if waits_for_handover { handover.digest() } else { blocks[0].digest() };
    blocks.push(void);
    let (records, folder) =
        (Vec::from_iter(blocks.iter().map(encode)), tempfile::tempdir().unwrap());
    let replica = run_of_site_7(&log, folder.path());
    Runner::default().start(|ctx| async move {
        Writer::create(&ctx, "blocks", 0).await.unwrap().append(&records).await.unwrap();
        let replica = start_as(replica, &ctx, &own).await;
        replica.finalizations.hear(shown, 7);
        replica.gate.lack_only(withheld);
        stance(&ctx, &replica).await.0.is_some()
    })
}

#[test]
fn a_replica_that_waits_for_a_version_gives_no_pledge_without_the_next_epochs_final_blocks() {
    assert!(pledges_around_handover(false, Last::BeforeHandover));
    let pledges = [false, true].map(|it| pledges_around_handover(it, Last::OfNextEpoch));
    assert_eq!(pledges, [false; 2], "it pledges without a saved update");
}

#[test]
fn a_replica_that_waits_for_a_version_pledges_at_a_handover() {
    assert!(pledges_around_handover(false, Last::BeforeHandover));
    let pledges = [Last::Handover, Last::Void].map(|it| pledges_around_handover(true, it));
    assert_eq!(pledges, [true; 2], "it lists all that is final, and gives no pledge");
}

/// A run of the first incarnation of site 7, whose secrets are in `folder`.
fn run_of_site_7(log: &Log, folder: &Path) -> Replica {
    let vault = Folder::open(folder, 1).unwrap();
    if !secrets::exist_in(&vault).unwrap() {
        secrets::create(folder, 1).unwrap();
        let identity = log.cluster.genesis.sites[6].member.identity;
        vault.write("identity", log.keys.identities[&identity].as_bytes()).unwrap();
        let period = log.versions[0].0.state().affairs.period.clone().unwrap();
        let secret = &log.keys.one_time[&period.resharing.recipients[6].0];
        let summands = period.resharing.receive(&period.dealings, 7, secret).unwrap();
        vault.write(&format!("summands-{}", period.number), &summands.to_bytes()).unwrap();
    }
    Replica::for_test_on(Arc::new(vault))
}

/// It takes the last version of `log` after `before`, by its `block` or else from a peer, and stores
/// neither. True if it may then release that version.
fn releases(replica: Replica, log: &Log, before: &Arc<Version>, block: Option<&Finalized>) -> bool {
    Runner::default().start(|ctx| async move {
        let replica = start_as(replica, &ctx, before).await;
        let (outage, head) = (&replica.outage, &replica.chain.head);
        let (store, _unstored) = mpsc::channel(1);
        let signer = Arc::new(replica.signer(&ctx, Outbox::without_links()));
        let stages = replica.around_pipeline(signer, store);
        let ((order, blocks), (peer, fetched)) = (mpsc::channel(1), mpsc::channel(1));
        assert!(match block {
            Some(it) => order.try_send((it.clone(), Held::new(it.block().clone().into()))).is_ok(),
            None => peer.try_send(Fetched::Whole(newest(log))).is_ok(),
        });
        let pipeline = Pipeline::new(ctx.child("pipeline"), stages, before.state().clone());
        select! {
            _ = pipeline.run(blocks, fetched) => {},
            _ = ctx.sleep(MOMENT) => {},
        }
        assert_eq!(head.get().version_height, log.state().height());
        let fenced = Ceiling { height: log.state().height(), ..Ceiling::default() };
        outage.admit(fenced, Duration::ZERO).height > before.height()
    })
}

/// What it pledges if the power fails just after it has released that version.
fn pledge_after_power_cut(
    log: &Log,
    before: &Arc<Version>,
    block: Option<&Finalized>,
) -> Option<Arc<Doubts>> {
    let folder = tempfile::tempdir().unwrap();
    assert!(releases(run_of_site_7(log, folder.path()), log, before, block));
    let replica = run_of_site_7(log, folder.path());
    Runner::default()
        .start(|ctx| async move { stance(&ctx, &start_as(replica, &ctx, before).await).await.0 })
}

/// A log that ends with the handover of `site`, and the version before that.
fn handover_of(site: u8) -> (Log, Arc<Version>) {
    let mut log = Log::serving(1, 0);
    log.open_refresh(site);
    log.finish_resharing();
    let before = log.versions[log.versions.len() - 2].0.clone().into();
    (log, before)
}

#[test]
fn a_replica_that_has_released_its_own_handover_and_stored_nothing_pledges_no_more() {
    let (log, before) = handover_of(7);
    let pledges = [None, log.blocks.last()].map(|it| pledge_after_power_cut(&log, &before, it));
    assert_eq!(pledges, [None, None]);
}

#[test]
fn a_replica_that_has_released_a_handover_and_stored_nothing_pledges_under_the_new_roster() {
    let (log, before) = handover_of(3);
    let doubts = pledge_after_power_cut(&log, &before, None).unwrap();
    let new = (log.state().progress.epoch, log.affairs().roster.identities());
    assert_eq!((doubts.position.epoch, doubts.roster.clone()), new);
}

/// The successor pledges only once it has that proof, and its predecessor no longer does.
#[test]
fn a_replica_that_has_released_a_handover_can_prove_it_after_a_power_cut() {
    expect_proof_of_a_released_handover(true);
}

#[test]
#[should_panic(expected = "it cannot prove the handover")]
fn known_bug_461_so_can_one_that_has_only_fetched_it() {
    expect_proof_of_a_released_handover(false);
}

fn expect_proof_of_a_released_handover(executes: bool) {
    let ((log, before), folder) = (handover_of(3), tempfile::tempdir().unwrap());
    let (block, replica) = (log.blocks.last().unwrap(), run_of_site_7(&log, folder.path()));
    if executes {
        replica.finalizations.note(finalization(&before, block.block()));
    }
    assert!(releases(replica, &log, &before, executes.then_some(block)));
    let (epoch, replica) = (block.block().epoch, run_of_site_7(&log, folder.path()));
    Runner::default().start(|ctx| async move {
        let replica = start_as(replica, &ctx, &before).await;
        assert_eq!(stance(&ctx, &replica).await.0.unwrap().position.epoch, epoch + 1);
        assert!(replica.finalizations.proof(epoch).is_some(), "it cannot prove the handover");
    });
}

#[test]
fn a_replica_that_has_released_a_move_and_stored_nothing_names_the_old_machine() {
    let mut log = Log::serving(1, 0);
    let before = newest(&log);
    let old = open_move(&mut log);
    assert_eq!(pledge_after_power_cut(&log, &before, None).unwrap().leaving, Some(old));
}

#[test]
fn a_replica_that_cannot_note_a_handover_does_not_release_it() {
    let ((log, before), folder) = (handover_of(3), tempfile::tempdir().unwrap());
    let replica = run_of_site_7(&log, folder.path());
    drop(folder);
    assert!(!releases(replica, &log, &before, None));
}

/// All sites were restored to `first`, and a liar proves a handover of the history that was lost.
/// The replica then votes for another block, and at last executes that.
#[test]
fn a_handover_of_a_lost_history_keeps_no_saved_update_out_of_a_pledge() {
    let [mut lost, mut restored] = [(); 2].map(|()| Log::serving(1, 0));
    let (first, first_block) = (newest(&lost), lost.blocks.len());
    lost.open_refresh(3);
    lost.finish_resharing();
    restored.time_ms += 60_000;
    let saved = restored.append(|block| block.sign_more = true).unwrap();
    let held = Held::new(restored.blocks.last().unwrap().block().clone().into());
    let of_lost = Vec::from_iter(lost.blocks[first_block..].iter().map(|it| it.block().clone()));
    let proof = finalization(&first, of_lost.last().unwrap());
    Runner::default().start(|ctx| async move {
        let replica =
            start_as(run_of_site_7(&lost, tempfile::tempdir().unwrap().path()), &ctx, &first).await;
        let (blocks, _) = replica.watcher.blocks.get().unwrap();
        let borrowed = of_lost.into_iter().map(|it| Held::new(it.into())).map(|it| (it.digest, it));
        replica.outage.borrowed.lock().extend(borrowed);
        replica.finalizations.note(proof);
        let pledge = async || stance(&ctx, &replica).await.0.unwrap();
        let earlier = pledge().await;
        assert_eq!(earlier.position.epoch, lost.state().progress.epoch);
        blocks.certify(&held);
        let voted = pledge().await;
        replica.follower.tip.head.set(Head::of(restored.state()));
        let executed = pledge().await;
        let lists = |doubts: &Doubts| {
            let is_new = |it: &&Change| !earlier.changes.contains(it);
            doubts.changes.iter().filter(is_new).any(|it| it.height == saved.height())
        };
        assert_eq!([lists(&voted), lists(&executed)], [true; 2], "a saved update is denied");
        assert_eq!(executed.roster, restored.affairs().roster.identities());
    });
}
