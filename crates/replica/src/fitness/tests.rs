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
    let address = peer.head.get().affairs.roster.card(site).unwrap().transfer_address(1);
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
    let mut log = Log::serving(1, 0);
    let [old, new] = [(); 2].map(|()| {
        while log.idle(500).is_none() {}
        Arc::<Version>::new(log.versions.last().unwrap().0.clone())
    });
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
