//! A hostile replica calls from the same address as its candidate and its scout.

use super::{
    super::{Source, places::MIN_STAY},
    *,
};
use commonware_runtime::{
    Clock, Network, Runner, SinkOf, Spawner, StreamOf, Supervisor, deterministic,
};
use septet_ledger::testing::Log;

type Context = deterministic::Context;

const LIMIT: Duration = Duration::from_millis(500);

/// A running server, and a source that asks it. All callers have the address of site 1.
async fn serve(ctx: &Context) -> (Arc<Server>, Source<Context>) {
    let crate::Replica { shared, intake, .. } = crate::Replica::for_test(0);
    shared.sealed.set(Some(Arc::new(Log::serving(1, 0).versions.last().unwrap().0.clone())));
    let (server, host) = (Arc::new(Server::new(shared.clone(), intake, 1)), shared.card().host);
    let loopback = [127, 0, 0, 1].into();
    shared.head.update(|head| Arc::make_mut(&mut head.affairs.roster).sites[0].host = loopback);
    let running = server.clone();
    ctx.child("server").spawn(move |ctx| running.run(ctx, host));
    ctx.sleep(Duration::from_millis(10)).await;
    (server, Source::new(ctx.child("source"), shared.clone(), shared.site))
}

/// Opens more connections than there are places, and says nothing on them.
async fn crowd(ctx: &Context, server: &Server) -> Vec<(SinkOf<Context>, StreamOf<Context>)> {
    let (address, mut connections) = (server.shared.card().transfer_address(1), Vec::new());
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
    let (head, site) = (&server.shared.head, server.shared.site);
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
        let mut source = Source::new(ctx.child("again"), server.shared.clone(), server.shared.site);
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
        let shared = &server.shared;
        let ask = async |request: Request| {
            let (mut sink, mut stream) = ctx.dial(shared.card().transfer_address(1)).await.unwrap();
            super::super::send(&mut sink, &(shared.cluster.id, request)).await.unwrap();
            super::super::receive::<Reply>(&mut stream, 1 << 20).await.unwrap()
        };
        let is_served_if_site_names = async |address: Option<[u8; 4]>| {
            shared.seen_as.set(address.map(|it| (shared.site, it.into())).into_iter().collect());
            ctx.sleep(Duration::from_secs(1)).await;
            ask(Request::Claim { site: shared.site, incarnation: 1 }).await;
            !matches!(ask(Request::Hold).await, Reply::Stranger(_))
        };
        assert!(!is_served_if_site_names(None).await);
        assert!(!is_served_if_site_names(Some([203, 0, 113, 1])).await);
        assert!(is_served_if_site_names(Some([127, 0, 0, 1])).await);
        ctx.sleep(Duration::from_secs(60)).await;
        assert!(!is_served_if_site_names(None).await);
    });
}
