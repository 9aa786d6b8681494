//! Finds out from a site's witness whether its folder is an old copy.

use super::{completeness::Disk, survivor::Survivor};
use crate::process::note;
use anyhow::{Result, anyhow, ensure};
use septet_ledger::{DiskState, SiteCard, Tenure};
use septet_replica::remains::Remains;
use septet_warden::{files, witness::WitnessFile};

impl Survivor {
    fn witness(&self) -> Option<WitnessFile> {
        WitnessFile::of(&self.folder, &self.config, &self.cluster)
    }

    /// Fails if the folder is from before a step of the rescue.
    pub fn check_steps(&self) -> Result<()> {
        self.witness().map_or(Ok(()), |witness| witness.check_rescue_steps(&self.folder))
    }

    /// Makes all earlier copies of the folder fail that check. A witness that is away stops no rescue.
    pub fn note_step(&self) {
        if let Some(Err(error)) = self.witness().map(|it| it.note_rescue_step(&self.folder)) {
            note(format_args!("warning: {error:#}"));
        }
    }

    /// Reads the witness, for a process that is about to enter its sandbox. The result fails for a disk
    /// that is old or was replaced, unless it `may_be_old`: the site's own folder may still exist.
    pub fn disk_check(&self, may_be_old: bool) -> impl Fn(&Remains) -> Result<Disk> + use<> {
        let (site, witness) = (self.config.id, self.witness().map(|file| (file.recall(), file)));
        let own = files::read_json::<SiteCard>(&self.folder.card_file()).ok();
        let is_displaced = self.folder.is_displaced();
        move |remains| {
            let roster = remains.version.as_ref().map(|it| &it.state().affairs.roster);
            let tenure = roster.zip(own.as_ref()).map(|(it, own)| it.tenure(&own.site_key));
            if is_displaced || tenure.is_some_and(|it| it != Tenure::InForce) {
                ensure!(
                    may_be_old,
                    "another machine has this site's place, so withdraw that one. If it is \
                     lost, and too few others are left, add --old-disk"
                );
                return Ok(Disk::Lacking);
            }
            let unless_lacking = |disk| if remains.has_losses { Disk::Lacking } else { disk };
            let (Some((record, file)), Some(version)) = (&witness, &remains.version) else {
                return Ok(unless_lacking(Disk::Unconfirmed));
            };
            let state = version.state();
            let number = state.affairs.roster.card(site).map_or(0, |it| it.member.incarnation);
            let (epoch, Remains { last_round, journal_end, .. }) = (state.progress.epoch, remains);
            let is_old = record.has_replaced(number)
                || record.watermark(number).is_some_and(|it| {
                    it.stored.height() > version.height()
                        || it.has_votes_beyond(epoch, *last_round, *journal_end)
                });
            file.refuse_if(is_old && !may_be_old, "votes or versions that the site has had")
                .map_err(|why| anyhow!("{why}. If too few others are left, add --old-disk"))?;
            Ok(unless_lacking(match record.watermark(number).map(|it| it.disk) {
                _ if is_old => Disk::Lacking,
                Some(DiskState::Confirmed) => Disk::Sound,
                _ => Disk::Unconfirmed,
            }))
        }
    }
}
