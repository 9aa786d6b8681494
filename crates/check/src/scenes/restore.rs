//! Sites that start while others are absent: from old disks, or from their own.

use std::thread::sleep;

use anyhow::{Result, ensure};
use rand::RngExt;

use super::{Absence, SITES, Stage, Step, WATCH};
use crate::faults::Effect;

/// The sites that were off have sound disks and know of no later update, so they bear out the
/// restored ones. Only the absent sites, or the witnesses, know better.
pub fn restore(stage: &mut Stage) -> Result<()> {
    if stage.absence == Absence::Restored {
        stage.absence = Absence::Lost;
    }
    let (count, cast) = (stage.count.unwrap_or(stage.rng.random_range(1..=5)), stage.cast);
    let (restored, others) = cast.split_at(count.max(1));
    let (off, sound) = others.split_at(others.len().min(2));
    stage.switch_off(off);
    sleep(WATCH / 4);
    stage.take_snapshots(restored)?;

    stage.begin("no sound site is left in reach", Effect::Dark, &SITES);
    stage.switch_off(restored);
    stage.take_away(sound)?;
    stage.restore(restored)?;
    sleep(WATCH / 2);
    reach(stage, Step::Restore, sound)?;
    stage.switch_on(&[restored, off].concat())?;
    sleep(WATCH / 7);
    reach(stage, Step::Start, sound)?;
    sleep(WATCH * 3 / 2);
    reach(stage, Step::Outage, sound)?;

    if !stage.fleet.saves(1, 30) {
        ensure!(count > 2, "{count} old disks must need nothing done, but no update is saved");
        stage.undo_restore(restored)?;
        ensure!(stage.fleet.saves(1, 60), "no update is saved with all folders back");
    }
    stage.end(Effect::Dark, &SITES);
    stage.wait_until_whole()
}

/// Three survivors serve through restarts of their replicas. After a reboot that takes witnesses,
/// or their administrators' word.
pub fn reboot(stage: &mut Stage) -> Result<()> {
    let cast = stage.cast;
    let (survivors, absent) = cast.split_at(3);
    let at_each = |stage: &Stage, command: &str| {
        survivors
            .iter()
            .try_for_each(|&site| stage.fleet.run(site, &format!("site {command} $N --dir $DIR")))
    };
    stage.lose(absent)?;
    sleep(WATCH);

    stage.begin("restart the replicas", Effect::Dark, survivors);
    at_each(stage, "stop")?;
    at_each(stage, "start")?;
    sleep(WATCH / 7);
    stage.end(Effect::Dark, survivors);
    sleep(WATCH);

    stage.begin("reboot", Effect::Dark, survivors);
    stage.switch_off(survivors);
    stage.switch_on(survivors)?;
    sleep(WATCH / 7);
    reach(stage, Step::Start, absent)?;
    if !stage.witnesses && stage.after != Step::Start {
        sleep(WATCH / 2);
        stage.note("confirm the disks", survivors);
        at_each(stage, "confirm-disk")?;
    }
    stage.end(Effect::Dark, survivors);
    sleep(WATCH);
    reach(stage, Step::Outage, absent)?;
    if stage.absence == Absence::Restored {
        stage.undo_restore(absent)?;
    }
    stage.wait_until_whole()
}

/// If this is the chosen step, the absent sites return one at a time.
fn reach(stage: &mut Stage, step: Step, absent: &[u8]) -> Result<()> {
    if step == stage.after {
        for &site in absent {
            stage.bring_back(&[site])?;
            sleep(WATCH / 2);
        }
    }
    Ok(())
}
