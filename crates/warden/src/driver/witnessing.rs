//! What the warden does as its replicas' [witness](crate::witness).

use super::Warden;
use crate::{
    machine::Event,
    witness::{FOUNDER, Record},
};
use anyhow::{Result, ensure};
use septet_ledger::{DiskState, Problem, ProblemKind, handover::Order};
use tracing::warn;

impl Warden {
    /// Fails if incarnation `number` must not run, whatever is in its folders.
    pub(super) fn check_against_witness(&self, number: u64, is_new: bool) -> Result<()> {
        self.witness.with(|record| {
            ensure!(
                record.rescue_steps == 0,
                "its disk has gone back: its witness shows that the site has withdrawn"
            );
            ensure!(
                is_new || !record.has_replaced(number),
                "its disk has gone back: its witness shows that a later incarnation has taken over"
            );
            Ok(())
        })
    }

    /// The arguments that tell a process of incarnation `number` what the witness remembers.
    pub(super) fn arguments_of(&self, number: u64, record: &Record) -> Result<Vec<String>> {
        let height = Some(record.proven_height(self.releases.cluster())).filter(|it| *it > 0);
        let watermark = record.watermark(number).map(borsh::to_vec).transpose()?;
        let is_unknown = self.witness.is_on_disk() && !record.knows(number);
        let is_lost = is_unknown
            && number == FOUNDER
            && self.folder.founder_witnessed().read().may_be_present();
        let arguments = [
            height.map(|height| format!("--witnessed-height={height}")),
            watermark.map(|it| format!("--watermark={}", hex::encode(it))),
            is_unknown.then(|| "--unwitnessed".into()),
            is_lost.then(|| "--witness-lost".into()),
            self.witness.has_yet_to_write(number).then(|| "--witness-unwritten".into()),
            (self.waived == Some(number)).then(|| "--witness-waived".into()),
        ];
        Ok(arguments.into_iter().flatten().collect())
    }

    /// Incarnation `number` holds a lease, so a quorum is there. That ends a waiver. It can also admit a
    /// successor to an incarnation that the witness does not know, and that therefore does not vote.
    pub(super) fn on_leased(&mut self, number: u64) {
        self.waived.take_if(|waived| *waived == number);
        let is_empty = self.witness.is_on_disk()
            && self.witness.problem().is_none_or(|it| it.kind != ProblemKind::WitnessUnavailable)
            && !self.witness.with(|record| record.knows(number));
        let may_begin = self.machine.stage().is_none() && !self.machine.keeps_to_its_slot();
        if is_empty && may_begin && number == self.machine.active() {
            warn!("its witness has no record of incarnation {number}, which is therefore replaced");
            self.step(Event::Turn);
        }
    }

    pub(super) fn lack_of_witness(&self) -> Option<Problem> {
        let config = &self.releases.newest().config;
        let is_excused =
            config.no_witness || config.is_trial(&self.releases.cluster().genesis.sites);
        let text = "a restore of its disk can lose saved updates: set `witness` in site.toml and \
                    restart its warden, or set `no_witness = true`. See docs/witness.md";
        (!is_excused && !self.witness.is_on_disk())
            .then(|| Problem { kind: ProblemKind::NoWitness, text: text.into() })
    }

    pub(super) fn follow_witness(&mut self) {
        let has_news = self.witness.take_news();
        self.waived.take_if(|_| has_news);
        if has_news && !self.machine.is_down() {
            self.start_over("its witness has shown later votes", true);
        }
    }

    /// For `septet site confirm-disk`. Rule: the administrator's word is never written to the site's
    /// own disk, where a snapshot would keep it.
    pub(super) fn confirm_disk(&mut self) -> Result<String> {
        self.check_replica_runs_on_its_disk()?;
        self.children.values().for_each(|child| child.order(&Order::ConfirmDisk));
        self.waived = Some(self.machine.active());
        Ok("its disk is confirmed".into())
    }

    pub(super) fn check_replica_runs_on_its_disk(&self) -> Result<()> {
        let active = self.machine.active();
        let disk = self.witness.with(|record| record.watermark(active).map(|it| it.disk));
        ensure!(
            disk != Some(DiskState::Old) && self.unfit.as_ref().is_none_or(|it| it.0 != active),
            "its disk is known to be old or damaged: see docs/runbooks/unfit-sites.md"
        );
        ensure!(!self.children.is_empty(), "no replica runs: use `septet site start` first");
        ensure!(!self.mounts.has_stand_in, "its folders are not in place: mount them first");
        Ok(())
    }
}
