//! Lets one replica at a time serve the site's clients.
//!
//! Rule: nothing that one incarnation has held is given to another. It gets UDP sockets of its
//! own, and TCP connections one by one. So what it does to them ends with it. The one exception is
//! a connection that it [hands back](septet_server::HandBack), on which its successor only replies.

use super::{Warden, child::Child, release::Release};
use crate::{
    Config,
    listeners::{Listeners, retry_while_replica_dies},
};
use anyhow::{Context, Result};
use septet_ledger::handover::{LAST_REPLIES_LIMIT, Order};
use septet_server::{Porter, Sockets, Unserved};
use std::{
    process::Command,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError::Timeout},
    },
    thread,
    time::Duration,
};
use tracing::warn;

/// A replica may hold up the warden's calls on its sockets for 5 s. They are counted in ticks, so that
/// a pause of the whole site is not held against it.
const HOLD_UP_TICKS: u32 = 50;
const TICK: Duration = Duration::from_millis(100);

/// They stay open across a restart, so that queries wait for the next process. They are closed
/// while none is coming, so that clients turn to another site at once.
#[derive(Default)]
pub(super) struct PublicSockets {
    listeners: Option<Listeners>,
    /// The only incarnation that may be given the UDP sockets that are bound now.
    holder: Option<u64>,
    /// The connections that the last process of that incarnation has not taken.
    unserved: Option<Unserved>,
    /// The settings by which they were last opened.
    opened_by: Option<Arc<Release>>,
    closed_at: Option<std::time::Instant>,
}

impl PublicSockets {
    /// These `listeners`, whose UDP sockets are for incarnation `number`.
    pub fn held_by(number: u64, listeners: Listeners) -> Self {
        Self { listeners: Some(listeners), holder: Some(number), ..Self::default() }
    }

    pub fn settings(&self) -> Option<&Config> {
        self.opened_by.as_ref().map(|release| &release.config)
    }

    /// Whether the sockets that are bound now are for incarnation `number`.
    pub fn are_held_by(&self, number: u64) -> bool {
        self.listeners.is_some() && self.holder == Some(number)
    }

    pub fn close(&mut self) {
        if self.listeners.is_some() {
            self.closed_at = Some(std::time::Instant::now());
        }
        (self.listeners, self.unserved) = (None, None);
    }

    /// The process of incarnation `number` has ended unasked.
    pub fn take_back_from<T>(&mut self, number: u64, child: &mut Child<T>) {
        if child.serves && self.holder == Some(number) {
            self.unserved = child.connections.take().map(Porter::take_back);
        }
    }

    /// Returns the UDP sockets if they are new. An incarnation that is to `serve` at once gets back
    /// those that it had before a restart, with the queries that wait in them.
    pub fn pass_to(
        &self,
        command: &mut Command,
        number: u64,
        serve: bool,
    ) -> Result<(Option<Sockets>, Porter)> {
        let Listeners { dns, http } = self.listeners.as_ref().context("the sockets are closed")?;
        let has_its_own = serve && self.holder == Some(number);
        let new = (!has_its_own).then(|| dns.successors()).transpose();
        let new = new.context("cannot open sockets for a replica")?;
        let connections = new.as_ref().unwrap_or(dns).pass_to(http, command);
        Ok((new, connections.context("cannot pass the sockets to a replica")?))
    }

    /// From now on `child` serves. The `previous` one keeps all clients until then, as a busy machine
    /// may be slow to start a server. It must end before the port is the new one's alone.
    pub fn hand_to<T>(
        &mut self,
        number: u64,
        child: &mut Child<T>,
        mut previous: Option<&mut Child<T>>,
    ) -> Result<()> {
        let unserved = self.unserved.take().filter(|_| self.holder == Some(number));
        child.connections.iter_mut().zip(unserved).for_each(|(it, left)| it.begin_with(left));
        let has_previous = previous.is_some();
        let begin = |child: &mut Child<T>| match has_previous {
            true => child.begin_serving(),
            false => child.order(&Order::Serve),
        };
        let Some(new) = child.udp.take() else {
            begin(child);
            return pass_connections(child, &mut previous);
        };
        let listeners = self.listeners.as_mut().context("the sockets are closed")?;
        let old = std::mem::replace(&mut listeners.dns, new);
        // A replica is told to serve only when its sockets have their addresses.
        let both = previous.iter_mut().map(|old| old.killer()).chain([child.killer()]).collect();
        let joined = killing_if_held_up(both, || listeners.dns.join(&old, || begin(child)));
        let passed = pass_connections(child, &mut previous);
        if joined.is_ok() && has_previous {
            old.await_empty();
        }
        if let Some(previous) = previous {
            previous.retire();
            // Before the port changes hands, since it may have sent its UDP sockets along.
            if let Some((left, porter)) =
                previous.handed_back.take().zip(child.connections.as_ref())
            {
                left.pass_to(porter);
            }
        }
        let taken = killing_if_held_up(vec![child.killer()], || listeners.dns.replace(old));
        child.order(&Order::Serve);
        self.holder = taken.is_ok().then_some(number);
        passed.and(taken.context("the replica's sockets cannot take the site's port"))
    }
}

/// Makes `calls` on sockets that replicas have too, and kills those in turn while the calls hang.
///
/// Rule: a replica cannot hold its warden up for long. Most calls wait for the socket's lock, and a
/// replica can sleep with that, in a send that finds no room.
pub(super) fn killing_if_held_up<T>(
    killers: Vec<impl Fn() + Sync>,
    calls: impl FnOnce() -> T,
) -> T {
    let killers = &killers;
    thread::scope(|scope| {
        let (_under_way, ended) = mpsc::channel::<()>();
        let is_held_up =
            move || (0..HOLD_UP_TICKS).all(|_| ended.recv_timeout(TICK) == Err(Timeout));
        let watch = move || {
            for kill in killers.iter().take_while(|_| is_held_up()) {
                kill();
                warn!("a replica is killed, since the site's sockets are held up");
            }
        };
        if let Err(error) = thread::Builder::new().spawn_scoped(scope, watch) {
            killers.iter().for_each(|kill| kill());
            warn!("the replicas are killed, since the warden can start no thread: {error}");
        }
        calls()
    })
}

fn pass_connections<T>(to: &mut Child<T>, from: &mut Option<&mut Child<T>>) -> Result<()> {
    let started = to.connections.iter_mut().try_for_each(Porter::start);
    started.context("cannot pass connections to the replica")?;
    from.iter_mut().for_each(|old| old.connections = None);
    Ok(())
}

impl Warden {
    /// Opens the sockets unless they are open. New addresses that fail give way to the last good ones.
    pub(super) fn open_sockets(&mut self) -> Result<()> {
        while self.sockets.listeners.is_none() {
            let release = self.releases.newest();
            let bind = || Listeners::bind_again(&release.config, self.sockets.closed_at);
            match retry_while_replica_dies(&self.folder, bind) {
                Ok(listeners) => {
                    let holder = Some(self.machine.active());
                    self.sockets = PublicSockets {
                        listeners: Some(listeners),
                        holder,
                        unserved: None,
                        opened_by: Some(release),
                        closed_at: None,
                    };
                }
                Err(error) if self.releases.reject(&release, &format!("{error:#}")) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    pub(super) fn serve(&mut self, number: u64) {
        let Some(mut child) = self.children.remove(&number) else { return };
        self.folder.set_pid(&self.folder.pid_file(), child.pid());
        let mut previous = self.children.values_mut().find(|other| other.serves);
        if let Some(previous) = &mut previous {
            previous.retirement_limit = previous.retirement_limit.max(LAST_REPLIES_LIMIT);
        }
        child.serves = true;
        if let Err(error) = self.sockets.hand_to(number, &mut child, previous) {
            warn!("{error:#}; incarnation {number} is ended, to try again");
            child.kill();
        }
        self.children.insert(number, child);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nix::libc::{EAGAIN, SYS_clone, SYS_clone3};
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    /// Nothing bounds the threads of a replica that runs as root. A filter plays the shortage.
    #[test]
    fn a_replica_that_has_taken_all_threads_does_not_hold_its_warden_up() {
        let warden = thread::spawn(|| {
            let calls = [SYS_clone, SYS_clone3].map(|call| (call, Vec::new())).into();
            let (refusal, machine) = (SeccompAction::Errno(EAGAIN as u32), std::env::consts::ARCH);
            let filter = SeccompFilter::new(
                calls,
                SeccompAction::Allow,
                refusal,
                machine.try_into().unwrap(),
            );
            seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
            let (kill, killed) = mpsc::channel();
            let limit = 4 * HOLD_UP_TICKS * TICK;
            killing_if_held_up(vec![|| kill.send(()).unwrap()], || killed.recv_timeout(limit))
        });
        assert_eq!(warden.join().unwrap(), Ok(()), "the replica keeps the socket locked");
    }
}
