//! The faults around steps that operators take in a working cluster.
//!
//! Two sites miss the first steps. As they return, three or four others leave, so the outage's answers
//! come in part from sites that knew nothing of those steps. After another step all sites crash.

use std::thread::sleep;
use std::time::Instant;

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Absence, SITES, Stage, Step, WATCH};
use crate::faults::Effect;

pub fn play(stage: &mut Stage, take: fn(&mut Stage, Step) -> Result<()>) -> Result<()> {
    let (cast, steps) = (stage.cast, stage.scene.steps());
    let (absent, others) = cast.split_at(2);
    let leaving = &others[..stage.count.unwrap_or(stage.rng.random_range(3..=4)).min(others.len())];
    let crash_after = steps.choose(&mut stage.rng).copied();
    stage.lose(absent)?;
    for &step in &steps {
        take(stage, step)?;
        stage.note(&format!("{step:?} is done"), &[]);
        if Some(step) == crash_after {
            crash(stage, if step <= stage.after { others } else { &SITES })?;
        }
        if step == stage.after {
            change_places(stage, absent, leaving)?;
        }
        ensure!(stage.fleet.saves(1, 30), "no update is saved after {step:?}");
        sleep(WATCH / 4);
    }
    stage.wait_until_whole()
}

pub fn crash(stage: &mut Stage, running: &[u8]) -> Result<()> {
    stage.begin("crash", Effect::Dark, running);
    stage.switch_off(running);
    stage.switch_on(running)?;
    ensure!(stage.fleet.saves(1, 30), "no update is saved after the crash");
    stage.end(Effect::Dark, running);
    Ok(())
}

fn change_places(stage: &mut Stage, absent: &[u8], leaving: &[u8]) -> Result<()> {
    // An outage takes three sites with confirmed disks, and restored ones have none.
    let needed = if stage.absence == Absence::Restored { 5 } else { 3 };
    if SITES.len() - leaving.len() < needed {
        stage.begin("too few sound sites are left", Effect::Dark, leaving);
    }
    stage.take_away(leaving)?;
    stage.bring_back(absent)?;
    if stage.absence == Absence::Lost && !stage.witnesses {
        absent.iter().try_for_each(|&site| confirm_disk(stage, site))?;
    }
    sleep(WATCH);
    stage.bring_back(leaving)?;
    stage.end(Effect::Dark, leaving);
    Ok(())
}

/// `docs/runbooks/last-sites.md`, as soon as the warden takes requests.
fn confirm_disk(stage: &Stage, site: u8) -> Result<()> {
    let deadline = Instant::now() + WATCH;
    loop {
        match stage.fleet.run(site, "site confirm-disk $N --dir $DIR") {
            Err(_) if Instant::now() < deadline => sleep(WATCH / 100),
            result => return result,
        }
    }
}
