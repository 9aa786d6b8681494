//! Runs in which every site has a mirror. Each query goes to both, and the checkers judge the mirror's
//! reply as its site's. One site also has a hostile mirror.

mod judge;
mod rack;
mod scenes;

pub use judge::Slip;
pub(super) use judge::ask_beside;
pub(super) use rack::Rack;

use super::{Outcome, Plot, Violation, world::World};
use commonware_macros::select;
use futures::future::join3;
use tracing_subscriber::filter::Targets;

/// What befalls the sites.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scene {
    /// The seed's faults. Mirrors are paused, cut off and restarted too.
    Random,
    /// Three sites recover in turn, and no mirror may refuse a query.
    Recoveries,
    /// A site and its mirror are cut off, while the others go on.
    CutOff,
    /// Four sites die, and the survivors lack an update that has been saved.
    Outage,
    /// A mirror's calls reach another site, which admits it.
    Misled,
    /// Mirrors are frozen with their clocks.
    Frozen,
}

/// Runs one seed, in which all mirrors make the `slip`.
pub fn play(seed: u64, scene: Scene, slip: Option<Slip>, shown: Option<Targets>) -> Outcome {
    super::play(seed, plot(scene, slip), None, shown)
}

fn plot(scene: Scene, slip: Option<Slip>) -> Plot {
    let plot = match scene {
        Scene::Random => Plot::Random,
        Scene::Recoveries => Plot::Story(|world| Box::pin(scenes::recoveries(world))),
        Scene::CutOff => Plot::Story(|world| Box::pin(scenes::cut_off(world))),
        Scene::Outage => Plot::Story(|world| Box::pin(scenes::outage(world))),
        Scene::Misled => Plot::Story(|world| Box::pin(scenes::misled(world))),
        Scene::Frozen => Plot::Story(|world| Box::pin(scenes::frozen(world))),
    };
    Plot::Mirrored(plot.into(), slip)
}

/// Starts the mirror of `site` anew, on the release of its site.
pub(super) fn restart(world: &World, site: septet_ledger::Site) {
    world.rack.of(site).into_iter().for_each(|slot| slot.restart(world, site));
}

/// Plays `plot`, with mirrors.
pub(super) async fn run(world: &World, plot: &Plot, slip: Option<Slip>) -> Result<(), Violation> {
    world.rack.install(world, slip);
    let faults = async {
        if matches!(plot, Plot::Random) {
            scenes::harm_mirrors(world).await;
        }
    };
    select! {
        ending = Box::pin(world.run(plot)) => ending,
        _ = join3(judge::watch(world), scenes::be_hostile(world), faults) => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        clock::Clock::{self, Peers, Shared, Timekeeper},
        sim::{self, Bug, Promise},
    };

    fn play_with(clock: Clock, seed: u64, scene: Scene, slip: Option<Slip>) -> Outcome {
        sim::play(seed, Plot::Clocked(plot(scene, slip).into(), clock), None, None)
    }

    fn expect(seed: u64, scene: Scene, reached: &[&str]) {
        for clock in [Shared, Peers] {
            let Outcome { violation, tally, .. } = play_with(clock, seed, scene, None);
            assert_eq!(violation, None, "seed {seed}, {clock:?}");
            for event in reached {
                assert!(tally.contains_key(*event), "seed {seed}, {clock:?}: no `{event}`");
            }
        }
    }

    fn expect_caught(scene: Scene, slip: Slip, clocks: &[Clock]) {
        for &clock in clocks {
            let violation = play_with(clock, 1, scene, Some(slip)).violation;
            let violation =
                violation.unwrap_or_else(|| panic!("{slip:?} is not caught: {clock:?}"));
            assert!(matches!(violation.promise, Promise::Saved | Promise::Rising), "{violation}");
            assert!(violation.problem.starts_with("the mirror of"), "{violation}");
        }
    }

    #[test]
    fn mirrors_keep_the_promises_under_random_faults() {
        for seed in [1, 2] {
            expect(seed, Scene::Random, &["a mirror answers", "fault: a mirror is harmed"]);
        }
    }

    #[test]
    fn so_do_mirrors_that_hold_subleases() {
        let Outcome { violation, tally, .. } = play_with(Timekeeper, 1, Scene::Random, None);
        assert_eq!(violation, None);
        assert!(tally.contains_key("a mirror answers under a sublease"));
    }

    #[test]
    fn a_frozen_mirror_gives_no_stale_answer_unless_its_outside_clock_stops_with_it() {
        let plot = || Plot::Clocked(plot(Scene::Frozen, None).into(), Timekeeper);
        assert_eq!(sim::play(1, plot(), None, None).violation, None);
        let violation = sim::play(1, plot(), Some(Bug::FrozenClock), None).violation.unwrap();
        assert!(matches!(violation.promise, Promise::Saved | Promise::Rising), "{violation}");
        assert!(violation.problem.starts_with("the mirror of"), "{violation}");
    }

    #[test]
    fn a_mirror_loses_no_query_in_its_replicas_recovery() {
        expect(1, Scene::Recoveries, &["a mirror answers", "a site is handed over"]);
    }

    #[test]
    fn the_mirror_of_a_site_that_is_cut_off_refuses() {
        expect(1, Scene::CutOff, &["a mirror refuses"]);
    }

    #[test]
    fn mirrors_serve_in_an_outage() {
        expect(1, Scene::Outage, &["a mirror's answer is marked", "a mirror refuses"]);
    }

    #[test]
    fn a_mirror_does_not_heed_another_site() {
        expect(1, Scene::Misled, &["a mirror refuses"]);
    }

    #[test]
    fn a_mirror_that_uses_an_earlier_ask_or_ignores_fences_is_found_out() {
        expect_caught(Scene::Recoveries, Slip::EarlierAsk, &[Shared, Peers]);
        expect_caught(Scene::Recoveries, Slip::NoFences, &[Shared]);
        // With the other clock a query first waits for a round of grants, and in that scene the slip
        // then gives no stale answer. In an outage the fenced version never comes.
        expect_caught(Scene::Outage, Slip::NoFences, &[Peers]);
    }

    #[test]
    fn a_mirror_that_needs_no_lease_or_ignores_doubts_is_found_out() {
        expect_caught(Scene::CutOff, Slip::NoLease, &[Shared, Peers]);
        expect_caught(Scene::Outage, Slip::NoDoubts, &[Shared, Peers]);
    }
}
