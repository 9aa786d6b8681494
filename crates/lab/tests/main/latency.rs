//! The bounds of docs/latency.md, in the simulator's virtual time.

use septet_lab::{
    hostile::Plan,
    sim::{self, Figures, Trial},
};
use septet_ledger::Delays;
use std::time::Duration;

fn apart(one_way_ms: u64) -> Delays {
    Delays::uniform(Duration::from_millis(one_way_ms))
}

fn measure(delays: Delays, attack: &str, trial: Trial) -> Figures {
    let plan: Plan = attack.parse().unwrap();
    let outcome = sim::measure(1, delays, Trial { updates: 40, seconds: 6, ..trial }, plan);
    assert_eq!(outcome.violation, None, "{attack}");
    assert_eq!((outcome.figures.unsaved, outcome.figures.marked), (0, 0), "{attack}");
    outcome.figures
}

#[test]
fn leaders_that_revoke_their_blocks_delay_nothing() {
    let [clean, attacked] = ["", "6=revoke 7=revoke"]
        .map(|attack| measure(apart(25), attack, Trial::default()).saved_max_ms);
    assert!(attacked <= clean + 10, "{attacked} ms against {clean}");
}
