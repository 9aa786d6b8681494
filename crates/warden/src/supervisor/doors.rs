//! Lets one replica at a time serve the site's clients.
//!
//! Rule: nothing that one incarnation has held is given to another. It gets UDP sockets of its
//! own, and TCP connections one by one. So what it does to them ends with it.

use super::Warden;
use crate::{
    child::Child,
    listeners::{Listeners, retry_while_replica_dies},
};
use anyhow::{Context, Result};
use septet_ledger::handover::Order;
use septet_server::{Porter, Sockets};
use std::process::Command;

impl Warden {
    /// Returns the UDP sockets if they are new. The incarnation in force gets back those that it
    /// had before a restart, with the queries that wait in them.
    pub(super) fn pass_doors(
        &mut self,
        incarnation: u64,
        command: &mut Command,
    ) -> Result<(Option<Sockets>, Porter)> {
        let Listeners { dns, http, holder } = match &self.listeners {
            Some(listeners) => listeners,
            None => {
                let bind = || Listeners::bind(&self.config);
                let bound = retry_while_replica_dies(&self.folder, bind)?;
                self.listeners.insert(Listeners { holder: Some(self.incarnation), ..bound })
            }
        };
        let has_its_own = incarnation == self.incarnation && *holder == Some(incarnation);
        let new = (!has_its_own).then(|| dns.successors()).transpose();
        let new = new.context("cannot open sockets for a replica")?;
        let porter = new.as_ref().unwrap_or(dns).pass_to(http, command);
        Ok((new, porter.context("cannot pass the sockets to a replica")?))
    }

    /// From now on `child` serves. The replica that did so has ended, even if this fails.
    pub(super) fn hand_doors_to(&mut self, child: &mut Child) -> Result<()> {
        let mut old_replica = self.replica.take();
        let started = child.porter.iter_mut().try_for_each(Porter::start);
        started.context("cannot pass connections to the replica")?;
        old_replica.iter_mut().for_each(|old| old.porter = None);
        let Some(new) = child.unbound.take() else {
            child.order(&Order::Serve);
            return Ok(());
        };
        let listeners = self.listeners.as_mut().expect("they stay open while a child runs");
        let old = std::mem::replace(&mut listeners.dns, new);
        // A replica is told to serve only when its sockets have their addresses.
        if listeners.dns.join().is_ok() {
            child.order(&Order::Serve);
            old_replica.iter().for_each(|_| old.await_empty());
        }
        old_replica.into_iter().for_each(Child::retire);
        let taken = listeners.dns.replace(old);
        child.order(&Order::Serve);
        listeners.holder = taken.is_ok().then_some(child.incarnation);
        taken.context("the replica's sockets cannot take the site's port")
    }
}
