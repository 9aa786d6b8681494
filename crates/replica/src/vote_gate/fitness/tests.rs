//! The check of a disk, against peers that the test plays.

use super::*;
use crate::{
    Replica,
    process::open_secrets_on,
    secrets,
    votes::{Reminder, Scheme},
};
use commonware_codec::Encode;
use commonware_consensus::{
    simplex::{
        Floor,
        types::{Certificate, Finalization, Finalize, Notarize, Proposal},
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    Signer as _,
    ed25519::{PrivateKey, PublicKey},
    sha256::Digest,
};
use commonware_p2p::{Message, Receiver};
use commonware_parallel::Sequential;
use commonware_runtime::{Clock, Listener, Network, Runner, Spawner, Supervisor, deterministic};
use commonware_utils::{iter::NonEmpty, sync::Mutex};
use septet_follower::{runtime::Date, sync};
use septet_ledger::{Roster, Version, handover::Report, testing::Log};
use septet_protocol::{
    encode,
    wire::{Reply, Request},
};
use std::io;

type Context = deterministic::Context;

/// Runs the check as a start does. Gives nothing if it vouches for the disk.
async fn start(
    ctx: &Context,
    replica: &Arc<Replica>,
    keyring: &Arc<Keyring>,
) -> Option<anyhow::Error> {
    select! {
        ended = run(ctx.child("fitness"), replica.gate.clone(), keyring.clone()) => ended.err(),
        _ = ctx.sleep(Duration::from_secs(5)) => None,
    }
}

/// In its next run it does not vote, and ends as soon as the others are seen to go on without it.
async fn expect_to_stay_unfit(ctx: &Context, replica: &Arc<Replica>, keyring: &Arc<Keyring>) {
    replica.gate.may_vote.set(false);
    replica.follower.progress.caught_up.set(true);
    let others_go_on = async {
        ctx.sleep(Duration::from_secs(4)).await;
        let mut log = Log::serving(1, 0);
        (0..50).for_each(|_| drop(log.idle(500)));
        replica.follower.tip.sealed.set(Some(log.versions.pop().unwrap().0.into()));
    };
    let (failure, ()) = futures::join!(start(ctx, replica, keyring), others_go_on);
    assert!(failure.unwrap().is::<Unfit>() && !replica.gate.may_vote.get());
}

fn with_replica<F: Future<Output = ()>>(
    test: impl FnOnce(Context, Arc<Replica>, Arc<Keyring>) -> F,
) {
    with_replica_on(Arc::new(std::time::SystemTime::now), test)
}

fn with_replica_on<F: Future<Output = ()>>(
    date: Date,
    test: impl FnOnce(Context, Arc<Replica>, Arc<Keyring>) -> F,
) {
    let dir = tempfile::tempdir().unwrap();
    secrets::create(dir.path(), 1).unwrap();
    let vault = Arc::new(secrets::Folder::open(dir.path(), 1).unwrap());
    let replica = Arc::new(Replica::for_test_with(|it| (it.vault, it.date) = (vault, date)));
    let keyring = replica.keyring.clone();
    deterministic::Runner::default().start(|ctx| test(ctx, replica, keyring));
}

#[test]
fn a_peers_evidence_outlasts_that_peer_and_a_restart() {
    with_replica(|ctx, replica, keyring| async move {
        assert!(start(&ctx, &replica, &keyring).await.is_none());
        let address = replica.chain.head.get().affairs.roster.card(1).unwrap().transfer_address(1);
        let mut listener = ctx.bind(address).await.unwrap();
        let mark =
            sign_mark(Mark { epoch: 0, view: 9, height: 0 }, 0, &replica.gate, keyring.identity());
        let peer = ctx.child("peer").spawn(move |_| async move {
            let (_, mut sink, stream) = listener.accept().await.unwrap();
            sync::send(&mut sink, &recalls(mark)).await.unwrap();
            (sink, stream)
        });
        assert!(start(&ctx, &replica, &keyring).await.unwrap().is::<Unfit>());
        drop(peer.await);
        expect_to_stay_unfit(&ctx, &replica, &keyring).await;
    });
}

/// Two hostile sites have kept a seal of a lost history, and a third has kept a mark.
#[test]
fn f_sites_with_seals_or_marks_of_another_history_do_not_stop_it() {
    with_replica(|ctx, replica, keyring| async move {
        let [own, lost] = septet_ledger::testing::two_histories(0);
        replica.follower.stored.set(Some(lost.clone()));
        let mark = Mark { epoch: u64::MAX, view: 9, height: 0 };
        let mark = sign_mark(mark, 0, &replica.gate, keyring.identity());
        [&replica.follower.tip.sealed, &*replica.follower.stored]
            .iter()
            .for_each(|it| it.set(Some(own.clone())));
        let forked = |version| Reply::Forked([0; 32], PausesProof::of(version).unwrap().into());
        let replies = [forked(&lost), forked(&lost), forked(&own), recalls(mark)];
        for (site, reply) in (1..).zip(replies) {
            let card = own.state().affairs.roster.card(site).unwrap();
            let mut listener = ctx.bind(card.transfer_address(1)).await.unwrap();
            ctx.child("peer").spawn(move |_| async move {
                let (_, mut sink, _stream) = listener.accept().await.unwrap();
                sync::send(&mut sink, &reply).await.unwrap();
                std::future::pending::<()>().await;
            });
        }
        assert!(start(&ctx, &replica, &keyring).await.is_none());
        assert!(replica.follower.peers.forked().keys().eq(&[1, 2]));
        assert!(replica.gate.disk_is_sound.get() && !replica.follower.peers.is_forked());
    });
}

/// Its first mark is from before the fork, so a peer with the lost history takes that.
#[test]
fn a_peer_that_takes_its_mark_and_shows_a_lost_history_gets_no_link() {
    with_replica(|ctx, replica, keyring| async move {
        let ([own, lost], peers) =
            (septet_ledger::testing::two_histories(0), &replica.follower.peers);
        replica.follower.tip.sealed.set(Some(own.clone()));
        peers.doubt_histories(1..=2);
        for (site, version) in [(1, &own), (2, &lost)] {
            let mark = sign_mark(Mark::default(), 0, &replica.gate, keyring.identity());
            let (seal, finalizations) = (PausesProof::of(version), Vec::new());
            let reply =
                Reply::Mark(Recollection { mark, seal, block_height: 0, finalizations }.into());
            let card = own.state().affairs.roster.card(site).unwrap();
            let mut listener = ctx.bind(card.transfer_address(1)).await.unwrap();
            ctx.child("peer").spawn(move |_| async move {
                let (_, mut sink, _stream) = listener.accept().await.unwrap();
                sync::send(&mut sink, &reply).await.unwrap();
                std::future::pending::<()>().await;
            });
        }
        assert!(start(&ctx, &replica, &keyring).await.is_none());
        let gets_link =
            |site| futures::FutureExt::now_or_never(peers.until_same_history(site)).is_some();
        assert_eq!([1, 2].map(gets_link), [true, false]);
    });
}

/// A folder in a file's place gives an error other than "not found", even to root.
#[test]
fn a_file_that_cannot_be_read_is_no_loss_but_a_missing_one_is() {
    for name in ["secrets/1/identity", "data/stamp"] {
        let (dir, replica) = (tempfile::tempdir().unwrap(), Arc::new(Replica::for_test(0)));
        let [secrets, data, file] = ["secrets", "data", name].map(|it| dir.path().join(it));
        [&secrets, &data].iter().for_each(|dir| std::fs::create_dir(dir).unwrap());
        let open = |is_new| {
            let (files, owner) = (Arc::new(crate::files::OsFiles), (&*replica.node.cluster, 7, 1));
            open_secrets_on(files, &mut rand::rng(), &secrets, &data, owner, is_new).err()
        };
        assert!(open(true).is_none());
        std::fs::remove_file(&file).unwrap();
        let missing = open(false).unwrap();
        std::fs::create_dir(&file).unwrap();
        let unreadable = open(false).unwrap();
        assert!(missing.is::<Unfit>() && !unreadable.is::<Unfit>(), "{unreadable:#}");
        assert!([missing, unreadable].iter().all(|error| format!("{error:#}").contains(name)));
    }
}

fn recalls(mark: SignedMark) -> Reply {
    let answer = Recollection { mark, seal: None, block_height: 0, finalizations: Vec::new() };
    Reply::Mark(answer.into())
}

/// Has `site` answer marks as a replica with the state `peer` does.
async fn play(ctx: &Context, site: Site, peer: Arc<Replica>) {
    play_incarnation(ctx, site, 1, peer).await;
}

async fn play_incarnation(ctx: &Context, site: Site, number: u64, peer: Arc<Replica>) {
    let address = peer.chain.head.get().affairs.roster.card(site).unwrap().transfer_address(number);
    let mut listener = ctx.bind(address).await.unwrap();
    ctx.child("peer").spawn(move |ctx| async move {
        while let Ok((_, mut sink, mut stream)) = listener.accept().await {
            let peer = peer.clone();
            ctx.child("caller").spawn(move |_| async move {
                while let Ok((_, Request::Mark(mark))) =
                    sync::receive::<([u8; 32], Request)>(&mut stream, 1 << 20).await
                {
                    let reply = Reply::Mark(recollect(&peer.gate, mark).into());
                    let _closed = sync::send(&mut sink, &reply).await;
                }
            });
        }
    });
}

/// A peer in whose roster `own` is site 7.
fn peer_of(own: &Replica) -> Arc<Replica> {
    let peer = Arc::new(Replica::for_test(0));
    peer.follower.tip.head.update(|head| {
        Arc::make_mut(&mut head.affairs.roster).sites[6].member.identity = own.node.identity;
    });
    peer
}

/// A peer that has a mark of view 9 from an earlier run.
fn witness(own: &Replica, keyring: &Keyring) -> Arc<Replica> {
    let (peer, mark) = (peer_of(own), Mark { epoch: 0, view: 9, height: 0 });
    recollect(&peer.gate, sign_mark(mark, 0, &own.gate, keyring.identity()));
    peer
}

#[test]
fn a_replica_whose_network_comes_up_late_does_not_vote_from_an_old_disk() {
    with_replica(|ctx, replica, keyring| async move {
        let network = async {
            ctx.sleep(Duration::from_secs(2)).await;
            for site in 1..=6 {
                play(&ctx, site, witness(&replica, &keyring)).await;
            }
        };
        let (failure, ()) = futures::join!(start(&ctx, &replica, &keyring), network);
        assert!(failure.is_some_and(|it| it.is::<Unfit>()) && !replica.gate.may_vote.get());
    });
}

/// Four of its peers were restored too, and remember nothing.
#[test]
fn the_only_peer_that_remembers_convicts_the_disk_however_late_it_answers() {
    for (late_ms, has_voted) in [(100, false), (3_000, true)] {
        with_replica(|ctx, replica, keyring| async move {
            for site in 1..=4 {
                play(&ctx, site, peer_of(&replica)).await;
            }
            let late = async {
                ctx.sleep(Duration::from_millis(late_ms)).await;
                play(&ctx, 5, witness(&replica, &keyring)).await;
            };
            // Its new votes are in a view beyond the one that it has forgotten.
            replica.gate.journaled_view.set((0, 20));
            let (failure, ()) = futures::join!(start(&ctx, &replica, &keyring), late);
            assert!(failure.is_some_and(|it| it.is::<Unfit>()));
            assert_eq!(replica.gate.may_vote.get(), has_voted);
            expect_to_stay_unfit(&ctx, &replica, &keyring).await;
        });
    }
}

#[test]
fn the_marks_of_this_run_convict_nobody() {
    with_replica(|ctx, replica, keyring| async move {
        for site in 1..=6 {
            play(&ctx, site, peer_of(&replica)).await;
        }
        replica.gate.journaled_view.set((0, 20));
        assert!(start(&ctx, &replica, &keyring).await.is_none() && replica.gate.may_vote.get());
    });
}

#[test]
fn a_peers_mark_outlasts_a_restart() {
    with_replica(|_, replica, keyring| async move {
        let dir = tempfile::tempdir().unwrap();
        secrets::create(dir.path(), 1).unwrap();
        let open = || Keyring::open(Arc::new(secrets::Folder::open(dir.path(), 1).unwrap()));
        let (peer, before) = (peer_of(&replica), open().unwrap());
        let mark = |view| Mark { epoch: 0, view, height: 0 };
        let signed = |view| sign_mark(mark(view), 0, &replica.gate, keyring.identity());
        before.peers_marks.keep(&peer.gate, signed(9));
        before.set_mark(mark(5)).unwrap();
        let after = open().unwrap();
        assert_eq!(after.peers_marks.keep(&peer.gate, signed(1)).mark, mark(9));
        assert_eq!(after.mark().unwrap(), mark(5));
    });
}

/// Site 5 shows a later seal and does not hand its version over. If the other sites have kept that
/// block, it is a hostile one's trick. If none has, they were all restored.
#[test]
fn a_seal_whose_block_a_quorum_has_forgotten_keeps_a_replica_from_voting() {
    let [old, new] = versions();
    for holders in [1, 2, 3] {
        let (old, new) = (old.clone(), new.clone());
        with_replica(|ctx, replica, keyring| async move {
            replica.follower.tip.sealed.set(Some(old.clone()));
            for site in 1..=5 {
                let (peer, has_block) = (peer_of(&replica), site == 5 || site <= holders);
                peer.follower.tip.sealed.set(Some(if site == 5 { &new } else { &old }.clone()));
                peer.highest_block.set(if has_block { &new } else { &old }.height());
                play(&ctx, site, peer).await;
            }
            assert!(start(&ctx, &replica, &keyring).await.is_none());
            assert_eq!(replica.gate.may_vote.get(), holders == 3);
        });
    }
}

/// It and sites 1 and 2 were restored to incarnations whose marks nobody keeps. Hostile sites 3 and 4
/// say that they have every block. Sites 5 and 6 are sound, and it has yet to fetch their versions.
#[test]
fn two_liars_and_the_sound_sites_do_not_pass_for_a_quorum_that_has_kept_a_block() {
    let [old, new, newer] = versions();
    for sound in [&[&new][..], &[&new, &new], &[&new, &newer]] {
        with_replica(|ctx, replica, keyring| {
            let (old, newer) = (&old, &newer);
            async move {
                replica.follower.tip.sealed.set(Some(old.clone()));
                let others = [(old, old), (old, old), (old, newer), (old, newer)].into_iter();
                let peers = others.chain(sound.iter().map(|version| (*version, newer)));
                for (site, (version, block)) in (1..).zip(peers) {
                    play(&ctx, site, peer_with(&replica, version, block)).await;
                }
                assert!(start(&ctx, &replica, &keyring).await.is_none());
                assert!(!replica.gate.may_vote.get(), "it votes without what a site in reach has");
            }
        });
    }
}

fn versions<const N: usize>() -> [Arc<Version>; N] {
    let mut log = Log::serving(1, 0);
    [(); N].map(|()| {
        while log.idle(500).is_none() {}
        Arc::new(log.versions.last().unwrap().0.clone())
    })
}

/// A peer with this `version`, whose highest block is that of `block`.
fn peer_with(own: &Replica, version: &Arc<Version>, block: &Version) -> Arc<Replica> {
    let peer = peer_of(own);
    peer.follower.tip.sealed.set(Some(version.clone()));
    peer.highest_block.set(block.height());
    peer
}

/// After a power cut, hostile site 5 withholds a version whose block this replica and sites 1 and 2 have.
#[test]
fn a_candidate_that_is_up_sooner_does_not_go_on_speaking_for_its_site() {
    let [old, new] = versions();
    with_replica(|ctx, replica, keyring| async move {
        replica.follower.tip.sealed.set(Some(old.clone()));
        replica.highest_block.set(new.height());
        play_incarnation(&ctx, 1, 2, peer_with(&replica, &old, &old)).await;
        for (site, version, block) in
            [(2, &old, &new), (3, &old, &old), (4, &old, &old), (5, &new, &old)]
        {
            play(&ctx, site, peer_with(&replica, version, block)).await;
        }
        let later = async {
            ctx.sleep(Duration::from_secs(1)).await;
            play(&ctx, 1, peer_with(&replica, &old, &new)).await;
        };
        let (failure, ()) = futures::join!(start(&ctx, &replica, &keyring), later);
        assert!(failure.is_none() && replica.gate.may_vote.get());
    });
}

/// A running replica, one of whose peers gets a later mark of this very run after a second.
/// Also says whether it still votes 50 ms after that.
async fn restore_with_memory(
    ctx: &Context,
    replica: &Arc<Replica>,
    keyring: &Arc<Keyring>,
) -> (Option<anyhow::Error>, bool) {
    let peers = [(); 6].map(|()| peer_of(replica));
    for (site, peer) in (1..).zip(&peers) {
        play(ctx, site, peer.clone()).await;
    }
    let has_ended = std::cell::Cell::new(false);
    let restore = async {
        ctx.sleep(Duration::from_secs(1)).await;
        let (run, mark) =
            (peers[0].gate.peers_marks.0.lock()[&7].run, Mark { epoch: 0, view: 9, height: 0 });
        recollect(&peers[0].gate, sign_mark(mark, run, &replica.gate, keyring.identity()));
        ctx.sleep(Duration::from_millis(50)).await;
        replica.gate.may_vote.get() && !has_ended.get()
    };
    let run = futures::FutureExt::inspect(start(ctx, replica, keyring), |_| has_ended.set(true));
    futures::join!(run, restore)
}

#[test]
fn a_replica_that_is_restored_with_its_memory_is_convicted_by_its_next_exchange() {
    with_replica(|ctx, replica, keyring| async move {
        let (failure, _) = restore_with_memory(&ctx, &replica, &keyring).await;
        assert!(failure.is_some_and(|it| it.is::<Unfit>()));
        assert_eq!(keyring.mark().unwrap().view, 9);
    });
}

/// Its clocks have gone back with it, so nothing tells it of the restore.
#[test]
#[should_panic(expected = "it votes until its next exchange")]
fn known_bug_23_a_replica_that_is_restored_with_its_memory_casts_no_vote() {
    with_replica(|ctx, replica, keyring| async move {
        let (_, may_vote) = restore_with_memory(&ctx, &replica, &keyring).await;
        assert!(!may_vote, "it votes until its next exchange");
    });
}

/// Its date is set right when it wakes, and it is then asked for a vote.
#[test]
fn a_replica_that_is_restored_with_its_memory_and_sees_the_date_leap_votes_for_no_block() {
    for is_restored in [true, false] {
        let date = Arc::new(Mutex::new(std::time::UNIX_EPOCH));
        let shown = date.clone();
        with_replica_on(Arc::new(move || *shown.lock()), |ctx, replica, keyring| async move {
            let peers = [(); 6].map(|()| peer_of(&replica));
            for (site, peer) in (1..).zip(&peers) {
                play(&ctx, site, peer.clone()).await;
            }
            let wake = async {
                ctx.sleep(Duration::from_secs(1)).await;
                let mark = Mark { epoch: 0, view: if is_restored { 9 } else { 0 }, height: 0 };
                recollect(&peers[0].gate, sign_mark(mark, 0, &replica.gate, keyring.identity()));
                *date.lock() += Duration::from_secs(60);
                select! {
                    _ = replica.gate.wait_after_leap(0, 0) => true,
                    _ = ctx.sleep(replica.node.timing.exchange) => false,
                }
            };
            let (failure, votes) = futures::join!(start(&ctx, &replica, &keyring), wake);
            assert_eq!((failure.is_some(), votes), (is_restored, !is_restored));
        });
    }
}

/// Its roster, with each site's voting key made from the site's number.
fn with_voting_keys(replica: &Replica) -> Roster {
    let mut roster = Roster::clone(&replica.chain.head.get().affairs.roster);
    for card in &mut roster.sites {
        let key = PrivateKey::from_seed(card.id.into());
        card.member.voting_key.copy_from_slice(&key.public_key());
    }
    roster
}

/// The finalization of `view` in epoch 0, by sites 3 to 7 with the keys of `signers`.
fn finalization(replica: &Replica, view: u64, signers: [Site; 5]) -> Finalization<Scheme, Digest> {
    finalization_in(replica, (0, &replica.node.cluster.id), view, signers)
}

/// The same in the `epoch` that begins with `anchor`.
fn finalization_in(
    replica: &Replica,
    (epoch, anchor): (u64, &[u8; 32]),
    view: u64,
    signers: [Site; 5],
) -> Finalization<Scheme, Digest> {
    let roster = &with_voting_keys(replica);
    let round = Round::new(Epoch::new(epoch), View::new(view));
    let vote = |(site, signer): (Site, Site)| {
        let key = PrivateKey::from_seed(signer.into());
        let scheme = Scheme::signer(anchor, roster, site, key.into()).unwrap();
        Finalize::sign(&scheme, Proposal::new(round, View::zero(), Digest([1; 32]))).unwrap()
    };
    let votes = Vec::from_iter((3..).zip(signers).map(vote));
    let votes = NonEmpty::try_new(votes.iter()).unwrap();
    Finalization::from_finalizes(&Scheme::verifier(anchor, roster), votes, &Sequential).unwrap()
}

/// Five sites go back by less than the age of a mark. Site 5 has the version that they have lost,
/// and hands it over, but none of them has its block or the votes for it. Site 4 forges.
#[test]
fn a_restore_of_under_a_second_leads_to_no_vote_against_what_a_peer_has() {
    let [old, new] = versions();
    with_replica(|mut ctx, replica, keyring| async move {
        let roster = with_voting_keys(&replica);
        replica.follower.tip.sealed.set(Some(old.clone()));
        for site in 1..=5 {
            let version = if site == 5 { &new } else { &old };
            let peer = peer_with(&replica, version, version);
            peer.finalizations.note(match site {
                5 => finalization(&replica, 20, [3, 4, 5, 6, 7]),
                4 => finalization(&replica, 30, [4; 5]),
                _ => finalization(&replica, 10, [3, 4, 5, 6, 7]),
            });
            play(&ctx, site, peer).await;
        }
        let fetch = async {
            ctx.sleep(Duration::from_secs(2)).await;
            assert!(!replica.gate.may_vote.get());
            replica.follower.tip.sealed.set(Some(new.clone()));
        };
        futures::join!(start(&ctx, &replica, &keyring), fetch);
        let (scheme, progress) = (
            Scheme::verifier(&replica.node.cluster.id, &roster),
            replica.chain.head.get().progress,
        );
        let floor = replica.finalizations.floor(&mut ctx, &progress, &scheme);
        let is_past_them =
            matches!(floor, Floor::Finalized(it) if it.proposal.round.view().get() == 20);
        assert!(is_past_them, "it votes from a journal that has lost votes");
    });
}

/// The cluster was rolled back, and has gone on. Hostile site 5 has kept a finalization of the lost
/// history, from a view of the same epoch that the new one has yet to reach, and shows it without a seal.
#[test]
#[should_panic(expected = "it goes on only from a block of the lost history")]
fn known_bug_96_a_finalization_of_a_lost_history_does_not_stop_the_log() {
    let [own, lost] = septet_ledger::testing::two_histories(0);
    with_replica(|mut ctx, replica, keyring| async move {
        replica.follower.tip.sealed.set(Some(own.clone()));
        for site in 1..=5 {
            let peer = peer_with(&replica, &own, if site == 5 { &lost } else { &own });
            let view = if site == 5 { 20 } else { 10 };
            peer.finalizations.note(finalization(&replica, view, [3, 4, 5, 6, 7]));
            peer.follower.tip.sealed.set((site != 5).then(|| own.clone()));
            play(&ctx, site, peer).await;
        }
        assert!(start(&ctx, &replica, &keyring).await.is_none());
        let scheme = Scheme::verifier(&replica.node.cluster.id, &with_voting_keys(&replica));
        replica.finalizations.floor(&mut ctx, &replica.chain.head.get().progress, &scheme);
        let goes_on = goes_on_from(&ctx, &replica, 10).await;
        assert!(goes_on, "it goes on only from a block of the lost history");
    });
}

/// It was down since before the snapshots. Site 1 has run on through the rollback, and answers first.
#[test]
fn a_replica_from_before_a_fork_does_not_start_from_a_finalization_of_the_lost_history() {
    let [present, lost] = septet_ledger::testing::two_histories(0);
    let common = Arc::new(Log::serving(1, 0).versions.pop().unwrap().0);
    with_replica(|mut ctx, replica, keyring| async move {
        replica.follower.tip.sealed.set(Some(common));
        let answer = async {
            for site in 1..=4 {
                let (version, view) = if site == 1 { (&lost, 900) } else { (&present, 10) };
                let peer = peer_with(&replica, version, version);
                peer.finalizations.note(finalization(&replica, view, [3, 4, 5, 6, 7]));
                play(&ctx, site, peer).await;
                ctx.sleep(Duration::from_secs(1)).await;
            }
        };
        assert!(futures::join!(start(&ctx, &replica, &keyring), answer).0.is_none());
        let scheme = Scheme::verifier(&replica.node.cluster.id, &with_voting_keys(&replica));
        let floor =
            replica.finalizations.floor(&mut ctx, &replica.chain.head.get().progress, &scheme);
        let is_present =
            matches!(floor, Floor::Finalized(it) if it.proposal.round.view().get() == 10);
        assert!(is_present, "its engine starts in the lost history");
    });
}

/// Both histories have gone on to epoch 1 since the snapshots, with the keys that those hold.
#[test]
fn a_finalization_of_a_lost_history_does_not_count_once_an_epoch_has_ended() {
    with_replica(|mut ctx, replica, _| async move {
        let (roster, [own, lost]) = (with_voting_keys(&replica), [[1; 32], [2; 32]]);
        replica.follower.tip.head.update(|head| {
            head.affairs.roster = roster.into();
            (head.progress.epoch, head.progress.anchor) = (1, own);
        });
        for (anchor, view) in [(own, 10), (lost, 20)] {
            let shown = finalization_in(&replica, (1, &anchor), view, [3, 4, 5, 6, 7]);
            replica.finalizations.hear(vec![commonware_codec::Encode::encode(&shown)], 7);
        }
        replica.finalizations.prove_for_head(&mut ctx, &replica.chain.head);
        assert_eq!([9, 10].map(|parent| replica.finalizations.is_undone(1, parent)), [true, false]);
    });
}

/// A channel on which nothing comes.
#[derive(Debug)]
struct Silence;

impl Receiver for Silence {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        std::future::pending().await
    }

    fn capacity(&self) -> std::num::NonZeroUsize {
        std::num::NonZeroUsize::MIN
    }
}

/// Runs `scene` with the six peers of a replica that has `version` and votes, and whose date has just
/// leapt. It has lost nothing that is old enough for a mark.
fn wake_with(
    version: &Arc<Version>,
    scene: impl AsyncFnOnce(&Context, &Arc<Replica>, &[Arc<Replica>]),
) {
    let date = Arc::new(Mutex::new(std::time::UNIX_EPOCH));
    let shown = date.clone();
    with_replica_on(Arc::new(move || *shown.lock()), |ctx, replica, keyring| async move {
        replica.follower.tip.sealed.set(Some(version.clone()));
        let roster = with_voting_keys(&replica);
        replica.follower.tip.head.update(|head| head.affairs.roster = roster.into());
        let peers = [(); 6].map(|()| peer_with(&replica, version, version));
        for (site, peer) in (1..).zip(&peers) {
            play(&ctx, site, peer.clone()).await;
        }
        let wake = async {
            ctx.sleep(Duration::from_secs(1)).await;
            assert!(goes_on_from(&ctx, &replica, 0).await && replica.gate.may_vote.get());
            *date.lock() += Duration::from_secs(60);
            scene(&ctx, &replica, &peers).await;
        };
        assert!(futures::join!(start(&ctx, &replica, &keyring), wake).0.is_none());
    });
}

/// Whether it votes for a block whose parent is from this `view`.
async fn goes_on_from(ctx: &Context, replica: &Replica, view: u64) -> bool {
    select! {
        _ = replica.gate.wait_after_leap(0, view) => true,
        _ = ctx.sleep(Duration::from_secs(1)) => false,
    }
}

/// Site 1 is sound, and site 2 forges.
#[test]
fn a_replica_that_is_restored_with_its_memory_by_under_a_second_goes_on_from_a_peers_finalization()
{
    let [version] = versions();
    wake_with(&version, async |ctx, replica, peers| {
        let genuine = finalization(replica, 3, [3, 4, 5, 6, 7]);
        peers[0].finalizations.note(genuine.clone());
        peers[1].finalizations.note(finalization(replica, 9, [2; 5]));
        let undoes = goes_on_from(ctx, replica, 2).await;
        assert!(!undoes, "it votes in a view that a peer knows to be finalized");
        assert!(goes_on_from(ctx, replica, 3).await);

        let mut channel = Reminder {
            inner: Silence,
            finalizations: replica.finalizations.clone(),
            identity: replica.node.identity,
            epoch: 0,
            view: 0,
        };
        let mut next = || futures::FutureExt::now_or_never(channel.recv());
        let expected = Certificate::Finalization(genuine).encode();
        assert_eq!(next().unwrap().unwrap().1.as_ref(), &expected[..]);
        assert!(next().is_none());
    });
}

/// Site 1 has fetched the version, and so has no finalization for it.
#[test]
fn such_a_replica_also_waits_for_a_peers_version() {
    let [old, new] = versions();
    wake_with(&old, async |ctx, replica, peers| {
        peers[0].follower.tip.sealed.set(Some(new.clone()));
        assert!(!goes_on_from(ctx, replica, 0).await, "it votes without what a site in reach has");
        replica.follower.tip.sealed.set(Some(new.clone()));
        assert!(goes_on_from(ctx, replica, 0).await);
    });
}

/// Its process may die before it has loaded the version, and the next candidate would be cold.
#[test]
fn a_replica_shows_its_warden_a_fork_before_it_has_loaded() {
    for (others, is_shown) in [(2, false), (3, true)] {
        let [own, other] = septet_ledger::testing::two_histories(0);
        deterministic::Runner::default().start(|ctx| async move {
            let (replica, shown) = (Replica::for_test(0), std::cell::Cell::new(false));
            *replica.keyring.stored_seal.lock() = PausesProof::of(&own);
            for card in &own.state().affairs.roster.sites[..6] {
                let version = if card.id <= others { &other } else { &own }.clone();
                let mut listener = ctx.bind(card.transfer_address(1)).await.unwrap();
                ctx.child("peer").spawn(move |_| async move {
                    let mut callers = Vec::new();
                    while let Ok((_, mut sink, stream)) = listener.accept().await {
                        let _closed =
                            sync::send(&mut sink, &Reply::newest(&version).unwrap()).await;
                        callers.push((sink, stream));
                    }
                });
            }
            let hear = |report| shown.set(shown.get() || matches!(report, Report::Forked(_)));
            select! {
                _ = replica.report_to(ctx.child("reports"), hear) => {},
                _ = ctx.sleep(Duration::from_secs(1)) => {},
            }
            assert_eq!(shown.get(), is_shown);
        });
    }
}

/// Runs a real replica of site 5 that does not get to the end of loading. An earlier run has stored `kept`.
fn keep_loading(ctx: &Context, own: &Replica, kept: impl FnOnce(&Keyring)) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    secrets::create(dir.path(), 1).unwrap();
    let vault = Arc::new(secrets::Folder::open(dir.path(), 1).unwrap());
    let earlier = Keyring::open(vault.clone()).unwrap();
    kept(&earlier);
    earlier.set_mark(Mark::default()).unwrap();
    let (clock, mut cards) = (ctx.child("uptime"), own.node.cluster.genesis.sites.clone());
    let config = crate::Config {
        cluster: own.node.cluster.clone(),
        site: 5,
        incarnation: 1,
        is_new: false,
        vault,
        sources: Vec::new(),
        store_limits: Default::default(),
        room: septet_follower::store::Room::unknown(),
        listen: cards[4].host,
        conduct: Arc::new(septet_follower::Honest),
        policy: Default::default(),
        since_boot: None,
        serials: Default::default(),
        uptime: Arc::new(move || clock.current().duration_since(std::time::UNIX_EPOCH).unwrap()),
        date: own.node.date.clone(),
    };
    let replica = Arc::new(Replica::new(config).unwrap());
    // All callers have this address.
    cards[5].host = [127, 0, 0, 1].into();
    replica.use_cards(&cards);
    ctx.child("loading").spawn(move |ctx| replica.run(ctx));
    dir
}

/// Site 5 is the only one that was not restored.
#[test]
fn a_restored_quorum_waits_for_a_sound_site_that_is_still_loading() {
    with_replica(|ctx, replica, keyring| async move {
        for site in 1..=4 {
            play(&ctx, site, peer_of(&replica)).await;
        }
        let marks = witness(&replica, &keyring).gate.peers_marks.0.lock().clone();
        let _secrets = keep_loading(&ctx, &replica, |kept| *kept.peers_marks.0.lock() = marks);
        let failure = start(&ctx, &replica, &keyring).await;
        assert!(!replica.gate.may_vote.get(), "it has voted before that site has loaded");
        assert!(failure.is_some_and(|it| it.is::<Unfit>()));
    });
}

/// Site 5 has no mark of this incarnation, whose successor it has known. A seal of another history
/// holds nobody back.
#[test]
fn it_also_waits_for_the_version_that_such_a_site_is_loading() {
    for ([own, theirs], votes) in
        [(versions(), false), (septet_ledger::testing::two_histories(0), true)]
    {
        with_replica(|ctx, replica, keyring| async move {
            replica.follower.tip.sealed.set(Some(own.clone()));
            for site in 1..=4 {
                play(&ctx, site, peer_with(&replica, &own, &own)).await;
            }
            let seal = PausesProof::of(&theirs);
            let _secrets = keep_loading(&ctx, &replica, |kept| *kept.stored_seal.lock() = seal);
            assert!(start(&ctx, &replica, &keyring).await.is_none());
            assert_eq!(replica.gate.may_vote.get(), votes);
        });
    }
}

/// Gives this replica a disk that is known to have lost votes, and six peers. Two have lost theirs
/// too, and four have given up view 9 of epoch 0. What a hostile one says is just what a sound one says.
async fn stand_still(ctx: &Context, replica: &Arc<Replica>) -> Vec<Arc<Replica>> {
    rejoin::convict(ctx, anyhow::anyhow!("its disk has gone back")).await;
    replica.follower.progress.caught_up.set(true);
    let mut peers = Vec::new();
    for site in 1..=6 {
        let peer = Arc::new(Replica::for_test(0));
        let keyring = peer.keyring.clone();
        for party in [replica, &peer] {
            party.follower.tip.head.update(|head| {
                let cards = &mut Arc::make_mut(&mut head.affairs.roster).sites;
                cards[usize::from(site) - 1].member.identity = peer.node.identity;
                cards[6].member.identity = replica.node.identity;
            });
        }
        peer.gate.note_given_up((0, 9));
        peer.gate.rejoining.lock().is_waiting = site > 4;
        peer.gate.journaled_view.set((0, 9));
        peers.push(peer.clone());
        let address = peer.chain.head.get().affairs.roster.card(site).unwrap().transfer_address(1);
        let mut listener = ctx.bind(address).await.unwrap();
        ctx.child("peer").spawn(move |ctx| async move {
            while let Ok((_, mut sink, mut stream)) = listener.accept().await {
                let (peer, keyring) = (peer.clone(), keyring.clone());
                ctx.child("caller").spawn(move |_| async move {
                    while let Ok((_, request)) =
                        sync::receive::<([u8; 32], _)>(&mut stream, 1 << 20).await
                    {
                        let reply = match request {
                            Request::Mark(mark) => Reply::Mark(recollect(&peer.gate, mark).into()),
                            Request::Standing(nonce) => Reply::Standing(
                                rejoin::standing(&peer.gate, &keyring, nonce).unwrap(),
                            ),
                            _ => Reply::Lacking,
                        };
                        let _closed = sync::send(&mut sink, &reply).await;
                    }
                });
            }
        });
    }
    peers
}

fn terms() -> septet_ledger::Terms {
    Replica::for_test(0).chain.head.get().affairs.terms()
}

/// After a standstill in view 9: the last view that a lost vote can be in, unless that is of the next term,
/// and the first views of the next two terms. With rotating leaders they are 10, 10 and 11.
fn views_after_rejoin() -> [u64; 3] {
    let (terms, next) = (terms(), terms().next_start(9));
    [terms.reach(terms.reach(9) + 1), next, terms.next_start(next)]
}

/// Three sites that have since lost their data, and two hostile ones, were a quorum while two were cut off.
#[test]
fn a_replica_does_not_rejoin_behind_its_own_marks() {
    let ([last, next_term, _], first) = (views_after_rejoin(), terms().reach(1));
    let last_in_next = terms().reach(next_term);
    let in_epoch = [
        (0, last, true),
        (0, last + 1, false),
        (0, last_in_next, true),
        (0, last_in_next + 1, false),
    ];
    let cases =
        in_epoch.into_iter().chain([(1, first, true), (1, first + 1, false), (2, 1, false)]);
    for ((epoch, view, rejoins), is_with_secrets) in
        cases.flat_map(|case| [(case, true), (case, false)])
    {
        with_replica(|ctx, replica, keyring| async move {
            let (peers, mark) =
                (stand_still(&ctx, &replica).await, Mark { epoch, view, height: 0 });
            if is_with_secrets {
                keyring.set_mark(mark).unwrap();
            } else {
                recollect(&peers[0].gate, sign_mark(mark, 0, &replica.gate, keyring.identity()));
            }
            assert!(start(&ctx, &replica, &keyring).await.is_none());
            assert_eq!(replica.gate.may_vote.get(), rejoins, "{mark:?}");
        });
    }
}

/// As above, but their secrets have gone back too, and only hostile sites have their later marks.
#[test]
#[should_panic(expected = "it rejoins behind votes that it has cast")]
fn known_bug_24_three_restored_sites_do_not_rejoin_on_the_word_of_two_hostile_ones() {
    with_replica(|ctx, replica, keyring| async move {
        stand_still(&ctx, &replica).await;
        keyring.set_mark(Mark { epoch: 0, view: 9, height: 0 }).unwrap();
        assert!(start(&ctx, &replica, &keyring).await.is_none());
        assert!(!replica.gate.may_vote.get(), "it rejoins behind votes that it has cast");
    });
}

/// Bug 1091. It may lack its next keys, and a restart makes it unfit again.
#[test]
fn a_replica_that_has_rejoined_reports_that() {
    with_replica(|ctx, replica, keyring| async move {
        stand_still(&ctx, &replica).await;
        assert!(start(&ctx, &replica, &keyring).await.is_none() && replica.gate.may_vote.get());
        let problems = replica.status().problems;
        assert_eq!(Vec::from_iter(problems.iter().map(|it| it.kind.to_string())), ["rejoined"]);
    });
}

/// Hostile sites may have shown it alone the finalization that ended the epoch. With them and two
/// newcomers it was then a quorum of the next, for any number of views.
#[test]
fn a_replica_that_has_rejoined_does_not_vote_in_an_epoch_that_may_have_begun_before() {
    let uncertain = [(1, Some((0, 8))), (1, None), (2, Some((1, 30)))].map(|it| (it, false));
    for ((epoch, anchor), votes) in uncertain.into_iter().chain([((1, Some((0, 9))), true)]) {
        with_replica(|ctx, replica, keyring| async move {
            stand_still(&ctx, &replica).await;
            assert!(start(&ctx, &replica, &keyring).await.is_none() && replica.gate.may_vote.get());
            let notarizes = |epoch, anchor, view| {
                let Ok(rejoined) = replica.gate.rejoining.lock().view_in(epoch, anchor) else {
                    return false;
                };
                let (roster, key) =
                    (replica.chain.head.get().affairs.roster, PrivateKey::from_seed(1));
                let scheme = Scheme::signer(&[0; 32], &roster, 7, key.into()).unwrap();
                let round = Round::new(Epoch::new(epoch), View::new(view));
                let proposal = Proposal::new(round, View::zero(), Digest([1; 32]));
                Notarize::sign(&scheme.rejoined_in(rejoined), proposal).is_some()
            };
            let [_, next, second] = views_after_rejoin();
            let views = [10, next, second - 1, second];
            assert_eq!(views.map(|view| notarizes(0, None, view)), [false, false, false, true]);
            assert_eq!([1, 2].map(|view| notarizes(epoch, anchor, view)), [votes; 2]);
            assert_eq!(notarizes(3, None, 1), votes);
        });
    }
}

/// It has rejoined in view 9, and its machine is then restored with its memory. A peer has a mark of the
/// votes that it has cast since. Or that peer is hostile, and has kept back a mark of the lost votes.
#[test]
fn a_replica_that_has_rejoined_is_convicted_by_a_mark_beyond_its_rejoin() {
    let [last, ..] = views_after_rejoin();
    for (view, is_of_this_run) in [(last, false), (last + 1, true), (last + 1, false)] {
        with_replica(|ctx, replica, keyring| async move {
            let peers = stand_still(&ctx, &replica).await;
            let restore = async {
                replica.gate.may_vote.until(|may_vote| *may_vote).await;
                let run = peers[0].gate.peers_marks.0.lock()[&7].run + u64::from(!is_of_this_run);
                let mark = Mark { epoch: 0, view, height: 0 };
                recollect(&peers[0].gate, sign_mark(mark, run, &replica.gate, keyring.identity()));
            };
            let (failure, ()) = futures::join!(start(&ctx, &replica, &keyring), restore);
            assert_eq!(failure.is_some_and(|it| it.is::<Unfit>()), view > last, "view {view}");
        });
    }
}

/// It restarts from a version of epoch 0, and replays that epoch's last vote to nullify.
#[test]
fn a_site_that_has_voted_in_the_next_epoch_does_not_say_that_it_stands_in_this_one() {
    with_replica(|ctx, replica, keyring| async move {
        let record = encode(&(0u64, BTreeMap::from([(50u64, vec![0u8])])));
        let mut file =
            septet_follower::store::Writer::create(&ctx, &journal_of(1), 0).await.unwrap();
        file.append([&record]).await.unwrap();
        drop(file);
        replica.follower.tip.head.set(peer_of(&replica).chain.head.get());
        for site in 1..=6 {
            play(&ctx, site, peer_of(&replica)).await;
        }
        assert!(start(&ctx, &replica, &keyring).await.is_none() && replica.gate.may_vote.get());
        replica.gate.note_given_up((0, 9));
        let flushed = replica.gate.journaled_view.get().max((0, 9));
        replica.gate.journaled_view.set(flushed);
        assert!(rejoin::standing(&replica.gate, &keyring, [0; 16]).is_none());
    });
}

/// It has lost the blocks from which it would work out its doubts. Only site 6 has what they saved.
#[test]
fn a_replica_that_has_lost_votes_gives_no_pledge_before_it_has_every_peers_version() {
    let [old, new] = versions();
    with_replica(|ctx, _, keyring| async move {
        let replica = Replica::for_test(0);
        let (replica, outbox) = (&Arc::new(replica), crate::net::links::Outbox::without_links());
        replica.follower.tip.head.set(peer_of(replica).chain.head.get());
        replica.follower.tip.sealed.set(Some(old.clone()));
        replica.follower.progress.caught_up.set(true);
        let blocks = replica.open_blocks(&ctx, outbox);
        assert!(replica.watcher.blocks.set((blocks.await.unwrap().0.into(), 0)).is_ok());
        assert!(replica.watcher.may_pledge(&replica.chain.head.get(), |_| false));
        rejoin::convict(&ctx, anyhow::anyhow!("its disk has gone back")).await;
        let pledges = || async {
            ctx.sleep(Duration::from_secs(1)).await;
            replica.watcher.may_pledge(&replica.chain.head.get(), |_| false)
        };
        let scene = async {
            for site in 1..=5 {
                play(&ctx, site, peer_with(replica, &old, &old)).await;
            }
            assert!(!pledges().await);
            play(&ctx, 6, peer_with(replica, &new, &new)).await;
            assert!(!pledges().await);
            replica.follower.tip.sealed.set(Some(new));
            assert!(pledges().await);
        };
        assert!(futures::join!(start(&ctx, replica, &keyring), scene).0.is_none());
    });
}

/// It and four others were restored to snapshots from a standstill, just after they had saved an update.
/// Their witnesses have their first votes, and no later version. Sites 1 and 2 stand in view 9.
#[test]
fn a_replica_that_its_witness_has_found_out_pledges_only_after_a_lease() {
    let [old, new] = &versions();
    for (view, fetched, has_lease) in
        [(10, old, false), (9, old, false), (10, new, false), (10, new, true)]
    {
        with_replica(|ctx, replica, keyring| async move {
            let peers = stand_still(&ctx, &replica).await;
            peers[2..].iter().for_each(|peer| peer.gate.rejoining.lock().is_waiting = true);
            replica.follower.stored.set(Some(old.clone()));
            replica.gate.note_watermark(septet_ledger::Watermark {
                identity: replica.node.identity,
                round: (0, view),
                stored: SealedPauses::of(old),
                disk: septet_ledger::DiskState::Confirmed,
                last_vote: Default::default(),
            });
            replica.gate.compare_with_witness(&ctx, Mark::default()).await.unwrap();
            replica.follower.tip.sealed.set(Some(fetched.clone()));
            if has_lease {
                replica.gate.witnessed.note_lease();
            }
            assert!(start(&ctx, &replica, &keyring).await.is_none());
            let abstains = replica.gate.rejoining().may_lack_more_than(|_| false);
            assert_eq!(!abstains, has_lease, "with a witness of view {view}");
        });
    }
}

/// Bug 501. No quorum is left to give it a lease.
#[test]
fn a_disk_that_has_lost_only_versions_is_confirmed_again_once_it_has_fetched_them() {
    use septet_ledger::{DiskState, JournalPlace, Watermark};
    let [old, new] = &versions();
    for (records, expected) in [(0, DiskState::Confirmed), (1, DiskState::Old)] {
        with_replica(|ctx, replica, keyring| async move {
            replica.follower.stored.set(Some(old.clone()));
            replica.gate.note_watermark(Watermark {
                identity: replica.node.identity,
                round: (0, 0),
                stored: SealedPauses::of(new),
                disk: DiskState::Confirmed,
                last_vote: JournalPlace { records, ..Default::default() },
            });
            replica.gate.compare_with_witness(&ctx, Mark::default()).await.unwrap();
            let fetch = async {
                ctx.sleep(Duration::from_secs(2)).await;
                assert_eq!(replica.gate.witnessed.disk(), DiskState::Old);
                replica.follower.stored.set(Some(new.clone()));
            };
            let (failure, ()) = futures::join!(start(&ctx, &replica, &keyring), fetch);
            assert_eq!((failure.is_some(), replica.gate.witnessed.disk()), (records > 0, expected));
        });
    }
}

/// It and sites 1 to 4 were restored to incarnations whose marks nobody keeps, and site 5 is sound.
/// Beside fewer sites it is an outage like any other.
#[test]
fn a_restored_quorum_gives_no_pledge_while_it_lacks_what_a_site_in_reach_has() {
    for (first_site, is_quorum) in [(1, true), (3, false)] {
        let [old, new] = versions();
        with_replica(|ctx, replica, keyring| async move {
            replica.follower.tip.sealed.set(Some(old.clone()));
            for site in first_site..=5 {
                let version = if site == 5 { &new } else { &old };
                play(&ctx, site, peer_with(&replica, version, version)).await;
            }
            let pledges = || !replica.gate.rejoining.lock().may_lack_saved_updates;
            let scene = async {
                assert!(!pledges(), "it pledges before it has heard anyone");
                ctx.sleep(Duration::from_secs(2)).await;
                assert_eq!(pledges(), !is_quorum, "it pledges without the saved updates");
                replica.follower.tip.sealed.set(Some(new));
                ctx.sleep(Duration::from_secs(1)).await;
                assert!(pledges());
            };
            assert!(futures::join!(start(&ctx, &replica, &keyring), scene).0.is_none());
        });
    }
}

/// It pledges beside sites 1 to 3. Then site 4 makes a quorum, and site 5 follows.
#[test]
fn a_quorum_ends_the_pledges_of_a_replica_that_has_just_started_or_lacks_a_version() {
    for (after_s, lacks) in [(1, false), (1, true), (4, false), (4, true)] {
        let [old, new] = versions();
        with_replica(|ctx, replica, keyring| async move {
            replica.follower.tip.sealed.set(Some(old.clone()));
            let pledges = || !replica.gate.rejoining.lock().may_lack_saved_updates;
            let answer = |site, version| {
                let (ctx, peer) = (&ctx, peer_with(&replica, version, version));
                async move {
                    play(ctx, site, peer.clone()).await;
                    while peer.gate.peers_marks.0.lock().is_empty() {
                        ctx.sleep(Duration::from_millis(1)).await;
                    }
                    ctx.sleep(Duration::from_millis(20)).await;
                }
            };
            let scene = async {
                futures::future::join_all([1, 2, 3].map(|site| answer(site, &old))).await;
                ctx.sleep(Duration::from_secs(after_s)).await;
                assert!(pledges());
                let sound = if lacks { &new } else { &old };
                answer(4, if after_s == 1 { &old } else { sound }).await;
                assert_eq!(pledges(), after_s == 4 && !lacks, "{after_s} s, {lacks}");
                answer(5, sound).await;
                ctx.sleep(Duration::from_secs(1)).await;
                assert_eq!(pledges(), !lacks, "{after_s} s");
            };
            select! {
                _ = run(ctx.child("fitness"), replica.gate.clone(), keyring.clone()) => panic!("it has ended"),
                _ = scene => {},
            }
        });
    }
}

/// Two sound sites are too few to count as ahead, so it fetches their version after it has "caught up".
#[test]
fn a_replica_that_has_lost_votes_does_not_take_its_own_catching_up_for_a_log_that_moves() {
    let [old, .., new] = versions::<40>();
    with_replica(|ctx, replica, keyring| async move {
        replica.follower.tip.sealed.set(Some(old.clone()));
        rejoin::convict(&ctx, anyhow::anyhow!("its disk has gone back")).await;
        replica.follower.progress.caught_up.set(true);
        for site in 1..=6 {
            let version = if site > 4 { &new } else { &old };
            play(&ctx, site, peer_with(&replica, version, version)).await;
        }
        let fetch = async {
            ctx.sleep(Duration::from_secs(1)).await;
            replica.follower.tip.sealed.set(Some(new.clone()));
        };
        let (failure, ()) = futures::join!(start(&ctx, &replica, &keyring), fetch);
        assert!(failure.is_none(), "it ends, and the zone is dark without its pledge");
        assert!(!replica.gate.rejoining.lock().may_lack_saved_updates);
    });
}

/// The failure ends the check, and the replica stays to pledge. Site 5 alone was not restored.
#[test]
fn a_disk_that_fails_once_a_peer_has_shown_it_to_be_old_gives_no_pledge() {
    #[derive(Clone, Copy, PartialEq)]
    enum Shows {
        Nothing,
        Mark,
        Version,
    }
    let pledges = [Shows::Nothing, Shows::Mark, Shows::Version].map(|shows| {
        let ([old, new], pledges) = (versions(), &std::cell::Cell::new(false));
        with_replica(|ctx, replica, keyring| async move {
            replica.follower.tip.sealed.set(Some(old.clone()));
            for site in 1..=4 {
                play(&ctx, site, peer_with(&replica, &old, &old)).await;
            }
            let (sound, fails_after_ms) = match shows {
                Shows::Nothing => (peer_of(&replica), 200),
                Shows::Mark => (witness(&replica, &keyring), 200),
                Shows::Version => (peer_with(&replica, &new, &new), 1_000),
            };
            let late = async {
                ctx.sleep(Duration::from_millis(50)).await;
                play(&ctx, 5, sound).await;
                ctx.sleep(Duration::from_millis(fails_after_ms)).await;
            };
            select! {
                _ = start(&ctx, &replica, &keyring) => panic!("the check has ended by itself"),
                _ = late => replica.gate.rejoining.lock().end_check(),
            }
            pledges.set(!replica.gate.rejoining.lock().may_lack_saved_updates);
        });
        pledges.get()
    });
    assert_eq!(pledges, [true, false, false]);
}

/// After a power cut it is the first to be up, and only two more sites follow.
#[test]
fn a_peer_that_answers_late_in_an_outage_ends_the_pledges_of_an_old_disk() {
    for is_old in [false, true] {
        with_replica(|ctx, replica, keyring| async move {
            let pledges = || !replica.gate.rejoining.lock().may_lack_saved_updates;
            let scene = async {
                ctx.sleep(Duration::from_secs(1)).await;
                assert!(pledges());
                play(&ctx, 1, peer_of(&replica)).await;
                let peer = if is_old { witness(&replica, &keyring) } else { peer_of(&replica) };
                play(&ctx, 2, peer).await;
                ctx.sleep(Duration::from_secs(1)).await;
                assert_eq!(pledges(), !is_old, "it pledges from a disk that is shown to be old");
            };
            select! {
                _ = run_or_rejoin(ctx.child("fitness"), replica.gate.clone(), keyring.clone()) => {
                    panic!("the check has ended")
                },
                _ = scene => {},
            }
        });
    }
}

/// It has a version from before the fork when site 5 shows the seal, and then follows the others.
#[test]
fn a_seal_of_a_lost_history_keeps_a_replica_from_voting_only_until_it_has_taken_the_other() {
    let first = Arc::new(Log::serving(1, 0).versions.pop().unwrap().0);
    let [own, lost] = septet_ledger::testing::two_histories(0);
    with_replica(|ctx, replica, keyring| async move {
        replica.follower.tip.sealed.set(Some(first));
        for site in 1..=5 {
            let version = if site == 5 { &lost } else { &own };
            play(&ctx, site, peer_with(&replica, version, version)).await;
        }
        let follow = async {
            ctx.sleep(Duration::from_secs(1)).await;
            assert!(!replica.gate.may_vote.get());
            replica.follower.tip.sealed.set(Some(own));
        };
        assert!(futures::join!(start(&ctx, &replica, &keyring), follow).0.is_none());
        assert!(replica.gate.may_vote.get(), "it waits for a version that it could never take");
    });
}

/// After a power cut sites 5 and 6 stay down. Hostile site 4 shows a seal and withholds its version.
/// The block was finalized by those three and by sites 1 and 2.
#[test]
fn a_replica_that_lacks_a_withheld_version_pledges_once_it_lists_its_block() {
    let [old, new] = versions();
    with_replica(|ctx, replica, keyring| async move {
        replica.follower.tip.sealed.set(Some(old.clone()));
        for (site, version, block) in
            [(1, &old, &new), (2, &old, &new), (3, &old, &old), (4, &new, &new)]
        {
            play(&ctx, site, peer_with(&replica, version, block)).await;
        }
        assert!(start(&ctx, &replica, &keyring).await.is_none());
        let pledges_with = |listed: &Version| {
            !replica
                .gate
                .rejoining
                .lock()
                .may_lack_more_than(|it| *it == listed.state().progress.digest)
        };
        assert!(pledges_with(&new), "four honest survivors give no pledge");
        assert!(!pledges_with(&old), "it pledges without the saved updates");
        assert!(!replica.gate.may_vote.get());
    });
}
