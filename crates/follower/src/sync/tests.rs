//! Fetching and following, against peers that the test plays on a simulated network.

use super::{deltas::Poller, snapshot::Fetcher, *};
use crate::sync::deltas::Fetched;
use commonware_macros::select;
use commonware_runtime::{
    Clock, Listener, Network, Runner as _, Spawner, Supervisor,
    deterministic::{Context, Runner},
};
use septet_ledger::{Site, Version, testing::Log};
use septet_protocol::outage::{KnownSeals, Position, Superseded};
use std::time::{Duration, UNIX_EPOCH};

/// A replica with a sound disk, and whether it votes.
struct Votes(bool);

impl Role for Votes {
    fn votes(&self) -> bool {
        self.0
    }

    fn disk_is_sound(&self) -> crate::runtime::Reader<bool> {
        Bystander.disk_is_sound()
    }
}

/// What one transfer port does.
#[derive(Clone, Copy, PartialEq)]
enum Play {
    /// It holds the newest version, and no steps.
    Ahead,
    /// As `Ahead`, but it has a place for one connection only.
    Crowded,
    /// As `Ahead`, but it closes a connection that has been idle for a second.
    Impatient,
    /// As `Ahead`, but it is a second away.
    Distant,
    /// It holds only the oldest version.
    Behind,
    /// It accepts connections, and never answers.
    Silent,
    /// It offers the middle version, cuts it into single entries, and sends each just in time.
    Stalling,
    /// As `Stalling`, but in its first minute it lets every fetch fail at once.
    Baiting,
    /// It offers the newest version, loses power after a moment, and comes back with the oldest.
    Forgetful,
    /// As `Ahead`, with small chunks, on a long link that carries many replies at once.
    Far,
    /// As `Far` for its first twenty replies on a connection. It sends each later one just in time.
    Fading,
}

const FAR_ROUND_TRIP: Duration = Duration::from_millis(330);
const SMALL_CHUNK_BYTES: usize = 512;

/// Three versions, a few seconds apart, of a zone that takes several chunks.
fn versions() -> [Arc<Version>; 3] {
    let mut log = Log::serving(1, 3000);
    [(); 3].map(|()| {
        while log.idle(500).is_none() {}
        Arc::new(log.versions.last().unwrap().0.clone())
    })
}

fn reply(version: &Version, request: Request, chunk_bytes: usize) -> Reply {
    match request {
        Request::Newest => Reply::newest(version).unwrap(),
        Request::Steps { after, .. } if after >= version.height() => Reply::Steps(vec![], false),
        Request::Part { height, table, prefix } if height == version.height() => {
            part(version, (table, prefix), None, chunk_bytes)
        }
        Request::Patch { height, table, prefix, digests } if height == version.height() => {
            part(version, (table, prefix), Some(&digests), chunk_bytes)
        }
        Request::Seals(own) => Reply::Seals(KnownSeals::default().to_show(version, &own).into()),
        Request::Hold => Reply::Noted,
        _ => Reply::Lacking,
    }
}

async fn converse(
    ctx: Context,
    play: Play,
    version: Arc<Version>,
    (mut sink, mut stream): (impl Sink, impl Stream),
) -> anyhow::Result<()> {
    let seconds = Duration::from_secs;
    if matches!(play, Play::Far | Play::Fading) {
        return converse_from_afar(ctx, play, version, (sink, stream)).await;
    }
    loop {
        let (_, request): Envelope = select! {
            request = receive(&mut stream, MAX_REQUEST_BYTES) => request?,
            _ = ctx.sleep(seconds(if play == Play::Impatient { 1 } else { 10 })) => return Ok(()),
        };
        let stalls = matches!(play, Play::Stalling | Play::Baiting) && request.part_of().is_some();
        match play {
            Play::Baiting if stalls && ctx.current() < UNIX_EPOCH + seconds(60) => return Ok(()),
            Play::Silent => continue,
            Play::Forgetful if request.part_of().is_some() => return Ok(()),
            Play::Distant => ctx.sleep(seconds(1)).await,
            _ if stalls => ctx.sleep(seconds(5)).await,
            _ => {}
        }
        send(&mut sink, &reply(&version, request, if stalls { 1 } else { CHUNK_BYTES })).await?;
    }
}

async fn converse_from_afar(
    ctx: Context,
    play: Play,
    version: Arc<Version>,
    (mut sink, mut stream): (impl Sink, impl Stream),
) -> anyhow::Result<()> {
    let (link, mut on_their_way) = tokio::sync::mpsc::unbounded_channel();
    let reading = async {
        while let Ok((_, request)) = receive::<Envelope>(&mut stream, MAX_REQUEST_BYTES).await {
            let _ = link.send((ctx.current() + FAR_ROUND_TRIP, request));
        }
    };
    let writing = async {
        for count in 0.. {
            let Some((due, request)) = on_their_way.recv().await else { break };
            let pause = Duration::from_secs(if play == Play::Fading && count > 20 { 4 } else { 0 });
            ctx.sleep_until(due.max(ctx.current() + pause)).await;
            send(&mut sink, &reply(&version, request, SMALL_CHUNK_BYTES)).await?;
        }
        Ok(())
    };
    select! {
        () = reading => Ok(()),
        ended = writing => ended,
    }
}

/// Plays each (site, incarnation), and gives the state of a replica that has the oldest version.
async fn stage(
    ctx: &Context,
    all: &[Arc<Version>; 3],
    cast: &[(Site, u64, Play)],
) -> Arc<Transfers> {
    let transfers = crate::Follower::for_test(3000).transfers;
    transfers.chain.sealed.set(Some(all[0].clone()));
    open_ports(ctx, all, cast).await;
    transfers
}

async fn open_ports(ctx: &Context, all: &[Arc<Version>; 3], cast: &[(Site, u64, Play)]) {
    for &(site, incarnation, play) in cast {
        let card = all[0].state().affairs.roster.card(site).unwrap();
        let mut listener = ctx.bind(card.transfer_address(incarnation)).await.unwrap();
        let version = match play {
            Play::Behind => all[0].clone(),
            Play::Stalling | Play::Baiting => all[1].clone(),
            _ => all[2].clone(),
        };
        let (oldest, outage_at) = (all[0].clone(), ctx.current() + Duration::from_millis(200));
        ctx.child("port").spawn(move |ctx| async move {
            let places = Arc::new(tokio::sync::Semaphore::new(match play {
                Play::Crowded => 1,
                _ => 100,
            }));
            while let Ok((_, sink, stream)) = listener.accept().await {
                let Ok(place) = places.clone().try_acquire_owned() else { continue };
                let has_forgotten = play == Play::Forgetful && ctx.current() > outage_at;
                let version = if has_forgotten { oldest.clone() } else { version.clone() };
                ctx.child("connection").spawn(move |ctx| async move {
                    let _ended = converse(ctx, play, version, (sink, stream)).await;
                    drop(place);
                });
            }
        });
    }
}

/// How many attempts a replica with an empty disk needs to get the newest version.
fn attempts(cast: &'static [(Site, u64, Play)]) -> usize {
    let all = versions();
    Runner::timed(Duration::from_secs(120)).start(|ctx| async move {
        let (transfers, mut fetcher) = (stage(&ctx, &all, cast).await, Fetcher::default());
        let (height, mut tries) = (all[0].height(), Default::default());
        for attempt in 1..=10 {
            let fetched =
                fetcher.newer_than(&ctx, &transfers, height, &mut tries, |_| async {}).await;
            if fetched.is_some_and(|version| version.height() == all[2].height()) {
                return attempt;
            }
        }
        panic!("it never got the version");
    })
}

#[test]
fn peers_that_are_behind_do_not_end_a_fetch() {
    use Play::*;
    let cast = &[(1, 1, Distant), (2, 1, Distant), (3, 1, Behind), (4, 1, Behind), (5, 1, Behind)];
    assert_eq!(attempts(cast), 1);
}

#[test]
fn one_peer_among_silent_ones_is_enough_even_if_it_has_closed_the_connection() {
    use Play::*;
    assert_eq!(attempts(&[(1, 1, Silent), (1, 2, Silent), (2, 1, Impatient), (3, 1, Silent)]), 1);
}

#[test]
fn a_source_that_refuses_spare_connections_is_kept() {
    assert_eq!(attempts(&[(4, 1, Play::Crowded)]), 1);
}

#[test]
fn two_peers_that_stall_each_cost_one_attempt() {
    use Play::*;
    assert_eq!(attempts(&[(1, 1, Stalling), (2, 1, Stalling), (3, 1, Behind), (4, 1, Distant)]), 3);
}

/// With one request under way on each connection this takes over 50 round trips.
#[test]
fn long_links_are_kept_full_and_little_is_fetched_twice_while_two_sources_fade() {
    let all = versions();
    Runner::timed(Duration::from_secs(120)).start(|ctx| async move {
        let play = |site| (site, 1, if site <= 2 { Play::Fading } else { Play::Far });
        let transfers = stage(&ctx, &all, &Vec::from_iter((1..=6).map(play))).await;
        let (mut fetcher, mut tries, began) =
            (Fetcher::default(), Default::default(), ctx.current());
        let fetched = fetcher.newer_than(&ctx, &transfers, 0, &mut tries, |_| async {}).await;
        let round_trips =
            ctx.current().duration_since(began).unwrap().div_duration_f64(FAR_ROUND_TRIP);
        let state = fetched.unwrap().state().clone();
        let whole: usize =
            [state.zone, state.books].iter().map(|it| it.chunk_bytes(Prefix::ALL)).sum();
        let outlines =
            6 * borsh::object_length(&tries[0].outline(Prefix::ALL, SMALL_CHUNK_BYTES)).unwrap();
        let share = (*transfers.transferred_bytes.lock() as usize - outlines) as f64 / whole as f64;
        assert!(round_trips < 20.0 && share < 1.2, "{round_trips} round trips, {share} times");
    });
}

#[test]
fn a_fast_source_that_is_known_to_be_far_gets_more_connections() {
    let all = versions();
    let [near, far] = [Duration::ZERO, FAR_ROUND_TRIP / 2].map(|one_way| {
        let all = all.clone();
        Runner::timed(Duration::from_secs(120)).start(|ctx| async move {
            let (transfers, calls) = (stage(&ctx, &all, &[]).await, Polls::default());
            let address = all[0].state().affairs.roster.card(1).unwrap().transfer_address(1);
            let (mut listener, noted) = (ctx.bind(address).await.unwrap(), calls.clone());
            ctx.child("port").spawn(move |ctx| async move {
                while let Ok((_, sink, stream)) = listener.accept().await {
                    noted.update(|calls| calls.push(ctx.current()));
                    let version = all[2].clone();
                    ctx.child("call")
                        .spawn(|ctx| converse(ctx, Play::Far, version, (sink, stream)));
                }
            });
            let mut timing = *transfers.node.timing;
            (timing.delays, timing.table_height) = (septet_ledger::Delays::uniform(one_way), 1);
            transfers.node.timing.follow(&timing);
            let (mut fetcher, mut tries) = (Fetcher::default(), Default::default());
            fetcher.newer_than(&ctx, &transfers, 0, &mut tries, |_| async {}).await.unwrap();
            calls.get().len()
        })
    });
    // Both counts include the calls that look for other sources.
    assert_eq!(far, near + 3);
}

#[test]
fn a_replica_that_has_missed_the_raise_fetches_little_and_blames_nobody() {
    let mut log = Log::serving_at(septet_ledger::Level(8), 1, 3000);
    let old = Arc::new(log.versions.last().unwrap().0.clone());
    log.raise();
    let raised = Arc::new(log.versions.last().unwrap().0.clone());
    Runner::timed(Duration::from_secs(60)).start(|ctx| async move {
        let cast: Vec<_> = (1..=6).map(|site| (site, 1, Play::Ahead)).collect();
        let transfers = crate::Follower::for_test_in(log.cluster).transfers;
        transfers.chain.sealed.set(Some(old.clone()));
        open_ports(&ctx, &[old.clone(), old.clone(), raised.clone()], &cast).await;
        let septet_ledger::State { zone, books, .. } = old.state().clone();
        let (mut fetcher, mut tries) = (Fetcher::default(), [zone, books]);
        let fetched = fetcher.newer_than(&ctx, &transfers, old.height(), &mut tries, |_| async {});
        assert_eq!(fetched.await.unwrap().seal(), raised.seal());
        assert!(transfers.peers.suspicions().is_empty());
        assert!(*transfers.transferred_bytes.lock() < tries[0].size_bytes() / 4);
    });
}

#[test]
fn a_higher_version_of_another_history_is_not_fetched() {
    let [own, other] = septet_ledger::testing::two_histories(3000);
    Runner::timed(Duration::from_secs(60)).start(|ctx| async move {
        let cast: Vec<_> = (1..=6).map(|site| (site, 1, Play::Ahead)).collect();
        let transfers = stage(&ctx, &[own.clone(), own.clone(), other], &cast).await;
        let (mut fetcher, mut tries) = (Fetcher::default(), Default::default());
        let fetched = fetcher.newer_than(&ctx, &transfers, own.height(), &mut tries, |_| async {});
        assert!(fetched.await.is_none() && transfers.peers.suspicions().is_empty());
    });
}

#[test]
fn a_follower_finds_the_only_holder_on_its_sites_other_port() {
    let all = versions();
    Runner::timed(Duration::from_secs(10)).start(|ctx| async move {
        let behind = (1..=6).map(|site| (site, 1, Play::Behind));
        let cast: Vec<_> = behind.chain([(3, 2, Play::Ahead)]).collect();
        let (pipeline, mut fetched) = tokio::sync::mpsc::channel(1);
        let follower = Poller::new(
            stage(&ctx, &all, &cast).await,
            Arc::new(Bystander),
            pipeline,
            all[0].state(),
        );
        ctx.child("follow").spawn(|ctx| async move { follower.run(ctx).await });
        let Some(Fetched::Whole(version)) = fetched.recv().await else { panic!("no version") };
        assert_eq!(version.height(), all[2].height());
    });
}

/// So it is with a step that is too large for a reply. Two sites could be lying.
#[test]
fn a_follower_fetches_the_version_at_once_when_f_plus_one_sites_lack_its_step() {
    for sources in [2, 3] {
        let all = versions();
        Runner::timed(Duration::from_secs(10)).start(|ctx| async move {
            let cast = Vec::from_iter((1..=sources).map(|site| (site, 1, Play::Ahead)));
            let (pipeline, mut fetched) = tokio::sync::mpsc::channel(1);
            let follower = Poller::new(
                stage(&ctx, &all, &cast).await,
                Arc::new(Bystander),
                pipeline,
                all[0].state(),
            );
            ctx.child("follow").spawn(|ctx| async move { follower.run(ctx).await });
            assert!(matches!(fetched.recv().await, Some(Fetched::Whole(_))));
            let took = ctx.current().duration_since(UNIX_EPOCH).unwrap();
            assert_eq!(took < Duration::from_millis(500), sources == 3, "it took {took:?}");
        });
    }
}

/// Its tries would keep old segments, or the imported zone, for as long as the process runs.
#[test]
fn a_fetch_that_steps_have_overtaken_lets_go_of_its_tries() {
    let all = versions();
    Runner::timed(Duration::from_secs(60)).start(|ctx| async move {
        let cast = Vec::from_iter((1..=3).map(|site| (site, 1, Play::Stalling)));
        let transfers = stage(&ctx, &all, &cast).await;
        let zone = all[0].state().zone.detached();
        let segment = Arc::new(septet_zone::trie::Segment::written_from(1, Prefix::ALL, &zone, 0));
        zone.add_segment(segment.clone());
        let (tries, seal) = ([zone, all[0].state().books.clone()], all[0].seal().clone());
        let own = Version::verify(&transfers.node.cluster, tries, seal).unwrap();
        transfers.chain.sealed.set(Some(own.into()));
        let (pipeline, _fetched) = tokio::sync::mpsc::channel(1);
        let poller = Poller::new(transfers.clone(), Arc::new(Bystander), pipeline, all[0].state());
        ctx.child("follow").spawn(|ctx| async move { poller.keep_up(&ctx).await });
        transfers.chain.fetched.until(Option::is_some).await;
        transfers.chain.sealed.set(Some(all[2].clone()));
        ctx.sleep(Duration::from_secs(20)).await;
        assert_eq!(Arc::strong_count(&segment), 1, "it keeps the old zone");
    });
}

/// Plays a site that holds `version`, and notes when it is asked for the steps after that.
async fn note_polls(ctx: &Context, site: Site, version: &Arc<Version>, polls: &Polls) {
    let card = version.state().affairs.roster.card(site).unwrap();
    let mut listener = ctx.bind(card.transfer_address(1)).await.unwrap();
    let (version, polls) = (version.clone(), polls.clone());
    ctx.child("port").spawn(move |ctx| async move {
        while let Ok((_, mut sink, mut stream)) = listener.accept().await {
            let (version, polls) = (version.clone(), polls.clone());
            ctx.child("connection").spawn(move |ctx| async move {
                while let Ok((_, asked)) = receive::<Envelope>(&mut stream, MAX_REQUEST_BYTES).await
                {
                    if matches!(asked, Request::Steps { after, .. } if after == version.height()) {
                        polls.update(|polls| polls.push(ctx.current()));
                    }
                    let _closed = send(&mut sink, &reply(&version, asked, CHUNK_BYTES)).await;
                }
            });
        }
    });
}

type Polls = Arc<crate::runtime::Watched<Vec<std::time::SystemTime>>>;

/// Follows three peers that hold the newest version. It is in force, and has caught up.
async fn follow_with(
    ctx: &Context,
    all: &[Arc<Version>; 3],
    own: &Arc<Version>,
    votes: bool,
) -> (Arc<Transfers>, Polls, tokio::sync::mpsc::Receiver<Fetched>) {
    let (transfers, polls) = (crate::Follower::for_test(3000).transfers, Polls::default());
    transfers.chain.sealed.set(Some(own.clone()));
    transfers.progress.caught_up.set(true);
    transfers.chain.head.update(|head| {
        let roster = Arc::make_mut(&mut head.affairs.roster);
        roster.sites[usize::from(transfers.node.site) - 1].member.identity =
            transfers.node.identity;
    });
    for site in 1..=3 {
        note_polls(ctx, site, &all[2], &polls).await;
    }
    let (pipeline, fetched) = tokio::sync::mpsc::channel(1);
    let follower = Poller::new(transfers.clone(), Arc::new(Votes(votes)), pipeline, own.state());
    ctx.child("follow").spawn(|ctx| async move { follower.keep_up(&ctx).await });
    (transfers, polls, fetched)
}

/// The epoch of that version may have ended, and nothing else would tell it.
#[test]
fn a_follower_asks_at_once_for_the_steps_after_a_version_that_it_has_fetched() {
    let all = versions();
    Runner::timed(Duration::from_secs(10)).start(|ctx| async move {
        let (transfers, polls, mut fetched) = follow_with(&ctx, &all, &all[0], true).await;
        let Some(Fetched::Whole(version)) = fetched.recv().await else { panic!("no version") };
        transfers.chain.sealed.set(Some(version));
        ctx.sleep(transfers.node.timing.retry / 2).await;
        assert_eq!(polls.get().len(), 3);
    });
}

/// Its vote may be waiting for a version that a peer has sealed since.
#[test]
fn a_follower_that_may_not_vote_yet_asks_for_steps_after_each_retry() {
    for may_vote in [true, false] {
        let all = versions();
        Runner::timed(Duration::from_secs(10)).start(|ctx| async move {
            let (transfers, polls, _fetched) = follow_with(&ctx, &all, &all[2], may_vote).await;
            ctx.sleep(4 * transfers.node.timing.retry).await;
            let polls = polls.get().len();
            assert!(if may_vote { polls == 3 } else { polls >= 9 }, "{polls}");
        });
    }
}

/// Only this replica's vote may be able to seal that version again.
#[test]
fn a_follower_stops_waiting_for_a_version_that_its_peers_have_lost() {
    let all = versions();
    Runner::timed(Duration::from_secs(20)).start(|ctx| async move {
        let cast = Vec::from_iter((1..=4).map(|site| (site, 1, Play::Forgetful)));
        let (transfers, (pipeline, _fetched)) =
            (stage(&ctx, &all, &cast).await, tokio::sync::mpsc::channel(1));
        let follower =
            Poller::new(transfers.clone(), Arc::new(Bystander), pipeline, all[0].state());
        ctx.child("follow").spawn(|ctx| async move { follower.run(ctx).await });
        transfers.chain.caught_up.until(|caught_up| *caught_up).await;
        assert_eq!(transfers.chain.sealed.height(), all[0].height());
    });
}

/// Fetches until the replica has the newest version. It begins with an empty disk.
async fn fetch_newest(ctx: &Context, transfers: &Arc<Transfers>, all: &[Arc<Version>; 3]) {
    let (mut fetcher, mut tries) = (Fetcher::default(), Default::default());
    loop {
        let fetched = fetcher.newer_than(ctx, transfers, all[0].height(), &mut tries, |_| async {});
        if fetched.await.is_some_and(|version| version.height() == all[2].height()) {
            return;
        }
        ctx.sleep(Duration::from_secs(1)).await;
    }
}

#[test]
fn a_hostile_source_that_was_the_only_one_gives_way_as_soon_as_correct_ones_are_back() {
    // A single correct source's first outline waits until the hostile one has answered or failed.
    for (hostile, returning, limit_s) in [(1, 2..=6, 4), (6, 1..=5, 4), (1, 4..=4, 8)] {
        let all = versions();
        Runner::timed(Duration::from_secs(1000)).start(|ctx| async move {
            let transfers = stage(&ctx, &all, &[(hostile, 1, Play::Baiting)]).await;
            let cut = async {
                ctx.sleep(Duration::from_secs(70)).await;
                let cast = Vec::from_iter(returning.map(|site| (site, 1, Play::Ahead)));
                open_ports(&ctx, &all, &cast).await;
                ctx.current()
            };
            let (ended_at, ()) = futures::join!(cut, fetch_newest(&ctx, &transfers, &all));
            let took = ctx.current().duration_since(ended_at).unwrap();
            assert!(took < Duration::from_secs(limit_s), "it caught up {took:?} after the cut");
        });
    }
}

#[test]
fn only_the_offers_of_f_plus_one_sites_make_a_replica_say_that_it_is_catching_up() {
    for sources in [2, 3] {
        let all = versions();
        Runner::timed(Duration::from_secs(60)).start(|ctx| async move {
            let play = |site| (site, 1, if site <= sources { Play::Stalling } else { Play::Behind });
            let transfers = stage(&ctx, &all, &Vec::from_iter((1..=6).map(play))).await;
            transfers.progress.caught_up.set(true);
            let (mut fetcher, mut tries) = (Fetcher::default(), Default::default());
            select! {
                _ = fetcher.newer_than(&ctx, &transfers, all[0].height(), &mut tries, |_| async {}) => {
                    panic!("the fetch has ended");
                },
                _ = ctx.sleep(Duration::from_secs(3)) => {},
            }
            let says_so = transfers.chain.is_catching_up();
            assert_eq!(says_so, sources == 3);
        });
    }
}

#[test]
fn a_fetch_ends_when_the_replica_has_reached_its_version_by_other_means() {
    let all = versions();
    Runner::timed(Duration::from_secs(60)).start(|ctx| async move {
        let play = |site| (site, 1, if site == 1 { Play::Stalling } else { Play::Behind });
        let transfers = stage(&ctx, &all, &Vec::from_iter((1..=6).map(play))).await;
        let (mut fetcher, mut tries) = (Fetcher::default(), Default::default());
        let fetch = fetcher.newer_than(&ctx, &transfers, all[0].height(), &mut tries, |_| async {});
        let seal = async {
            ctx.sleep(Duration::from_secs(1)).await;
            transfers.chain.sealed.set(Some(all[1].clone()));
            ctx.current()
        };
        let (_, sealed_at) = futures::join!(fetch, seal);
        assert!(ctx.current() < sealed_at + Duration::from_millis(100));
        assert!(transfers.chain.fetched.get().is_none());
    });
}

/// So it is after an absence, or when the sources of an attempt have all been replaced.
#[test]
fn a_replica_whose_every_chunk_has_changed_fetches_and_stores_only_the_changes() {
    let all = versions();
    Runner::timed(Duration::from_secs(60)).start(|ctx| async move {
        let transfers = stage(&ctx, &all, &[(1, 1, Play::Ahead)]).await;
        let septet_ledger::State { zone, books, .. } = all[2].state().clone();
        let forms = [None, Some(Bytes::from_static(b"old"))].into_iter().cycle();
        let mut changes: septet_zone::trie::Changes =
            zone.iter().step_by(100).map(|(key, _)| *key).zip(forms).collect();
        changes.insert([7; 20], Some(Bytes::from_static(b"gone")));
        let old = zone.apply(&changes);
        let mut tries = [old.clone(), books];
        let fetched =
            Fetcher::default().newer_than(&ctx, &transfers, 0, &mut tries, |_| async {}).await;
        assert_eq!(fetched.unwrap().state().zone.root(), zone.root());

        let (bytes, whole) = (*transfers.transferred_bytes.lock(), zone.size_bytes());
        assert!(bytes < whole / 10, "it has fetched {bytes} of {whole} bytes");
        let is_shared = |(key, value): &(&[u8; 20], &[u8])| {
            old.get(key).map(<[u8]>::as_ptr) == Some(value.as_ptr())
        };
        assert!(tries[0].iter().filter(is_shared).count() > zone.iter().count() * 3 / 4);
    });
}

/// What a follower hands to its pipeline, and whether it finds a lie, if site 1 answers with a step
/// of so many false changes under a genuine seal.
fn follow_a_false_step(changes: u32) -> (bool, bool) {
    let all = versions();
    Runner::timed(Duration::from_secs(60)).start(|ctx| async move {
        let (transfers, (pipeline, mut fetched)) =
            (stage(&ctx, &all, &[]).await, tokio::sync::mpsc::channel(1));
        let junk = |number: u32| {
            let key = [&[0; 16][..], &number.to_be_bytes()].concat();
            (key.try_into().unwrap(), Some(Bytes::new()))
        };
        let (zone, seal) = ((0..changes).map(junk).collect(), all[1].seal().clone());
        let step = septet_ledger::Step { after: all[0].height(), zone, books: [].into(), seal };
        let card = all[0].state().affairs.roster.card(1).unwrap();
        let mut listener = ctx.bind(card.transfer_address(1)).await.unwrap();
        let (step, has_lied) = (encode(&step), Arc::new(crate::runtime::Watched::new(false)));
        let is_doubted = has_lied.clone();
        ctx.child("port").spawn(move |ctx| async move {
            while let Ok((_, mut sink, mut stream)) = listener.accept().await {
                let (step, is_doubted) = (step.clone(), is_doubted.clone());
                ctx.child("connection").spawn(move |_| async move {
                    let mut has_sent = false;
                    while let Ok((_, asked)) = receive::<Envelope>(&mut stream, 1 << 10).await {
                        // A follower that has found a step false asks for the source's history.
                        is_doubted.update(|it| *it |= has_sent && matches!(asked, Request::Newest));
                        has_sent = matches!(asked, Request::Steps { .. });
                        let steps = Reply::Steps(vec![step.clone()], false);
                        let _ =
                            send(&mut sink, if has_sent { &steps } else { &Reply::Lacking }).await;
                    }
                });
            }
        });
        let follower = Poller::new(transfers, Arc::new(Bystander), pipeline, all[0].state());
        ctx.child("follow").spawn(|ctx| async move { follower.run(ctx).await });
        ctx.sleep(Duration::from_secs(3)).await;
        (fetched.try_recv().is_ok(), has_lied.get())
    })
}

#[test]
fn the_next_step_of_a_backlog_is_asked_for_before_the_pipeline_has_taken_this_one() {
    let mut log = Log::serving(1, 0);
    (0..4).for_each(|_| while log.idle(500).is_none() {});
    let [(own, _), backlog @ ..] = log.versions.last_chunk::<4>().unwrap().clone();
    let steps = backlog.map(|(_, step)| step);
    Runner::timed(Duration::from_secs(60)).start(|ctx| async move {
        let address = own.state().affairs.roster.card(1).unwrap().transfer_address(1);
        let mut listener = ctx.bind(address).await.unwrap();
        let (transfers, (pipeline, mut fetched)) =
            (crate::Follower::for_test(0).transfers, tokio::sync::mpsc::channel(1));
        transfers.chain.sealed.set(Some(own.clone().into()));
        let poller = Poller::new(transfers.clone(), Arc::new(Bystander), pipeline, own.state());
        ctx.child("follow").spawn(|ctx| async move { poller.keep_up(&ctx).await });
        let (_, mut sink, mut stream) = listener.accept().await.unwrap();
        for (index, step) in steps.iter().enumerate() {
            let (_, asked): Envelope = receive(&mut stream, MAX_REQUEST_BYTES).await.unwrap();
            assert!(matches!(asked, Request::Steps { after, .. } if after == step.after));
            if index > 0 {
                let Some(Fetched::Steps(taken, verdict)) = fetched.recv().await else { panic!() };
                assert_eq!(taken[0].1.height(), step.after);
                transfers.chain.sealed.set(Some(taken[0].1.clone()));
                verdict.send(true).unwrap();
            }
            send(&mut sink, &Reply::Steps(vec![encode(step)], true)).await.unwrap();
        }
    });
}

#[test]
fn a_false_step_never_reaches_the_pipeline_and_a_huge_one_is_not_even_tried() {
    assert_eq!([100, 70_000].map(follow_a_false_step), [(false, true), (false, false)]);
}

/// So it is after an absence in which every signature was renewed.
#[test]
#[should_panic(expected = "it holds two zones")]
fn known_bug_46_a_replica_whose_every_leaf_has_changed_needs_the_memory_of_one_zone() {
    let (all, old) = (versions(), Log::serving(2, 3000).versions.pop().unwrap().0);
    Runner::timed(Duration::from_secs(60)).start(|ctx| async move {
        let transfers = stage(&ctx, &all, &[(1, 1, Play::Ahead)]).await;
        let mut tries = [old.state().zone.clone(), old.state().books.clone()];
        transfers.chain.sealed.set(Some(old.into()));
        let fetched =
            Fetcher::default().newer_than(&ctx, &transfers, 0, &mut tries, |_| async {}).await;
        let (new, held) = (fetched.unwrap().state().zone.clone(), transfers.chain.sealed.get());
        let held = held.map(|version| version.state().zone.clone()).unwrap_or_default();
        let apart = held.iter().filter(|(key, value)| new.get(key) != Some(value)).count();
        assert!(apart < new.iter().count() / 2, "it holds two zones");
    });
}

/// Three addresses outside the roster show a seal of another history as their own.
#[test]
fn those_who_have_a_predecessors_addresses_do_not_count_as_sites() {
    let [own, other] = septet_ledger::testing::two_histories(3000);
    let verdicts = [Transfers::also_ask, Transfers::ask_predecessors].map(|introduce| {
        let (own, other) = (own.clone(), other.clone());
        Runner::timed(Duration::from_secs(60)).start(|ctx| async move {
            let transfers = stage(&ctx, &[(); 3].map(|()| own.clone()), &[]).await;
            let mut cards = own.state().affairs.roster.sites[..3].to_vec();
            for card in &mut cards {
                card.host = [198, 51, 100, card.id].into();
                let mut listener = ctx.bind(card.transfer_address(1)).await.unwrap();
                let other = other.clone();
                ctx.child("port").spawn(move |ctx| async move {
                    while let Ok((_, sink, stream)) = listener.accept().await {
                        let (ctx, other) = (ctx.child("connection"), other.clone());
                        let _ended = converse(ctx, Play::Ahead, other, (sink, stream)).await;
                    }
                });
            }
            introduce(&transfers, cards);
            select! {
                _ = seal_watch::keep_asking(&ctx, &transfers) => {},
                _ = ctx.sleep(Duration::from_secs(2)) => {},
            }
            transfers.proven(&own, own.seal().claim.revision()).supersedes(Position::of(&own, 0))
        })
    });
    assert_eq!(verdicts, [Some(Superseded::ByAnotherHistory), None]);
}
