//! The copies and the planner, without a primary or a cluster.

use super::{
    plan::{Planner, Unit},
    row::Row,
    store::{Copies, Side, Store},
    transfer::{self, Setback},
};
use crate::sync::{change::Change, plan::Sender, send::fits};
use anyhow::Result;
use septet_client::primary::Step;
use septet_ledger::{Standing, history::Registrars};
use septet_zone::{Name, Owner, Record};
use std::{path::Path, sync::atomic::AtomicBool};

/// A name is deleted to make room for another, which is then made.
const MAX_ROUNDS: usize = 4;

/// A state folder, and a cluster that saves whatever it is sent. It panics if the folder fails.
pub struct Follower {
    store: Store,
    planner: Planner,
    own: Owner,
}

impl Follower {
    /// With a key of the registrar that has this `standing`.
    pub fn open(dir: &Path, origin: &Name, standing: Standing, registrars: Registrars) -> Self {
        let own = registrars.named(&standing.registrar).expect("a registrar");
        let sender = Sender { standing, signer: origin.clone() };
        let planner = Planner { sender, registrars, primary_wins: false };
        Self { store: Store::open(dir, origin).expect("a sound folder"), planner, own }
    }

    /// Takes a transfer with these `steps`, unless it refuses that.
    pub fn take(&mut self, is_whole: bool, steps: Vec<Step>) -> bool {
        let apply = |it: &mut Copies| transfer::apply([Ok(steps)], 1, it, &AtomicBool::new(false));
        let taken = match is_whole {
            true => self.store.replace(Side::Primary, apply),
            false => self.store.edit(apply).map(|it| it.1),
        };
        taken.map_err(|error| error.downcast::<Setback>().expect("a sound folder")).is_ok()
    }

    /// The records in the primary's copy, and those in the cluster's.
    pub fn copies(&mut self) -> [Vec<Record>; 2] {
        [Side::Primary, Side::Cluster].map(|side| {
            let rows = self.edit(|it| it.subtree(side, it.origin, usize::MAX)).0;
            rows.into_iter().flat_map(|(name, row)| row.records(name)).collect()
        })
    }

    /// Makes each change that is due, until none is. Gives the names that are then skipped.
    pub fn catch_up(&mut self) -> Vec<Name> {
        let (planner, own) = (&self.planner, self.own);
        for _ in 0..MAX_ROUNDS {
            let (mut skipped, mut has_changed) = (Vec::new(), false);
            let differing = self.store.edit(|it| it.touch_differing()).expect("a sound folder").1;
            let round = self.store.edit(|copies| {
                for name in differing {
                    let unit = Unit::of(&name, copies)?;
                    let verdict = planner.plan(&unit, copies)?;
                    skipped.extend(verdict.problem.map(|_| unit.name));
                    has_changed |= verdict.change.is_some();
                    verdict.change.map_or(Ok(()), |change| save(&change, own, copies))?;
                }
                Ok(())
            });
            round.expect("a sound folder");
            if !has_changed {
                return skipped;
            }
        }
        panic!("the changes do not end");
    }

    fn edit<T>(&mut self, edit: impl FnOnce(&mut Copies) -> Result<T>) -> (T, Vec<Name>) {
        self.store.edit(edit).expect("a sound folder")
    }
}

fn save(change: &Change, own: Owner, copies: &mut Copies) -> Result<()> {
    let origin = copies.origin;
    assert!(!change.updates(origin, &|it| fits(it, origin, origin)).is_empty());
    for record in &change.old.records {
        copies.change(Side::Cluster, &record.name, |row| *row = Row::default())?;
    }
    for Record { name, rtype, ttl, rdata } in &change.new.records {
        copies.change(Side::Cluster, name, |row| row.add(*rtype, *ttl, rdata))?;
    }
    let owner = (!change.new.records.is_empty()).then_some(own);
    copies.change(Side::Cluster, &change.name, |row| row.owner = owner)
}
