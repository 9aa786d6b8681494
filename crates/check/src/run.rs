//! The whole check on a new local cluster.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

use crate::cluster::Cluster;
use crate::faults::disasters::{self, Disaster};
use crate::faults::machines::{self, Machines};
use crate::history::History;
use crate::judge::{self, Report, Settings, Terms};
use crate::scenes::{self, Stage};
use crate::{faults, record};

const REGISTRARS: u32 = 5;
/// A guard has the port before the cluster's first, since mirrors and successors take those after it.
const GUARD_PORT_BELOW: u16 = 1;
/// Those of a guard, a cluster, and one mirror at each site.
const PORTS: u16 = 128;

/// What to run.
#[derive(Args)]
pub struct Options {
    /// A new folder, for the cluster, the history and the list of faults
    #[arg(long)]
    dir: PathBuf,
    /// The folder of `septet` and `septet-lab` [default: that of this program]
    #[arg(long, value_name = "DIR")]
    binaries: Option<PathBuf>,
    /// The first port of the cluster. A guard gets the one before [default: some free ones]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    port: Option<u16>,
    /// Also start a guard, and ask it
    #[arg(long)]
    guard: bool,
    /// How the sites rule out a pause of their machines [default: peers if the seed is odd]
    #[arg(long)]
    clock: Option<Clock>,
    /// As for `septet-lab up`
    #[arg(long, value_name = "ID=BEHAVIOUR")]
    hostile: Vec<String>,
    /// Order a rollover to a key of this algorithm, just before the first fault or as the scene says
    #[arg(long, value_name = "13|15")]
    roll_key: Option<u8>,
    #[command(flatten)]
    load: record::Load,
    #[command(flatten)]
    schedule: faults::Schedule,
    #[command(flatten)]
    settings: judge::Settings,
    /// Inject these disasters in place of the --kinds [default: all]. The check then runs each
    /// site's warden itself, and needs `unshare`, `prlimit` and libfaketime
    #[arg(long, num_args = 0.., value_delimiter = ',', conflicts_with_all = ["hostile", "kinds"])]
    #[arg(group = "own_wardens")]
    disasters: Option<Vec<Disaster>>,
    /// The wardens' refresh period during disasters and scenes
    #[arg(long, value_name = "TIME", default_value = "40s", requires = "own_wardens")]
    refresh: String,
    #[command(flatten)]
    scene: scenes::Options,
    /// Further arguments for `septet-lab up`
    #[arg(last = true)]
    up: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Clock {
    /// `never_paused = true`, which is the default on loopback
    Shared,
    /// `never_paused = false`, as for a real site with no outside clock
    Peers,
}

/// Leaves `history.jsonl` and `faults.jsonl` in the folder, to be judged again.
pub fn run(options: &Options) -> Result<Report> {
    if options.disasters.is_some() {
        machines::enter_mount_namespace(&["--map-root-user"])?;
    }
    let scene = options.scene.scene;
    if scene.is_some() {
        scenes::enter_namespaces()?;
    }
    let dir = &options.dir;
    let cluster_dir = dir.join("cluster");
    ensure!(!cluster_dir.exists(), "{} holds a cluster already", dir.display());
    fs::create_dir_all(dir)?;
    let binaries = options.binaries.clone().unwrap_or(env::current_exe()?.with_file_name(""));
    let founding = options.scene.old_binaries.as_ref().unwrap_or(&binaries);
    let port = scene.map(|_| scenes::FIRST_PORT).or(options.port).map_or_else(free_ports, Ok)?;
    let sites = options.hostile.iter().map(|it| it.split('=').next().unwrap_or_default().parse());
    let hostile = sites.collect::<Result<Vec<u8>, _>>().context("--hostile takes ID=BEHAVIOUR")?;

    let may_be_paused = options.clock.map_or(options.load.seed % 2 == 1, |it| it == Clock::Peers);
    eprintln!("the sites have never_paused = {}", !may_be_paused);

    let mut up = Command::new(founding.join("septet-lab"));
    let (staged_registrars, staged_names) =
        scene.map(scenes::Scene::own_registrars_and_names).unwrap_or_default();
    let registrars = (staged_registrars + REGISTRARS + options.load.bulk_registrars()).to_string();
    up.args(["up", "--no-restart", "--registrars", &registrars, "--workers", "1", "--port"]);
    up.arg(port.to_string()).arg("--dir").arg(&cluster_dir).args(&options.up);
    // A scene sets that at each site that it starts, also in the clusters that it founds.
    up.args((may_be_paused && scene.is_none()).then_some("--clock=peers"));
    up.args((options.disasters.is_none() && scene.is_none()).then_some("--partitions"));
    up.args(options.settings.serial_period_ms.map(|it| format!("--serial-period={it}ms")));
    let lifetime = options.scene.signature_lifetime();
    up.args(lifetime.map(|it| format!("--signature-lifetime={it}")));
    up.args(options.hostile.iter().flat_map(|site| ["--hostile", site]));
    let mut services = vec![Service::start(&mut up, &dir.join("up.log"))?];
    let genesis: Value = serde_json::from_slice(&fs::read(cluster_dir.join("genesis.json"))?)?;
    // The one that was asked for, or the default for the cluster's delays.
    let serial_period_ms = serde_json::from_value(genesis["serial_period_ms"].clone())?;
    let settings = Settings { serial_period_ms, ..options.settings };
    let delay_ms = longest_delay_ms(&genesis).context("genesis.json has no delays")?;
    let mut machines = None;
    if options.disasters.is_some() {
        // `up` has only founded the cluster.
        services.clear();
        let started = Machines::start(&cluster_dir, &binaries.join("septet"), &options.refresh)?;
        machines.insert(started).wait_until_whole()?;
    }
    let mut stage = None;
    if scene.is_some() {
        services.clear();
        stage = Some(Stage::set(
            &cluster_dir,
            &binaries,
            &options.scene,
            &options.refresh,
            options.load.seed,
            options.roll_key,
            may_be_paused,
        )?);
    }

    let registrars = Cluster::read(&cluster_dir.join("cluster.json"))?.registrars;
    let keys = registrars.iter().map(|it| cluster_dir.join(&it.sig0_private_key_file));
    let mut recording = record::Options {
        cluster: cluster_dir.join("cluster.json"),
        keys: keys.skip(staged_registrars as usize).collect(),
        guard: Vec::new(),
        successors: scene.map(scenes::Scene::successors).unwrap_or_default(),
        staged_names,
        history: dir.join("history.jsonl"),
        seconds: u32::MAX.into(),
        load: options.load.clone(),
    };
    recording.load.other_keys |= options.roll_key.is_some() || scene == Some(scenes::Scene::Orders);
    if options.guard {
        let address = SocketAddr::from(([127, 0, 0, 1], port - GUARD_PORT_BELOW));
        let mut guard = Command::new(founding.join("septet"));
        guard.env("STATE_DIRECTORY", dir);
        guard.args(["guard", "--mode", "fresh", "--listen", &address.to_string(), "--cluster"]);
        services.push(Service::start(guard.arg(&recording.cluster), &dir.join("guard.log"))?);
        recording.guard.push(address);
    }
    let injecting = faults::Options {
        dir: cluster_dir,
        septet: binaries.join("septet"),
        faults: dir.join("faults.jsonl"),
        seed: options.load.seed,
        hostile: hostile.clone(),
        schedule: options.schedule.clone(),
    };
    let injected = record_during(&recording, || {
        if let Some(algorithm) = options.roll_key.filter(|_| lifetime.is_none()) {
            order(&injecting, &format!("roll-key --algorithm {algorithm}"))?;
        }
        match (&mut machines, &options.disasters) {
            (Some(machines), Some(kinds)) => {
                disasters::inject(machines, kinds, injecting.seed, &injecting.faults)
            }
            _ => match &mut stage {
                Some(stage) => stage.play(&injecting.faults),
                None => faults::command(&injecting),
            },
        }
    })?;
    drop((services, machines, stage));

    let (history, faults) = (History::read(&recording.history)?, faults::read(&injecting.faults)?);
    let terms = Terms { hostile, scene: scene.is_some(), settings, delay_ms, ..Terms::default() };
    let mut report = judge::judge(&history, &faults, &terms)?;
    if let Err(error) = injected {
        report.violate(judge::Check::Evidence, || format!("the schedule broke off {error:#}"));
    }
    Ok(report)
}

/// One way.
fn longest_delay_ms(genesis: &Value) -> Option<u32> {
    let delays = &genesis["settings"]["delays"];
    let rows = delays["round_trips_ms"].as_array().into_iter().flatten();
    let round_trips = rows.filter_map(Value::as_array).flatten().filter_map(Value::as_u64);
    delays["one_way_ms"].as_u64().or(round_trips.max().map(|ms| ms / 2))?.try_into().ok()
}

/// As two operators do.
fn order(cluster: &faults::Options, action: &str) -> Result<()> {
    let approve = |number| format!("approve order.json --yes --key operators/o{number}.secret");
    let propose = format!("propose --out order.json {action}");
    for step in [propose, approve(1), approve(2), "submit order.json".into()] {
        let mut command = Command::new(fs::canonicalize(&cluster.septet)?);
        let output =
            command.current_dir(&cluster.dir).arg("operator").args(step.split(' ')).output()?;
        ensure!(output.status.success(), "{step}: {}", String::from_utf8_lossy(&output.stderr));
    }
    Ok(())
}

/// The work stays on this thread, since a process that it starts may end with the thread.
fn record_during<T>(options: &record::Options, work: impl FnOnce() -> T) -> Result<T> {
    let (working, finished) = tokio::sync::oneshot::channel::<()>();
    thread::scope(|scope| {
        let recorder =
            scope.spawn(|| record::record(options, async { finished.await.unwrap_or(()) }));
        let outcome = {
            let _until_finished = working;
            work()
        };
        recorder.join().expect("the recorder does not panic").map(|()| outcome)
    })
}

/// Below the ports that the kernel hands out to clients, and those that other tests use.
fn free_ports() -> Result<u16> {
    let in_use = |port| TcpStream::connect(("127.0.0.1", port)).is_ok();
    let candidates = (0..20).map(|step| 2100 + PORTS * ((std::process::id() + step) % 20) as u16);
    let mut free = candidates.filter(|&first| !(first..first + PORTS).any(in_use));
    free.next().map(|first| first + GUARD_PORT_BELOW).context("found no free ports: give --port")
}

/// A program that prints `ready` and stays, until this is dropped.
struct Service(Child);

impl Service {
    fn start(command: &mut Command, log: &Path) -> Result<Self> {
        command.env("SEPTET_PARENT", std::process::id().to_string());
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(File::create(log)?);
        let mut service = Self(command.spawn().with_context(|| format!("cannot run {command:?}"))?);
        let mut output = BufReader::new(service.0.stdout.take().context("no pipe")?);
        let ready = (&mut output).lines().map_while(Result::ok).any(|it| it.starts_with("ready"));
        ensure!(ready, "{command:?} did not get ready: {}", fs::read_to_string(log)?);
        thread::spawn(move || io::copy(&mut output, &mut io::sink()));
        Ok(service)
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        let _ = kill(Pid::from_raw(self.0.id() as i32), Signal::SIGTERM);
        let _ = self.0.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::time::Duration;

    use super::*;

    /// Longer than the recorder used to leave a connection silent by accident.
    const SILENCE: Duration = Duration::from_millis(500);
    const PATIENCE: Duration = Duration::from_secs(30);
    /// The SOA of `quill.`, with its length.
    const QUESTION: &[u8] = b"\0\x17\0\x07\0\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01";

    fn begin(server: SocketAddr, written: usize) -> (TcpStream, usize) {
        let mut stream = TcpStream::connect(server).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(&QUESTION[..written]).unwrap();
        (stream, written)
    }

    fn finish((mut stream, written): (TcpStream, usize)) {
        stream.write_all(&QUESTION[written..]).unwrap();
        let mut reply = [0; 14];
        stream.read_exact(&mut reply).unwrap();
        let (id, rcode, answers) = (&reply[2..4], reply[5] & 15, reply[9]);
        assert_eq!((id, rcode, answers), (&QUESTION[2..4], 0, 1), "{stream:?} after {written}");
    }

    #[test]
    fn the_longest_delay_is_read_from_either_form_of_the_table() {
        let of = |delays| longest_delay_ms(&serde_json::json!({"settings": {"delays": delays}}));
        assert_eq!(of(serde_json::json!({"one_way_ms": 25})), Some(25));
        assert_eq!(of(serde_json::json!({"round_trips_ms": [[0, 328], [328, 0]]})), Some(164));
    }

    /// The recorder writes at once, so a run hardly ever shows a server such a connection.
    #[test]
    fn a_silent_connection_holds_up_no_other_and_is_answered_afterwards() {
        let dir = tempfile::tempdir().unwrap();
        let (port, file) = (free_ports().unwrap(), dir.path().join("cluster/cluster.json"));
        let binaries = env::current_exe().unwrap().ancestors().nth(2).unwrap().to_owned();
        let mut up = Command::new(binaries.join("septet-lab"));
        up.args(["up", "--refresh", "off", "--workers", "1", "--port", &port.to_string(), "--dir"]);
        let _up = Service::start(up.arg(file.parent().unwrap()), &dir.path().join("up")).unwrap();
        let address = SocketAddr::from(([127, 0, 0, 1], port - GUARD_PORT_BELOW));
        let mut guard = Command::new(binaries.join("septet"));
        guard.args(["guard", "--mode", "fresh", "--listen", &address.to_string(), "--cluster"]);
        let _guard = Service::start(guard.arg(&file), &dir.path().join("guard")).unwrap();

        let replicas = Cluster::read(&file).unwrap().replicas;
        let mut silent = Vec::new();
        for server in replicas.iter().map(|it| it.address().unwrap()).chain([address]) {
            silent.extend([0, 1, 2, 10].map(|written| begin(server, written)));
            finish(begin(server, QUESTION.len()));
        }
        thread::sleep(SILENCE);
        silent.into_iter().for_each(finish);
    }
}
