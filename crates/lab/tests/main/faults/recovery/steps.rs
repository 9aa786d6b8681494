//! Kills one process, or all, at each step of a resharing and a handover.
//!
//! A blow is aimed by the site's log, and counts as a hit only if that log shows no later step
//! once the blow has fallen. One that came too late must be survived too, and is aimed again.

use super::*;
use std::{
    io::{Read, Seek, SeekFrom},
    time::Instant,
};

const SITE: Site = 1;
const MAX_BLOWS_PER_STEP: usize = 25;

const STEPS: [&str; 10] = [
    "recovery: candidate",
    "recovery: prepared",
    "recovery: started",
    "recovery: ticket signed",
    "recovery: ticket logged",
    "resharing: dealt",
    "resharing: acknowledged",
    "recovery: in force",
    "recovery: handed over",
    "recovery: done",
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victim {
    Old,
    Candidate,
    Warden,
    All,
}

impl Victim {
    /// Those steps, by their place, at which there is such a process.
    fn steps(self) -> std::ops::Range<usize> {
        match self {
            Self::Old => 0..8,
            Self::Candidate => 2..10,
            Self::Warden | Self::All => 0..10,
        }
    }
}

/// What a site logs from now on.
struct Tail(fs::File, Vec<u8>);

impl Tail {
    fn new(cluster: &Cluster) -> Self {
        let mut file = fs::File::open(cluster.site_dir(SITE).join("site.log")).unwrap();
        file.seek(SeekFrom::End(0)).unwrap();
        Self(file, Vec::new())
    }

    fn last_step(&mut self) -> Option<usize> {
        self.0.read_to_end(&mut self.1).unwrap();
        let text = String::from_utf8_lossy(&self.1);
        STEPS.iter().rposition(|step| text.contains(step))
    }

    fn candidate(&self) -> Process {
        let text = String::from_utf8_lossy(&self.1);
        let started = text.lines().find(|line| line.contains(STEPS[2])).unwrap();
        Process::find(started.rsplit_once('=').unwrap().1.parse().unwrap()).unwrap()
    }
}

/// Returns whether it was a hit.
fn strike(cluster: &mut Cluster, victim: Victim, step: usize) -> bool {
    let (old, number) = (cluster.replica(SITE).unwrap(), incarnation(cluster, SITE));
    let everything = cluster.processes();
    let warden = *everything.iter().rfind(|p| **p != old && p.family().contains(&old)).unwrap();
    let (mut tail, request) = (Tail::new(cluster), Request::new(cluster, SITE, &[]));
    let deadline = Instant::now() + septet_lab::cluster::PATIENCE;
    while tail.last_step() < Some(step) {
        assert!(Instant::now() < deadline, "it never got to {:?}", STEPS[step]);
        thread::sleep(Duration::from_micros(100));
    }
    let victims = match victim {
        Victim::Old => vec![old],
        Victim::Candidate => vec![tail.candidate()],
        Victim::Warden => vec![warden],
        // The candidate dies with its warden.
        Victim::All => [vec![everything[0], warden], everything].concat(),
    };
    victims.iter().for_each(|process| drop(process.signal(Signal::SIGKILL)));
    let is_hit = tail.last_step() == Some(step);
    // It would ask the next warden again, and so hide one that fails to go on by itself.
    drop(request);
    wait_until("the victims are dead", || victims.iter().all(|process| !process.is_alive()));
    if victim == Victim::All {
        cluster.kill_all();
        cluster.up_again();
    }
    wait_until_replaced(cluster, SITE, number);
    wait_until("its one-time key is renewed", || {
        let secrets = format!("secrets/{}/one-time-key-0", incarnation(cluster, SITE));
        !cluster.site_dir(SITE).join(secrets).exists()
    });
    is_hit
}

fn survive_every_step(victim: Victim) {
    let builder = Cluster::builder().zone(&Zone::new(200)).sites(4);
    let mut cluster = builder.args(["--refresh", "off"]).start();
    let load = Load::start(&cluster, Weight::Light);
    for step in victim.steps() {
        let hit = (1..=MAX_BLOWS_PER_STEP).find(|_| strike(&mut cluster, victim, step));
        let blows = hit.unwrap_or_else(|| panic!("no blow hit {:?}", STEPS[step]));
        println!("{victim:?} was killed at {:?}, with blow {blows}", STEPS[step]);
        load.wait_for_rounds(1);
    }
    cluster.stop(4);
    load.wait_for_rounds(3);
    cluster.start(4);
    load.audit(&cluster);
}

#[test]
fn the_old_replica_is_killed() {
    survive_every_step(Victim::Old);
}

#[test]
fn the_candidate_is_killed() {
    survive_every_step(Victim::Candidate);
}

#[test]
fn the_warden_is_killed() {
    survive_every_step(Victim::Warden);
}

#[test]
fn everything_is_killed() {
    survive_every_step(Victim::All);
}
