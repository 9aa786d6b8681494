//! Names each stage's thread, so that `top -H` shows where a site's cores go, and lets the urgent ones go first.

use std::ffi::CString;

/// The stages for which votes, leases or pledges wait, and which do little each time.
const URGENT: [&str; 3] = ["fresh", "offers", "outage"];

/// To be called on a task's own thread, with the task's label.
pub(super) fn enter(label: &str) {
    let label = label.trim_end_matches("_work");
    let stage = label.rsplit('_').next().unwrap_or(label);
    septet_server::set_thread_urgent(URGENT.contains(&stage));
    if let Ok(stage) = CString::new(stage) {
        let _best_effort = nix::sys::prctl::set_name(&stage);
    }
}
