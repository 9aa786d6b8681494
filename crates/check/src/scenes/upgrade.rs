//! The upgrade in `docs/upgrading.md`: four sites, then three, and then the order that raises the level.
//! One of the last three is absent at first, and returns with the earlier release.

use std::mem;
use std::thread::sleep;

use anyhow::{Result, ensure};

use super::{SITES, Stage, Step, WATCH};
use crate::faults::Effect;

pub fn play(stage: &mut Stage) -> Result<()> {
    let cast = stage.cast;
    let (four, three, absent) = (&cast[..4], &cast[4..], &cast[6..]);
    stage.lose(absent)?;
    sleep(WATCH / 2);
    let old = mem::replace(&mut stage.fleet.septet, stage.newest_septet.clone());
    let reach = |stage: &mut Stage, step| {
        stage.note(&format!("{step:?} is done"), &[]);
        if step == stage.after {
            stage.fleet.septet = old.clone();
            stage.bring_back(absent)?;
            stage.fleet.septet = stage.newest_septet.clone();
        }
        anyhow::Ok(())
    };

    stop(stage, four)?;
    reach(stage, Step::StopFour)?;
    stage.begin("the releases do not talk to each other", Effect::CutOff, four);
    stage.switch_on(four)?;
    sleep(WATCH / 2);
    reach(stage, Step::StartFour)?;
    sleep(WATCH);

    let is_late = stage.after >= Step::StartAll;
    let rest = if is_late { &three[..2] } else { three };
    stop(stage, rest)?;
    stage.end(Effect::CutOff, four);
    stage.switch_on(rest)?;
    ensure!(stage.fleet.saves(1, 15), "the upgraded sites save nothing");
    sleep(WATCH / 2);
    reach(stage, Step::StartAll)?;
    sleep(WATCH);

    let without = if is_late { format!("--without {}", absent[0]) } else { String::new() };
    stage.fleet.run(0, &format!("operator propose --out level.json raise-level 8 {without}"))?;
    stage.approve("level.json", 0)?;
    stage.fleet.run(0, "operator submit level.json")?;
    reach(stage, Step::RaiseLevel)?;
    sleep(WATCH);
    if is_late {
        stop(stage, absent)?;
        stage.switch_on(absent)?;
    }
    stage.wait_until_whole()?;

    // What was stored at the new level must load again.
    stage.begin("crash", Effect::Dark, &SITES);
    stage.switch_off(&SITES);
    stage.switch_on(&SITES)?;
    stage.end(Effect::Dark, &SITES);
    stage.wait_until_whole()
}

fn stop(stage: &mut Stage, sites: &[u8]) -> Result<()> {
    stage.switch_off(sites);
    stage.set_witnesses(sites)
}
