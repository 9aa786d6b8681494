//! The simulator's [rescues](septet_lab::sim::rescue): nothing that a site in reach proves stale is served.

use septet_lab::sim::{Outcome, rescue};

#[track_caller]
fn expect_no_violation(scene: fn(u64) -> Outcome) {
    assert_eq!([0, 1].map(|seed| scene(seed).violation), [None, None]);
}

#[test]
fn a_withdrawn_site_denies_nothing_that_its_cluster_goes_on_to_save() {
    expect_no_violation(rescue::return_after_one_withdrawal);
    expect_no_violation(rescue::return_after_two_withdrawals);
}

#[test]
fn sites_that_return_during_a_rescue_serve_until_the_successor_does() {
    expect_no_violation(rescue::return_before_a_founding);
}

#[test]
fn sites_that_return_after_a_founding_learn_of_it_from_a_survivor_that_has_only_heard() {
    expect_no_violation(rescue::return_to_a_relay);
}

#[test]
fn sites_that_return_after_a_founding_learn_of_it_from_new_sites_at_old_addresses() {
    expect_no_violation(rescue::return_to_new_sites);
}

#[test]
fn sites_that_return_after_a_founding_at_other_addresses_are_told_of_it() {
    expect_no_violation(rescue::return_to_nobody_they_know);
}

#[test]
fn old_sites_in_reach_refuse_before_the_successor_first_serves() {
    expect_no_violation(rescue::in_reach_of_a_founding);
}

#[test]
#[should_panic(expected = "site 4 fails at Refuses")]
fn known_bug_371_sites_that_stay_cut_off_after_a_founding_refuse() {
    assert_eq!(rescue::never_return(0).violation, None);
}

#[test]
fn a_survivor_that_has_not_settled_refuses_just_what_another_has_sealed() {
    // In about one seed of three, a survivor passes the seal on before it has the version.
    for seed in 0..8 {
        assert_eq!(rescue::survivors_that_are_behind(seed).violation, None, "seed {seed}");
    }
}

#[test]
fn a_survivor_that_withholds_its_version_makes_no_other_deny_its_updates() {
    expect_no_violation(rescue::survivor_withholds_its_version);
}

#[test]
fn a_process_that_stands_in_follows_its_peers_and_serves_only_in_an_outage() {
    expect_no_violation(rescue::stand_in);
}
