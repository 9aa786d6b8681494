//! Moves the chair, for scenes that need a certain site to lead or to be benched.

use super::{Violation, tap::Loss, world::World};
use septet_ledger::{Affairs, Site};
use septet_protocol::wire::Lane;
use std::sync::Arc;

/// The leader of the last block that the sites have executed, if it is a chair, and their affairs.
fn chair(world: &World) -> Option<(Site, Affairs)> {
    let running = world.sites().filter_map(|site| world.warden(site).answering());
    let insides = running.filter_map(|process| process.tap.hostile.inside());
    let inside = insides.max_by_key(|inside| inside.head().0.height)?;
    let (progress, affairs) = inside.head();
    let block = inside.block(&progress.digest).filter(|it| it.epoch == progress.epoch)?;
    affairs.terms().has_chair(block.view).then_some((block.leader, affairs))
}

/// Loses the proposals of one chair after another, until the chair and the affairs are `wanted`.
async fn depose_until(
    world: &World,
    wanted: impl Fn(Site, &Affairs) -> bool,
) -> Result<(), Violation> {
    let mut deposed = None;
    loop {
        let next = || chair(world).filter(|(site, _)| Some(*site) != deposed);
        world.wait_for("another chair", || next().is_some()).await?;
        let lose = |site, loss: Option<Loss>| {
            world.warden(site).processes().for_each(|it| it.tap.lose(loss.clone()))
        };
        deposed.into_iter().for_each(|site| lose(site, None));
        let Some((site, _)) = next().filter(|(site, affairs)| !wanted(*site, affairs)) else {
            return Ok(());
        };
        lose(site, Some(Arc::new(|lane, _, _: &[u8]| lane == Lane::Votes)));
        deposed = Some(site);
    }
}

/// Makes `site` the chair.
pub async fn seat(world: &World, site: Site) -> Result<(), Violation> {
    depose_until(world, |chair, _| chair == site).await
}

/// Has each of `sites` fail as the chair, and so those that are seated before it.
pub async fn bench(world: &World, sites: &[Site]) -> Result<(), Violation> {
    for site in sites {
        depose_until(world, |_, affairs| affairs.schedule.out().any(|out| out == *site)).await?;
    }
    Ok(())
}
