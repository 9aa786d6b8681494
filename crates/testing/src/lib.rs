//! What the tests of several crates share. Nothing here is part of the `septet` command.

mod logs;
mod network;
mod seeds;

pub use logs::keep_logs;
pub use network::is_in_own_network;
pub use seeds::{dice, new_seeds};

/// Returns `is_there`: whether the machine has `what` a test needs to set its scene.
///
/// # Panics
/// If it has not and `CI` is `true`. There, a test that has checked nothing must not pass.
#[track_caller]
#[must_use]
pub fn needs(what: &str, is_there: bool) -> bool {
    if !is_there {
        let is_ci = std::env::var_os("CI").is_some_and(|it| it == "true");
        assert!(!is_ci, "this test cannot set its scene without {what}");
        eprintln!("not tested: this needs {what}");
    }
    is_there
}

#[cfg(test)]
mod tests {
    use std::{env, process::Command};

    #[test]
    fn a_scene_that_cannot_be_set_fails_only_in_ci() {
        const INSIDE: &str = "SEPTET_TEST_LACKS";
        if env::var_os(INSIDE).is_some() {
            return assert!(super::needs("air", true) && !super::needs("a unicorn", false));
        }
        for (ci, passes) in [("true", false), ("", true)] {
            let mut again = Command::new(env::current_exe().unwrap());
            again.args(["--nocapture", "a_scene_that"]).env(INSIDE, "1").env("CI", ci);
            let output = again.output().unwrap();
            assert_eq!(output.status.success(), passes, "{output:?}");
            assert!(String::from_utf8_lossy(&output.stderr).contains("a unicorn"), "{output:?}");
        }
    }
}
