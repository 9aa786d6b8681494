//! Brings about each scenario, and says which of its steps the search strikes at.

use super::{Scenario, trap::Step};
use crate::sim::{
    check::Violation,
    machine::Op,
    script::{SMALL_STORE, Script},
    world::World,
};
use septet_ledger::{Affairs, Site};
use septet_replica::StoreLimits;
use std::time::Duration;

/// Long enough for two images under [`SMALL_STORE`], and for many views.
const STORING_TIME: Duration = Duration::from_secs(5);

impl Scenario {
    pub(super) fn script(self, sites: Site) -> Script {
        let store_limits = match self {
            Self::Image => SMALL_STORE,
            Self::Rotation => StoreLimits { min_journal_bytes: u64::MAX, ..SMALL_STORE },
            _ => StoreLimits::default(),
        };
        Script { store_limits, ..Script::quiet(sites) }
    }

    /// Returns in the instant when the scenario begins.
    pub(super) async fn begin(self, world: &World) -> Result<(), Violation> {
        if self == Self::Founding {
            return Ok(());
        }
        world.wait_for("the founding", || Self::Founding.is_over(world, Duration::ZERO)).await?;
        let (last, quorum) = (world.script.sites, world.setup.cluster.quorum() as Site);
        let replaced = match self {
            Self::Handover => 1..=1,
            Self::Handovers => 1..=quorum,
            Self::Resharing => last..=last,
            Self::Founding | Self::Image | Self::Rotation => return Ok(()),
        };
        replaced.for_each(|site| world.warden(site).recover(false));
        if self == Self::Resharing {
            let is_near = |affairs: &Affairs| !affairs.roster.waiting.is_empty();
            world.wait_for("a ticket", || has_stored(world, is_near)).await?;
        }
        Ok(())
    }

    pub(super) fn is_over(self, world: &World, elapsed: Duration) -> bool {
        let is_settled_in = |period| {
            has_stored(world, |affairs| affairs.period.as_ref().is_some_and(|p| p.number >= period))
                && world.sites().all(|site| world.warden(site).is_settled())
        };
        match self {
            Self::Founding => {
                is_settled_in(1) && world.progress.saved.iter().any(|saved| saved.get() > 0)
            }
            Self::Handover | Self::Handovers | Self::Resharing => is_settled_in(2),
            Self::Image | Self::Rotation => elapsed >= STORING_TIME,
        }
    }

    /// The part of site 1's `steps` that belongs to the scenario.
    pub(super) fn targets(self, steps: &[Step]) -> Option<&[Step]> {
        let is = |op, place: &'static str| {
            move |step: &Step| step.op == op && step.place.contains(place)
        };
        let after = |at: usize, op, place| Some(at + steps[at..].iter().position(is(op, place))?);
        let middle = match self {
            Self::Image => after(0, Op::Create, "/images")?,
            Self::Rotation => after(0, Op::Create, "/steps")?,
            _ => return Some(steps),
        };
        // From the version that makes it due, to the first version that is stored afterwards.
        let first = steps[..middle].iter().rposition(is(Op::Write, "/steps")).unwrap_or(0);
        let done = match self {
            Self::Image => after(after(middle, Op::Delete, "/images")?, Op::Delete, "/steps")?,
            _ => after(after(middle, Op::Delete, "/votes-")?, Op::Create, "/votes-")?,
        };
        Some(&steps[first..=after(after(done, Op::Write, "/steps")?, Op::Flush, "/steps")?])
    }
}

/// Whether the version that site 1 has stored passes `test`.
fn has_stored(world: &World, test: impl Fn(&Affairs) -> bool) -> bool {
    let stored = world.warden(1).replica().and_then(|process| process.replica.stored());
    stored.is_some_and(|version| test(&version.state().affairs))
}
