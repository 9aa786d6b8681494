//! The upgrade in `docs/upgrading.md`: four sites and then three, each with its mirror. The level then rises by itself.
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
    start(stage, four)?;
    confirm_disks(stage, four)?;
    sleep(WATCH / 2);
    reach(stage, Step::StartFour)?;
    sleep(WATCH);

    let is_late = stage.after >= Step::StartAll;
    let rest = if is_late { &three[..2] } else { three };
    stop(stage, rest)?;
    stage.end(Effect::CutOff, four);
    start(stage, rest)?;
    // These get their first witnesses together, and four sites are no quorum that could recover them.
    if stage.witnesses {
        confirm_disks(stage, rest)?;
    }
    ensure!(stage.fleet.saves(1, 15), "the upgraded sites save nothing");
    sleep(WATCH / 2);
    reach(stage, Step::StartAll)?;
    sleep(WATCH);

    if is_late {
        stop(stage, absent)?;
        start(stage, absent)?;
    }
    stage.wait_until_whole()?;

    // What was stored at the new level must load again.
    stage.begin("crash", Effect::Dark, &SITES);
    stage.switch_off(&SITES);
    stage.switch_on(&SITES)?;
    stage.end(Effect::Dark, &SITES);
    stage.wait_until_whole()
}

fn confirm_disks(stage: &Stage, sites: &[u8]) -> Result<()> {
    sleep(WATCH / 7);
    // Each warden may still be starting.
    let confirm = "site confirm-disk $N --dir $DIR";
    for &site in sites {
        let mut tries =
            (0..10).map(|_| stage.fleet.run(site, confirm).inspect_err(|_| sleep(WATCH / 7)));
        ensure!(tries.any(|it| it.is_ok()), "the disk of site {site} cannot be confirmed");
    }
    Ok(())
}

fn stop(stage: &mut Stage, sites: &[u8]) -> Result<()> {
    stage.switch_off(sites);
    stage.set_witnesses(sites)
}

fn start(stage: &mut Stage, sites: &[u8]) -> Result<()> {
    stage.switch_on(sites)?;
    stage.fleet.restart_mirrors(sites)
}
