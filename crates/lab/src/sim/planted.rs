//! Bugs that the checkers must catch, planted from outside the replica and the warden.
//!
//! `experiments/planted-bugs` plants the same ones in a copy of the source.

use super::{
    site_dir::{self, Chore},
    warden::Warden,
    world::World,
};
use crate::hostile::FORGED_LABEL;
use bytes::Bytes;
use clap::ValueEnum;
use septet_ledger::{Block, Site};
use septet_protocol::leases::Ballot;
use septet_replica::Inside;
use septet_server::{Denials, Outage, Served, Undecided, Unsealed, View};
use septet_warden::machine::{Event, Exit, Report};
use septet_zone::{SignedSerial, Snapshot};
use std::{
    iter::successors,
    sync::{Arc, atomic::Ordering::Relaxed},
};

/// Each has the effect of a mistake in the replica or the warden.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Bug {
    /// Publishes a sealed version before the flush: each flush of stored versions leaves the last write out
    EarlyAck,
    /// Votes to finalize a block that is not on disk: the journal of blocks is never flushed
    UnflushedBlocks,
    /// Sends votes that are not on disk: their journal is never flushed
    UnflushedVotes,
    /// A quorum of 2f: one site more than f grants and releases everything
    SmallQuorum,
    /// No query waits for a version that is on its way
    NoFence,
    /// No query waits for a block that is reported as fenced, until it has been executed
    NoEarlyFence,
    /// Every query is spared the early fences, whatever the grants say
    AllSpared,
    /// A block that a site has only accepted counts as notarized
    AcceptedIsNotarized,
    /// A view that one site has given up counts as nullified
    GivenUpIsNullified,
    /// No denial waits for a new serial
    UnfencedSerial,
    /// A leaf is served as `bad-chunks` sent it, with its last bit flipped
    UncheckedChunk,
    /// A ticketed candidate that fails loses its versions, and if the roster then names it, all
    /// other incarnations are erased for it
    EmptiedCandidate,
    /// A fetch fails if no more than f peers hold the version, since the others count as dropouts
    StalledFetch,
    /// A ticketed candidate that fails is not started again
    NeglectedCandidate,
    /// A ticketed candidate that fails is erased
    ErasedCandidate,
    /// A share is erased as soon as a successor asks for its ticket
    EarlyErasure,
    /// A successor is given its predecessor's share, and never erases it
    KeptShare,
    /// Execution stops at a forged update, and until it has run, leaders take the updates behind
    /// the forgery for proposed
    HiddenUpdates,
    /// The mempool has one queue for all. A search's registrar signs with the honest one's key
    SharedQueue,
    /// A site that is cut off serves what it has, marked, with no pledge
    MarksWhenCutOff,
    /// In an outage a site also serves what a block that may be final has changed
    NoDoubts,
    /// In an outage a site also shows a serial that may have been passed
    SureSerial,
    /// Sites that doubt their serial all put their newest SOA into denials
    SharedSoa,
    /// While it doubts its serial, site 7 puts an older SOA into denials, however few sites are absent
    EagerSoa,
    /// A site refuses in an outage too
    DarkOutage,
    /// With `--clock timekeeper`: the outside clock stops with the machine
    FrozenClock,
}

impl Bug {
    /// Two sites with one older SOA would be caught for sharing it, and not for their haste.
    pub(super) fn is_at(self, site: Site) -> bool {
        self != Self::EagerSoa || site == 7
    }

    /// What a warden with this bug does about `event`, besides what the real one does.
    pub(super) fn mislead(self, event: Event, warden: &Warden) -> Vec<Chore> {
        let active = warden.incarnation().number;
        let ticketed =
            |number| warden.known(number).filter(|it| number > active && it.has_ticket.get());
        match (self, event) {
            (Self::EmptiedCandidate, Event::Exited(number, Exit::Failed)) => {
                let emptied = ticketed(number).filter(|it| !it.is_emptied.replace(true));
                emptied.map(|_| Chore::DropVersions(number)).into_iter().collect()
            }
            (Self::EmptiedCandidate, Event::Report(_, Report::ActiveIs(named)))
                if ticketed(named).is_some_and(|it| it.is_emptied.get()) =>
            {
                vec![Chore::DeleteData(active), Chore::EraseSecrets(active)]
            }
            (Self::NeglectedCandidate, Event::Exited(number, Exit::Failed)) => {
                ticketed(number).inspect(|it| it.is_neglected.set(true));
                Vec::new()
            }
            (Self::ErasedCandidate, Event::Exited(number, Exit::Failed)) => {
                ticketed(number).map(|_| Chore::EraseSecrets(number)).into_iter().collect()
            }
            (Self::EarlyErasure, Event::Report(_, Report::Ready)) => {
                vec![Chore::DropShares(active)]
            }
            (Self::KeptShare, Event::Report(new, Report::Ready)) => {
                let disk = &warden.machine.disk;
                for path in site_dir::shares(&warden.machine, active) {
                    let copy = path.replace(&format!("/{active}/"), &format!("/{new}/"));
                    disk.restore(&copy, disk.backup(&path));
                }
                Vec::new()
            }
            _ => Vec::new(),
        }
    }

    /// Lets each source drop out of a fetch if too few others are as far as it is.
    pub(super) fn hinder_fetches(self, world: &World) {
        let stored = |site| {
            let process = world.warden(site).replica()?.clone();
            Some((process.replica.stored()?.height(), process))
        };
        let sites = world.sites().filter(|_| self == Self::StalledFetch);
        let sources: Vec<_> = sites.filter_map(stored).collect();
        for (height, process) in &sources {
            let holders = sources.iter().filter(|other| other.0 >= *height).count();
            let are_few = holders <= world.setup.cluster.faults() && holders < sources.len();
            process.tap.drops_out.store(are_few, Relaxed);
        }
    }

    /// Changes the block that a replica with this bug proposes.
    ///
    /// What follows a forgery is taken out, so that it is not executed. Its digests stay among the
    /// block's hellos, where later leaders find them.
    pub(super) fn misjudge(self, block: &mut Block, inside: &Inside) {
        if self != Self::HiddenUpdates {
            return;
        }
        let digest = |update: &Bytes| *blake3::hash(update).as_bytes().first_chunk().expect("32");
        let label = FORGED_LABEL.as_bytes();
        let is_forged = |update: &Bytes| update.windows(label.len()).any(|part| part == label);
        if let Some(forgery) = block.updates.iter().position(is_forged) {
            return block.hellos.extend(block.updates.split_off(forgery + 1).iter().map(digest));
        }
        let executed = inside.head().0.height;
        let ancestors = successors(inside.block(&block.parent), |it| inside.block(&it.parent));
        for ancestor in ancestors.take_while(|ancestor| ancestor.height > executed) {
            block.updates.retain(|update| !ancestor.hellos.contains(&digest(update)));
        }
    }

    /// What ordering tells the leases of a replica with this bug.
    pub(super) fn misreport(self, ballot: Ballot) -> Ballot {
        match (self, ballot) {
            (Self::AcceptedIsNotarized, Ballot::Accepted(round, it)) => {
                Ballot::Certified(round, it)
            }
            (Self::GivenUpIsNullified, Ballot::Failed { round, .. }) => Ballot::Nullified(round),
            _ => ballot,
        }
    }

    /// The view of a replica that has this bug, and has `executed` that height. It keeps `first_soa` from one view to the next.
    pub(super) fn spoil(
        self,
        view: View,
        executed: u64,
        first_soa: &mut Option<SignedSerial>,
    ) -> View {
        match (self, &view.exposed) {
            (Self::NoEarlyFence, _) => View { fenced: view.fenced.min(executed), ..view },
            (Self::AllSpared, _) => {
                let spare = |it| Undecided { spared_until: std::time::Duration::MAX, ..it };
                View { undecided: view.undecided.map(spare), ..view }
            }
            (Self::NoFence, Some(exposed)) => View {
                fenced: exposed.height(),
                fences: Default::default(),
                unsealed: None,
                ..view
            },
            (Self::UnfencedSerial, _) => {
                let unfenced =
                    |it: Unsealed| Unsealed { fences: it.fences.keeping_serial(true), ..it };
                let unsealed = view.unsealed.map(unfenced);
                View { fences: view.fences.keeping_serial(true), unsealed, ..view }
            }
            (Self::UncheckedChunk, Some(exposed)) => {
                View { exposed: Some(with_spoiled_leaf(exposed)), ..view }
            }
            (Self::MarksWhenCutOff, _)
                if view.cut_off && view.outage.is_none() && !view.awaits_pledges =>
            {
                View { outage: view.fallback.clone().map(Outage::lasting), ..view }
            }
            (Self::NoDoubts, _) => {
                let outage = view.outage.map(|it| Outage { doubts: Default::default(), ..it });
                View { outage, ..view }
            }
            (Self::SureSerial, _) => {
                View { outage: view.outage.map(|it| Outage { is_serial_sure: true, ..it }), ..view }
            }
            (Self::SharedSoa, _) => View { outage: view.outage.map(with_newest_soa), ..view },
            (Self::EagerSoa, Some(exposed)) => {
                let denials =
                    Denials::WithOlderSoa(*first_soa.get_or_insert_with(|| soa_of(exposed)));
                View { outage: view.outage.map(|it| Outage { denials, ..it }), ..view }
            }
            (Self::DarkOutage, _) => View { outage: None, ..view },
            _ => view,
        }
    }
}

fn with_newest_soa(mut outage: Outage) -> Outage {
    if let Denials::WithOlderSoa(soa) = &mut outage.denials {
        *soa = soa_of(&outage.version);
    }
    outage
}

fn soa_of(version: &Served) -> SignedSerial {
    let mut leaves = version.snapshot.trie().iter();
    leaves.find_map(|(_, leaf)| SignedSerial::of(leaf)).expect("a zone has an SOA")
}

fn with_spoiled_leaf(served: &Served) -> Arc<Served> {
    let Served { snapshot, books_root, roster, pauses } = served;
    let (key, value) = snapshot.trie().last().expect("a zone has an apex");
    let mut value = value.to_vec();
    *value.last_mut().expect("no leaf is empty") ^= 1;
    let zone = snapshot.trie().apply(&[(*key, Some(value.into()))].into());
    let snapshot =
        Snapshot::new(snapshot.origin().clone(), *snapshot.key(), zone, snapshot.seal().clone());
    Arc::new(Served {
        snapshot,
        books_root: *books_root,
        roster: roster.clone(),
        pauses: pauses.clone(),
    })
}
