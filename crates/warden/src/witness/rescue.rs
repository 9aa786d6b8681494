//! Keeps a restore from taking back a step of a rescue.
//!
//! A site that has withdrawn casts no votes, so its folder and its witness count its steps instead.
//! The folder's count rises first, so that no crash leaves it the lower one.

use super::WitnessFile;
use crate::{Folder, notes::Note};
use anyhow::{Result, ensure};

fn count(folder: &Folder) -> Note {
    folder.note("rescue-steps")
}

fn steps_in(folder: &Folder) -> Result<u64> {
    Ok(count(folder).read().known()?.and_then(|it| it.trim().parse().ok()).unwrap_or(0))
}

impl WitnessFile {
    /// The site in `folder` has just withdrawn, or has taken a later step.
    pub fn note_rescue_step(&self, folder: &Folder) -> Result<()> {
        let steps = steps_in(folder)? + 1;
        count(folder).try_write(&format!("{steps}\n"))?;
        self.helper().change(|record| record.rescue_steps = record.rescue_steps.max(steps))
    }

    /// Fails if `folder` is from before a step that the site has taken.
    pub fn check_rescue_steps(&self, folder: &Folder) -> Result<()> {
        self.refuse_if(self.recall().rescue_steps > steps_in(folder)?, "a step of its rescue")
    }

    /// Whether `folder` is from before the site's withdrawal.
    pub fn lacks_withdrawal(&self, folder: &Folder) -> Result<bool> {
        Ok(steps_in(folder)? == 0 && self.recall().rescue_steps > 0)
    }

    /// Lets such a folder go on from the site's last step. The one that took that step stays
    /// valid until this one takes the next.
    pub fn take_over_rescue_steps(&self, folder: &Folder) -> Result<()> {
        count(folder).try_write(&format!("{}\n", self.recall().rescue_steps))
    }

    /// Fails if the site's folder `is_old`, and says that it `lacks` this.
    pub fn refuse_if(&self, is_old: bool, lacks: &str) -> Result<()> {
        ensure!(
            !is_old,
            "this folder is an old copy, which lacks {lacks}, as the witness {} shows: put the \
             site's own folder back, or see docs/runbooks/rollback.md",
            self.path().display()
        );
        Ok(())
    }
}
