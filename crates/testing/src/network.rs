//! Namespaces for tests that change the network or the mounts.

use std::{env, process::Command, thread};

/// For a test that needs port 53, addresses or mounts. True in namespaces of its own, with only loopback.
/// Elsewhere it runs the calling test again in such, and is false once that has passed.
pub fn is_in_own_network() -> bool {
    const INSIDE: &str = "SEPTET_TEST_IN_NAMESPACE";
    if env::var_os(INSIDE).is_some() {
        let up = Command::new("ip").args(["link", "set", "lo", "up"]).status();
        assert!(up.expect("cannot run ip").success());
        return true;
    }
    let (mut again, test) = (Command::new("unshare"), env::current_exe().expect("the test's path"));
    again.args(["--map-root-user", "--net", "--mount"]).arg(test).env(INSIDE, "1");
    again.args(["--exact", thread::current().name().expect("a test")]);
    let inner = again.output().expect("cannot run unshare");
    let text = String::from_utf8_lossy(&[inner.stdout, inner.stderr].concat()).into_owned();
    assert!(inner.status.success() && text.contains("1 passed"), "{text}");
    false
}
