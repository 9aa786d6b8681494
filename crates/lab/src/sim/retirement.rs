//! A whole rollover, with a seed's faults at each of its steps.

use super::{
    Outcome, Plot, Promise, Violation, clients, faults, retimed, rough,
    script::Script,
    workload,
    world::{TICK, World},
};
use domain::base::iana::Rtype;
use septet_ledger::{
    Version,
    keys::{Algorithm, Stage, ZoneKeys},
    operators::Action,
};
use septet_zone::{KeyId, Leaf, PublicKey};
use std::{sync::Arc, time::Duration};

/// Each of a rollover's two long waits takes as long.
const LIFETIME_S: u32 = 40;
/// The waits run on the steady time, and signatures expire by the date.
const DRIFT_S: u32 = 2;

/// The seed also decides the algorithms, whether another signer's key is published first, whether
/// the rollover is cancelled, and whether there are ten sites.
pub fn under_faults(seed: u64) -> Outcome {
    super::play(seed, Plot::Retirement, None, None)
}

pub(super) fn script(seed: u64) -> Script {
    let drawn = Script::draw(seed, None).plain();
    let sites = if seed % 7 == 6 { 10 } else { drawn.sites };
    let (poll, max_thinking) = (Duration::from_millis(300), Duration::from_secs(4));
    Script { sites, lifetime_s: LIFETIME_S, delegations: 8, poll, max_thinking, ..drawn }
}

pub(super) async fn tell(world: &World) -> Result<(), Violation> {
    commonware_macros::select! {
        violation = watch_caches(world) => Err(violation),
        ending = roll(world) => ending,
    }
}

async fn roll(world: &World) -> Result<(), Violation> {
    let algorithm = (!world.seed.is_multiple_of(3)).then_some(Algorithm::P256);
    let (has_guest, is_cancelled) = (world.seed % 2 == 1, world.seed % 5 < 2);
    let comes = async |what, has_come: &dyn Fn(ZoneKeys) -> bool| {
        world.wait_for(what, || keys(world).is_some_and(has_come)).await
    };
    clients::wait_until_all_is_well(world).await?;
    if has_guest {
        for keys in [vec![format!("256 3 15 {}=", "A".repeat(43))], Vec::new()] {
            let count = keys.len();
            order(world, Action::SetForeignKeys { keys, other_algorithm: false }).await?;
            comes("a change of foreign keys", &|keys| keys.foreign.len() == count).await?;
        }
    }
    let orders = async {
        let roll_key = order(world, Action::RollKey { algorithm });
        futures::try_join!(roll_key, retimed::order(world, 30)).map(drop)
    };
    beside_faults(world, orders).await?;
    let is_published = |keys: ZoneKeys| keys.signing.iter().any(|it| it.stage.until_ms().is_some());
    comes("the new key's DNSKEY", &is_published).await?;
    if !is_cancelled {
        strike_as_the_wait_ends(world).await?;
        comes("the new key's CDS", &|keys| keys.signing[1].stage == Stage::Active).await?;
    }

    let signing = keys(world).expect("they have just been seen").signing;
    let [retired, kept] = [is_cancelled, !is_cancelled].map(|it| signing[usize::from(it)]);
    let retire = Action::RetireKey { tag: retired.public.id().tag, ds_ttl_s: 2 };
    beside_faults(world, order(world, retire)).await?;
    let is_withdrawn =
        |keys: ZoneKeys| keys.signing.iter().any(|it| matches!(it.stage, Stage::Withdrawn { .. }));
    comes("the withdrawal of a DNSKEY", &is_withdrawn).await?;
    strike_as_the_wait_ends(world).await?;
    comes("the end of the rollover", &|keys| keys.signing == [kept]).await?;
    let is_dropped = |version: Arc<Version>| {
        let mut shared = version.state().affairs.period.iter().flat_map(|it| it.later.iter());
        shared.all(|key| key.number == kept.number)
    };
    let what = "a key period without the retired key";
    world.wait_for(what, || newest(world).is_some_and(is_dropped)).await?;
    world.checkers.borrow_mut().live.deferred_lateness()
}

pub(super) async fn order(world: &World, action: Action) -> Result<(), Violation> {
    let mut mandate = retimed::approved(world, action);
    if mandate.proposal.action.needs_administrators() {
        let sites = world.sites().take(world.setup.cluster.faults() + 1);
        sites.for_each(|site| mandate.approve(&workload::administrator_key(site)));
    }
    rough::order(world, &mandate, world.time.now() + Duration::from_secs(40)).await
}

async fn beside_faults(
    world: &World,
    deed: impl Future<Output = Result<(), Violation>>,
) -> Result<(), Violation> {
    futures::join!(deed, faults::strike(world)).0?;
    clients::wait_until_all_is_well(world).await
}

async fn strike_as_the_wait_ends(world: &World) -> Result<(), Violation> {
    let left_ms = || {
        let until_ms = keys(world)?.signing.iter().find_map(|key| key.stage.until_ms())?;
        until_ms.checked_sub(newest(world)?.state().progress.clock.steady_ms)
    };
    let left = Duration::from_millis(left_ms().unwrap_or(0));
    world.time.sleep(left.saturating_sub(world.script.length / 2)).await;
    beside_faults(world, async { Ok(()) }).await
}

fn newest(world: &World) -> Option<Arc<Version>> {
    let stored = world.sites().filter_map(|it| world.warden(it).answering()?.replica.stored());
    stored.filter(|it| it.seal().claim.whole).max_by_key(|it| it.height())
}

pub(super) fn keys(world: &World) -> Option<ZoneKeys> {
    newest(world)?.state().affairs.zone_keys()
}

/// A resolver may keep a DNSKEY set until its signature expires. Until then each key of the cluster
/// in that set must have signed every record.
async fn watch_caches(world: &World) -> Violation {
    let mut cached: Vec<(KeyId, u64, u32)> = Vec::new();
    loop {
        world.time.sleep(10 * TICK).await;
        let Some(version) = newest(world) else { continue };
        let (claim, apex) = (version.seal().claim, world.setup.cluster.apex(&version.state().zone));
        let dnskeys = apex.and_then(|it| Leaf::new(it).rrset(Rtype::DNSKEY)).expect("it is whole");
        let expiry_s = dnskeys.signature().expect("it is whole").validity().expiration;
        let own = dnskeys.rdatas().filter_map(PublicKey::from_dnskey_rdata);
        for key in own.map(|key| key.id()) {
            cached.retain(|it| it.0 != key);
            cached.push((key, claim.height, expiry_s));
        }
        cached.retain(|(.., expiry_s)| claim.time_s() + DRIFT_S < *expiry_s);
        let mut earlier = cached.iter().filter(|(_, height, _)| *height <= claim.height);
        if let Some((key, ..)) = earlier.find(|(key, ..)| !has_signed_all(&version, *key)) {
            let problem = format!("caches may have {key:?}, which has not signed every record");
            return Violation { promise: Promise::Genuine, problem };
        }
    }
}

fn has_signed_all(version: &Version, key: KeyId) -> bool {
    let cluster_key = version.key().public().id();
    version.state().zone.iter().map(|(_, value)| Leaf::new(value)).all(|leaf| {
        let signed = leaf.rrsets().filter_map(|rrset| rrset.signature());
        signed.chain(leaf.nsec3_signature()).all(|it| it.each(cluster_key).any(|by| by.0 == key))
    })
}
