//! The machines of a cluster and of its successors: their power, their disks and their commands.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use super::network;
use crate::cluster::Cluster;
use crate::faults::machines::{end, mount_disk};
use crate::faults::sites::succeed;
use crate::history::{FOUNDING, unix_us};

/// Among the wardens, that of a site's mirror has the site's number and this.
const MIRROR: u8 = 50;

/// Dropping this ends all their processes.
pub struct Fleet {
    /// On a tmpfs, so that no other work on the machine holds up a flush.
    pub dir: PathBuf,
    /// On another file system, which outlasts the run. It has the logs and the witnesses.
    outside: PathBuf,
    /// What the next warden or command is started from.
    pub septet: PathBuf,
    refresh: String,
    /// Every site then has `never_paused = false`.
    may_be_paused: bool,
    wardens: BTreeMap<u8, Child>,
}

impl Fleet {
    /// Takes over a cluster that has been founded and stopped.
    pub fn new(dir: &Path, septet: &Path, refresh: &str, may_be_paused: bool) -> Result<Self> {
        let dir = dir.canonicalize()?;
        let founded = dir.with_extension("founded");
        fs::rename(&dir, &founded)?;
        fs::create_dir(&dir)?;
        mount_disk(&dir, "size=16g")?;
        succeed(Command::new("cp").arg("-aT").arg(&founded).arg(&dir))?;
        fs::remove_dir_all(founded)?;
        fs::copy(dir.join("cluster.json"), dir.join("cluster-0.json"))?;
        fs::copy(dir.join("genesis.json"), dir.join("genesis-0.json"))?;
        let outside = dir.parent().context("the cluster's folder has no parent")?.into();
        let (septet, refresh) = (septet.canonicalize()?, refresh.into());
        Ok(Self { dir, outside, septet, refresh, may_be_paused, wardens: BTreeMap::new() })
    }

    fn folder(&self, site: u8) -> PathBuf {
        self.dir.join(format!("site-{site}"))
    }

    fn log(&self, name: &str) -> Result<File> {
        Ok(File::options().create(true).append(true).open(self.outside.join(name))?)
    }

    /// A shell's line at a site's machine, or with site 0 at an operator's. `$DIR` is the site's
    /// folder and `$N` its number in its own cluster, as in the runbooks.
    fn command(&self, site: u8, line: &str) -> Command {
        let mut shell = Command::new("sh");
        shell.args(["-c", line]).current_dir(&self.dir).stdin(Stdio::null());
        shell.env("SEPTET", &self.septet).env("SEPTET_ALLOW_TMPFS", "1");
        shell.env("DIR", self.folder(site)).env("N", (site % FOUNDING).to_string());
        shell.env("STATE_DIRECTORY", &self.dir);
        network::place(&mut shell, site);
        shell
    }

    /// Runs `septet` with these arguments, and adds what it says to `commands.log`.
    pub fn run(&self, site: u8, arguments: &str) -> Result<()> {
        let output = self
            .command(site, &format!("exec 2>&1 timeout 90 \"$SEPTET\" {arguments}"))
            .output()?;
        let said = String::from_utf8_lossy(&output.stdout);
        let entry = format!("{} at {site}: septet {arguments}\n{said}\n", unix_us() / 1000);
        self.log("commands.log")?.write_all(entry.as_bytes())?;
        ensure!(
            output.status.success(),
            "at site {site}, `septet {arguments}` said: {}",
            said.trim()
        );
        Ok(())
    }

    /// Runs `septet`, and kills it so long after it has printed the `cue`. False if it had ended by then.
    pub fn interrupt(&self, arguments: &str, cue: &str, after: Duration) -> Result<bool> {
        let mut command = self.command(0, &format!("exec 2>&1 \"$SEPTET\" {arguments}"));
        let mut child = command.stdout(Stdio::piped()).spawn()?;
        let mut lines = BufReader::new(child.stdout.take().context("no pipe")?).lines();
        let is_cued = lines.any(|line| line.is_ok_and(|it| it.contains(cue)));
        sleep(after);
        let is_running = child.try_wait()?.is_none();
        end(vec![child]);
        Ok(is_cued && is_running)
    }

    /// Whether the cluster of this site saves an update within so many seconds.
    pub fn saves(&self, site: u8, seconds: u32) -> bool {
        let (founding, name) = (site / FOUNDING, unix_us());
        let update = format!(
            "update --cluster cluster-{founding}.json --key registrars/Kr5.*.private \
             --timeout {seconds}s <<END\nupdate add probe{name}.quill. 60 NS ns.example.\nsend\nEND"
        );
        self.run(0, &update).is_ok()
    }

    /// What `septet status` says of this founding's cluster, whether or not it is content.
    pub fn status(&self, founding: u8) -> serde_json::Value {
        let _ =
            self.run(0, &format!("status --json --cluster cluster-{founding}.json >status.json"));
        let printed = fs::read(self.dir.join("status.json")).unwrap_or_default();
        serde_json::from_slice(&printed).unwrap_or_default()
    }

    /// Gives a setting in a site's `site.toml` this value, or its default.
    pub fn set(&self, site: u8, name: &str, value: Option<&str>) -> Result<()> {
        let (file, start) = (self.folder(site).join("site.toml"), format!("{name} = "));
        let (old, new) = (fs::read_to_string(&file)?, value.map(|it| format!("{start}{it}\n")));
        let kept = old.split_inclusive('\n').filter(|line| !line.starts_with(&start));
        Ok(fs::write(file, String::from_iter(new.as_deref().into_iter().chain(kept)))?)
    }

    pub fn set_witness(&self, site: u8, has_one: bool) -> Result<()> {
        let place = self.outside.join(format!("witnesses/site-{site}"));
        fs::create_dir_all(&place)?;
        // A site that has voted needs the record that its witness under `up` has of that.
        for file in fs::read_dir(self.dir.join("witnesses")).into_iter().flatten() {
            let file = file?;
            if file.file_name().to_string_lossy().starts_with(&format!("site-{site}-")) {
                fs::copy(file.path(), place.join(file.file_name()))?;
            }
        }
        self.set(site, "witness", has_one.then_some(&format!("{place:?}")))
    }

    pub fn switch_on(&mut self, sites: &[u8]) -> Result<()> {
        let line = format!("exec \"$SEPTET\" site run --dir \"$DIR\" --refresh {}", self.refresh);
        sites.iter().try_for_each(|&site| {
            self.set(site, "never_paused", self.may_be_paused.then_some("false"))?;
            self.start(site, self.command(site, &line))
        })
    }

    /// Starts those of `sites`. A mirror is a machine of its own, so it stays on whatever happens to its site.
    pub fn restart_mirrors(&mut self, sites: &[u8]) -> Result<()> {
        self.switch_off(&Vec::from_iter(sites.iter().map(|site| MIRROR + site)));
        let mut mirrors = Cluster::read(&self.dir.join("cluster.json"))?.mirrors;
        ensure!(mirrors.len() <= super::SITES.len(), "a scene takes one mirror for each site");
        mirrors.retain(|it| sites.contains(&it.id));
        let line =
            format!("exec \"$SEPTET\" mirror run --dir mirror-$N-1 --refresh {}", self.refresh);
        mirrors.iter().try_for_each(|it| self.start(MIRROR + it.id, self.command(it.id, &line)))
    }

    fn start(&mut self, number: u8, mut warden: Command) -> Result<()> {
        let log = self.log(&format!("site-{number}.log"))?;
        warden.env("SEPTET_PARENT", std::process::id().to_string()).process_group(0);
        self.wardens.insert(number, warden.stdout(log.try_clone()?).stderr(log).spawn()?);
        Ok(())
    }

    pub fn switch_off(&mut self, sites: &[u8]) {
        self.signal(sites, Signal::SIGKILL);
        let groups: Vec<_> = sites.iter().filter_map(|&site| self.group(site)).collect();
        end(sites.iter().filter_map(|site| self.wardens.remove(site)).collect());
        // A replica holds its locks until it has ended. One that nobody reaps stays in its group.
        let deadline = Instant::now() + Duration::from_millis(300);
        while groups.iter().any(|&it| killpg(it, None).is_ok()) && Instant::now() < deadline {
            sleep(Duration::from_millis(5));
        }
    }

    fn group(&self, site: u8) -> Option<Pid> {
        self.wardens.get(&site).map(|warden| Pid::from_raw(warden.id() as i32))
    }

    /// Signals every process of these sites.
    pub fn signal(&self, sites: &[u8], signal: Signal) {
        for group in sites.iter().filter_map(|&site| self.group(site)) {
            let _may_have_ended = killpg(group, signal);
        }
    }

    /// Copies each site's whole folder as it is at one moment.
    pub fn take_snapshots(&self, sites: &[u8]) -> Result<()> {
        self.signal(sites, Signal::SIGSTOP);
        let copied = self.at_each(sites, r#"cp -a --sparse=always "$DIR" "$DIR.other""#);
        self.signal(sites, Signal::SIGCONT);
        copied
    }

    /// Exchanges each site's folder with its snapshot. A second call undoes that.
    pub fn swap_folders(&self, sites: &[u8]) -> Result<()> {
        let swap = r#"mv "$DIR" "$DIR.x" && mv "$DIR.other" "$DIR" && mv "$DIR.x" "$DIR.other""#;
        self.at_each(sites, swap)
    }

    pub fn at_each(&self, sites: &[u8], line: &str) -> Result<()> {
        sites.iter().try_for_each(|&site| succeed(&mut self.command(site, line)))
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.switch_off(&Vec::from_iter(self.wardens.keys().copied()));
        let keep_logs = r#"for log in */site.log; do cp "$log" "../${log%/*}.site.log"; done"#;
        let _may_have_none = self.at_each(&[0], keep_logs);
    }
}
