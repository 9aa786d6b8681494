//! A panic on any thread ends the whole process, with a line that a warden will show.

use crate::harness::{Machine, wait_for};
use nix::sys::signal::Signal;
use std::{
    env, fs,
    os::unix::process::ExitStatusExt,
    process::{Command, ExitCode},
    thread,
};

const IS_VICTIM: &str = "SEPTET_TEST_VICTIM";

#[test]
fn a_panic_on_another_thread_aborts_the_process() {
    if env::var_os(IS_VICTIM).is_some() {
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

#[test]
fn no_process_leaves_its_memory_in_a_core_dump() {
    let machine = Machine::new();
    let waiting = machine.spawn("history quill. --cluster /dev/stdin");
    let read = |name| fs::read_to_string(format!("/proc/{}/{name}", waiting.pid())).unwrap();
    wait_for("an empty filter", || (read("coredump_filter").trim() == "00000000").then_some(()));
    let limits = read("limits");
    let line = limits.lines().find(|line| line.starts_with("Max core file size")).unwrap();
    assert_eq!(Vec::from_iter(line.split_whitespace().skip(4)), ["0", "0", "bytes"]);
}
