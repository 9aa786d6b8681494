//! Whether an estate is shown to have every saved update.
//!
//! 2f + 1 sites had a saved update on their disks, so one of any f + 1 honest ones that have lost nothing
//! has it. A hostile site can leave it out unnoticed, and any f may be hostile.
//!
//! Rule: with fewer such testimonies, or if a final block is missing, `rescue settle` says why it cannot
//! show that, and goes on only on the operators' statement.

use crate::{process::note, text::list};
use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::Site;
use std::collections::BTreeSet;

/// What a site knew of its disk when it testified.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Disk {
    /// Nothing shows whether it is an old copy.
    #[default]
    Unconfirmed,
    /// Its witness shows that it has lost nothing.
    Sound,
    /// It is old or damaged.
    Lacking,
}

/// The last part of a testimony.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Caveats {
    /// Release 0.1.0 has its signature in this place.
    label: [u8; 16],
    disk: Disk,
    /// The sites that its administrator has named with `--hostile`.
    hostile: Vec<Site>,
}

impl Caveats {
    const LABEL: [u8; 16] = *b"septet caveats 1";

    pub fn new(disk: Disk, hostile: Vec<Site>) -> Self {
        Self { label: Self::LABEL, disk, hostile }
    }

    pub fn disk(&self) -> Disk {
        self.disk
    }

    /// Those of a file, which may have none.
    pub fn if_labelled(self) -> Self {
        if self.label == Self::LABEL { self } else { Self::default() }
    }
}

/// What the operators say where the testimonies show too little.
#[derive(Debug, Default, clap::Args)]
pub struct Statement {
    /// Survivors that the operators know not to be in an attacker's hands: at least 3 of 7
    #[arg(long, value_name = "ID,ID,ID", value_delimiter = ',')]
    pub honest: Vec<Site>,
    /// Sites without a witness whose administrators confirm that no snapshot or backup was put back
    #[arg(long, value_name = "ID,ID", value_delimiter = ',')]
    pub not_restored: Vec<Site>,
    /// Go on although the estate may lack saved updates
    #[arg(long)]
    pub accept_loss: bool,
}

impl Statement {
    /// Fails unless the testimonies that were `heard` are enough with this, in a cluster that tolerates
    /// so many `faults`.
    pub fn check(&self, heard: &[(Site, Caveats)], faults: usize, has_gap: bool) -> Result<()> {
        let is_hostile = |site: &Site| heard.iter().any(|it| it.1.hostile.contains(site));
        let disk = |(site, said): &(Site, Caveats)| match said.disk {
            _ if is_hostile(site) => None,
            Disk::Unconfirmed if self.not_restored.contains(site) => Some(Disk::Sound),
            disk => Some(disk),
        };
        let with = |wanted| {
            let sites = heard.iter().filter(|it| disk(it) == wanted).map(|it| it.0);
            Vec::from_iter(BTreeSet::from_iter(sites))
        };
        let mut reasons =
            Vec::from_iter(has_gap.then(|| "A final block is in no testimony".into()));
        let (honest, others): (Vec<_>, Vec<_>) =
            with(Some(Disk::Sound)).into_iter().partition(|it| self.honest.contains(it));
        if honest.len() + others.len().saturating_sub(faults) <= faults {
            reasons.push(format!("It takes {} honest sites that have lost nothing", faults + 1));
            let unconfirmed = "No witness shows whether these were restored, so ask their \
                               administrators, and name those that were not with --not-restored";
            let untrusted = "These could be hiding updates, so name those that no attacker holds \
                             with --honest";
            for (sites, text) in [
                (with(Some(Disk::Lacking)), "These have old or damaged disks"),
                (with(None), "These were named as hostile"),
                (with(Some(Disk::Unconfirmed)), unconfirmed),
                (others, untrusted),
            ] {
                reasons.extend((!sites.is_empty()).then(|| format!("{text}: {}", list(&sites))));
            }
        }
        if !reasons.is_empty() {
            let reasons = reasons.join(". ");
            ensure!(
                self.accept_loss,
                "the estate may lack saved updates. {reasons}. Add further survivors' testimonies. If \
                 there are none, and the operators accept the loss, add --accept-loss"
            );
            note(format_args!(
                "warning: the estate may lack saved updates, so have the registrars send their last \
                 ones again. {reasons}"
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::{Disk::*, *};

    #[test]
    fn an_estate_needs_three_honest_sound_disks_and_no_gap_or_else_a_statement() {
        let passes = |disks: &[Disk], hostile: &[Site], not_restored: &[Site], has_gap| {
            let said = disks.iter().map(|disk| Caveats::new(*disk, hostile.into()));
            let heard = Vec::from_iter((1..).zip(said));
            let says = |accept_loss| Statement {
                honest: vec![1, 2, 3, 4],
                not_restored: not_restored.into(),
                accept_loss,
            };
            says(true).check(&heard, 2, has_gap).unwrap();
            says(false).check(&heard, 2, has_gap).is_ok()
        };
        assert!(passes(&[Sound, Lacking, Sound, Sound], &[2], &[], false));
        assert!(passes(&[Sound, Unconfirmed, Sound], &[], &[2], false));
        assert!(!passes(&[Sound, Unconfirmed, Sound], &[], &[1, 3], false));
        assert!(!passes(&[Sound, Lacking, Sound], &[], &[2], false));
        assert!(!passes(&[Sound; 3], &[3], &[3], false));
        assert!(!passes(&[Sound; 4], &[], &[], true));
    }

    #[test]
    fn two_of_the_sites_that_are_not_called_honest_do_not_count() {
        let passes = |sites: Site, honest: &[Site]| {
            let heard = Vec::from_iter((1..=sites).map(|it| (it, Caveats::new(Sound, vec![]))));
            let statement = Statement { honest: honest.into(), ..Statement::default() };
            statement.check(&heard, 2, false).is_ok()
        };
        assert!(passes(5, &[]) && passes(4, &[1, 2, 4]));
        assert!(!passes(4, &[]) && !passes(4, &[1, 2]) && !passes(3, &[1, 2, 2, 7]));
    }
}
