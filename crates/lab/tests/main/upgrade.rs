//! From this release on, a cluster is upgraded one site at a time. The simulator checks all promises meanwhile.

use septet_lab::sim::{
    Figures, Trial,
    upgrade::{Raise, site_by_site},
};

fn upgrade(raise: Raise, seconds: u32) -> Figures {
    let outcome = site_by_site(1, raise, Trial { updates: 40, seconds, ..Trial::default() });
    let figures = outcome.figures;
    assert_eq!((outcome.violation, figures.unsaved), (None, 0), "{figures:?}");
    assert!(figures.saved > 30 * u64::from(seconds) && figures.saved_max_ms < 2_000, "{figures:?}");
    figures
}

#[test]
fn no_update_is_lost_or_late_and_no_query_is_refused() {
    assert_eq!(upgrade(Raise::InTime, 16).marked, 0);
}

#[test]
fn a_site_that_is_left_behind_stops_until_it_is_upgraded() {
    assert!(upgrade(Raise::WithoutOne, 22).marked > 0);
}

#[test]
fn no_level_is_reached_that_too_few_sites_know() {
    upgrade(Raise::TooEarly, 8);
}
