//! Runs the real executable in a folder and on ports that no other test uses.

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;
use std::{
    fs::{self, File},
    io::Write,
    net::TcpListener,
    path::{Path, PathBuf},
    process::{self, Child, Command, ExitStatus, Stdio},
    sync::atomic::{AtomicU32, Ordering},
    thread,
    time::{Duration, Instant},
};
use tempfile::{NamedTempFile, TempDir};
use tokio::net::TcpSocket;

const PATIENCE: Duration = Duration::from_secs(120);

#[track_caller]
pub fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// A hundred free ports, below those that the kernel hands out. Holding the first claims them.
pub struct Ports {
    pub base: u16,
    _claim: TcpListener,
}

impl Ports {
    pub fn claim() -> Self {
        static TRIES: AtomicU32 = AtomicU32::new(0);
        wait_for("free ports", || {
            let block = (process::id() + TRIES.fetch_add(1, Ordering::Relaxed)) % 40;
            let base = 6_000 + 100 * block as u16;
            let _claim = TcpListener::bind(("127.0.0.1", base)).ok()?;
            (base + 1..base + 100).all(is_free).then_some(Self { base, _claim })
        })
    }
}

/// The probe does not listen: a child that another thread is starting holds a copy of it for a
/// moment, and would keep the port taken.
fn is_free(port: u16) -> bool {
    let probe = TcpSocket::new_v4().unwrap();
    probe.set_reuseaddr(true).and_then(|()| probe.bind(([127, 0, 0, 1], port).into())).is_ok()
}

/// A folder in which commands run.
pub struct Machine(TempDir, Option<(&'static str, &'static str)>);

/// What a command that has ended left behind.
#[derive(Debug)]
pub struct Output {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Machine {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap(), None)
    }

    /// One whose commands have this in their environment.
    pub fn with_env(name: &'static str, value: &'static str) -> Self {
        Self(tempfile::tempdir().unwrap(), Some((name, value)))
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn json(&self, name: &str) -> Value {
        serde_json::from_str(&self.read(name)).unwrap()
    }

    pub fn pid_in(&self, name: &str) -> Option<i32> {
        Some(fs::read_to_string(self.path(name)).ok()?.trim().parse().unwrap())
    }

    /// Starts `septet` with the words of `line`. It cannot outlive the test's thread.
    pub fn spawn(&self, line: &str) -> Running {
        self.spawn_under("", line)
    }

    /// As [`Self::spawn`], by way of `wrappers`: programs that each execute the next.
    pub fn spawn_under(&self, wrappers: &str, line: &str) -> Running {
        let words = wrappers.split_whitespace().chain([env!("CARGO_BIN_EXE_septet")]);
        self.spawn_program(words.chain(line.split_whitespace()))
    }

    /// As [`Self::spawn`], for any program: the first of `words`.
    pub fn spawn_program<'a>(&self, mut words: impl Iterator<Item = &'a str>) -> Running {
        let [stdout, stderr] = [(); 2].map(|()| NamedTempFile::new().unwrap());
        let append = |file: &NamedTempFile| File::options().append(true).open(file).unwrap();
        let child = septet_warden::tether::command(Path::new(words.next().unwrap()))
            .args(words)
            .env("STATE_DIRECTORY", self.path("state"))
            .envs(self.1)
            .current_dir(&self.0)
            .stdin(Stdio::piped())
            .stdout(append(&stdout))
            .stderr(append(&stderr))
            .spawn();
        Running { child: child.unwrap(), stdout, stderr }
    }

    pub fn run(&self, line: &str, input: &str) -> Output {
        let mut running = self.spawn(line);
        let _ = running.child.stdin.take().unwrap().write_all(input.as_bytes());
        let code = running.wait().code();
        Output { code, stdout: running.stdout(), stderr: running.stderr() }
    }

    /// Runs a command that must succeed, and returns what it printed.
    #[track_caller]
    pub fn succeed(&self, line: &str) -> String {
        let output = self.run(line, "");
        assert_eq!(output.code, Some(0), "{line}: {output:?}");
        output.stdout
    }

    /// Runs a command that must fail, with `complaint` in its error.
    #[track_caller]
    pub fn fail(&self, line: &str, complaint: &str) {
        let output = self.run(line, "");
        assert!(output.code == Some(1) && output.stderr.contains(complaint), "{line}: {output:?}");
    }

    /// As [`shell`], in this folder.
    #[track_caller]
    pub fn shell(&self, script: &str) -> String {
        shell(&format!("cd {}\n{script}", self.0.path().display()))
    }

    /// Runs `septet up`, and waits until it is ready.
    pub fn up(&self, options: &str) -> Running {
        let mut up = self.spawn(&format!("up {options}"));
        wait_for("`ready`", || {
            assert!(up.child.try_wait().unwrap().is_none(), "`up` has ended");
            up.stdout().starts_with("ready").then_some(())
        });
        up
    }

    /// Sends `script` as `registrar` of the cluster that `up` runs in `dir`.
    pub fn update(&self, dir: &str, registrar: &str, options: &str, script: &str) -> Output {
        let cluster = self.json(&format!("{dir}/cluster.json"));
        let mut entries = cluster["registrars"].as_array().unwrap().iter();
        let entry = entries.find(|entry| entry["name"] == registrar).unwrap();
        let key = entry["sig0_private_key_file"].as_str().unwrap();
        self.run(
            &format!("update --cluster {dir}/cluster.json --key {dir}/{key} {options}"),
            script,
        )
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if thread::panicking() {
            septet_testing::keep_logs(self.0.path());
        }
    }
}

/// A command in the background. Dropping it kills it, and waits for all that it started.
pub struct Running {
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Running {
    pub fn pid(&self) -> i32 {
        self.child.id().cast_signed()
    }

    pub fn stdout(&self) -> String {
        fs::read_to_string(&self.stdout).unwrap()
    }

    pub fn stderr(&self) -> String {
        fs::read_to_string(&self.stderr).unwrap()
    }

    pub fn wait(&mut self) -> ExitStatus {
        wait_for("a command to end", || self.child.try_wait().unwrap())
    }

    pub fn stop(&mut self, with: Signal) -> ExitStatus {
        signal(self.pid(), with);
        self.wait()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let is_running = matches!(self.child.try_wait(), Ok(None));
        let family = if is_running { descendants(self.pid()) } else { Vec::new() };
        let _ = self.child.kill().and_then(|()| self.child.wait());
        if thread::panicking() {
            eprintln!("a command had printed:\n{}{}", self.stderr(), self.stdout());
        } else {
            wait_until_dead(&family);
        }
    }
}

pub fn signal(pid: i32, signal: Signal) {
    kill(Pid::from_raw(pid), signal).unwrap();
}

pub fn stop_all_threads(pid: i32) {
    signal(pid, Signal::SIGSTOP);
    let is_stopped = |task: std::io::Result<fs::DirEntry>| {
        fs::read_to_string(task.unwrap().path().join("status"))
            .is_ok_and(|it| it.contains("T (stopped)"))
    };
    let tasks = || fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    wait_for("it to stop", || tasks().all(is_stopped).then_some(()));
}

/// The parent of a process that has not ended.
pub fn parent(pid: i32) -> Option<i32> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
    let (state, parent) = (fields.next()?, fields.next()?);
    (state != "Z").then(|| parent.parse().unwrap())
}

pub fn descendants(root: i32) -> Vec<i32> {
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let children: Vec<i32> = pids.filter(|pid| parent(*pid) == Some(root)).collect();
    children.iter().flat_map(|child| descendants(*child)).chain(children.clone()).collect()
}

pub fn wait_until_dead(pids: &[i32]) {
    wait_for("processes to end", || pids.iter().all(|pid| parent(*pid).is_none()).then_some(()));
}

/// What stock `dig` prints for the words of `question`.
pub fn dig(host: &str, port: u16, question: &str) -> String {
    let mut dig = Command::new("dig");
    dig.args([&format!("@{host}"), "-p", &port.to_string(), "+norec", "+tries=1", "+time=2"]);
    let output = dig.args(question.split_whitespace()).output().expect("dig: ./test installs it");
    String::from_utf8(output.stdout).unwrap()
}

pub fn wait_for_answer(host: &str, port: u16, question: &str, expected: &str) {
    let what = format!("{expected} from {host} port {port}");
    wait_for(&what, || dig(host, port, question).contains(expected).then_some(()));
}

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Runs a script that must succeed, and returns what it printed.
#[track_caller]
pub fn shell(script: &str) -> String {
    let output = Command::new("bash").args(["-ec", script]).output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|t| String::from_utf8_lossy(t));
    assert!(output.status.success(), "{script}\n{stdout}{stderr}");
    stdout.into()
}
