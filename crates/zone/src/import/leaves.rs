//! Groups a file's records into leaves, and checks that they fit together.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use domain::base::iana::Rtype;
use rayon::prelude::*;

use super::links::Unlinked;
use super::spill::{Scratch, Spill};
use super::table::{Row, Run, Table, push_reversed};
use super::{Fault, Imported, Lines, OnUnusable, Reason, Unusable};
use crate::draft::{node_with, soa_serial};
use crate::names::labels;
use crate::seal::SEAL_LABEL;
use crate::trie::Key;
use crate::{Name, Owner, Record, loadable, nsec3, rules};

/// One thread makes so many at a time.
const TASK_LEAVES: usize = 1 << 15;

/// A leaf to be.
struct Plan<'a> {
    path: &'a [u8],
    /// The name's records, and for a delegation all those below it.
    runs: &'a [Run],
    children: u32,
    is_cut: bool,
}

struct Builder<'a> {
    origin: &'a Name,
    owner_of: &'a (dyn Fn(&Name) -> Owner + Sync),
    /// The apex's NSEC3PARAM.
    parameters: Record,
    on_unusable: OnUnusable,
    remarks: Mutex<Remarks>,
    leaves: Unlinked<'a>,
    delegations: AtomicU64,
}

/// What the threads have met that does not stop them.
#[derive(Default)]
pub(super) struct Remarks {
    pub duplicates: Option<Lines>,
    pub lowered_ttls: Option<Lines>,
    /// The first name that has more records than other servers would load.
    pub unloadable: Option<Fault>,
    /// The first name that breaks [`rules::check_size`].
    pub too_large: Option<Fault>,
    /// The records that a delegation hides. They are left out.
    pub hidden: Vec<(Name, Fault)>,
    /// With [`OnUnusable::List`], all of those are here instead.
    pub unusable: Vec<Unusable>,
}

pub(super) fn build(
    origin: &Name,
    (table, below): (Table, Spill),
    scratch: &dyn Scratch,
    owner_of: &(dyn Fn(&Name) -> Owner + Sync),
    on_unusable: OnUnusable,
) -> Result<(Imported, Remarks), Fault> {
    let runs = table.sorted_runs();
    let soa = check_apex(&table, &runs)?;
    let serial = soa_serial(soa.rdata);
    let parameters = Record {
        name: origin.clone(),
        rtype: Rtype::NSEC3PARAM,
        ttl: nsec3::negative_ttl(soa.ttl, soa.rdata),
        rdata: Bytes::from_static(&nsec3::PARAM_RDATA),
    };
    let (leaves, (remarks, delegations)) = (Unlinked::new(scratch), Default::default());
    let builder =
        Builder { origin, owner_of, parameters, on_unusable, remarks, leaves, delegations };
    let add_table = |part: &u16| builder.add_table(&Table { bytes: below.take(*part)? });
    let (tops, faults): (Vec<u32>, Vec<_>) =
        below.in_waves("sorting the records", &below.parts(), add_table)?.into_iter().unzip();
    let apex =
        Plan { path: &[], runs: &runs, children: 1 + tops.iter().sum::<u32>(), is_cut: false };
    let seal = Plan { path: SEAL_LABEL, runs: &[], children: 0, is_cut: false };
    let faults = faults.into_iter().flatten().chain(builder.add_all(&table, &[apex, seal])?);
    faults.min_by_key(|fault| fault.line).map_or(Ok(()), Err)?;
    let remarks = std::mem::take(&mut *builder.remarks());
    let (trie, delegations) = (builder.leaves.into_trie()?, builder.delegations.into_inner());
    Ok((
        Imported {
            trie,
            serial,
            delegations,
            was_sealed: false,
            is_as_exported: false,
            is_frameless_export: false,
            open_end: None,
            frame: Default::default(),
            notes: Vec::new(),
            unusable: Vec::new(),
        },
        remarks,
    ))
}

/// Returns the SOA. It may be repeated, as in the output of a zone transfer.
fn check_apex<'a>(table: &'a Table, runs: &'a [Run]) -> Result<Row<'a>, Fault> {
    let apex = runs.iter().take_while(|run| table.path(run).is_empty());
    let rows = || apex.clone().flat_map(|run| table.rows(run));
    let soas = || rows().filter(|row| row.rtype == Rtype::SOA);
    let soa = soas().next().ok_or(Reason::NoSoa.at(1))?;
    if let Some(second) = soas().find(|other| other.rdata != soa.rdata) {
        return Err(Reason::SecondSoa { first_line: soa.line }.at(second.line));
    }
    if !rows().any(|row| row.rtype == Rtype::NS) {
        return Err(Reason::NoApexNs.at(soa.line));
    }
    Ok(Row { ttl: soas().map(|row| row.ttl).fold(soa.ttl, u32::min), ..soa })
}

/// Plans the leaf at `path` and all below it, whose records are `runs`.
fn plan<'a>(table: &'a Table, path: &'a [u8], runs: &'a [Run], plans: &mut Vec<Plan<'a>>) {
    let own_count = runs.iter().take_while(|run| table.path(run) == path).count();
    let (own, below) = runs.split_at(own_count);
    let mut rows = own.iter().flat_map(|run| table.rows(run));
    let is_cut = !path.is_empty() && rows.any(|row| row.rtype == Rtype::NS);
    let (runs, below) = if is_cut { (runs, &[][..]) } else { (own, below) };
    let index = plans.len();
    plans.push(Plan { path, runs, children: 0, is_cut });

    let child_path = |run: &Run| {
        let full = table.path(run);
        &full[..path.len() + labels(&full[path.len()..]).next().map_or(0, <[u8]>::len)]
    };
    for child in below.chunk_by(|a, b| child_path(a) == child_path(b)) {
        plans[index].children += 1;
        plan(table, child_path(&child[0]), child, plans);
    }
}

impl Builder<'_> {
    /// Gives the number of its names just below the apex, and its first fault.
    fn add_table(&self, table: &Table) -> io::Result<(u32, Option<Fault>)> {
        let (runs, mut plans) = (table.sorted_runs(), Vec::new());
        plan(table, &[], &runs, &mut plans);
        self.delegations.fetch_add(plans.iter().filter(|it| it.is_cut).count() as u64, Relaxed);
        Ok((plans[0].children, self.add_all(table, &plans[1..])?))
    }

    /// Of several faults, gives the first in the file, whichever thread met which.
    fn add_all(&self, table: &Table, plans: &[Plan]) -> io::Result<Option<Fault>> {
        let add = |plans: &[Plan]| {
            let mut first = None;
            let leaf =
                |plan| self.leaf(table, plan).map_err(|it| it.keep_if_first(&mut first)).ok();
            self.leaves.extend(plans.iter().filter_map(leaf)).map(|()| first)
        };
        let faults: Vec<_> = plans.par_chunks(TASK_LEAVES).map(add).collect::<io::Result<_>>()?;
        Ok(faults.into_iter().flatten().min_by_key(|fault| fault.line))
    }

    fn leaf(&self, table: &Table, plan: &Plan) -> Result<(Key, Vec<u8>), Fault> {
        let name = self.name(plan.path);
        // Gives the reason back unless it is to be listed.
        let unless_listed = |reason, line| match self.on_unusable {
            OnUnusable::Stop => Some(reason),
            OnUnusable::List => {
                self.remarks().unusable.push(Unusable { name: self.name(plan.path), line, reason });
                None
            }
        };
        let mut records = Vec::new();
        let mut lines = Vec::new();
        for run in plan.runs {
            let path = table.path(run);
            let run_name = if path == plan.path { name.clone() } else { self.name(path) };
            for Row { line, rtype, ttl, rdata } in table.rows(run) {
                if let Err(reason) =
                    check_place(rtype, plan.is_cut.then_some(&name), path == plan.path)
                {
                    match unless_listed(reason, line) {
                        Some(hidden @ Reason::Occluded { .. }) => {
                            self.remarks().hidden.push((name.clone(), hidden.at(line)))
                        }
                        Some(reason) => return Err(reason.at(line)),
                        None => {}
                    }
                    continue;
                }
                let rdata = Bytes::copy_from_slice(rdata);
                records.push(Record { name: run_name.clone(), rtype, ttl, rdata });
                lines.push(line);
            }
        }
        let first_line = lines.iter().copied().min().unwrap_or(1);
        self.remark_on_merging(&records, &lines);
        if plan.path.is_empty() {
            records.push(self.parameters.clone());
        }
        if let Err(why) = loadable::check_counts(&records)
            && let Some(reason) = unless_listed(why.into(), first_line)
        {
            reason.at(first_line).keep_if_first(&mut self.remarks().unloadable);
        }
        let owner = if plan.is_cut { (self.owner_of)(&name) } else { Owner::REGISTRY };
        let mut node = node_with(name, owner, records);
        node.children = plan.children;
        node.is_seal = plan.path == SEAL_LABEL;

        if let Err(why) = rules::check_size(plan.is_cut, node.parts())
            && let Some(reason) = unless_listed(why.into(), first_line)
        {
            reason.at(first_line).keep_if_first(&mut self.remarks().too_large);
        }
        Ok((node.key(), node.to_vec()))
    }

    /// Notes what [`node_with`] will change in these records, which stand on these lines.
    fn remark_on_merging(&self, records: &[Record], lines: &[u64]) {
        let rows = records.iter().zip(lines);
        let rows =
            rows.map(|(it, line)| ((it.rtype, it.name.as_slice()), &it.rdata, *line, it.ttl));
        let mut rows = Vec::from_iter(rows);
        rows.sort_unstable();
        for rrset in rows.chunk_by(|a, b| a.0 == b.0) {
            let (lowest_ttl, mut previous) = (rrset.iter().map(|&(.., ttl)| ttl).min(), None);
            for &(_, rdata, line, ttl) in rrset {
                if previous.replace(rdata) == Some(rdata) {
                    Lines::add(&mut self.remarks().duplicates, line);
                }
                if Some(ttl) != lowest_ttl {
                    Lines::add(&mut self.remarks().lowered_ttls, line);
                }
            }
        }
    }

    fn remarks(&self) -> MutexGuard<'_, Remarks> {
        self.remarks.lock().expect("no thread panics while it counts")
    }

    fn wire_name(&self, path: &[u8]) -> Vec<u8> {
        let mut wire = Vec::with_capacity(path.len() + self.origin.len());
        push_reversed(path, &mut wire);
        wire.extend_from_slice(self.origin.as_slice());
        wire
    }

    fn name(&self, path: &[u8]) -> Name {
        Name::from_octets(self.wire_name(path).into()).expect("a path is cut from a valid name")
    }
}

/// Whether a record may stand at, or else below, the name of its leaf, which may be a `cut`.
fn check_place(rtype: Rtype, cut: Option<&Name>, at_leaf: bool) -> Result<(), Reason> {
    match cut {
        None if rtype == Rtype::DS => Err(Reason::DsWithoutNs),
        None => Ok(()),
        Some(_) if rules::fits_delegation(rtype, at_leaf) => Ok(()),
        Some(cut) => Err(Reason::Occluded { rtype, cut: cut.fmt_with_dot().to_string() }),
    }
}
