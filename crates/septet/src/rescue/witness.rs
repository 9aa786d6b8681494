//! Keeps a site whose folder is an old copy out of a rescue, if its witness shows that.

use super::survivor::Survivor;
use crate::process::note;
use anyhow::Result;
use septet_replica::remains::Remains;
use septet_warden::witness::WitnessFile;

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

    /// Reads the witness, for a process that is about to enter its sandbox. The result fails for a
    /// disk that has lost votes or versions, since its testimony could lack saved updates.
    pub fn disk_check(&self) -> impl Fn(&Remains) -> Result<()> + use<> {
        let (site, witness) = (self.config.id, self.witness().map(|file| (file.recall(), file)));
        move |remains| {
            let (Some((record, file)), Some(version)) = (&witness, &remains.version) else {
                return Ok(());
            };
            let state = version.state();
            let number = state.affairs.roster.card(site).map_or(0, |it| it.member.incarnation);
            let stored = (version.height(), state.progress.epoch);
            let is_old = record.has_replaced(number)
                || record
                    .watermark(number)
                    .is_some_and(|it| it.is_beyond(stored, remains.last_round));
            file.refuse_if(is_old, "votes or versions that the site has had")
        }
    }
}
