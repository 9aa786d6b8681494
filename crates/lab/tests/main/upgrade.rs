//! An upgrade to a release with another protocol. The simulator checks all promises meanwhile, so no saved
//! update may be lost, and no site or mirror may give a wrong answer.

use septet_lab::sim::upgrade::{Steps, in_groups};

fn upgrade(seeds: std::ops::Range<u64>, steps: Steps) {
    for seed in seeds {
        let outcome = in_groups(seed, steps);
        let figures = outcome.figures;
        assert_eq!(outcome.violation, None, "seed {seed}, {steps:?}: {figures:?}");
        assert!(figures.marked > 0 && figures.saved > 100, "{figures:?}");
    }
}

#[test]
fn the_documented_steps_pause_queries_for_at_most_four_seconds() {
    upgrade(0..4, Steps::DOCUMENTED);
}

#[test]
fn two_old_sites_give_no_old_answer_while_five_new_ones_save_updates() {
    upgrade(0..4, Steps { groups: &[5, 2], keeps_answering: false });
}

/// The old five save updates that the first two lack, and then each group has an outage of its own.
#[test]
fn no_answer_is_wrong_if_the_sites_are_restarted_in_other_groups() {
    upgrade(0..4, Steps { groups: &[2, 1, 1, 1, 2], keeps_answering: false });
}
