//! The ticking serial: a period for any run, and a story that holds the replicas to its Rules.

use super::{
    Outcome, Plot, Promise, clients,
    faults::crash,
    machine::Crash,
    rough, serials,
    workload::{self, ORIGIN, OWNER, Question},
    world::{TICK, World},
};
use crate::dns::Reply;
use anyhow::{Context, Result, anyhow, ensure};
use domain::base::iana::{Class, Rcode, Rtype};
use septet_ledger::{SerialPeriod, Site, operators::Action};
use septet_protocol::wire::BatchId;
use septet_server::View;
use septet_zone::Claim;
use std::{cell::Cell, collections::BTreeMap, sync::Arc, time::Duration};

/// The site that the story watches.
const SITE: Site = 1;
const LOST: [Site; 3] = [5, 6, 7];
/// By so much a tick may be published sooner or later than it is due.
const JITTER: Duration = Duration::from_millis(400);
/// An empty ZONEVERSION option, behind the length of the OPT record's data.
const ASKS_FOR_VERSION: [u8; 5] = [4, 0, 19, 0, 0];
/// That option in a reply, without its serial.
const TELLS_VERSION: [u8; 6] = [0, 19, 0, 6, 1, 0];

thread_local! {
    /// That of the clusters which this thread founds, in place of the default.
    pub(super) static PERIOD: Cell<Option<SerialPeriod>> = const { Cell::new(None) };
}

/// Has every run that `play` begins on this thread found its cluster with `period`.
pub fn with_period<T>(period: impl Into<Option<SerialPeriod>>, play: impl FnOnce() -> T) -> T {
    let before = PERIOD.replace(period.into());
    let played = play();
    PERIOD.set(before);
    played
}

/// While updates flow, the operators order a period of 3 s, and later turn it off.
pub fn on_and_off(seed: u64) -> Outcome {
    let plot =
        Plot::Story(|world| Box::pin(async { Promise::Genuine.at(SITE, tell(world).await) }));
    super::play(seed, plot, None, None)
}

/// With a long period: an update is saved just after a tick, and three sites are lost before its seal.
pub fn outage_after_a_tick(seed: u64) -> Outcome {
    let plot =
        Plot::Story(|world| Box::pin(async { Promise::Saved.at(SITE, tell_outage(world).await) }));
    super::play(seed, plot, None, None)
}

/// Sites as far apart as `delays` are founded with a long period, and soon each has its older SOA.
pub fn founding(seed: u64, delays: septet_ledger::Delays) -> Outcome {
    async fn tell(world: &World) -> Result<()> {
        clients::wait_until_all_is_well(world).await.map_err(|it| anyhow!("{it}"))?;
        ensure!(are_asked_for(world), "the founding has given every site its SOA");
        world.time.sleep(Duration::from_secs(4)).await;
        ensure!(!are_asked_for(world), "a site still has no SOA");
        Ok(())
    }
    let plot =
        Plot::Story(|world| Box::pin(async { Promise::Genuine.at(SITE, tell(world).await) }));
    super::play_at(Some(delays), seed, plot, None, None)
}

/// Whether some site wants ticks, since it lacks its older SOA.
pub(super) fn are_asked_for(world: &World) -> bool {
    world.sites().any(|site| {
        let version = world.warden(site).answering().and_then(|it| it.replica.stored());
        version.is_some_and(|it| {
            !it.state().serial_period().is_off()
                && !it.state().progress.level.is_old()
                && it.soa_of_site(&world.setup.cluster, site).is_none()
        })
    })
}

async fn tell_outage(world: &World) -> Result<()> {
    world.stop.is_near.set(true);
    world.time.sleep(30 * JITTER).await;
    ensure!(update_if_soa(world, 1).await? == Rcode::NOERROR, "the first change is refused");
    let (serial, process) =
        (claim(world)?.serial, world.warden(SITE).answering().context("it is down")?);
    process.replica.exposed().want_tick_after(serial);
    world.time.sleep(2 * JITTER).await;
    serials::stop_signing(world, &LOST, BatchId::SEAL_PART);
    ensure!(update_if_soa(world, 2).await? == Rcode::NOERROR, "the second change is refused");
    LOST.iter().for_each(|site| crash(world, *site, Crash::PowerLoss, 1000 * JITTER));
    world.time.sleep(15 * JITTER).await;
    let (claim, process) = (claim(world)?, world.warden(SITE).answering().context("it is down")?);
    let ask = async |query: Vec<u8>| Reply::parse(&process.ask(&query).await.context("no reply")?);
    let versioned = ask(versioned_query()).await?;
    ensure!(claim.is_exact() && versioned.rcode == Rcode::SERVFAIL, "ZONEVERSION lacks an update");
    let denial = ask(Question::Ds(0).query()).await?;
    ensure!(denial.serial() == Some(claim.serial), "a denial lacks the SOA, which is in no doubt");
    Ok(())
}

fn versioned_query() -> Vec<u8> {
    let query = Question::Count(0).query();
    [&query[..query.len() - 1], &ASKS_FOR_VERSION].concat()
}

async fn tell(world: &World) -> Result<()> {
    let period = SerialPeriod(3_000);
    clients::wait_until_all_is_well(world).await.map_err(|it| anyhow!("{it}"))?;
    order(world, period).await?;
    watch(world, period.length()).await?;

    // The writers are stopped early in a period, so that only an empty block is left to tick.
    until(world, period.length(), "a tick", Claim::is_exact).await?;
    until(world, period.length(), "a change", |claim| !claim.is_exact()).await?;
    world.stop.is_near.set(true);
    let rcode = update_if_soa(world, 1).await?;
    ensure!(rcode == Rcode::NXRRSET, "an SOA that lacks changes gets {rcode} as a prerequisite");
    until(world, period.length(), "the tick of an empty block", Claim::is_exact).await?;
    let rcode = update_if_soa(world, 2).await?;
    ensure!(rcode == Rcode::NOERROR, "an exact SOA gets {rcode} as a prerequisite");

    world.stop.is_near.set(false);
    order(world, SerialPeriod::OFF).await?;
    until(world, Duration::ZERO, "the last tick", Claim::is_exact).await?;
    for _ in 0..100 {
        world.time.sleep(2 * TICK).await;
        ensure!(claim(world)?.is_exact(), "with no period, a change has not raised the serial");
    }
    Ok(())
}

/// Judges three periods' ticks, ZONEVERSION, and the versions that transfers would get.
async fn watch(world: &World, period: Duration) -> Result<()> {
    let (end, mut serial) = (world.time.now() + 3 * (period + JITTER), claim(world)?.serial);
    let (mut ticked_at, mut counts, mut unversioned) = (Vec::new(), BTreeMap::new(), 0);
    while world.time.now() < end {
        world.time.sleep(TICK).await;
        let (now, view) = (claim(world)?.serial, view(world)?);
        let exact = view.exact().context("there is no version for transfers")?;
        ensure!(exact.serial() == now, "transfers would get serial {}", exact.serial());
        if now != serial {
            ensure!(now == serial + 1, "the serial leaps from {serial} to {now}");
            ticked_at.push(world.time.now());
            serial = now;
        }
        let process = world.warden(SITE).answering().context("it is down")?;
        let reply = process.ask(&versioned_query()).await.context("it gives no reply")?;
        let count = Question::Count(0).counts(&Reply::parse(&reply)?)?;
        match reply.split_last_chunk::<4>().filter(|it| it.0.ends_with(&TELLS_VERSION)) {
            Some((_, version)) => ensure!(
                *counts.entry(*version).or_insert(count.clone()) == count,
                "two answers differ, and have one ZONEVERSION"
            ),
            None => unversioned += 1,
        }
    }
    ensure!(unversioned > 0 && !counts.is_empty(), "ZONEVERSION is always there, or never");
    let is_even = ticked_at.windows(2).all(|two| (two[1] - two[0]).abs_diff(period) < JITTER);
    ensure!(is_even && ticked_at.len() >= 3, "the serial ticks at {ticked_at:?}");
    Ok(())
}

async fn order(world: &World, period_ms: SerialPeriod) -> Result<()> {
    let mandate = super::doubt::mandate(world, Action::SetSerialPeriod { period_ms }, 3_600);
    rough::order(world, &mandate, world.time.now() + 10 * JITTER)
        .await
        .map_err(|it| anyhow!("{it}"))
}

/// Changes the delegation with this number, provided that the SOA is the one that the site shows now.
async fn update_if_soa(world: &World, number: u8) -> Result<Rcode> {
    let reply = clients::reply_of(world, SITE, Question::Serial).await;
    let reply = Reply::parse(&reply.map_err(|it| anyhow!("{it}"))?.context("it gives no reply")?)?;
    let soa = reply.records(Rtype::SOA).next().context("it shows no SOA")?.rdata.clone();
    let records = [
        (&ORIGIN.to_owned(), Rtype::SOA, Class::IN, 0, soa),
        (&format!("d{number}.{ORIGIN}"), Rtype::NS, Class::IN, 60, b"\x03ns2\x07example\0".into()),
    ];
    let update = workload::signed(&records, 1, OWNER, world.time.date());
    Ok(clients::verdict(world, SITE, &update, Duration::ZERO).await.1)
}

async fn until(
    world: &World,
    limit: Duration,
    what: &str,
    holds: fn(&Claim) -> bool,
) -> Result<()> {
    let end = world.time.now() + limit + JITTER;
    while !holds(&claim(world)?) {
        ensure!(world.time.now() < end, "{what} has not come within {limit:?}");
        world.time.sleep(TICK / 10).await;
    }
    Ok(())
}

fn view(world: &World) -> Result<Arc<View>> {
    Ok(world.warden(SITE).answering().context("it is down")?.replica.exposed().view())
}

fn claim(world: &World) -> Result<Claim> {
    Ok(view(world)?.exposed.as_ref().context("it serves nothing")?.snapshot.seal().claim)
}
