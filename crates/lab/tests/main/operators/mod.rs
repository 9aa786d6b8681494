//! What operators do, by the very commands of their documents.

mod actions;
mod all_at_once;
pub(crate) mod dates;
mod estates;
mod folders;
mod follow;
mod harmed_survivors;
mod keys;
mod log;
mod parent;
mod proposals;
mod public;
mod registry;
mod replace;
mod rescue;
mod second_founding;
mod snapshots;
mod sync;
mod token;
mod undo;

use septet_lab::{
    Rcode, Rtype,
    cluster::{Cluster, Ports, Process, executable, wait_until},
    outside::{Security, Unbound},
};
use septet_ledger::{Phase, Site};
use septet_warden::tether;
use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

/// One person's shell. Its folder stands for the mail by which public files travel.
#[derive(Clone)]
struct Shell {
    folder: PathBuf,
    variables: Vec<(&'static str, String)>,
}

/// Ends with the test.
pub(crate) struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let is_running = matches!(self.0.try_wait(), Ok(None));
        let family = Process::find(self.0.id()).filter(|_| is_running).map(Process::family);
        let _ = (self.0.kill(), self.0.wait());
        // A warden's children end a moment after it, and have its ports and files until then.
        if !std::thread::panicking() {
            wait_until("its children have ended", || {
                !family.iter().flatten().any(|it| it.is_alive())
            });
        }
    }
}

/// The `nth` command in `runbook` that starts with `start`.
fn nth_step(runbook: &str, start: &str, nth: usize) -> String {
    let commands = runbook.lines().filter_map(|line| line.strip_prefix("    septet "));
    let found = commands.filter(|command| command.starts_with(start)).nth(nth);
    found.unwrap_or_else(|| panic!("the runbook has no `septet {start}`")).into()
}

fn step(runbook: &str, start: &str) -> String {
    nth_step(runbook, start, 0)
}

impl Shell {
    fn of(cluster: &Cluster) -> Self {
        Self { folder: cluster.dir().into(), variables: Vec::new() }
    }

    fn with(&self, name: &'static str, value: impl ToString) -> Self {
        let mut shell = self.clone();
        shell.variables.push((name, value.to_string()));
        shell
    }

    fn at(&self, site: Site) -> Self {
        self.with("N", site).with("DIR", format!("site-{site}"))
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new("sh");
        command
            .arg("-c")
            .arg(format!("umask ${{UMASK:-022}}; exec \"$0\" {arguments}"))
            .arg(executable("septet").unwrap());
        command.current_dir(&self.folder).envs(self.variables.clone()).stdin(Stdio::null());
        tether::tie(&mut command);
        command
    }

    /// Its exit code, and all that it printed.
    fn run(&self, arguments: &str) -> (Option<i32>, String) {
        let output = self.command(arguments).output().unwrap();
        (
            output.status.code(),
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into(),
        )
    }

    #[track_caller]
    fn succeed(&self, arguments: &str) -> String {
        let (code, printed) = self.run(arguments);
        assert_eq!(code, Some(0), "septet {arguments}\n{printed}");
        printed
    }

    /// Dates all withdrawals back, as if the operators had taken their time. `rescue deal` then does not wait.
    fn age_withdrawals(&self) {
        for folder in fs::read_dir(&self.folder).unwrap() {
            self.age(folder.unwrap().path().join("rescue/testimony"));
        }
    }

    /// The same for one file, if it exists.
    fn age(&self, file: impl AsRef<Path>) {
        let long_ago = std::time::SystemTime::now() - septet_protocol::outage::LONG_ABSENCE;
        if let Ok(file) = fs::File::open(self.folder.join(file)) {
            file.set_modified(long_ago).unwrap();
        }
    }

    #[track_caller]
    fn fail(&self, arguments: &str, why: &str) {
        let (code, printed) = self.run(arguments);
        assert!(code == Some(1) && printed.contains(why), "septet {arguments}\n{code:?} {printed}");
    }

    fn spawn(&self, arguments: &str) -> Running {
        Running(
            self.command(arguments).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap(),
        )
    }

    /// Runs a document's `operator approve` as one of the operators of `septet up`.
    fn approve(&self, command: &str, operator: &str) {
        self.with("KEY", format!("operators/{operator}.secret"))
            .succeed(&format!("{command} --yes"));
    }

    /// As [`Self::approve`], as the administrator of each of `sites`.
    fn approve_for_sites(&self, command: &str, sites: &[Site]) {
        sites
            .iter()
            .for_each(|site| self.approve(command, &format!("../administrators/site-{site}")));
    }

    /// Runs a runbook's `site init` at an address of its own. Gives where it will take queries.
    fn init(&self, command: &str, site: Site, ports: &Ports) -> SocketAddr {
        self.age_withdrawals();
        let (host, port) = (format!("127.0.9.{site}"), ports.first());
        let ports = format!("--dns-port {port} --http-port {} --peer-port {}", port + 1, port + 2);
        self.with("HOST", &host).succeed(&format!("{command} {ports}"));
        SocketAddr::new(host.parse().unwrap(), port)
    }

    fn copy(&self, from: &str, to: &str) {
        fs::copy(self.folder.join(from), self.folder.join(to)).unwrap();
    }

    /// Sends one update to the sites of a cluster file.
    fn update(&self, cluster_file: &str, key: &Path, line: &str) -> (Option<i32>, String) {
        let key = key.display();
        self.run(&format!("update --cluster {cluster_file} --key {key} <<END\n{line}\nsend\nEND"))
    }

    fn wait_until_all_serve(&self, cluster_file: &str) -> septet_client::Cluster {
        let sites = septet_client::Cluster::load(self.folder.join(cluster_file)).unwrap();
        wait_until("all sites serve", || {
            let states = septet_client::status(&sites).into_iter().map(|it| it.map(|it| it.state));
            states.into_iter().all(|state| state == Some(Phase::Serving))
        });
        sites
    }
}

/// A new delegation, with a DS so that a validator has something to check.
fn add(label: &str) -> String {
    let digest = "ab".repeat(32);
    format!(
        "update add {label}.quill. 60 NS ns.example.\nupdate add {label}.quill. 60 DS 1 15 2 {digest}"
    )
}

#[track_caller]
fn assert_validates(unbound: &Unbound, labels: &[&str]) {
    for label in labels {
        let (security, reply) = unbound.resolve(&format!("{label}.quill."), Rtype::DS);
        assert_eq!((security, reply.records(Rtype::DS).count()), (Security::Secure, 1), "{label}");
    }
    let (security, reply) = unbound.resolve("no-such-name.quill.", Rtype::A);
    assert_eq!((security, reply.rcode), (Security::Secure, Rcode::NXDOMAIN));
}
