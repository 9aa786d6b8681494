//! Stand-ins for the clocks outside a machine. They show its wall clock, which a freeze does not stop and
//! which faults may step.

use super::machine::{Host, Machine};
use commonware_macros::select;
use commonware_runtime::Clock as _;
use rand::RngExt as _;
use septet_server::{
    Demand, Exposed,
    outside::{HEARTBEAT, Outcome, OutsideClock, Reading},
};
use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

/// To a timekeeper.
const ONE_WAY: Duration = Duration::from_micros(100);
/// So many of its replies are lost, and asked for again after this long.
const LOSS: (f64, Duration) = (0.002, Duration::from_millis(2));

/// What a machine reads.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outside {
    /// It replies after a round trip.
    Timekeeper,
    /// A system call reads it: a host's clock, or the date of a physical machine.
    Kernel,
    /// A planted bug: it is worked out from the uptime, as Hyper-V's is, and so stops with the machine.
    Frozen,
}

struct StandIn {
    kind: Outside,
    machine: Arc<Machine>,
    wanted: Demand,
}

impl StandIn {
    /// Nothing while it is down.
    fn time(&self) -> Option<Duration> {
        let is_down = self.machine.time.now() < self.machine.condition.lock().clock_down_until;
        (!is_down).then(|| match self.kind {
            Outside::Frozen => self.machine.uptime(),
            _ => self.machine.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default(),
        })
    }

    async fn round_trip(&self, host: &Host) -> Option<Reading> {
        let began = self.machine.uptime();
        while self.machine.condition.lock().dice.random_bool(LOSS.0) {
            host.sleep(LOSS.1).await;
        }
        host.sleep(ONE_WAY).await;
        let time = self.time();
        host.sleep(ONE_WAY).await;
        Some(Reading {
            began,
            time: time?,
            ended: self.machine.uptime(),
            resolution: Duration::ZERO,
        })
    }
}

impl OutsideClock for StandIn {
    fn read(&self, arrived: Duration) -> Outcome {
        let now = self.machine.uptime();
        match (self.kind, self.time()) {
            (_, None) => Outcome::Doubtful,
            (Outside::Timekeeper, _) => {
                self.wanted.raise(arrived);
                Outcome::Soon
            }
            (_, Some(time)) => {
                Outcome::Read(Reading { began: now, time, ended: now, resolution: Duration::ZERO })
            }
        }
    }
}

/// Gives `exposed` a clock of this `kind`, and calls `wake` after each reading. Never ends.
pub async fn run(kind: Outside, host: Host, exposed: Exposed, wake: impl Fn()) {
    let machine = host.life.machine.clone();
    let clock = Arc::new(StandIn { kind, machine, wanted: Demand::default() });
    exposed.use_clock(clock.clone());
    loop {
        let began = clock.machine.uptime();
        match clock.round_trip(&host).await {
            Some(reading) => exposed.note_reading(reading),
            None => exposed.do_without_reading(),
        }
        wake();
        select! {
            () = clock.wanted.reaches(began + Duration::from_nanos(1)) => {},
            () = host.sleep(HEARTBEAT) => {},
        }
    }
}
