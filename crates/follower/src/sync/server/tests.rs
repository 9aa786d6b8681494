//! A hostile replica calls from the same address as its candidate and its scout.

use super::{
    super::{Source, places::MIN_STAY, seal_watch::ask_transfer_port},
    *,
};
use commonware_runtime::{
    Clock, Network, Runner, SinkOf, Spawner, StreamOf, Supervisor, deterministic, mocks,
};
use futures::FutureExt as _;
use septet_ledger::{Cluster, Site, testing::Log};
use septet_protocol::{Table, outage::Seals};
use septet_zone::{Seal, trie::Prefix};

type Context = deterministic::Context;

const LIMIT: Duration = Duration::from_millis(500);

/// A running server, and a source that asks it. All callers have the address of site 1.
async fn serve(ctx: &Context) -> (Arc<Server>, Source<Context>) {
    let follower = crate::Follower::for_test(0);
    let transfers = &follower.transfers;
    transfers
        .chain
        .sealed
        .set(Some(Arc::new(Log::serving(1, 0).versions.last().unwrap().0.clone())));
    let (server, host) =
        (follower.server(Arc::new(crate::sync::Bystander), 1), transfers.node.card().host);
    let loopback = [127, 0, 0, 1].into();
    transfers
        .chain
        .head
        .update(|head| Arc::make_mut(&mut head.affairs.roster).sites[0].host = loopback);
    let running = server.clone();
    ctx.child("server").spawn(move |ctx| running.run(ctx, host));
    ctx.sleep(Duration::from_millis(10)).await;
    (server, Source::new(ctx.child("source"), transfers.clone(), transfers.node.site))
}

/// Opens more connections than there are places, and says nothing on them.
async fn crowd(ctx: &Context, server: &Server) -> Vec<(SinkOf<Context>, StreamOf<Context>)> {
    let (address, mut connections) = (server.transfers.node.card().transfer_address(1), Vec::new());
    for _ in 0..2 * CONNECTIONS_PER_SITE {
        connections.push(ctx.dial(address).await.unwrap());
    }
    connections
}

#[test]
fn a_caller_that_finds_no_place_learns_the_newest_seal_and_mistakes_it_for_nothing_else() {
    deterministic::Runner::default().start(|ctx| async move {
        let (server, mut source) = serve(&ctx).await;
        let _crowd = crowd(&ctx, &server).await;
        assert!(source.newest(LIMIT).await.is_ok());
        assert!(source.ask(Request::Steps { after: 0, wait: false }, LIMIT).await.is_err());
    });
}

#[test]
fn a_caller_that_goes_on_to_follow_steps_keeps_no_version_in_memory() {
    deterministic::Runner::default().start(|ctx| async move {
        let (server, mut source) = serve(&ctx).await;
        let version = server.transfers.chain.sealed.get().unwrap();
        server.history.push_version(&version);
        let holders = Arc::strong_count(&version);
        source.newest(LIMIT).await.unwrap();
        assert_eq!(Arc::strong_count(&version), holders + 1);
        source.ask(Request::Steps { after: u64::MAX, wait: false }, LIMIT).await.unwrap();
        assert_eq!(Arc::strong_count(&version), holders);
    });
}

/// The seal of a cluster that was founded again from that of [`serve`].
fn successors_seal() -> Seal {
    let mut heir = Log::serving(1, 0).successor();
    heir.sign_zone();
    heir.versions.last().unwrap().0.seal().clone()
}

/// Bug H23. After a rescue, a lost site learns from this exchange that its cluster has a successor.
#[test]
fn a_site_of_another_release_may_ask_for_seals_once_there_is_a_successor() {
    deterministic::Runner::default().start(|ctx| async move {
        let (server, _) = serve(&ctx).await;
        let seal = Box::new(server.transfers.chain.sealed.get().unwrap().seal().clone());
        let is_heard = |greeting| server.open((greeting, Request::Seals(seal.clone()))).is_ok();
        let mut greeting = server.transfers.node.cluster.greeting();
        assert!(is_heard(greeting) && is_heard(Log::new(2, 0).cluster.greeting()));
        // What a site of 0.2.0 sends.
        *greeting.last_chunk_mut().unwrap() = [7, 0, 8, 0];
        assert!(!is_heard(greeting));
        server
            .transfers
            .hear_seals(Seals { successor: Some(successors_seal()), ..Seals::default() });
        assert!(is_heard(greeting), "it learns of no successor");
        assert!(server.open((greeting, Request::Newest)).is_err());
    });
}

/// Bug H23. The site that is called refuses the caller's release, as all earlier releases do.
#[test]
fn a_caller_of_another_release_passes_a_successors_seal_on() {
    deterministic::Runner::default().start(|ctx| async move {
        let (server, _) = serve(&ctx).await;
        let mut cluster = Cluster::new(server.transfers.node.cluster.genesis.clone()).unwrap();
        cluster.protocol.0 += 1;
        let (caller, own) = (
            crate::Follower::for_test_in(cluster.into()).transfers,
            server.transfers.chain.sealed.get(),
        );
        caller.chain.sealed.set(own.clone());
        caller.hear_seals(Seals { successor: Some(successors_seal()), ..Seals::default() });
        let address = server.transfers.node.card().transfer_address(1);
        let seals = ask_transfer_port(&ctx, &caller, address, own.unwrap().seal().clone()).await;
        assert!(seals.is_none(), "it takes more from another release than a successor's seal");
        assert!(server.transfers.successor().is_some());
    });
}

/// Bug H22.
#[test]
fn only_an_heir_gets_a_survivors_volumes_and_a_false_one_hides_no_other() {
    use crate::sync::{Shelf, volumes::Fetcher};
    use septet_ledger::handover::file_of_volume;
    let (data, names) = (tempfile::tempdir().unwrap(), [1, 2, 3].map(|it| (it, [7; 8])));
    let (dir, true_file) = (data.path().to_owned(), vec![5; 2 * PIECE_BYTES + 9]);
    for (name, file) in [(names[0], &true_file), (names[1], &vec![6; 3 * PIECE_BYTES])] {
        std::fs::write(dir.join(file_of_volume(name)), file).unwrap();
    }
    deterministic::Runner::default().start(|ctx| async move {
        let (server, _) = serve(&ctx).await;
        let (survivor, files) = (&server.transfers, dir.clone());
        let open = Box::new(move |name| std::fs::File::open(files.join(file_of_volume(name))).ok());
        survivor.shelf.get_or_init(|| Shelf { dir, open });
        // The caller is no site of the survivor's own cluster.
        let heir = survivor.chain.head.get().affairs.roster.sites[0].clone();
        survivor.chain.head.update(|head| {
            let sites = &mut Arc::make_mut(&mut head.affairs.roster).sites;
            sites.iter_mut().for_each(|it| it.host = [192, 0, 2, 1].into());
        });
        let foreign = Log::new(2, 0).cluster.greeting();
        assert!(server.open((foreign, Request::Volumes { first: 0, last: 0 })).is_ok());

        let (asker, card) = (crate::Follower::for_test(0).transfers, survivor.node.card().clone());
        let mut fetcher = Fetcher::new(ctx.child("heir"), asker, &[card]);
        let mut round = async || {
            fetcher.ask_for_offers(&names.into()).await;
            let (mut fetched, verify) = (Vec::new(), |it: &[u8]| (it == true_file).then_some(()));
            for name in names.into_iter().rev() {
                fetched.push(fetcher.fetch(name, true_file.len() as u64, verify).await.is_some());
            }
            fetched
        };
        assert_eq!([round().await, round().await], [[false; 3]; 2], "a stranger gets a volume");
        survivor.also_ask(vec![heir]);
        assert_eq!([round().await, round().await], [[false; 3], [false, false, true]]);
    });
}

#[test]
fn connections_that_were_left_behind_give_way() {
    deterministic::Runner::default().start(|ctx| async move {
        let (server, mut source) = serve(&ctx).await;
        let mut crowd = crowd(&ctx, &server).await;
        ctx.sleep(MIN_STAY).await;
        let began = ctx.current();
        assert!(matches!(source.ask(Request::Hold, LIMIT).await, Ok(Reply::Noted)));
        assert!(crowd[0].1.recv(1).await.is_err() && ctx.current() < began + LIMIT);
    });
}

#[test]
fn others_at_the_address_cannot_make_the_seal_wait_and_leave_no_debt() {
    deterministic::Runner::default().start(|ctx| async move {
        let (server, mut source) = serve(&ctx).await;
        source.ask(Request::Hold, LIMIT).await.unwrap();
        let bytes = server.shares.lock().values().next().unwrap().bytes.clone();
        let second = bytes.bytes_per_s().unwrap() as usize;
        bytes.spend(&ctx, 2 * second).await;
        assert!(source.twin().newest(LIMIT).await.is_ok());
        select! {
            _ = bytes.spend(&ctx, 100 * second) => panic!("it has not had to wait"),
            _ = ctx.sleep(LIMIT) => {},
        }
        assert!(source.ask(Request::Hold, 4 * LIMIT).await.is_ok());
    });
}

/// Moves every card away from the address that all calls come from. The server also listens there.
async fn move_cards(ctx: &Context, server: &Arc<Server>) {
    let elsewhere = |card: &mut septet_ledger::SiteCard| card.host = [192, 0, 2, card.id].into();
    let (head, site) = (&server.transfers.chain.head, server.transfers.node.site);
    head.update(|it| Arc::make_mut(&mut it.affairs.roster).sites.iter_mut().for_each(elsewhere));
    let running = server.clone();
    ctx.child("moved").spawn(move |ctx| running.run(ctx, [192, 0, 2, site].into()));
    ctx.sleep(Duration::from_millis(10)).await;
}

#[test]
fn a_site_that_calls_from_another_address_than_its_cards_is_served() {
    deterministic::Runner::default().start(|ctx| async move {
        let (server, mut source) = serve(&ctx).await;
        assert!(source.newest(LIMIT).await.is_ok());
        move_cards(&ctx, &server).await;
        let mut source =
            Source::new(ctx.child("again"), server.transfers.clone(), server.transfers.node.site);
        assert!(source.newest(LIMIT).await.is_ok(), "it can neither catch up nor recover");
        let steps = source.ask(Request::Steps { after: u64::MAX, wait: false }, LIMIT).await;
        assert!(matches!(steps, Ok(Reply::Steps(..))), "it can neither catch up nor recover");
    });
}

#[test]
fn a_stranger_gains_nothing_by_a_claim_and_a_named_address_counts_only_for_a_while() {
    deterministic::Runner::default().start(|ctx| async move {
        let (server, _) = serve(&ctx).await;
        move_cards(&ctx, &server).await;
        let transfers = &server.transfers;
        let ask = async |request: Request| {
            let (mut sink, mut stream) =
                ctx.dial(transfers.node.card().transfer_address(1)).await.unwrap();
            super::super::send(&mut sink, &(transfers.node.cluster.greeting(), request))
                .await
                .unwrap();
            super::super::receive::<Reply>(&mut stream, 1 << 20).await.unwrap()
        };
        let is_served_if_site_names = async |address: Option<[u8; 4]>| {
            let told = |it: [u8; 4]| crate::sync::transfers::Told {
                address: it.into(),
                by: Some(1),
                at: ctx.current(),
            };
            transfers
                .seen_as
                .set(address.map(|it| (transfers.node.site, told(it))).into_iter().collect());
            ctx.sleep(Duration::from_secs(1)).await;
            ask(Request::Claim { site: transfers.node.site, incarnation: 1 }).await;
            !matches!(ask(Request::Hold).await, Reply::Stranger(_))
        };
        assert!(!is_served_if_site_names(None).await);
        assert!(!is_served_if_site_names(Some([203, 0, 113, 1])).await);
        ctx.sleep(Duration::from_secs(20)).await;
        assert!(is_served_if_site_names(Some([127, 0, 0, 1])).await);
        ctx.sleep(Duration::from_secs(20)).await;
        assert!(!is_served_if_site_names(None).await);
    });
}

const GATEWAY: [u8; 4] = [198, 51, 100, 1];
const HOSTILE: Site = 2;
const HONEST: Site = 3;

/// A server whose callers can have any address.
struct Port {
    ctx: Context,
    server: Arc<Server>,
}

type Call = (mocks::Sink, mocks::Stream);

impl Port {
    async fn new(ctx: Context) -> Self {
        let (server, _) = serve(&ctx).await;
        move_cards(&ctx, &server).await;
        Self { ctx, server }
    }

    /// From now on the first incarnation of `site` answers, a little late, with the address returned.
    async fn answer_at(&self, site: Site, address: [u8; 4]) -> Arc<Mutex<[u8; 4]>> {
        let card =
            self.server.transfers.chain.head.get().affairs.roster.card(site).unwrap().clone();
        let mut listener = self.ctx.bind(card.transfer_address(1)).await.unwrap();
        let address = Arc::new(Mutex::new(address));
        let named = address.clone();
        self.ctx.child("site").spawn(move |ctx| async move {
            while let Ok((_, mut sink, _stream)) = listener.accept().await {
                ctx.sleep(LIMIT / 5).await;
                let reply = Reply::Address((*named.lock()).into());
                let _closed = super::super::send(&mut sink, &reply).await;
                ctx.sleep(LIMIT / 5).await;
            }
        });
        address
    }

    fn call(&self, from: [u8; 4]) -> Call {
        let (there, back) = (mocks::Channel::init(), mocks::Channel::init());
        let server = self.server.clone();
        self.ctx.child("call").spawn(move |ctx| async move {
            server.attend(&ctx, (from, 1).into(), back.0, there.1).await;
        });
        (there.0, back.1)
    }

    async fn ask(&self, (sink, stream): &mut Call, request: Request) -> Option<Reply> {
        let _closed =
            super::super::send(sink, &(self.server.transfers.node.cluster.greeting(), request))
                .await;
        super::super::receive(stream, 1 << 20).await.ok()
    }

    async fn claim(&self, from: [u8; 4], site: Site) {
        self.ask(&mut self.call(from), Request::Claim { site, incarnation: 1 }).await;
    }

    async fn serves(&self, call: &mut Call) -> bool {
        matches!(self.ask(call, Request::Hold).await, Some(Reply::Noted))
    }
}

/// The honest site could otherwise get no pledge, and would take all honest sites for absent.
#[test]
fn a_hostile_site_that_names_anothers_gateway_cannot_take_its_places() {
    deterministic::Runner::default().start(|ctx| async move {
        let port = Port::new(ctx).await;
        for site in [HOSTILE, HONEST] {
            port.answer_at(site, GATEWAY).await;
            port.claim([203, 0, 113, 1], site).await;
        }
        let _crowd = [(); CONNECTIONS_PER_SITE].map(|()| port.call([192, 0, 2, HOSTILE]));
        port.ctx.sleep(LIMIT).await;
        assert!(port.serves(&mut port.call(GATEWAY)).await);
    });
}

#[test]
fn a_stranger_that_claims_at_its_last_moment_wastes_no_call() {
    deterministic::Runner::default().start(|ctx| async move {
        let port = Port::new(ctx).await;
        port.answer_at(HONEST, GATEWAY).await;
        let mut stranger = port.call([203, 0, 113, 1]);
        port.ctx.sleep(STRANGERS_TIME - LIMIT / 10).await;
        port.ask(&mut stranger, Request::Claim { site: HONEST, incarnation: 1 }).await;
        port.claim(GATEWAY, HONEST).await;
        assert!(port.serves(&mut port.call(GATEWAY)).await);
    });
}

#[test]
fn two_claims_at_once_are_both_answered_only_when_the_address_counts() {
    deterministic::Runner::default().start(|ctx| async move {
        let port = Port::new(ctx).await;
        port.answer_at(HONEST, GATEWAY).await;
        let is_served = async || {
            port.claim(GATEWAY, HONEST).await;
            port.serves(&mut port.call(GATEWAY)).await
        };
        assert_eq!(futures::join!(is_served(), is_served()), (true, true));
    });
}

/// A thief's accomplice would otherwise be sent every version, long after the thief was put out.
#[test]
fn a_connection_from_a_gateway_lasts_just_as_long_as_a_site_names_that() {
    deterministic::Runner::default().start(|ctx| async move {
        let port = Port::new(ctx).await;
        let named = port.answer_at(HOSTILE, GATEWAY).await;
        port.claim(GATEWAY, HOSTILE).await;
        let mut call = port.call(GATEWAY);
        let mut seconds_served = async || {
            let mut seconds = 0;
            while seconds < 200 && port.serves(&mut call).await {
                port.ctx.sleep(Duration::from_secs(1)).await;
                seconds += 1;
            }
            seconds
        };
        assert_eq!(seconds_served().await, 200);
        *named.lock() = [203, 0, 113, 1];
        assert!(seconds_served().await <= 21);
    });
}

#[test]
fn a_site_that_names_ever_new_addresses_gets_no_more_shares() {
    deterministic::Runner::default().start(|ctx| async move {
        let port = Port::new(ctx).await;
        let named = port.answer_at(HOSTILE, GATEWAY).await;
        let mut served = 0;
        for address in (1..=200).map(|last| [203, 0, 113, last]) {
            *named.lock() = address;
            port.claim(address, HOSTILE).await;
            served += usize::from(port.serves(&mut port.call(address)).await);
            port.ctx.sleep(LIMIT).await;
        }
        assert!((2..=10).contains(&served), "{served}");
        assert!(port.server.shares.lock().len() <= 2);
    });
}

/// The peer ports let in the calls of a listed client at any rate.
#[test]
fn strangers_hold_few_connections_and_one_of_them_keeps_no_other_out() {
    deterministic::Runner::default().start(|ctx| async move {
        let port = Port::new(ctx).await;
        let open_of = async |mut calls: Vec<Call>| {
            port.ctx.sleep(LIMIT).await;
            calls.retain_mut(|call| call.1.recv(1).now_or_never().is_none());
            calls
        };
        let first = open_of(Vec::from_iter((0..1_000).map(|_| port.call(GATEWAY)))).await;
        assert!(first.len() <= 24, "{}", first.len());
        let other = port.ask(&mut port.call([203, 0, 113, 1]), Request::Hold).await;
        assert!(matches!(other, Some(Reply::Stranger(_))));
        let calls = (0..1_000).map(|number| port.call([203, 0, 113, number as u8]));
        let rest = open_of(calls.collect()).await;
        assert!(rest.len() <= 256, "{}", rest.len());
        let scout = port.ask(&mut port.call(GATEWAY), Request::Newest).await;
        assert!(matches!(scout, Some(Reply::Newest(..))));
    });
}

/// A thief says that this replica calls from its accomplice's address. The thief's successor would
/// serve that address on this replica's word, and never tell it another.
#[test]
fn a_site_names_an_address_only_while_the_incarnation_that_told_it_so_is_in_force() {
    for is_retiring in [false, true] {
        deterministic::Runner::default().start(|ctx| async move {
            let port = Port::new(ctx).await;
            let (ctx, transfers) = (&port.ctx, &port.server.transfers);
            transfers.chain.sealed.set(None);
            transfers.progress.caught_up.set(true);
            let card = transfers.chain.head.get().affairs.roster.card(HOSTILE).unwrap().clone();
            let mut listener = ctx.bind(card.transfer_address(1)).await.unwrap();
            ctx.child("thief").spawn(move |ctx| async move {
                let (_, mut sink, _stream) = listener.accept().await.unwrap();
                super::super::send(&mut sink, &Reply::Stranger(GATEWAY.into())).await.unwrap();
                ctx.sleep(LIMIT).await;
            });
            let put_out = || {
                transfers.chain.head.update(|head| {
                    let roster = Arc::make_mut(&mut head.affairs.roster);
                    roster.sites[usize::from(HOSTILE) - 1].member.incarnation = 2;
                })
            };
            let is_named_in_a_minute = async || {
                ctx.sleep(Duration::from_secs(60)).await;
                let question = Request::Address { told_by: HOSTILE };
                let reply = port.ask(&mut port.call([192, 0, 2, HOSTILE]), question).await;
                matches!(reply, Some(Reply::Address(_)))
            };
            let mut source = Source::new(ctx.child("source"), transfers.clone(), HOSTILE);
            if is_retiring {
                put_out();
                source = Source::on_other_port(ctx.child("other"), transfers.clone(), HOSTILE);
            }
            let _unanswered = source.ask(Request::Hold, LIMIT).await;
            assert!(transfers.seen_as.get().contains_key(&HOSTILE));
            assert_eq!(is_named_in_a_minute().await, !is_retiring);
            put_out();
            assert!(!is_named_in_a_minute().await, "the accomplice keeps getting the zone");
        });
    }
}

#[test]
fn a_peer_keeps_only_a_few_versions_in_memory_however_many_connections_it_has() {
    deterministic::Runner::default().start(|ctx| async move {
        let ((server, source), mut log) = (serve(&ctx).await, Log::serving(1, 0));
        let mut kept = Vec::new();
        for _ in 0..8 {
            log.idle(100_000);
            let (version, mut source) =
                (Arc::new(log.versions.last().unwrap().0.clone()), source.twin());
            server.history.push_version(&version);
            let (height, table, prefix) = (version.height(), Table::Zone, Prefix::ALL);
            source.ask(Request::Part { height, table, prefix }, LIMIT).await.unwrap();
            kept.push((Arc::downgrade(&version), source));
        }
        server.history.clear();
        kept.retain(|(version, _)| version.strong_count() > 0);
        assert_eq!(kept.len(), pins::VERSIONS_PER_SITE);
    });
}
