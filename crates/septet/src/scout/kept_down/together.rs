//! Several wardens' machines, each with a scout that sees the others late. No recovery ever ends.

use super::{Port::*, *};
use septet_warden::machine::{Action, Event, Exit, Folders, Machine, Policy, Report, Vote};
use std::collections::BTreeMap;

const TICK: Duration = Duration::from_millis(250);
const TICKS_PER_S: u32 = 4;

struct Site {
    machine: Machine,
    scout: KeptDown,
    /// For each process, the ticks until it has loaded the zone.
    processes: BTreeMap<u64, u32>,
    loading_ticks: u32,
    departures: usize,
}

impl Site {
    fn new(id: u8, loading_s: u32) -> Self {
        let (refresh, lag) = (Some(Duration::from_secs(600)), Policy::lag_of(id));
        let policy = Policy { restart: true, stop_first: false, refresh, lag };
        let mut site = Self {
            machine: Machine::new(policy, Folders::new([1].into(), [1].into(), Some(1))),
            scout: KeptDown::new(6, 2, Duration::from_secs(2)),
            processes: BTreeMap::new(),
            loading_ticks: loading_s * TICKS_PER_S,
            departures: 0,
        };
        site.on(Event::Start);
        (0..site.loading_ticks).for_each(|_| site.tick());
        site
    }

    fn on(&mut self, event: Event) {
        for action in self.machine.step(event) {
            match action {
                Action::Start { number, .. } => {
                    _ = self.processes.insert(number, self.loading_ticks)
                }
                Action::Retire(number) | Action::Kill(number) => {
                    self.departures += usize::from(number == 1);
                    self.processes.remove(&number);
                    self.on(Event::Exited(number, Exit::Killed));
                }
                _ => {}
            }
        }
    }

    fn tick(&mut self) {
        for (number, left) in self.processes.clone() {
            self.processes.entry(number).and_modify(|it| *it = it.saturating_sub(1));
            if left == 1 {
                self.on(Event::Report(number, Report::Loaded));
            }
        }
        self.on(Event::Elapsed(TICK));
    }

    fn votes(&self) -> bool {
        self.processes.get(&1) == Some(&0)
    }

    fn ports(&self) -> [Port; 2] {
        let stays = if self.machine.gives_notice() { Keyless } else { Voter };
        [if self.votes() { stays } else { Closed }, Keyless]
    }
}

/// The fewest replicas that run at once, if site `i` begins its recovery `i` times `gap` ticks before site 0.
/// All but `count` of the seven are dead.
fn fewest_voters(count: u8, is_outage: bool, loading_s: u32, gap: u32, delay: usize) -> usize {
    let mut sites = Vec::from_iter((1..=count).map(|id| Site::new(id, loading_s)));
    let (mut shown, mut fewest) = (Vec::new(), usize::MAX);
    // A zone of 6 GB takes 20 s to load, and is allowed 240 s.
    let allowed_s = 12 * loading_s;
    for tick in 0..(800 + 2 * allowed_s) * TICKS_PER_S {
        shown.push(Vec::from_iter(sites.iter().map(Site::ports)));
        for (index, site) in sites.iter_mut().enumerate() {
            let mut others = shown[shown.len().saturating_sub(delay)].clone();
            others.remove(index);
            others.resize(6, [Closed; 2]);
            site.scout.note(TICK * tick, &others);
            let has_room = match is_outage {
                true => site.scout.leaves_pledges(TICK * tick),
                false => site.scout.leaves_votes(),
            };
            site.on(Event::Crowded(!has_room));
            let begins = (7 - index as u32) * gap;
            if tick == begins {
                site.on(Event::Recover { cold: false });
                site.on(Event::LoadingTime(Duration::from_secs(allowed_s.into())));
            } else if tick == begins + (625 + allowed_s) * TICKS_PER_S && !is_outage {
                site.on(Event::Vote(Vote::Spare));
                site.on(Event::LogMoves { has_room: true });
            }
            site.tick();
        }
        fewest = fewest.min(sites.iter().filter(|it| it.votes()).count());
    }
    assert!(sites.iter().all(|it| it.departures > 0), "a replica has outlasted its recovery");
    fewest
}

/// A gap of six ticks makes up for the sites' lags, so that all timers run out together.
fn expect_voters(count: u8, is_outage: bool, needed: usize) {
    for gap in 0..12 {
        for (loading_s, delay) in [(1, 1), (1, 10), (10, 3), (20, 10)] {
            let fewest = fewest_voters(count, is_outage, loading_s, gap, delay);
            assert!(
                fewest >= needed,
                "too few are left: {fewest}, at {:?}",
                (gap, loading_s, delay)
            );
        }
    }
}

/// Bugs 166 and 173.
#[test]
fn four_or_more_survivors_keep_three_replicas_running_however_their_timers_fall() {
    (4..=7).for_each(|count| expect_voters(count, true, 3));
}

/// Bug 1015.
#[test]
fn seven_overdue_recoveries_keep_a_quorum_running_however_their_timers_fall() {
    expect_voters(7, false, 5);
}

/// Bug 1331.
#[test]
fn so_do_six_beside_a_dead_site() {
    expect_voters(6, false, 5);
}
