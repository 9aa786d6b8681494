//! Names each stage's thread, so that `top -H` shows where a site's cores go.

use std::ffi::CString;

/// To be called on a task's own thread, with the task's label.
pub(super) fn enter(label: &str) {
    let label = label.trim_end_matches("_work");
    if let Ok(stage) = CString::new(label.rsplit('_').next().unwrap_or(label)) {
        let _best_effort = nix::sys::prctl::set_name(&stage);
    }
}
