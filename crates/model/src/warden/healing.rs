//! Liveness: from every state, the site settles once faults stop and a quorum is in reach.
//!
//! The check follows one fair run from the state, in which time passes only when nothing else can
//! happen. So it adds up the warden's timers, and counts nothing for loading or for the network.
//!
//! The site must always settle. The bound on its downtime does not hold after a lie or a false
//! report of unfitness, nor where all sites at once have a wrong mark. Those can take until the
//! recovery is overdue.
//!
//! Runs from neighbouring states soon meet, so each state's result is remembered.

use super::{
    Promise,
    driver::Driver,
    log::Peers,
    site::{Conduct, Site},
};
use dashmap::DashMap;
use septet_warden::machine::Event;
use std::{
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

/// The longest that timers may keep the incarnation in force from voting, if it is sound.
const MAX_DOWNTIME: Duration = Duration::from_secs(10);
/// A run that has not settled after this many steps is taken to go on for ever.
const MAX_STEPS: usize = 1000;

/// For how long the incarnation in force stays down from a state on, or else what goes wrong.
type Verdict = Result<u16, Promise>;

#[derive(Default)]
pub struct Healing {
    downtimes_ms: DashMap<u64, Verdict>,
}

impl Healing {
    /// Checks one run in which the log needs this site's vote, and one in which it does not.
    pub fn check(&self, driver: &mut Driver) -> Result<(), Promise> {
        let (site, trace) = (driver.site.clone(), driver.trace.clone());
        for peers in driver.scenario.quorums() {
            (driver.site, driver.trace) = (site.clone(), trace.clone());
            driver.note(|| format!("faults stop, with {peers:?} peers in reach"));
            end_faults(driver, *peers);
            self.follow(driver)?;
        }
        Ok(())
    }

    fn follow(&self, driver: &mut Driver) -> Verdict {
        // For each state on the way: the time until the next, if the site is down in it.
        let mut run: Vec<(u64, Option<Duration>)> = Vec::new();
        let mut verdict = loop {
            let key = fingerprint(&driver.site);
            if let Some(known) = self.downtimes_ms.get(&key) {
                break *known;
            }
            let is_down = is_needlessly_down(&driver.site);
            match (driver.site.broken, driver.site.is_settled()) {
                (Some(promise), _) => break Err(promise),
                (None, true) => break Ok(0),
                (None, false) => {}
            }
            match step(driver).filter(|_| run.len() < MAX_STEPS) {
                Some(time) => run.push((key, is_down.then_some(time))),
                None => break Err(Promise::Settles),
            }
        };
        for (key, down_for) in run.into_iter().rev() {
            verdict = verdict.and_then(|later_ms| {
                let Some(time) = down_for else { return Ok(0) };
                let total = time + Duration::from_millis(later_ms.into());
                if total > MAX_DOWNTIME {
                    Err(Promise::VotesSoon)
                } else {
                    Ok(total.as_millis() as u16)
                }
            });
            self.downtimes_ms.insert(key, verdict);
        }
        verdict
    }
}

fn end_faults(driver: &mut Driver, peers: Peers) {
    driver.set_disk_fails(false);
    driver.finish_actions();
    driver.site.log.peers = peers;
    for process in driver.site.processes.values_mut() {
        if process.conduct == Conduct::Frozen {
            process.conduct = Conduct::Correct;
        }
    }
    // An operator who has stopped the site, or turned restarts off, has to start it.
    if driver.site.is_stopped || !driver.scenario.policy.restart {
        driver.site.is_stopped = false;
        driver.send(Event::Start);
        driver.finish_actions();
    }
}

/// Takes the next step and returns the time that it took, unless nothing can ever happen.
fn step(driver: &mut Driver) -> Option<Duration> {
    // A site that has lost the keys in force, or was misled by a liar, is one of the faults until it
    // has recovered. So five others must be sound.
    let site = &mut driver.site;
    let is_orphan = site.machine.stage().is_none()
        && site.log.finalized.pinned.is_some_and(|pinned| !site.has_keys_of(pinned));
    let is_faulty =
        site.exposure.is_none() && (!site.is_sound() || is_orphan || site.history.had_liar);
    let is_infected = site.exposure.is_some_and(|exposure| exposure.infected.is_some());
    if (is_faulty || is_infected) && !driver.scenario.is_lockstep {
        site.log.peers = Peers::Five;
    }
    // Only a candidate that runs goes on presenting its ticket.
    site.log.tickets.retain(|ticket| site.processes.contains_key(&ticket.number));
    let mut time = Duration::ZERO;
    if let Some(step) = driver.progress().first() {
        driver.note(|| format!("{step:?}"));
        driver.make(*step);
    } else if !driver.site.is_settled() {
        time = driver.timeout()?;
        driver.wait();
    }
    driver.finish_actions();
    Some(time)
}

fn is_needlessly_down(site: &Site) -> bool {
    let was_misled = site.history.may_be_slow || site.history.had_liar;
    site.is_sound() && !was_misled && !site.votes(site.log.sealed)
}

fn fingerprint(site: &Site) -> u64 {
    let mut hasher = DefaultHasher::new();
    site.hash(&mut hasher);
    hasher.finish()
}
