//! Finds out from a site's witness whether its folder is an old copy.

use super::{completeness::Disk, survivor::Survivor};
use crate::process::note;
use anyhow::{Result, anyhow, ensure};
use septet_ledger::{Member, SealedPauses, Site, Tenure, Watermark};
use septet_replica::remains::Remains;
use septet_warden::witness::{Record, WitnessFile};

impl Survivor {
    fn witness(&self) -> Result<Option<WitnessFile>> {
        WitnessFile::of(&self.folder, &self.config, &self.cluster)
    }

    /// Fails if the folder is from before a step of the rescue.
    pub fn check_steps(&self) -> Result<()> {
        self.witness()?.map_or(Ok(()), |witness| witness.check_rescue_steps(&self.folder))
    }

    /// Whether the folder was restored after a withdrawal, and may withdraw again as an old disk.
    pub fn lacks_withdrawal(&self) -> Result<bool> {
        self.witness()?.map_or(Ok(false), |witness| witness.lacks_withdrawal(&self.folder))
    }

    /// In place of [`Self::note_step`], for a folder that has then withdrawn again.
    pub fn take_over_steps(&self) -> Result<()> {
        self.witness()?.map_or(Ok(()), |witness| witness.take_over_rescue_steps(&self.folder))
    }

    /// Makes all earlier copies of the folder fail that check. A witness that is away stops no rescue.
    pub fn note_step(&self) {
        let note_at = |it: WitnessFile| it.note_rescue_step(&self.folder);
        if let Err(error) = self.witness().and_then(|it| it.map_or(Ok(()), note_at)) {
            note(format_args!("warning: {error:#}"));
        }
    }

    /// Reads the witness, for a process that is about to enter its sandbox. The result fails for a disk
    /// that was replaced, or is old, unless it `may_be_old`: the site's own folder may still exist.
    pub fn disk_check(
        &self,
        may_be_old: bool,
    ) -> Result<impl Fn(&Remains) -> Result<Disk> + use<>> {
        let (site, witness) = (self.config.id, self.witness()?.map(|file| (file.recall(), file)));
        let own = self.folder.public_key().ok();
        let is_displaced = self.folder.displaced().read().known()?.is_some();
        // The folder that withdrew first may have gone on to serve, or to found a cluster.
        let is_outdated = is_displaced || self.lacks_withdrawal()?;
        Ok(move |remains: &Remains| {
            let roster = remains.version.as_ref().map(|it| &it.state().affairs.roster);
            let tenure = roster.zip(own.as_ref()).map(|(it, own)| it.tenure(own));
            // The warden's note may come from an old roster, which only the administrator can tell.
            ensure!(
                (may_be_old || !is_displaced) && tenure != Some(Tenure::Absent),
                "another machine has this site's place, and only that one can take part in a rescue"
            );
            // Its handover may be final, in blocks that only other survivors have.
            if tenure == Some(Tenure::Pending) {
                note(
                    "warning: no seal shows that this machine has taken over. If no testimony has \
                     its handover, `rescue settle` rejects this one. So withdraw the site's old \
                     machine too, if that is left",
                );
            }
            let unless_lacking =
                |disk| if remains.has_losses || is_outdated { Disk::Lacking } else { disk };
            let Some((record, file)) = &witness else {
                return Ok(unless_lacking(Disk::Unconfirmed));
            };
            let disk = compare(record, site, remains);
            file.refuse_if(
                disk == Disk::Lacking && !may_be_old,
                "votes or versions that the site has had",
            )
            .map_err(|why| anyhow!("{why}. If too few others are left, add --old-disk"))?;
            Ok(unless_lacking(disk))
        })
    }
}

/// What the `record` of a witness shows of the disk of `site`.
fn compare(record: &Record, site: Site, remains: &Remains) -> Disk {
    let Remains { version: Some(version), last_round, journal_end, .. } = remains else {
        return Disk::Unconfirmed;
    };
    let (state, own) = (version.state(), SealedPauses::of(version));
    let Some(card) = state.affairs.roster.card(site) else { return Disk::Unconfirmed };
    let Member { incarnation, identity, .. } = card.member;
    let has_lost_votes =
        |it: &Watermark| it.has_votes_beyond(state.progress.epoch, *last_round, *journal_end);
    match record.watermark(incarnation) {
        _ if record.has_replaced(incarnation) => Disk::Lacking,
        // A successor votes before a seal shows it in force.
        _ if record.watermarks_from(incarnation).any(has_lost_votes) => Disk::Lacking,
        Some(it) if it.stored.height() > own.height() => Disk::Lacking,
        Some(it) if it.confirms(&identity, &own) => Disk::Sound,
        _ => Disk::Unconfirmed,
    }
}

#[cfg(test)]
mod tests {
    use super::{Disk::*, *};
    use septet_ledger::{DiskState, testing::Log};

    /// Bug 1092.
    #[test]
    fn a_disk_is_sound_only_by_a_current_watermark_of_its_own_incarnation() {
        let mut log = Log::serving(1, 0);
        let earlier = SealedPauses::of(&log.versions.last().unwrap().0);
        for _ in 0..20 {
            log.idle(5_000).unwrap();
        }
        let version = log.versions.pop().unwrap().0;
        let Member { incarnation, identity, .. } = version.state().affairs.roster.sites[0].member;
        let (epoch, stored) = (version.state().progress.epoch, SealedPauses::of(&version));
        let (round, last_vote) = Default::default();
        let current = Watermark { identity, round, stored, disk: DiskState::Confirmed, last_vote };
        let remains = &mut Remains::default();
        remains.version = Some(version.into());

        let lagging = Watermark { stored: earlier, ..current.clone() };
        let namesake = Watermark { identity: [7; 32], ..current.clone() };
        let successor = Watermark { round: (epoch + 1, 3), ..namesake.clone() };
        // A crash between the writes of the witness's two files leaves one without its last vote.
        let interrupted = Watermark { round: (epoch, 3), ..current.clone() };
        remains.last_round = interrupted.round;
        let records = [
            vec![&current],
            vec![&lagging],
            vec![&namesake],
            vec![&current, &successor],
            vec![&interrupted],
        ];
        let found = records.map(|watermarks| {
            let mut record = Record::default();
            (incarnation..).zip(watermarks).for_each(|(n, it)| record.note(n, it.clone()));
            compare(&record, 1, remains)
        });
        assert_eq!(found, [Sound, Unconfirmed, Unconfirmed, Lacking, Sound]);
    }
}
