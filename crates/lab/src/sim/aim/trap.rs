//! Names the steps that the disks take, and strikes a site when it comes to a chosen one.

use super::Harm;
use crate::sim::machine::{Crash, FlushFailure, Machine, Op, Trigger};
use commonware_utils::sync::Mutex;
use septet_ledger::Site;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

/// Names a step so that it means the same at every site, though their steps interleave differently.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step {
    pub op: Op,
    /// The path, without the number of a file in a journal or of an image.
    pub place: String,
    /// How many steps with this `op` and `place` the site had taken since the scenario began.
    nth: usize,
}

impl Step {
    /// Whether it belongs to the votes or blocks of some view.
    pub fn is_routine(&self) -> bool {
        self.place.contains("/votes-") || self.place.contains("/blocks")
    }
}

/// What a run without faults has shown.
#[derive(Default)]
pub struct Survey {
    /// The steps of site 1 at which the search strikes.
    pub targets: Vec<Step>,
    /// Every step of every site.
    pub taken: BTreeSet<(Site, Step)>,
}

/// When a site is struck.
#[derive(Clone)]
pub enum Cue {
    At(Step),
    /// At the first step that the fault can strike, after so many of any kind.
    After(usize),
    /// In the instant when the first other site is struck.
    WithTheFirst,
}

/// A fault, ready to strike.
#[derive(Clone, Copy, Debug)]
pub struct Strike {
    pub harm: Harm,
    /// It ends this long after it has struck the first site, for all sites at once.
    pub length: Duration,
    /// A loss of power keeps some of what was not flushed.
    pub tears: bool,
    pub flush_failure: FlushFailure,
}

#[derive(Default)]
pub struct Trap(Mutex<State>);

#[derive(Default)]
struct State {
    counts: BTreeMap<(Site, Op, String), usize>,
    taken: Vec<(Site, Step)>,
    /// The sites that are still to be struck. Their machines hold the trap, so these are weak.
    victims: BTreeMap<Site, (Cue, Weak<Machine>)>,
    strike: Option<Strike>,
    sprung_at: Option<Duration>,
}

impl Trap {
    pub fn taken(&self) -> Vec<(Site, Step)> {
        self.0.lock().taken.clone()
    }

    pub fn arm(&self, strike: Strike, victims: impl Iterator<Item = (Arc<Machine>, Cue)>) {
        let mut state = self.0.lock();
        let entry =
            |(machine, cue): (Arc<Machine>, _)| (machine.site, (cue, Arc::downgrade(&machine)));
        (state.victims, state.strike) = (victims.map(entry).collect(), Some(strike));
        state.sprung_at = None;
    }

    /// When it struck the first site, if it has.
    pub fn sprung_at(&self) -> Option<Duration> {
        self.0.lock().sprung_at
    }

    pub fn has_victims_left(&self) -> bool {
        !self.0.lock().victims.is_empty()
    }

    /// Strikes now the sites that have not come to their step.
    pub fn spring(&self) {
        self.0.lock().strike(|_, _| true);
    }
}

impl State {
    fn strike(&mut self, is_due: impl Fn(Site, &Cue) -> bool) {
        let due = self.victims.extract_if(.., |site, (cue, _)| is_due(*site, cue));
        for (machine, strike) in due.filter_map(|(_, victim)| victim.1.upgrade().zip(self.strike)) {
            let until = *self.sprung_at.get_or_insert(machine.time.now()) + strike.length;
            tracing::info!(site = machine.site, ?strike, ?until, "fault: an aimed fault strikes");
            let mut condition = machine.condition.lock();
            let power_loss = if strike.tears { Crash::TornPowerLoss } else { Crash::PowerLoss };
            match strike.harm {
                Harm::PowerLoss => condition.crash = Some((power_loss, until)),
                Harm::Kill => condition.crash = Some((Crash::Kill, until)),
                Harm::FullDisk => condition.full_until = until,
                Harm::FailedFlush => {
                    (condition.failing_until, condition.flush_failure) =
                        (until, strike.flush_failure)
                }
            }
        }
    }
}

impl Trigger for Trap {
    fn before(&self, machine: &Machine, op: Op, path: &str) {
        let (mut state, site) = (self.0.lock(), machine.site);
        let place = path.split('/').take(3).collect::<Vec<_>>().join("/");
        let count = state.counts.entry((site, op, place.clone())).or_default();
        let step = Step { op, place, nth: std::mem::replace(count, *count + 1) };
        let can_strike = state.strike.is_some_and(|strike| strike.harm.can_strike(op));
        let is_due = match state.victims.get_mut(&site) {
            Some((Cue::At(target), _)) => *target == step,
            Some((Cue::After(0), _)) => can_strike,
            Some((Cue::After(left), _)) => {
                *left -= 1;
                false
            }
            Some((Cue::WithTheFirst, _)) | None => false,
        };
        if is_due {
            tracing::info!(site, ?op, path, "a site comes to the aimed step");
            state.strike(|victim, cue| victim == site || matches!(cue, Cue::WithTheFirst));
        }
        state.taken.push((site, step));
    }
}
