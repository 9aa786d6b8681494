//! The guards and registrars that try to get through the flood.
//!
//! Each has an address of its own. All but `nsupdate` are 10 ms from every site.

use super::{Attempts, GAP, LIMIT, attack::OVERHEARD_FILE};
use crate::cluster::{Cluster, Guard, poll};
use anyhow::{Context, Result};
use domain::base::iana::{Rcode, Rtype};
use septet_client::{Client, DEFAULT_LIFETIME, Outcome, RegistrarKey, script};
use std::{
    fs,
    io::Write,
    net::Ipv4Addr,
    path::PathBuf,
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};
use tokio::{runtime, task::JoinSet};

const ONE_WAY: Duration = Duration::from_millis(10);
/// Nothing listens there.
const CLOSED_PORT: u16 = 1;

pub(super) struct Clients<'a> {
    pub cluster: &'a Cluster,
    /// They reach only f+1 sites, so that they need site 1.
    pub one_victim: bool,
}

/// The SOA changes with every update, so sites often have to wait before they answer.
pub fn is_fresh(guard: &Guard) -> bool {
    guard.ask("quill.", Rtype::SOA).is_ok_and(|it| it.rcode == Rcode::NOERROR && !it.marked)
}

/// A script that adds a name that no other has, and a number that no other script has.
fn new_script() -> (String, u32) {
    static SCRIPTS: AtomicU32 = AtomicU32::new(0);
    let number = SCRIPTS.fetch_add(1, Relaxed);
    (format!("zone quill.\nupdate add new-{number}.quill. 3600 NS ns.example.\nsend\n"), number)
}

fn succeeds(command: &mut Command, input: &str) -> Result<bool> {
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    child.stdin.take().context("it is piped")?.write_all(input.as_bytes())?;
    Ok(child.wait()?.success())
}

impl Clients<'_> {
    /// A cluster file whose user comes from a new address.
    fn new_file(&self) -> Result<PathBuf> {
        let file = self.cluster.file_from_afar(|_| ONE_WAY)?;
        let mut description = septet_client::Cluster::load(&file)?;
        let needed = description.threshold();
        let hidden = description.replicas.iter_mut().skip(needed).filter(|_| self.one_victim);
        hidden.for_each(|replica| replica.dns_port = CLOSED_PORT);
        fs::write(&file, serde_json::to_vec(&description)?)?;
        Ok(file)
    }

    pub fn start_guard(&self) -> Result<Guard> {
        Guard::start_with(self.cluster, &self.new_file()?, &["--workers", "4"])
    }

    /// From the start of its process to its first unmarked answer.
    pub fn new_guard(&self) -> Result<bool> {
        let (began, guard) = (Instant::now(), self.start_guard()?);
        Ok(poll(LIMIT.saturating_sub(began.elapsed()), || is_fresh(&guard).then_some(())).is_some())
    }

    pub fn new_registrar(&self) -> Result<bool> {
        let mut command = self.cluster.septet();
        command.args(["update", "--timeout", &format!("{LIMIT:?}"), "--cluster"]);
        command.arg(self.new_file()?).arg("--key").arg(self.cluster.key_file("r2"));
        succeeds(&mut command, &new_script().0)
    }

    pub fn nsupdate(&self, over_tcp: bool) -> Result<bool> {
        let mut command = Command::new("nsupdate");
        command.args(over_tcp.then_some("-v")).args([
            "-t",
            &LIMIT.as_secs().to_string(),
            "-r",
            "1",
        ]);
        let ((script, number), port) = (new_script(), self.cluster.dns_address(1).port());
        let local = Ipv4Addr::from_bits(0x7f20_0001 + ((number % 256) << 8));
        let script = format!("server 127.0.0.1 {port}\nlocal {local}\n{script}");
        succeeds(command.arg("-k").arg(self.cluster.key_file("r2")), &script)
    }

    /// Sends updates at an even pace over one connection to each site. The attacker sees each of
    /// them before any site does.
    pub fn keep_updating(&self, is_over: &AtomicBool) -> Result<Attempts> {
        let description = septet_client::Cluster::load(self.new_file()?)?;
        let key = RegistrarKey::load(self.cluster.key_file("r1"))?;
        let runtime =
            runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let _inside = runtime.enter();
        let (client, mut updates) =
            (Arc::new(Client::new(&description).unordered()), JoinSet::new());
        while !is_over.load(Relaxed) {
            let update = script::parse(&new_script().0, &description.origin)?.pop();
            let update = update.context("the script is empty")?;
            let update = update.sign(&key, SystemTime::now(), DEFAULT_LIFETIME);
            let draft = self.cluster.dir().join(OVERHEARD_FILE).with_extension("new");
            fs::write(&draft, update.bytes())?;
            fs::rename(&draft, draft.with_extension(""))?;
            let (client, began) = (client.clone(), Instant::now());
            updates.spawn(async move {
                let outcome = client.submit(&update, began + LIMIT).await;
                matches!(outcome, Outcome::Saved { .. }).then(|| began.elapsed())
            });
            thread::sleep(GAP);
        }
        Ok(runtime.block_on(updates.join_all()).into_iter().collect())
    }
}
