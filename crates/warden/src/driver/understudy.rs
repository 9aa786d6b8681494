//! Runs the active incarnation's next process ahead of a restart: see [`Machine::wants_understudy`].
//!
//! [`Machine::wants_understudy`]: crate::machine::Machine::wants_understudy

use super::{
    Warden,
    child::Child,
    processes::{Launch, WitnessLine},
    sockets::killing_if_held_up,
};
use crate::{
    machine::{Action, Event},
    sandbox::limits::available_memory_bytes,
};
use anyhow::Result;
use septet_ledger::handover::Order;
use septet_server::late_binding::Unbound;
use std::time::{Duration, Instant};
use tracing::{info, warn};

/// It needs the heap of the running process, and twice that while it changes to a new image.
const HEAPS: u64 = 2;
/// One that has ended, or could not begin, is tried again after this long.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

pub(super) struct Understudy {
    pub child: Child,
    launch: Launch,
    witness: WitnessLine,
    ports: Unbound,
    is_ready: bool,
}

impl Warden {
    /// Starts one if it is due, and replaces one that has died or was started from other settings.
    pub(super) fn tend_understudy(&mut self) {
        let number = self.machine.active();
        if self.understudy.is_some() {
            let launch = self.launch_of(number, false);
            let is_useless = |it: &mut Understudy| it.child.is_dead() || it.launch != launch;
            if self.understudy.take_if(is_useless).is_some() {
                info!("the understudy of incarnation {number} has ended");
                self.events.push_back(Event::Understudy(false));
            }
        } else if self.machine.wants_understudy() && self.understudy_due_at <= Instant::now() {
            self.understudy_due_at = Instant::now() + RETRY_PAUSE;
            let heap_bytes = self.children.get(&number).and_then(Child::heap_bytes);
            if heap_bytes.is_some_and(|it| HEAPS * it < available_memory_bytes())
                && self.mounts.obstacle().is_none()
                && self.sockets.are_held_by(number)
            {
                let begun = self.begin_understudy(number);
                self.understudy = begun.inspect_err(|it| warn!("no understudy: {it:#}")).ok();
            }
        }
    }

    fn begin_understudy(&mut self, number: u64) -> Result<Understudy> {
        let launch = self.launch_of(number, false);
        let mut command = launch.command();
        let ports = Unbound::of_child(command.arg("--understudy"))?;
        // It follows no process that has died, so it shuns no block.
        let (child, witness) = self.spawn_child(command, &launch, &[], false, true)?;
        info!(incarnation = number, process = child.pid(), "an understudy loads the zone");
        Ok(Understudy { child, launch, witness, ports, is_ready: false })
    }

    pub(super) fn on_preloaded(&mut self, run: u64) {
        if let Some(understudy) = self.understudy.as_mut().filter(|it| it.child.run == run) {
            understudy.is_ready = true;
            self.step(Event::Understudy(true));
        }
    }

    pub(super) fn end_needless_understudy(&mut self, actions: &[Action]) {
        self.understudy.take_if(|it| !self.machine.spares_understudy(it.launch.number, actions));
    }

    /// Gives the understudy its ports and these `facts`, if it is the process that `launch` would begin.
    pub(super) fn cue_understudy(
        &mut self,
        launch: &Launch,
        facts: &[String],
    ) -> Option<(Child, WitnessLine)> {
        let understudy = self.understudy.take_if(|it| it.launch.number == launch.number)?;
        let Understudy { mut child, launch: own, witness, ports, is_ready } = understudy;
        let fits = own == *launch && self.sockets.are_held_by(launch.number);
        if !fits || !is_ready || child.is_dead() {
            return None;
        }
        let bound = killing_if_held_up(vec![child.killer()], || ports.bind());
        bound.inspect_err(|error| warn!("the understudy gets no port: {error}")).ok()?;
        child.segments.iter().for_each(crate::Keeper::forget_removed);
        child.has_reported = true;
        child.order(&Order::Cue(facts.into()));
        info!(incarnation = launch.number, process = child.pid(), "the understudy takes over");
        Some((child, witness))
    }
}
