//! A panic on any thread ends the whole process, with a line that a warden will show.

use nix::sys::{
    resource::{Resource, setrlimit},
    signal::Signal,
};
use std::{
    env,
    os::unix::process::ExitStatusExt,
    process::{Command, ExitCode},
    thread,
};

const IS_VICTIM: &str = "SEPTET_TEST_VICTIM";

#[test]
fn a_panic_on_another_thread_aborts_the_process() {
    if env::var_os(IS_VICTIM).is_some() {
        setrlimit(Resource::RLIMIT_CORE, 0, 0).unwrap();
        septet::process::main(|| {
            let _survived = thread::spawn(|| panic!("on purpose")).join();
            Ok(ExitCode::SUCCESS)
        });
        return;
    }
    let mut victim = Command::new(env::current_exe().unwrap());
    victim.args(["--exact", "panic::a_panic_on_another_thread_aborts_the_process"]);
    let ended = victim.env(IS_VICTIM, "1").output().unwrap();
    assert_eq!(ended.status.signal(), Some(Signal::SIGABRT as i32), "{ended:?}");
    let stderr = String::from_utf8(ended.stderr).unwrap();
    let last_line = stderr.lines().last().unwrap();
    assert!(last_line.starts_with("error: ") && last_line.contains("on purpose"), "{stderr}");
}
