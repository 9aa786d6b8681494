//! A feed with real and hostile mirrors, on simulated time.

use super::*;
use crate::{Mirror, feed_address};
use commonware_runtime::{
    Clock, Network, Runner, SinkOf, Spawner, StreamOf, Supervisor,
    deterministic::{self, Context},
};
use ed25519_dalek::Signer as _;
use septet_ledger::{
    Attestation,
    testing::{Keys, Log, site_key},
};
use septet_protocol::served;
use septet_server::{Unsealed, View};
use septet_zone::{Claim, Seal, Snapshot, seal, trie::Changes};
use std::time::SystemTime;

const SECOND: Duration = Duration::from_secs(1);

fn key(number: u8) -> SigningKey {
    SigningKey::from_bytes(&[number; 32])
}

/// Site 1, which admits the key 1 on this machine, and the key 2 on another.
struct Site {
    ctx: Context,
    feed: Arc<Feed>,
    follower: Follower,
    log: Log,
    view: View,
}

fn address() -> SocketAddr {
    ([127, 0, 0, 1], 5330).into()
}

fn founded(delegations: usize) -> Log {
    let mut keys = Keys::new(1);
    let mut log = Log::founded_by([(); 7].map(|()| keys.member(1)), keys, delegations);
    log.make_key();
    log.sign_zone();
    log
}

fn with_site(delegations: usize, test: impl AsyncFnOnce(Site)) {
    let log = founded(delegations);
    let version = Arc::new(log.versions.last().unwrap().0.clone());
    let identity = log.keys.identities[&log.affairs().roster.sites[0].member.identity].clone();
    let config = deterministic::Config::new().with_cycle(Duration::from_micros(1));
    deterministic::Runner::new(config).start(|ctx| async move {
        let follower = Follower::new(node(&ctx, &log.cluster), Arc::default(), Default::default());
        follower.adopt(&version);
        let card = |number, host: [u8; 4]| {
            let key = key(number).verifying_key().to_bytes();
            MirrorCard { name: format!("m{number}"), host: host.into(), key }
        };
        let admitted = [card(1, [127, 0, 0, 1]), card(2, [192, 0, 2, 2])];
        let feed = Arc::new(Feed::new(&follower, &identity, <_>::default(), &admitted, || {}));
        let (exposed, lease_until) = (served(&log.cluster, &version), Duration::MAX);
        let view = View { exposed, lease_until, wait_limit: SECOND / 2, ..View::default() };
        feed.exposed.publish(view.clone());
        let running = feed.clone();
        ctx.child("feed").spawn(|ctx| running.run(ctx, feed_address(address(), 1)));
        ctx.sleep(SECOND / 100).await;
        test(Site { ctx, feed, follower, log, view }).await;
    });
}

fn node(ctx: &Context, cluster: &Arc<septet_ledger::Cluster>) -> Node {
    let (clock, sealed) = (ctx.child("date"), Duration::from_millis(founded(1).time_ms));
    node_with_date(ctx, cluster, move || clock.current() + sealed)
}

fn node_with_date(
    ctx: &Context,
    cluster: &Arc<septet_ledger::Cluster>,
    date: impl Fn() -> SystemTime + Send + Sync + 'static,
) -> Node {
    let clock = ctx.child("clock");
    let uptime = move || SECOND + clock.current().duration_since(SystemTime::UNIX_EPOCH).unwrap();
    Node::new(cluster.clone(), 1, Arc::new(uptime), Arc::new(date)).unwrap()
}

impl Site {
    async fn mirror(&self, number: u8) -> Arc<Mirror> {
        let node = node(&self.ctx, &self.feed.node.cluster);
        self.run(Mirror::new(node, &key(number), address())).await
    }

    async fn run(&self, mirror: Mirror) -> Arc<Mirror> {
        let mirror = Arc::new(mirror);
        let running = mirror.clone();
        self.ctx.child("mirror").spawn(|ctx| running.run(ctx));
        self.ctx.sleep(SECOND / 4).await;
        mirror
    }

    /// Lets time pass, with a warden that has the site key of `signer`. Gives the number of its uses.
    async fn pass(&self, seconds: u32, signer: Option<u8>) -> usize {
        let mut uses = 0;
        for _ in 0..5 * seconds {
            if let Some((signer, (subject, _))) = signer.zip(self.feed.challenged()) {
                let sign = |it: &[u8; 32]| Ok::<_, ()>(site_key(signer).sign(it).to_bytes());
                self.feed
                    .respond(Attestation::new((&self.log.cluster.id, 1), subject, sign).unwrap());
                uses += 1;
            }
            self.ctx.sleep(SECOND / 5).await;
        }
        uses
    }

    /// A link that has had the offer.
    async fn link(&self) -> Result<(Sender<SinkOf<Context>>, Receiver<StreamOf<Context>>)> {
        let connection = self.ctx.dial(feed_address(address(), 1)).await?;
        let (.., sender, mut receiver) =
            Handshake::new(&key(1)).call(&self.ctx, &self.feed.node.cluster, connection).await?;
        link::receive::<ToMirror>(&mut receiver).await?;
        Ok((sender, receiver))
    }
}

#[test]
fn only_an_admitted_key_at_its_own_address_gets_the_zone() {
    with_site(600, async |site| {
        for (number, is_admitted) in [(1, true), (2, false), (3, false)] {
            assert_eq!(site.mirror(number).await.status().has_lease, is_admitted);
        }
        let mut status = Status::default();
        site.feed.report(&mut status);
        let are_heard = status.mirrors.iter().map(|it| it.silent_ms.is_some());
        assert!(are_heard.eq([true, false]));
    });
}

#[test]
fn a_version_of_many_megabytes_comes_in_pieces() {
    with_site(1, async |site| {
        let (mirror, old) = (site.mirror(1).await, site.view.exposed.clone().unwrap());
        let leaf = |number| ([number; _], Some(vec![number; 100_000].into()));
        let zone = old.snapshot.trie().apply(&Changes::from_iter((1..=100).map(leaf)));
        let (root, books_root, claim) = (zone.root(), old.books_root, old.snapshot.seal().claim);
        let claim = Claim { root: seal::root(&root, &books_root), ..claim };
        let (origin, seal) = (old.snapshot.origin().clone(), Seal { claim, signature: [0; 64] });
        let snapshot = Snapshot::new(origin, *old.snapshot.key(), zone, seal);
        let served = Arc::new(Served { snapshot, books_root, roster: Vec::new(), pauses: None });
        let unsealed = Some(Unsealed { served, fences: Default::default() });
        site.feed.exposed.publish(View { unsealed, ..site.view.clone() });
        site.ctx.sleep(SECOND / 4).await;
        let view = mirror.exposed.view();
        assert_eq!(view.unsealed.as_ref().unwrap().served.snapshot.trie().root(), root);
    });
}

#[test]
fn a_flood_of_asks_is_read_no_faster_than_the_budget_allows() {
    with_site(1, async |site| {
        let (mut sender, mut receiver) = site.link().await.unwrap();
        let asks = Vec::from_iter((1..=5_000).map(|it| encode(&ToReplica::Ask(Stamp(it)))));
        let (began, flood) = (site.ctx.current(), link::send(&mut sender, asks));
        let last_reply = async {
            let is_last = |it| matches!(it, ToMirror::Cover(it) if it.asked == Stamp(5_000));
            while !is_last(link::receive(&mut receiver).await.unwrap()) {}
        };
        join(flood, last_reply).await.0.unwrap();
        assert!(site.ctx.current() > began + SECOND / 3);
    });
}

#[test]
fn a_mirror_has_few_links_and_no_long_message() {
    with_site(1, async |site| {
        let mut links = Vec::new();
        for _ in 0..10 {
            links.extend(site.link().await);
        }
        assert_eq!(links.len(), LINKS_PER_MIRROR);
        let (sender, receiver) = &mut links[0];
        let request = ToReplica::Part(septet_zone::trie::Prefix::ALL, vec![0; 2_000]);
        link::send(sender, vec![encode(&request)]).await.unwrap();
        assert!(link::receive::<ToMirror>(receiver).await.is_err());
    });
}

#[test]
fn an_address_has_few_connections_that_prove_no_key() {
    with_site(1, async |site| {
        let mut open = Vec::new();
        for _ in 0..10 {
            let (sink, mut stream) = site.ctx.dial(feed_address(address(), 1)).await.unwrap();
            open.extend(stream.recv(1).await.map(|_| (sink, stream)));
        }
        assert_eq!(open.len(), LINKS_PER_MIRROR);
    });
}

fn is_reported_as_serving(site: &Site) -> bool {
    let mut status = Status::default();
    site.feed.report(&mut status);
    status.mirrors[0].silent_ms.is_some_and(|ms| ms < 500)
}

/// That of a lost history, in which the site has recovered after `ahead_ms`.
fn lost_roster(ahead_ms: u64) -> RosterProof {
    let mut lost = founded(1);
    lost.time_ms += ahead_ms;
    lost.log_keys(1..=7);
    lost.open_refresh(1);
    lost.finish_resharing();
    RosterProof::of(&lost.versions.last().unwrap().0)
}

/// A mirror that has seen a [`lost_roster`], and by whose clock the site's seal is `age` old.
async fn mirror_after_a_rollback(site: &Site, ahead_ms: u64, age: Duration) -> Arc<Mirror> {
    let date = SystemTime::UNIX_EPOCH + Duration::from_millis(site.log.time_ms) + age;
    let node = node_with_date(&site.ctx, &site.feed.node.cluster, move || date);
    let mirror = Mirror::new(node, &key(1), address());
    assert!(mirror.see(lost_roster(ahead_ms)));
    let mirror = site.run(mirror).await;
    site.ctx.sleep(3 * SECOND).await;
    mirror
}

/// Bug 652. A thief of an old identity has only old seals.
#[test]
fn a_roster_from_the_future_gives_way_to_one_that_has_just_been_sealed() {
    for (age, is_heeded) in [(2 * SECOND, true), (600 * SECOND, false)] {
        with_site(1, async |site| {
            assert_eq!(mirror_after_a_rollback(&site, 86_400_000, age).await.serves(), is_heeded);
        });
    }
}

/// Bug 758. A thief has all that the replica had, but no new seal with its roster, and no warden.
#[test]
fn an_identity_counts_only_while_a_recent_seal_or_the_site_key_vouches_for_it() {
    with_site(1, async |mut site| {
        let mirror = site.mirror(1).await;
        assert_eq!((site.pass(20, Some(1)).await, mirror.serves()), (0, true));
        site.pass(290, None).await;
        let restarted = site.mirror(1).await;
        let serve = || [mirror.serves(), restarted.serves()];
        assert_eq!(serve(), [false; 2], "an old identity speaks for the site");
        site.pass(3, Some(2)).await;
        assert_eq!(serve(), [false; 2], "another site's key counts");
        site.pass(3, Some(1)).await;
        assert_eq!(serve(), [true; 2]);
        assert!((2..=4).contains(&site.pass(65, Some(1)).await));
        site.pass(305, None).await;
        assert_eq!(serve(), [false; 2], "an old response counts");

        site.log.idle(680_000);
        let version = Arc::new(site.log.versions.last().unwrap().0.clone());
        let exposed = served(&site.log.cluster, &version);
        site.feed.exposed.publish(View { exposed, ..site.view.clone() });
        site.pass(1, None).await;
        assert_eq!(serve(), [true; 2]);
    });
}

/// K34. The thief sets the mirror's date too, and the mirror's process is replaced meanwhile.
#[test]
fn a_date_that_is_held_back_keeps_no_seal_recent() {
    with_site(1, async |site| {
        let sealed_ms = site.log.time_ms;
        let start = async || {
            let date = move || SystemTime::UNIX_EPOCH + Duration::from_millis(sealed_ms);
            let node = node_with_date(&site.ctx, &site.feed.node.cluster, date);
            let mut mirror = Mirror::new(node, &key(1), address());
            mirror.booted_ms = sealed_ms;
            site.run(mirror).await
        };
        let first = start().await;
        assert!(first.serves());
        site.pass(305, None).await;
        let second = start().await;
        assert!(!first.serves() && !second.serves(), "an old identity speaks for the site");
        site.pass(3, Some(1)).await;
        assert!(second.serves());
    });
}

/// Bug 2117. No time daemon corrects the clock of the leases, so it may gain minutes in a year.
#[test]
fn an_uptime_that_has_gained_on_the_date_ages_no_seal() {
    with_site(1, async |site| {
        let Node { cluster, date, since_boot, uptime, .. } =
            node(&site.ctx, &site.feed.node.cluster);
        let gained = Arc::new(move || uptime() + 320 * SECOND);
        let mut node = Node::new(cluster, 1, gained, date).unwrap();
        node.since_boot = since_boot;
        let booted_ms = node.date_ms() - node.uptime_ms();
        let mut mirror = Mirror::new(node, &key(1), address());
        mirror.booted_ms = booted_ms;
        assert!(site.run(mirror).await.serves());
    });
}

/// Bug 758. The thief keeps only the successor from the mirror.
#[test]
fn new_seals_do_not_prolong_an_identity_that_they_have_replaced() {
    with_site(1, async |mut site| {
        let mirror = site.mirror(1).await;
        site.log.log_keys(1..=7);
        site.log.open_refresh(1);
        site.log.finish_resharing();
        let mut serves = Vec::new();
        for _ in 0..3 {
            let version = Arc::new(site.log.versions.last().unwrap().0.clone());
            site.follower.adopt(&version);
            let exposed = served(&site.log.cluster, &version);
            site.feed.exposed.publish(View { exposed, ..site.view.clone() });
            site.pass(120, None).await;
            site.log.idle(120_000);
            serves.push(mirror.serves());
        }
        assert_eq!(serves, [true, true, false]);
    });
}

/// Bug 652.
#[test]
fn a_mirror_follows_restored_sites_that_are_too_few_to_seal() {
    with_site(1, async |site| {
        let mirror = mirror_after_a_rollback(&site, 0, 600 * SECOND).await;
        site.pass(3, Some(1)).await;
        assert!(mirror.serves(), "the mirror is dark");
    });
}

/// Bug 652.
#[test]
fn a_mirror_that_links_before_the_first_seal_after_a_rollback_is_reported_and_then_follows() {
    with_site(1, async |mut site| {
        let mirror = Mirror::new(node(&site.ctx, &site.feed.node.cluster), &key(1), address());
        assert!(mirror.see(lost_roster(0)));
        let mirror = site.run(mirror).await;
        assert!(!mirror.status().has_lease);
        let was_reported = is_reported_as_serving(&site);
        site.log.idle(60_000);
        site.follower.adopt(&Arc::new(site.log.versions.last().unwrap().0.clone()));
        site.ctx.sleep(3 * SECOND).await;
        let has_lease = mirror.status().has_lease;
        assert_eq!((was_reported, has_lease, is_reported_as_serving(&site)), (false, true, true));
    });
}

/// Passes on each byte after `delay`. After ten seconds it stalls for a round trip.
async fn carry(
    ctx: Context,
    mut from: StreamOf<Context>,
    mut to: SinkOf<Context>,
    delay: Duration,
) {
    let (sender, mut under_way) = futures::channel::mpsc::unbounded();
    let reading = async {
        while let Ok(bytes) = from.recv(from.peek(usize::MAX).len().max(1)).await {
            sender.unbounded_send((ctx.current() + delay, bytes)).unwrap();
        }
        sender.close_channel();
    };
    let writing = async {
        let stall = ctx.current() + 10 * SECOND..ctx.current() + 10 * SECOND + 2 * delay;
        while let Some((due, bytes)) = under_way.next().await {
            ctx.sleep_until(if stall.contains(&due) { stall.end } else { due }).await;
            let _closed = to.send(bytes).await;
        }
    };
    join(reading, writing).await;
}

/// One whose round trip takes 300 ms.
async fn far_mirror(site: &Site) -> Arc<Mirror> {
    let relay = SocketAddr::from(([127, 0, 0, 1], 5340));
    let mut listener = site.ctx.bind(relay).await.unwrap();
    site.ctx.child("relay").spawn(|ctx| async move {
        while let Ok((_, sink, stream)) = listener.accept().await {
            let Ok(onward) = ctx.dial(feed_address(address(), 1)).await else { continue };
            for (from, to) in [(stream, onward.0), (onward.1, sink)] {
                ctx.child("way").spawn(move |ctx| carry(ctx, from, to, 3 * SECOND / 20));
            }
        }
    });
    site.run(Mirror::new(node(&site.ctx, &site.feed.node.cluster), &key(1), relay)).await
}

/// Bug 685.
#[test]
fn a_far_mirror_fetches_in_a_few_round_trips_and_a_query_waits_for_one() {
    with_site(20_000, async |site| {
        let (began, mirror) = (site.ctx.current(), far_mirror(&site).await);
        while !mirror.status().has_lease {
            site.ctx.sleep(SECOND / 100).await;
        }
        let (fetch, mut wait) = (site.ctx.current().duration_since(began).unwrap(), Duration::ZERO);
        for _ in 0..200 {
            site.ctx.sleep(SECOND / 100).await;
            wait = wait.max(mirror.node.meter.now() - mirror.exposed.view().lease_until);
        }
        // With no query it asks every 100 ms.
        assert!(fetch < 3 * SECOND && wait < SECOND * 42 / 100, "{fetch:?} and {wait:?}");
    });
}

/// Bug 1005.
#[test]
fn a_far_mirror_refuses_no_query_while_its_link_stalls_for_a_round_trip() {
    with_site(1, async |site| {
        let (mirror, mut longest) = (far_mirror(&site).await, Duration::ZERO);
        site.ctx.sleep(5 * SECOND).await;
        for _ in 0..1_000 {
            site.ctx.sleep(SECOND / 100).await;
            let view = mirror.exposed.view();
            let wait = mirror.node.meter.now() - view.lease_until;
            assert!(!view.cut_off && wait < view.wait_limit, "a query is refused");
            longest = longest.max(wait);
        }
        assert!(longest > site.view.wait_limit, "the link has not stalled");
        assert_eq!(site.mirror(1).await.exposed.view().wait_limit, site.view.wait_limit);
    });
}

/// Bug 684. At a mirror's rate this version takes 0.7 s.
#[test]
fn a_mirror_refuses_no_query_for_a_renewal_that_is_sent_ahead() {
    for is_sent_ahead in [false, true] {
        with_site(1, async |site| {
            let (mirror, old) = (site.mirror(1).await, site.view.exposed.clone().unwrap());
            let key = |number: u16| std::array::from_fn(|at| number.to_le_bytes()[at % 2]);
            let leaf = |number| (key(number), Some(vec![1; 100_000].into()));
            let zone = old.snapshot.trie().apply(&Changes::from_iter((1..=1_500).map(leaf)));
            let (root, books_root, claim) =
                (zone.root(), old.books_root, old.snapshot.seal().claim);
            let seal = founded(1).seal_of(Claim { root: seal::root(&root, &books_root), ..claim });
            let snapshot =
                Snapshot::new(old.snapshot.origin().clone(), *old.snapshot.key(), zone, seal);
            let renewed =
                Arc::new(Served { snapshot, books_root, roster: Vec::new(), pauses: None });
            let mut has_refused = false;
            for step in 0..200 {
                match step {
                    0 if is_sent_ahead => site.feed.send_ahead(&renewed),
                    100 => site
                        .feed
                        .exposed
                        .publish(View { exposed: Some(renewed.clone()), ..site.view.clone() }),
                    _ => site.ctx.sleep(SECOND / 100).await,
                }
                has_refused |= !mirror.serves();
            }
            assert_eq!(
                mirror.exposed.view().exposed.as_ref().unwrap().snapshot.trie().root(),
                root
            );
            assert_eq!(has_refused, !is_sent_ahead);
        });
    }
}

#[test]
fn a_mirror_that_never_catches_up_holds_a_candidate_back_for_a_bounded_time() {
    with_site(1, async |site| {
        site.feed.hold_back();
        let _link = site.link().await.unwrap();
        for (wait, is_ready) in [(0, false), (19, false), (2, true)] {
            site.ctx.sleep(wait * SECOND).await;
            assert_eq!(site.feed.is_ready_for_handover(), is_ready);
        }
    });
}
