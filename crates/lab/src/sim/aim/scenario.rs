//! Brings about each scenario, and says which of its steps the search strikes at.

use super::{Scenario, trap::Step};
use crate::sim::{
    check::Violation,
    machine::Op,
    script::{SEGMENTED_STORE, SMALL_STORE, Script},
    world::World,
};
use septet_follower::store::StoreLimits;
use septet_ledger::{Affairs, Site};
use septet_protocol::wire::{BatchId, Lane, SigningMessage};
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

/// Long enough for two images under [`SMALL_STORE`], and for many views.
const STORING_TIME: Duration = Duration::from_secs(5);
/// By then the first segments are all written, and an image lists them.
const FIRST_SEGMENTS_TIME: Duration = Duration::from_millis(500);
/// The seals that were nearly made when the losses began are stored by then.
const SEALING_TIME: Duration = Duration::from_millis(100);
/// Long enough for a few views, and for a fault to reach all its victims.
const UNSEALED_TIME: Duration = Duration::from_millis(300);

impl Scenario {
    pub(super) fn script(self, sites: Site) -> Script {
        let store_limits = match self {
            Self::Image => SMALL_STORE,
            Self::Rotation => StoreLimits { min_journal_bytes: u64::MAX, ..SMALL_STORE },
            Self::Segments | Self::SegmentedHandover | Self::ColdHandover => SEGMENTED_STORE,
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
        if matches!(self, Self::Segments | Self::SegmentedHandover | Self::ColdHandover) {
            let has_some =
                |site| !world.warden(site).machine.disk.files("data/segments").is_empty();
            world.wait_for("segments", || world.sites().all(has_some)).await?;
            world.time.sleep(FIRST_SEGMENTS_TIME).await;
        }
        let replaced = match self {
            Self::Handover | Self::SegmentedHandover | Self::ColdHandover => 1..=1,
            Self::Handovers => 1..=quorum,
            Self::Resharing => last..=last,
            Self::Unsealed => return hold_seals_back(world).await,
            Self::Founding | Self::Image | Self::Rotation | Self::Segments => return Ok(()),
        };
        replaced.for_each(|site| world.warden(site).recover(self == Self::ColdHandover));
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
            Self::Handover
            | Self::Handovers
            | Self::Resharing
            | Self::SegmentedHandover
            | Self::ColdHandover => is_settled_in(2),
            Self::Image | Self::Rotation | Self::Segments => elapsed >= STORING_TIME,
            Self::Unsealed => !has_unsealed(world),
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
            Self::Segments => after(0, Op::Create, "/segments")?,
            _ => return Some(steps),
        };
        // From the version that makes it due, to the first version that is stored afterwards.
        let first = steps[..middle].iter().rposition(is(Op::Write, "/steps")).unwrap_or(0);
        let done = match self {
            Self::Image => after(after(middle, Op::Delete, "/images")?, Op::Delete, "/steps")?,
            Self::Segments => after(middle, Op::Delete, "/segments")?,
            _ => after(after(middle, Op::Create, "/votes-")?, Op::Delete, "/votes-")?,
        };
        Some(&steps[first..=after(after(done, Op::Write, "/steps")?, Op::Flush, "/steps")?])
    }
}

/// Whether an update has been acknowledged that no site has stored.
pub(super) fn has_unsealed(world: &World) -> bool {
    let acknowledged = world.checkers.borrow().durable.acknowledged_height();
    let stored = |site| {
        let warden = world.warden(site);
        let running = warden.replica().map(|process| process.replica.stored());
        running
            .unwrap_or_else(|| world.version_on(&warden.machine.disk, warden.incarnation().number))
    };
    world.sites().filter_map(stored).all(|version| version.height() < acknowledged)
}

/// The seal usually follows an acknowledgment within milliseconds. So the network loses the rounds
/// of all seals until an update is acknowledged, and for a while longer.
async fn hold_seals_back(world: &World) -> Result<(), Violation> {
    let until = Arc::new(OnceLock::new());
    for site in world.sites() {
        let (until, time) = (until.clone(), world.time.clone());
        let loses = move |lane, _, bytes: &[u8]| {
            let is_of_seal = |it: SigningMessage| it.batch.part == BatchId::SEAL_PART;
            until.get().is_none_or(|until| time.now() < *until)
                && lane == Lane::Signing
                && borsh::from_slice(bytes).is_ok_and(is_of_seal)
        };
        world.warden(site).replica().expect("it runs").tap.lose(Some(Arc::new(loses)));
    }
    world.time.sleep(SEALING_TIME).await;
    world.wait_for("an acknowledgment before its seal", || has_unsealed(world)).await?;
    until.get_or_init(|| world.time.now() + UNSEALED_TIME);
    Ok(())
}

/// Whether the version that site 1 has stored passes `test`.
fn has_stored(world: &World, test: impl Fn(&Affairs) -> bool) -> bool {
    let stored = world.warden(1).replica().and_then(|process| process.replica.stored());
    stored.is_some_and(|version| test(&version.state().affairs))
}
