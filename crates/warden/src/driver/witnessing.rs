//! What the warden does as its replicas' [witness](crate::witness).

use super::Warden;
use crate::witness::Record;
use anyhow::{Result, ensure};
use septet_ledger::{
    DiskState, Problem, ProblemKind,
    handover::{Order, WATERMARK_VARIABLE},
};
use std::process::Command;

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

    /// Tells a process of incarnation `number` at its start what the witness remembers.
    pub(super) fn show_record(
        &self,
        command: &mut Command,
        number: u64,
        record: &Record,
    ) -> Result<()> {
        let height = Some(record.proven_height(self.releases.cluster())).filter(|it| *it > 0);
        let watermark = record.watermark(number);
        command.args(height.map(|height| format!("--witnessed-height={height}")));
        command.args(watermark.map(|it| format!("--watermark={}", hex::encode(it.encode_short()))));
        let whole = watermark.map(borsh::to_vec).transpose()?.unwrap_or_default();
        command.env(WATERMARK_VARIABLE, hex::encode(whole));
        Ok(())
    }

    pub(super) fn lack_of_witness(&self) -> Option<Problem> {
        let config = &self.releases.newest().config;
        let is_excused = config.no_witness || config.peer_listen.is_loopback();
        let text = "a restore of its disk can lose saved updates: set `witness` in site.toml and \
                    restart its warden, or set `no_witness = true`. See docs/witness.md";
        (!is_excused && !self.witness.is_on_disk())
            .then(|| Problem { kind: ProblemKind::NoWitness, text: text.into() })
    }

    pub(super) fn follow_witness(&mut self) {
        if self.witness.take_news() && !self.machine.is_down() {
            self.start_over("its witness has shown later votes", true);
        }
    }

    /// For `septet site confirm-disk`. Rule: the administrator's word is never written to the site's
    /// own disk, where a snapshot would keep it.
    pub(super) fn confirm_disk(&mut self) -> Result<String> {
        self.check_replica_runs_on_its_disk()?;
        self.children.values().for_each(|child| child.order(&Order::ConfirmDisk));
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
