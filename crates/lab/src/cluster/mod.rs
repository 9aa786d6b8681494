//! A cluster of real processes, for a test or a benchmark.
//!
//! It lives in a temporary folder, on ports of its own, and is gone when it is dropped. The
//! methods here panic where a test should fail, and a panic prints the end of each site's log.
//!
//! ```no_run
//! use septet_lab::{Rtype, cluster::{Cluster, wait_until}, zone::Zone};
//!
//! let cluster = Cluster::builder().zone(&Zone::new(100)).no_restart().start();
//! cluster.kill(7);
//! cluster.save("r1", "update add new.quill. 3600 NS ns.example.");
//! cluster.start(7);
//! wait_until("site 7 has caught up", || {
//!     cluster.ask(7, "new.quill.", Rtype::NS).is_ok_and(|r| r.records(Rtype::NS).count() == 1)
//! });
//! ```

mod builder;
mod elsewhere;
mod guard;
mod kept;
mod ports;
mod process;
mod up;

pub use builder::{Builder, executable};
pub use guard::Guard;
pub(crate) use kept::Kept;
pub use ports::Ports;
pub use process::Process;

use crate::dns::{self, Reply};
use anyhow::{Context, Result};
use domain::base::iana::Rtype;
use nix::sys::signal::Signal;
use septet_ledger::{Genesis, Site, Status};
use septet_warden::{Folder, witness::WitnessFile};
use std::{
    ffi::OsString,
    fs::{self, File},
    io::{Seek, Write},
    net::{Ipv4Addr, SocketAddr},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    process::{Command, ExitStatus, Output},
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;
use up::Up;

/// How long anything may take, on two busy cores, before we call it stuck.
pub const PATIENCE: Duration = Duration::from_secs(180);
const LOG_TAIL_LINES: usize = 25;

/// Tries `attempt` until it gives something, or `patience` has passed.
pub fn poll<T>(patience: Duration, mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    let deadline = Instant::now() + patience;
    loop {
        match attempt() {
            None if Instant::now() < deadline => thread::sleep(Duration::from_millis(20)),
            outcome => return outcome,
        }
    }
}

/// Waits for `condition`, and panics with `what` after [`PATIENCE`].
#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let held = poll(PATIENCE, || condition().then_some(()));
    assert!(held.is_some(), "waited {PATIENCE:?} in vain until {what}");
}

/// Kills all that this process has started, and removes `dir`: for an exit that drops nothing.
pub(crate) fn abandon(dir: &Path) {
    let family = Process::find(std::process::id()).map(Process::family).unwrap_or_default();
    kept::kill(family.get(1..).unwrap_or_default());
    let _ = fs::remove_dir_all(dir);
}

/// All that it takes to run `up`, the first time or again.
struct Launch {
    program: PathBuf,
    args: Vec<OsString>,
    patience: Option<Duration>,
    verbose: bool,
    /// Site i serves DNS on this port + i.
    port: u16,
    _ports: Ports,
    dir: TempDir,
}

impl Launch {
    fn run(&self, adjust: impl FnOnce(&mut Command)) -> Result<Up> {
        let mut command = Command::new(&self.program);
        command.arg("up").args(&self.args);
        adjust(&mut command);
        if !self.verbose {
            let log = self.dir.path().join("up.log");
            command.stderr(File::options().create(true).append(true).open(log)?);
        }
        Up::start(command, self.patience)
            .inspect_err(|_| drop(septet_testing::keep_logs(self.dir.path())))
            .map_err(|e| anyhow::anyhow!("{e:#}\n{}", self.log_tails()))
    }

    fn log_tails(&self) -> String {
        let logs = (1..=10).map(|site| format!("site-{site}/site.log")).chain(["up.log".into()]);
        let tail = |log: String| {
            let bytes = fs::read(self.dir.path().join(&log)).ok()?;
            let text = String::from_utf8_lossy(&bytes);
            let lines: Vec<_> = text.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n");
            Some(format!("---- the end of {log}\n{tail}\n"))
        };
        logs.filter_map(tail).collect()
    }
}

/// A running cluster. Threads may share it.
pub struct Cluster {
    // Dropped in this order: the processes end before their ports and folder are given up.
    up: Option<Up>,
    launch: Launch,
    description: OnceLock<septet_client::Cluster>,
    is_elsewhere: bool,
}

impl Cluster {
    /// The way to start one.
    pub fn builder() -> Builder {
        Builder::new()
    }

    fn launch(launch: Launch) -> Result<Self> {
        let up = Some(launch.run(|_| {})?);
        Ok(Self { up, launch, description: OnceLock::new(), is_elsewhere: false })
    }

    /// Its folder. A test may keep files of its own there.
    pub fn dir(&self) -> &Path {
        self.launch.dir.path()
    }

    /// The path of `cluster.json`.
    pub fn file(&self) -> PathBuf {
        self.dir().join("cluster.json")
    }

    /// What `cluster.json` says. That file is written once there is a zone key.
    pub fn description(&self) -> &septet_client::Cluster {
        self.description.get_or_init(|| {
            wait_until("there is a zone key", || self.file().exists());
            septet_client::Cluster::load(self.file()).unwrap_or_else(|error| panic!("{error}"))
        })
    }

    /// The numbers of its sites.
    pub fn sites(&self) -> RangeInclusive<Site> {
        1..=self.description().replicas.len() as Site
    }

    /// The folder of one site.
    pub fn site_dir(&self, site: Site) -> PathBuf {
        self.dir().join(format!("site-{site}"))
    }

    /// All that a site has logged.
    pub fn log(&self, site: Site) -> String {
        let bytes = fs::read(self.site_dir(site).join("site.log")).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into()
    }

    /// The end of every log.
    pub fn log_tails(&self) -> String {
        self.launch.log_tails()
    }

    /// Where a site takes queries and updates.
    pub fn dns_address(&self, site: Site) -> SocketAddr {
        if self.is_elsewhere {
            return self.description().replicas[usize::from(site) - 1].dns_address();
        }
        (Ipv4Addr::LOCALHOST, self.launch.port + u16::from(site)).into()
    }

    /// The private key file of a registrar, such as `r1`.
    pub fn key_file(&self, registrar: &str) -> PathBuf {
        let entry = self.description().registrars.iter().find(|entry| entry.name == registrar);
        let file = entry.and_then(|entry| entry.sig0_private_key_file.as_ref());
        self.dir().join(file.unwrap_or_else(|| panic!("there is no key for {registrar}")))
    }

    /// The process that answers a site's queries, if one is running.
    pub fn replica(&self, site: Site) -> Option<Process> {
        Self::process_in(self.site_dir(site).join("replica.pid"))
    }

    /// The process that is to replace it, during a recovery.
    pub fn candidate(&self, site: Site) -> Option<Process> {
        Self::process_in(self.site_dir(site).join("candidate.pid"))
    }

    /// The process that answers a mirror's queries, if one is running.
    pub fn mirror(&self, entry: &septet_client::MirrorEntry) -> Option<Process> {
        Self::process_in(self.dir().join(entry.pid_file.as_ref()?))
    }

    fn process_in(pid_file: PathBuf) -> Option<Process> {
        let pid = fs::read_to_string(pid_file).ok()?;
        Process::find(pid.trim().parse().ok()?).filter(|process| process.is_alive())
    }

    /// `up`, the wardens and the replicas.
    pub fn processes(&self) -> Vec<Process> {
        self.up.iter().flat_map(|up| up.process().family()).collect()
    }

    fn signal(&self, site: Site, signal: Signal) -> Process {
        let signalled = || self.replica(site).filter(|replica| replica.signal(signal).is_ok());
        poll(PATIENCE, signalled).unwrap_or_else(|| panic!("site {site} runs no replica"))
    }

    /// Ends a replica with SIGKILL. Its warden starts it again, unless [`Builder::no_restart`].
    pub fn kill(&self, site: Site) {
        let replica = self.signal(site, Signal::SIGKILL);
        wait_until("the killed replica has ended", || !replica.is_alive());
    }

    /// Freezes a replica with SIGSTOP.
    pub fn pause(&self, site: Site) {
        let replica = self.signal(site, Signal::SIGSTOP);
        wait_until("the replica has paused", || replica.is_paused());
    }

    /// Wakes a paused replica.
    pub fn resume(&self, site: Site) {
        self.signal(site, Signal::SIGCONT);
    }

    /// Runs `septet site stop`.
    pub fn stop(&self, site: Site) {
        self.run_site_command("stop", site);
    }

    /// Runs `septet site start`. The replica may still be catching up when this returns.
    pub fn start(&self, site: Site) {
        self.run_site_command("start", site);
    }

    /// Runs `septet site recover`, which returns when a new incarnation has taken over.
    pub fn recover(&self, site: Site) {
        self.run_site_command("recover", site);
    }

    /// Leaves a site that is stopped as if it had run without a witness until now, and so goes on from
    /// any disk. `septet up` gives a witness to such a site in the same way.
    pub fn lose_witness(&self, site: Site) {
        self.replace_witness(site, |(file, folder)| file.adopt(&folder).expect("it takes writes"));
    }

    /// Gives a site that is stopped a new, empty volume for its witness.
    pub fn empty_witness(&self, site: Site) {
        self.replace_witness(site, drop);
    }

    /// Ends the site's warden, deletes its witness, lets `fill` make another, and waits for the next warden.
    fn replace_witness(&self, site: Site, fill: impl FnOnce((WitnessFile, Folder))) {
        let is_warden = |process: &Process| {
            let words = fs::read_to_string(format!("/proc/{}/cmdline", process.pid()));
            words.is_ok_and(|it| it.contains("\0run\0") && it.contains(&format!("/site-{site}\0")))
        };
        let warden = self.processes().into_iter().find(is_warden).expect("the site has a warden");
        warden.signal(Signal::SIGSTOP).expect("the warden runs");
        wait_until("the warden has paused", || warden.is_paused());
        let files = fs::read_dir(self.dir().join("witnesses")).expect("`up` has made that folder");
        for file in files.flatten() {
            if file.file_name().to_string_lossy().starts_with(&format!("site-{site}-")) {
                // A draft may be renamed just now.
                let _ = [file.path(), file.path().with_extension("")].map(fs::remove_file);
            }
        }
        fill(self.witness(site).expect("the site has a witness"));
        warden.signal(Signal::SIGKILL).expect("the warden runs");
        wait_until("another warden runs", || {
            let output = self.site_command("stop", site).output().expect("septet runs");
            String::from_utf8_lossy(&output.stdout).contains("replica")
        });
    }

    fn witness(&self, site: Site) -> Option<(WitnessFile, Folder)> {
        let folder = Folder::open(self.site_dir(site)).ok()?;
        let config = septet_warden::Config::load_or_last_good(&folder).ok()?;
        let file = WitnessFile::of(&folder, &config, &folder.cluster().ok()?).ok()??;
        Some((file.in_this_process(), folder))
    }

    /// Waits until the witness of each of `sites` says that its disk is confirmed, which it does a
    /// moment after the site's first lease.
    pub fn wait_until_witnesses_vouch(&self, sites: impl IntoIterator<Item = Site>) {
        let disk = |site| {
            let (file, folder) = self.witness(site)?;
            Some(file.recall().watermark(folder.incarnation().ok()?)?.disk)
        };
        for site in sites {
            wait_until("its witness vouches for its disk", || {
                disk(site) == Some(septet_ledger::DiskState::Confirmed)
            });
        }
    }

    /// `septet site VERB SITE` for this cluster, not yet run.
    pub fn site_command(&self, verb: &str, site: Site) -> Command {
        let mut command = self.septet();
        command.args(["site", verb, &site.to_string(), "--dir"]).arg(self.dir());
        command
    }

    fn run_site_command(&self, verb: &str, site: Site) {
        let output = self.site_command(verb, site).output().expect("septet runs");
        assert!(output.status.success(), "`septet site {verb} {site}` failed: {output:?}");
    }

    /// Ends every process with SIGKILL.
    pub fn kill_all(&mut self) {
        self.up = None;
    }

    /// Sends SIGTERM to `up`, waits until every process has ended, and returns how `up` did.
    pub fn terminate(&mut self) -> ExitStatus {
        self.up.take().expect("the cluster is running").terminate()
    }

    /// Runs `up` again on the same folder, after [`Cluster::kill_all`] or [`Cluster::terminate`].
    pub fn up_again(&mut self) {
        self.up_again_with(|_| {});
    }

    /// As [`Cluster::up_again`], with more arguments or variables for this one run.
    pub fn up_again_with(&mut self, adjust: impl FnOnce(&mut Command)) {
        assert!(self.up.is_none(), "the cluster is still running");
        self.up = Some(self.launch.run(adjust).unwrap_or_else(|error| panic!("{error:#}")));
    }

    /// The DNSKEY record of the zone key with which it was founded. That must not have been rolled.
    pub fn first_dnskey(&self) -> Result<String> {
        let founded = septet_ledger::Cluster::new(self.genesis())?;
        if founded.genesis.algorithm.is_none() {
            return Ok(self.description().dnskey.clone());
        }
        let keys = septet_client::operators::zone_keys(self.description(), &founded);
        Ok(keys.context("no site shows its keys")?.signing[0].public.dnskey_text(&founded.origin))
    }

    /// What the cluster was founded on.
    pub fn genesis(&self) -> Genesis {
        let text = fs::read(self.dir().join("genesis.json")).expect("`up` has written a genesis");
        serde_json::from_slice(&text).expect("`up` writes a well-formed genesis")
    }

    /// The `septet` command, with no arguments yet.
    pub fn septet(&self) -> Command {
        let mut command = Command::new(self.launch.program.with_file_name("septet"));
        command.env("STATE_DIRECTORY", self.dir().join("client-state"));
        command
    }

    /// Asks one site once, with DO. An error if no reply comes within a second.
    pub fn ask(&self, site: Site, name: &str, rtype: Rtype) -> Result<Reply> {
        dns::ask(self.dns_address(site), name, rtype, Duration::from_secs(1))
    }

    /// Asks one site until it replies. For a few seconds it also asks again after SERVFAIL, as a
    /// resolver would: on busy cores a sound site can be without its lease for a moment.
    pub fn query(&self, site: Site, name: &str, rtype: Rtype) -> Reply {
        let answer = || {
            Some(self.first_reply(site, name, rtype))
                .filter(|it| it.rcode != crate::Rcode::SERVFAIL)
        };
        poll(Duration::from_secs(5), answer).unwrap_or_else(|| self.first_reply(site, name, rtype))
    }

    /// Asks one site until it replies, if only with a refusal.
    pub fn first_reply(&self, site: Site, name: &str, rtype: Rtype) -> Reply {
        let reply = poll(PATIENCE, || self.ask(site, name, rtype).ok());
        reply.map_or_else(|| self.ask(site, name, rtype), Ok).unwrap_or_else(|e| panic!("{e:#}"))
    }

    /// The serial that a site serves now.
    pub fn serial(&self, site: Site) -> Option<u32> {
        self.ask(site, &self.description().origin.to_string(), Rtype::SOA).ok()?.serial()
    }

    /// What each site says of itself, site 1 first.
    pub fn status(&self) -> Vec<Option<Status>> {
        septet_client::status(self.description())
    }

    /// Runs `septet update` on the lines of one update. Its exit code is 0 for saved, 1 for
    /// refused and 2 for unknown.
    pub fn update(&self, registrar: &str, lines: &str) -> Output {
        let run = || -> Result<Output> {
            let mut script = tempfile::tempfile_in(self.dir())?;
            writeln!(script, "{}\nsend", lines.trim_end().trim_end_matches("\nsend"))?;
            script.rewind()?;
            let mut command = self.septet();
            command.args(["update", "--cluster"]).arg(self.file());
            command.arg("--key").arg(self.key_file(registrar));
            command.stdin(script).output().context("running `septet update`")
        };
        run().unwrap_or_else(|error| panic!("{error:#}"))
    }

    /// As [`Cluster::update`], and panics unless the update is saved.
    #[track_caller]
    pub fn save(&self, registrar: &str, lines: &str) {
        let output = self.update(registrar, lines);
        assert!(output.status.success(), "this was not saved:\n{lines}\n{output:?}");
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("{}", self.log_tails());
            septet_testing::keep_logs(self.dir());
        }
    }
}
