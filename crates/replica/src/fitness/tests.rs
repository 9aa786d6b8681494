//! The check of a disk, against peers that the test plays.

use super::*;
use crate::{process::open_secrets_on, secrets};
use commonware_runtime::{Clock, Listener, Network, Runner, Spawner, Supervisor, deterministic};
use septet_ledger::{Version, testing::Log};

type Context = deterministic::Context;

/// Runs the check as a start does. Gives nothing if it vouches for the disk.
async fn start(
    ctx: &Context,
    shared: &Arc<Shared>,
    keyring: &Arc<Keyring>,
) -> Option<anyhow::Error> {
    select! {
        ended = run(ctx.child("fitness"), shared.clone(), keyring.clone()) => ended.err(),
        _ = ctx.sleep(Duration::from_secs(5)) => None,
    }
}

/// In its next run it does not vote, and ends as soon as the others are seen to go on without it.
async fn expect_to_stay_unfit(ctx: &Context, shared: &Arc<Shared>, keyring: &Arc<Keyring>) {
    shared.may_vote.set(false);
    shared.caught_up.set(true);
    let others_go_on = async {
        ctx.sleep(Duration::from_secs(4)).await;
        let mut log = Log::serving(1, 0);
        (0..50).for_each(|_| drop(log.idle(500)));
        shared.sealed.set(Some(log.versions.pop().unwrap().0.into()));
    };
    let (failure, ()) = futures::join!(start(ctx, shared, keyring), others_go_on);
    assert!(failure.unwrap().is::<Unfit>() && !shared.may_vote.get());
}

fn with_replica<F: Future<Output = ()>>(
    test: impl FnOnce(Context, Arc<Shared>, Arc<Keyring>) -> F,
) {
    let dir = tempfile::tempdir().unwrap();
    secrets::create(dir.path(), 1).unwrap();
    let vault = Arc::new(secrets::Folder::open(dir.path(), 1).unwrap());
    let keyring = Arc::new(Keyring::open(vault).unwrap());
    let mut shared = Shared::for_test();
    Arc::get_mut(&mut shared).unwrap().identity = keyring.identity().verifying_key().to_bytes();
    deterministic::Runner::default().start(|ctx| test(ctx, shared, keyring));
}

#[test]
fn a_peers_evidence_outlasts_that_peer_and_a_restart() {
    with_replica(|ctx, shared, keyring| async move {
        assert!(start(&ctx, &shared, &keyring).await.is_none());
        let address = shared.head.get().affairs.roster.card(1).unwrap().transfer_address(1);
        let mut listener = ctx.bind(address).await.unwrap();
        let mark =
            SignedMark::new(Mark { epoch: 0, view: 9, height: 0 }, 0, &shared, keyring.identity());
        let peer = ctx.child("peer").spawn(move |_| async move {
            let (_, mut sink, stream) = listener.accept().await.unwrap();
            sync::send(&mut sink, &recalls(mark)).await.unwrap();
            (sink, stream)
        });
        assert!(start(&ctx, &shared, &keyring).await.unwrap().is::<Unfit>());
        drop(peer.await);
        expect_to_stay_unfit(&ctx, &shared, &keyring).await;
    });
}

/// Two hostile sites have kept a seal of a lost history, and a third has kept a mark.
#[test]
fn f_sites_with_seals_or_marks_of_another_history_do_not_stop_it() {
    with_replica(|ctx, shared, keyring| async move {
        let [own, lost] = crate::forks::two_histories(0);
        shared.stored.set(Some(lost.clone()));
        let mark = Mark { epoch: u64::MAX, view: 9, height: 0 };
        let mark = SignedMark::new(mark, 0, &shared, keyring.identity());
        [&shared.sealed, &shared.stored].iter().for_each(|it| it.set(Some(own.clone())));
        let forked =
            |version| sync::Reply::Forked([0; 32], PausesProof::of(version).unwrap().into());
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
        assert!(start(&ctx, &shared, &keyring).await.is_none());
        assert!(shared.forked.lock().keys().eq(&[1, 2]));
        assert!(shared.disk_is_sound.get() && !shared.is_forked());
    });
}

/// A folder in a file's place gives an error other than "not found", even to root.
#[test]
fn a_file_that_cannot_be_read_is_no_loss_but_a_missing_one_is() {
    for name in ["secrets/1/identity", "data/stamp"] {
        let (dir, shared) = (tempfile::tempdir().unwrap(), Shared::for_test());
        let [secrets, data, file] = ["secrets", "data", name].map(|it| dir.path().join(it));
        [&secrets, &data].iter().for_each(|dir| std::fs::create_dir(dir).unwrap());
        let open = |is_new| {
            let (files, owner) = (Arc::new(crate::files::OsFiles), (&*shared.cluster, 7, 1));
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

fn recalls(mark: SignedMark) -> sync::Reply {
    sync::Reply::Mark(Recollection { mark, seal: None, block_height: 0 }.into())
}

/// Has `site` answer marks as a replica with the state `peer` does.
async fn play(ctx: &Context, site: Site, peer: Arc<Shared>) {
    play_incarnation(ctx, site, 1, peer).await;
}

async fn play_incarnation(ctx: &Context, site: Site, number: u64, peer: Arc<Shared>) {
    let address = peer.head.get().affairs.roster.card(site).unwrap().transfer_address(number);
    let mut listener = ctx.bind(address).await.unwrap();
    ctx.child("peer").spawn(move |_| async move {
        while let Ok((_, mut sink, mut stream)) = listener.accept().await {
            while let Ok((_, sync::Request::Mark(mark))) =
                sync::receive::<([u8; 32], sync::Request)>(&mut stream, 1 << 20).await
            {
                let reply = sync::Reply::Mark(Recollection::of(&peer, mark).into());
                let _closed = sync::send(&mut sink, &reply).await;
            }
        }
    });
}

/// A peer in whose roster `own` is site 7.
fn peer_of(own: &Shared) -> Arc<Shared> {
    let peer = Shared::for_test();
    peer.head.with(|head| {
        Arc::make_mut(&mut head.affairs.roster).sites[6].member.identity = own.identity;
    });
    peer
}

/// A peer that has a mark of view 9 from an earlier run.
fn witness(own: &Shared, keyring: &Keyring) -> Arc<Shared> {
    let (peer, mark) = (peer_of(own), Mark { epoch: 0, view: 9, height: 0 });
    Recollection::of(&peer, SignedMark::new(mark, 0, own, keyring.identity()));
    peer
}

#[test]
fn a_replica_whose_network_comes_up_late_does_not_vote_from_an_old_disk() {
    with_replica(|ctx, shared, keyring| async move {
        let network = async {
            ctx.sleep(Duration::from_secs(2)).await;
            for site in 1..=6 {
                play(&ctx, site, witness(&shared, &keyring)).await;
            }
        };
        let (failure, ()) = futures::join!(start(&ctx, &shared, &keyring), network);
        assert!(failure.is_some_and(|it| it.is::<Unfit>()) && !shared.may_vote.get());
    });
}

/// Four of its peers were restored too, and remember nothing.
#[test]
fn the_only_peer_that_remembers_convicts_the_disk_however_late_it_answers() {
    for (late_ms, has_voted) in [(100, false), (3_000, true)] {
        with_replica(|ctx, shared, keyring| async move {
            for site in 1..=4 {
                play(&ctx, site, peer_of(&shared)).await;
            }
            let late = async {
                ctx.sleep(Duration::from_millis(late_ms)).await;
                play(&ctx, 5, witness(&shared, &keyring)).await;
            };
            // Its new votes are in a view beyond the one that it has forgotten.
            *shared.journaled_view.lock() = (0, 20);
            let (failure, ()) = futures::join!(start(&ctx, &shared, &keyring), late);
            assert!(failure.is_some_and(|it| it.is::<Unfit>()));
            assert_eq!(shared.may_vote.get(), has_voted);
            expect_to_stay_unfit(&ctx, &shared, &keyring).await;
        });
    }
}

#[test]
fn the_marks_of_this_run_convict_nobody() {
    with_replica(|ctx, shared, keyring| async move {
        for site in 1..=6 {
            play(&ctx, site, peer_of(&shared)).await;
        }
        *shared.journaled_view.lock() = (0, 20);
        assert!(start(&ctx, &shared, &keyring).await.is_none() && shared.may_vote.get());
    });
}

#[test]
fn a_peers_mark_outlasts_a_restart() {
    with_replica(|_, shared, keyring| async move {
        let dir = tempfile::tempdir().unwrap();
        secrets::create(dir.path(), 1).unwrap();
        let open = || Keyring::open(Arc::new(secrets::Folder::open(dir.path(), 1).unwrap()));
        let (peer, before) = (peer_of(&shared), open().unwrap());
        let mark = |view| Mark { epoch: 0, view, height: 0 };
        let signed = |view| SignedMark::new(mark(view), 0, &shared, keyring.identity());
        before.peers_marks.keep(&peer, signed(9));
        before.set_mark(mark(5)).unwrap();
        let after = open().unwrap();
        assert_eq!(after.peers_marks.keep(&peer, signed(1)).mark, mark(9));
        assert_eq!(after.mark().unwrap(), mark(5));
    });
}

/// Site 5 shows a later seal and does not hand its version over. If the other sites have kept that
/// block, it is a hostile one's trick. If none has, they were all restored.
#[test]
fn a_seal_whose_block_a_quorum_has_forgotten_keeps_a_replica_from_voting() {
    let [old, new] = two_versions();
    for holders in [1, 2] {
        let (old, new) = (old.clone(), new.clone());
        with_replica(|ctx, shared, keyring| async move {
            shared.sealed.set(Some(old.clone()));
            for site in 1..=5 {
                let (peer, has_block) = (peer_of(&shared), site == 5 || site <= holders);
                peer.sealed.set(Some(if site == 5 { &new } else { &old }.clone()));
                *peer.highest_block.lock() = if has_block { &new } else { &old }.height();
                play(&ctx, site, peer).await;
            }
            assert!(start(&ctx, &shared, &keyring).await.is_none());
            assert_eq!(shared.may_vote.get(), holders == 2);
        });
    }
}

fn two_versions() -> [Arc<Version>; 2] {
    let mut log = Log::serving(1, 0);
    [(); 2].map(|()| {
        while log.idle(500).is_none() {}
        Arc::new(log.versions.last().unwrap().0.clone())
    })
}

/// A peer with this `version`, whose highest block is that of `block`.
fn peer_with(own: &Shared, version: &Arc<Version>, block: &Version) -> Arc<Shared> {
    let peer = peer_of(own);
    peer.sealed.set(Some(version.clone()));
    *peer.highest_block.lock() = block.height();
    peer
}

/// After a power cut, hostile site 5 withholds a version whose block this replica and sites 1 and 2 have.
#[test]
fn a_candidate_that_is_up_sooner_does_not_go_on_speaking_for_its_site() {
    let [old, new] = two_versions();
    with_replica(|ctx, shared, keyring| async move {
        shared.sealed.set(Some(old.clone()));
        *shared.highest_block.lock() = new.height();
        play_incarnation(&ctx, 1, 2, peer_with(&shared, &old, &old)).await;
        for (site, version, block) in
            [(2, &old, &new), (3, &old, &old), (4, &old, &old), (5, &new, &old)]
        {
            play(&ctx, site, peer_with(&shared, version, block)).await;
        }
        let later = async {
            ctx.sleep(Duration::from_secs(1)).await;
            play(&ctx, 1, peer_with(&shared, &old, &new)).await;
        };
        let (failure, ()) = futures::join!(start(&ctx, &shared, &keyring), later);
        assert!(failure.is_none() && shared.may_vote.get());
    });
}

/// A running replica, one of whose peers gets a later mark of this very run after a second.
/// Also says whether it still votes 50 ms after that.
async fn restore_with_memory(
    ctx: &Context,
    shared: &Arc<Shared>,
    keyring: &Arc<Keyring>,
) -> (Option<anyhow::Error>, bool) {
    let peers = [(); 6].map(|()| peer_of(shared));
    for (site, peer) in (1..).zip(&peers) {
        play(ctx, site, peer.clone()).await;
    }
    let has_ended = std::cell::Cell::new(false);
    let restore = async {
        ctx.sleep(Duration::from_secs(1)).await;
        let (run, mark) =
            (peers[0].peers_marks.0.lock()[&7].run, Mark { epoch: 0, view: 9, height: 0 });
        Recollection::of(&peers[0], SignedMark::new(mark, run, shared, keyring.identity()));
        ctx.sleep(Duration::from_millis(50)).await;
        shared.may_vote.get() && !has_ended.get()
    };
    let run = futures::FutureExt::inspect(start(ctx, shared, keyring), |_| has_ended.set(true));
    futures::join!(run, restore)
}

#[test]
fn a_replica_that_is_restored_with_its_memory_is_convicted_by_its_next_exchange() {
    with_replica(|ctx, shared, keyring| async move {
        let (failure, _) = restore_with_memory(&ctx, &shared, &keyring).await;
        assert!(failure.is_some_and(|it| it.is::<Unfit>()));
        assert_eq!(keyring.mark().unwrap().view, 9);
    });
}

#[test]
#[should_panic(expected = "it votes until its next exchange")]
fn known_bug_23_a_replica_that_is_restored_with_its_memory_casts_no_vote() {
    with_replica(|ctx, shared, keyring| async move {
        let (_, may_vote) = restore_with_memory(&ctx, &shared, &keyring).await;
        assert!(!may_vote, "it votes until its next exchange");
    });
}

/// Five sites go back by less than the age of a mark. Site 5 has the version that they have lost,
/// and hands it over, but none of them has its block or the votes for it.
#[test]
#[should_panic(expected = "it votes from a journal that has lost votes")]
fn known_bug_23_a_restore_of_under_a_second_is_found_out() {
    let [old, new] = two_versions();
    with_replica(|ctx, shared, keyring| async move {
        shared.sealed.set(Some(old.clone()));
        for site in 1..=5 {
            let version = if site == 5 { &new } else { &old };
            play(&ctx, site, peer_with(&shared, version, version)).await;
        }
        let fetch = async {
            ctx.sleep(Duration::from_secs(2)).await;
            assert!(!shared.may_vote.get());
            shared.sealed.set(Some(new));
        };
        futures::join!(start(&ctx, &shared, &keyring), fetch);
        assert!(!shared.may_vote.get(), "it votes from a journal that has lost votes");
    });
}

/// Site 5 is the only one that was not restored. Its transfer port opens when it has loaded its zone.
#[test]
#[should_panic(expected = "it has voted before that site has loaded")]
fn known_bug_23_a_restored_quorum_waits_for_a_sound_site_that_is_still_loading() {
    with_replica(|ctx, shared, keyring| async move {
        for site in 1..=4 {
            play(&ctx, site, peer_of(&shared)).await;
        }
        let load = async {
            ctx.sleep(Duration::from_secs(3)).await;
            play(&ctx, 5, witness(&shared, &keyring)).await;
        };
        let (failure, ()) = futures::join!(start(&ctx, &shared, &keyring), load);
        assert!(failure.is_some_and(|it| it.is::<Unfit>()));
        assert!(!shared.may_vote.get(), "it has voted before that site has loaded");
    });
}

/// Gives this replica a disk that is known to have lost votes, and six peers that have given up
/// view 9 of epoch 0. What a hostile one says is just what a sound one says.
async fn stand_still(ctx: &Context, shared: &Arc<Shared>) -> Vec<Arc<Shared>> {
    rejoin::convict(ctx, anyhow::anyhow!("its disk has gone back")).await;
    shared.caught_up.set(true);
    let mut peers = Vec::new();
    for site in 1..=6 {
        let crate::Replica { shared: peer, keyring, .. } = crate::Replica::for_test(0);
        for party in [shared, &peer] {
            party.head.with(|head| {
                let cards = &mut Arc::make_mut(&mut head.affairs.roster).sites;
                cards[usize::from(site) - 1].member.identity = peer.identity;
                cards[6].member.identity = shared.identity;
            });
        }
        peer.rejoining.lock().given_up = Some((0, 9));
        *peer.journaled_view.lock() = (0, 9);
        peers.push(peer.clone());
        let address = peer.head.get().affairs.roster.card(site).unwrap().transfer_address(1);
        let mut listener = ctx.bind(address).await.unwrap();
        ctx.child("peer").spawn(move |ctx| async move {
            while let Ok((_, mut sink, mut stream)) = listener.accept().await {
                let (peer, keyring) = (peer.clone(), keyring.clone());
                ctx.child("caller").spawn(move |_| async move {
                    while let Ok((_, request)) =
                        sync::receive::<([u8; 32], _)>(&mut stream, 1 << 20).await
                    {
                        let reply = match request {
                            sync::Request::Mark(mark) => {
                                sync::Reply::Mark(Recollection::of(&peer, mark).into())
                            }
                            sync::Request::Standing(nonce) => sync::Reply::Standing(
                                rejoin::SignedStanding::of(&peer, &keyring, nonce).unwrap(),
                            ),
                            _ => sync::Reply::Lacking,
                        };
                        let _closed = sync::send(&mut sink, &reply).await;
                    }
                });
            }
        });
    }
    peers
}

/// Three sites that have since lost their data, and two hostile ones, were a quorum while two were cut off.
#[test]
fn a_replica_does_not_rejoin_behind_its_own_marks() {
    let cases = [(0, 10, true), (0, 11, false), (1, 1, true), (1, 2, false), (2, 1, false)];
    for ((epoch, view, rejoins), is_with_secrets) in
        cases.into_iter().flat_map(|case| [(case, true), (case, false)])
    {
        with_replica(|ctx, shared, keyring| async move {
            let (peers, mark) = (stand_still(&ctx, &shared).await, Mark { epoch, view, height: 0 });
            if is_with_secrets {
                keyring.set_mark(mark).unwrap();
            } else {
                Recollection::of(&peers[0], SignedMark::new(mark, 0, &shared, keyring.identity()));
            }
            assert!(start(&ctx, &shared, &keyring).await.is_none());
            assert_eq!(shared.may_vote.get(), rejoins, "{mark:?}");
        });
    }
}

/// As above, but their secrets have gone back too, and only hostile sites have their later marks.
#[test]
#[should_panic(expected = "it rejoins behind votes that it has cast")]
fn known_bug_24_three_restored_sites_do_not_rejoin_on_the_word_of_two_hostile_ones() {
    with_replica(|ctx, shared, keyring| async move {
        stand_still(&ctx, &shared).await;
        keyring.set_mark(Mark { epoch: 0, view: 9, height: 0 }).unwrap();
        assert!(start(&ctx, &shared, &keyring).await.is_none());
        assert!(!shared.may_vote.get(), "it rejoins behind votes that it has cast");
    });
}

/// Hostile sites may have shown it alone the finalization that ended the epoch, and then a proposal.
#[test]
fn a_replica_that_has_rejoined_does_not_vote_for_a_block_in_the_next_epochs_first_view() {
    use commonware_consensus::{
        simplex::types::{Notarize, Proposal},
        types::{Epoch, Round, View},
    };
    use commonware_cryptography::{Signer as _, ed25519::PrivateKey, sha256::Digest};
    with_replica(|ctx, shared, keyring| async move {
        stand_still(&ctx, &shared).await;
        assert!(start(&ctx, &shared, &keyring).await.is_none() && shared.may_vote.get());
        let notarizes = |(epoch, view)| {
            let (roster, key) = (shared.head.get().affairs.roster, PrivateKey::from_seed(1));
            let scheme = crate::consensus::Scheme::signer(&[0; 32], &roster, 7, key.into());
            let scheme = scheme.unwrap().rejoined_in(shared.rejoining.lock().view_in(epoch));
            let round = Round::new(Epoch::new(epoch), View::new(view));
            Notarize::sign(&scheme, Proposal::new(round, View::zero(), Digest([1; 32]))).is_some()
        };
        let rounds = [(0, 10), (0, 11), (1, 1), (1, 2), (2, 1)];
        assert_eq!(rounds.map(notarizes), [false, true, false, true, true]);
    });
}

/// It restarts from a version of epoch 0, and replays that epoch's last vote to nullify.
#[test]
fn a_site_that_has_voted_in_the_next_epoch_does_not_say_that_it_stands_in_this_one() {
    with_replica(|ctx, shared, keyring| async move {
        let record = encode(&(0u64, BTreeMap::from([(50u64, vec![0u8])])));
        let mut file = crate::store::Writer::create(&ctx, &journal_of(1), 0).await.unwrap();
        file.append([&record]).await.unwrap();
        drop(file);
        shared.head.set(peer_of(&shared).head.get());
        for site in 1..=6 {
            play(&ctx, site, peer_of(&shared)).await;
        }
        assert!(start(&ctx, &shared, &keyring).await.is_none() && shared.may_vote.get());
        shared.rejoining.lock().given_up = Some((0, 9));
        let flushed = shared.journaled_view.lock().max((0, 9));
        *shared.journaled_view.lock() = flushed;
        assert!(rejoin::SignedStanding::of(&shared, &keyring, [0; 16]).is_none());
    });
}

/// It has lost the blocks from which it would work out its doubts. Only site 6 has what they saved.
#[test]
fn a_replica_that_has_lost_votes_gives_no_pledge_before_it_has_every_peers_version() {
    let [old, new] = two_versions();
    with_replica(|ctx, _, keyring| async move {
        let replica = crate::Replica::for_test(0);
        let (shared, outbox) = (&replica.shared, crate::links::Outbox::without_links());
        shared.head.set(peer_of(shared).head.get());
        shared.sealed.set(Some(old.clone()));
        shared.caught_up.set(true);
        let blocks = crate::consensus::Blocks::open(ctx.child("blocks"), shared.clone(), outbox);
        assert!(replica.blocks.set((blocks.await.unwrap().0.into(), 0)).is_ok());
        assert!(replica.may_pledge(&shared.head.get()));
        rejoin::convict(&ctx, anyhow::anyhow!("its disk has gone back")).await;
        let pledges = || async {
            ctx.sleep(Duration::from_secs(1)).await;
            replica.may_pledge(&shared.head.get())
        };
        let scene = async {
            for site in 1..=5 {
                play(&ctx, site, peer_with(shared, &old, &old)).await;
            }
            assert!(!pledges().await);
            play(&ctx, 6, peer_with(shared, &new, &new)).await;
            assert!(!pledges().await);
            shared.sealed.set(Some(new));
            assert!(pledges().await);
        };
        assert!(futures::join!(start(&ctx, shared, &keyring), scene).0.is_none());
    });
}
