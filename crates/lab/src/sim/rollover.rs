//! A rollover that begins in the midst of a seed's faults.

use super::{Outcome, Plot, Promise, Violation, clients, doubt, faults, world::World};
use septet_ledger::{
    Version,
    keys::{Algorithm, Stage},
    operators::Action,
};
use septet_zone::Leaf;
use std::{sync::Arc, time::Duration};

const RESEND: Duration = Duration::from_millis(700);

/// Plays the faults of `seed`. One seed in three rolls to Ed25519, and the others to P-256.
pub fn under_faults(seed: u64) -> Outcome {
    super::play(seed, Plot::Rollover, None, None)
}

pub(super) async fn tell(world: &World) -> Result<(), Violation> {
    let algorithm = (!world.seed.is_multiple_of(3)).then_some(Algorithm::P256);
    let keep_ordering = async {
        doubt::until_orders_can_be_proposed(world).await;
        let mandate = doubt::mandate(world, Action::RollKey { algorithm }, 86_400);
        loop {
            doubt::submit(world, &mandate);
            world.time.sleep(RESEND).await;
        }
    };
    let story = async {
        faults::strike(world).await;
        clients::wait_until_all_is_well(world).await?;
        world.wait_for("the new key's DNSKEY", || with_new_key(world).is_some()).await?;
        if !with_new_key(world).is_some_and(|version| is_signed_twice(&version)) {
            let problem = "a key is published, and has not signed every record".into();
            return Err(Violation { promise: Promise::Genuine, problem });
        }
        super::outage::strike(world).await?;
        world.checkers.borrow_mut().live.deferred_lateness()
    };
    commonware_macros::select! {
        never = keep_ordering => never,
        ending = story => ending,
    }
}

fn with_new_key(world: &World) -> Option<Arc<Version>> {
    let mut stored = world.sites().filter_map(|it| world.warden(it).answering()?.replica.stored());
    stored.find(|version| {
        let mut keys = version.state().affairs.keys.iter().flat_map(|keys| &keys.signing);
        keys.any(|key| matches!(key.stage, Stage::Published { .. }))
    })
}

fn is_signed_twice(version: &Version) -> bool {
    let cluster_key = version.key().public().id();
    version.state().zone.iter().map(|(_, value)| Leaf::new(value)).all(|leaf| {
        let signed = leaf.rrsets().filter_map(|rrset| rrset.signature());
        signed.chain(leaf.nsec3_signature()).all(|it| it.each(cluster_key).count() == 2)
    })
}
