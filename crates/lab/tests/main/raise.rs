//! Simulated clusters that begin at an old level raise themselves. The simulator checks all promises meanwhile.

use septet_lab::sim::raise;
use septet_ledger::Level;

#[test]
fn no_leader_gets_an_update_executed_by_old_rules() {
    assert_eq!(raise::against_hostile_leaders(1, Level::V7).violation, None);
}

#[test]
fn the_level_is_raised_under_faults() {
    for (seed, level) in [(1, Level::V6), (2, Level::V7), (3, Level::V8), (4, Level::V9)] {
        assert_eq!(raise::under_faults(seed, level).violation, None, "seed {seed}");
    }
}
