//! A registrar that keeps changing the NSEC3 records in other people's answers.
//!
//! It has ground names whose hashes lie just after the apex's, just after that of the unsigned
//! delegation `d0`, and just before the wildcard's. Each update leaves one name at each place.

use super::{
    clients,
    workload::{self, INTRUDER, ORIGIN},
    world::World,
};
use crate::model::nsec3_hash;
use domain::base::iana::{Class, Rtype};
use futures::{StreamExt, future::select_all, stream};
use std::{sync::LazyLock, time::Duration};

const NAMES_AT_EACH_PLACE: usize = 4;
const MAX_IN_FLIGHT: usize = 16;
const CANDIDATES: usize = 20_000;

static GROUND: LazyLock<[Vec<String>; 3]> = LazyLock::new(|| {
    let candidates = (0..CANDIDATES).map(|k| format!("g{k}.{ORIGIN}"));
    let mut ring = Vec::from_iter(candidates.map(|name| (nsec3_hash(&name), name)));
    ring.sort_unstable();
    let place = |label| ring.partition_point(|it| it.0 < nsec3_hash(&format!("{label}{ORIGIN}")));
    [place(""), place("d0."), place("*.") - NAMES_AT_EACH_PLACE]
        .map(|at| ring[at..][..NAMES_AT_EACH_PLACE].iter().map(|it| it.1.clone()).collect())
});

/// The names that it has after so many updates. The imported zone has those after none.
pub fn names(updates: usize) -> impl Iterator<Item = &'static String> {
    GROUND.iter().map(move |names| &names[updates % NAMES_AT_EACH_PLACE])
}

/// Sends its updates to all sites for ever, if the script has it.
pub async fn attack(world: &World) {
    let Some(per_s) = world.script.neighbour else { return };
    let send = |number| async move {
        let deletions =
            GROUND.iter().flatten().map(|it| (it, Rtype::ANY, Class::ANY, 0, Vec::new()));
        // The TTL makes each update differ from all before it.
        let additions = names(number)
            .map(|it| (it, Rtype::NS, Class::IN, number as u32, b"\x02ns\x07example\0".to_vec()));
        let records = Vec::from_iter(deletions.chain(additions));
        let update = workload::signed(&records, 0, INTRUDER, world.time.date());
        let verdict = |site| Box::pin(clients::verdict(world, site, &update, Duration::ZERO));
        select_all(world.sites().map(verdict)).await;
    };
    let pause = Duration::from_secs(1) / per_s.get();
    let due = stream::iter(60..).then(|number| async move {
        world.time.sleep(pause).await;
        number
    });
    due.for_each_concurrent(MAX_IN_FLIGHT, send).await;
}
