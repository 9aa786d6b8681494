//! The file that operators pass on. It holds one mandate, or for a long list of names several *parts*.
//!
//! Each part is a mandate of its own, so the log needs no larger blocks, and applies each part once.

use super::words;
use crate::{
    process::say,
    progress::Progress,
    text::{date, printable},
};
use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use septet_ledger::{
    Cluster,
    operators::{Action, Mandate},
};
use septet_warden::files;
use serde::{Deserialize, Serialize};
use std::{path::Path, sync::Mutex};

/// There is at least one part. If there are more, all do the same to their names, on the same terms.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Order {
    pub parts: Vec<Mandate>,
}

impl Order {
    pub fn read(path: &Path) -> Result<Self> {
        let json: serde_json::Value = files::read_json(path)?;
        if json.get("parts").is_none() {
            return Ok(Self { parts: vec![files::read_json(path)?] });
        }
        let order =
            Self::deserialize(json).with_context(|| format!("{} is malformed", path.display()))?;
        let mut terms =
            order.parts.iter().map(|Mandate { proposal, .. }| match proposal.action.plain() {
                Action::ForNames { verb, .. } => Some((verb, proposal.cluster, proposal.expires_s)),
                _ => None,
            });
        let first = terms.next().flatten();
        ensure!(
            first.is_some() && terms.all(|it| it == first),
            "the parts of {} are not those of one list of names",
            path.display()
        );
        Ok(order)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        match &self.parts[..] {
            [only] => files::write_json(path, only),
            _ => files::write_json(path, self),
        }
    }

    pub fn first(&self) -> &Mandate {
        &self.parts[0]
    }

    /// Prints each part of a long list, with all its names.
    pub fn show_parts(&self, cluster: &Cluster) {
        for (part, number) in self.parts.iter().zip(1..).filter(|_| self.parts.len() > 1) {
            say(format_args!("part {number}: {}", words::describe(&part.proposal.action, cluster)));
        }
    }

    /// Prints what it orders, and of a long list only the sum.
    pub fn show(&self, cluster: &Cluster) {
        let proposal = &self.first().proposal;
        let (id, words) = match proposal.action.plain() {
            Action::ForNames { verb, .. } if self.parts.len() > 1 => {
                let ids = Vec::from_iter(self.parts.iter().map(|it| it.proposal.id()));
                let names: usize = self.parts.iter().map(|part| names_in(part).len()).sum();
                let what = format!(
                    "each of {names} names (in {} parts, which `approve` lists)",
                    self.parts.len()
                );
                (blake3::hash(ids.as_flattened()).into(), printable(&words::do_to(verb, &what)))
            }
            _ => (proposal.id(), words::describe(&proposal.action, cluster)),
        };
        say(format_args!("proposal {} for {}", hex::encode(&id[..8]), cluster.origin));
        say(format_args!("  to {words}"));
        if proposal.action == Action::Freeze {
            let since = date(proposal.earliest_s());
            say(format_args!("    provided that there has been no thaw since {since}"));
        }
        say(format_args!("  valid until {}", date(proposal.expires_s.into())));
    }
}

/// Empty unless it is for a list.
pub(super) fn names_in(part: &Mandate) -> &[String] {
    if let Action::ForNames { names, .. } = part.proposal.action.plain() { names } else { &[] }
}

/// Asks the sites about `at_once` of the `parts` at a time, and shows how far that has come. Once one has got
/// no answer, no further ones are begun.
pub(super) fn ask_each<P: Sync, A: Send>(
    what: &str,
    parts: &[P],
    at_once: usize,
    ask: impl Fn(&P) -> Option<A> + Sync,
) -> Result<Vec<Option<A>>> {
    if let [only] = parts {
        return Ok(vec![ask(only)]);
    }
    // With how many are done, for as long as all have been answered.
    let progress = Mutex::new(Some((Progress::new(), 0)));
    let ask = |part| {
        progress.lock().ok()?.as_ref()?;
        let (answer, mut progress) = (ask(part), progress.lock().ok()?);
        progress.take_if(|_| answer.is_none());
        if let Some((bar, done)) = &mut *progress {
            *done += 1;
            bar.show(what, Some(f64::from(*done) / parts.len() as f64));
        }
        answer
    };
    let threads = rayon::ThreadPoolBuilder::new().num_threads(at_once).build()?;
    Ok(threads.install(|| parts.par_iter().with_max_len(1).map(ask).collect()))
}
