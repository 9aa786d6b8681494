//! `docs/runbooks/roll-key.md`, step by step.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::{SITES, Scene, Stage, Step};
use crate::faults::{Effect, Fault};

const DS_TTL_S: i64 = 5;
/// Longer than a scene's signatures last.
const STAGE_WITHIN: Duration = Duration::from_secs(150);

/// Gives the step's order in this founding's cluster, or waits for the step.
pub fn take(stage: &mut Stage, step: Step, founding: u8) -> Result<()> {
    let cancels = stage.scene == Scene::CancelledRollover;
    let has_come: fn(&[&str]) -> bool = match step {
        Step::RollKey => {
            let algorithm = stage.algorithm.context("this scene needs --roll-key")?;
            return stage.order(founding, &format!("roll-key --algorithm {algorithm}"), 0);
        }
        Step::RetireKey => return retire(stage, founding, cancels),
        Step::Published => |it| matches!(it, ["active", "published" | "active"]),
        Step::Active => |it| it == ["active", "active"],
        Step::Withdrawn => |it| it.contains(&"withdrawn") || it == ["active"],
        _ => |it| it == ["active"],
    };
    let deadline = Instant::now() + STAGE_WITHIN;
    loop {
        let status = stage.fleet.status(founding);
        let keys = status["keys"].as_array().into_iter().flatten();
        let states = Vec::from_iter(keys.filter_map(|key| key["state"].as_str()));
        if has_come(&states) {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "the keys stay {states:?}, short of {step:?}");
        sleep(Duration::from_millis(300));
    }
}

fn retire(stage: &mut Stage, founding: u8, cancels: bool) -> Result<()> {
    let keys = &stage.fleet.status(founding)["keys"];
    let tag = keys[usize::from(cancels)]["tag"].to_string();
    let ds = keys[usize::from(!cancels)]["ds"].as_str().context("the status lacks a key")?;
    let ds = ds.replacen(" 3600 IN ", &format!(" {DS_TTL_S} IN "), 1);
    let header = ";; ->>HEADER<<- status: NOERROR\n;; flags: qr aa; ANSWER: 1\n;; ANSWER SECTION:";
    std::fs::write(
        stage.fleet.dir.join("parent.ds"),
        format!("{header}\n. 60 IN NS ns.\n{header}\n{ds}\n;; SERVER: 127.0.0.2#53(ns.)"),
    )?;
    if !cancels {
        let mut retired =
            Fault::begin("the old DS has left all caches", Effect::KeyRetired, &SITES);
        retired.from_unix_ms += DS_TTL_S * 1000;
        stage.open.push(retired);
    }
    let order = format!("retire-key {tag} --ds-ttl {DS_TTL_S}s --parent-ds parent.ds");
    // The first order of a cancellation only takes the key out of the CDS.
    (0..=u8::from(cancels)).try_for_each(|_| stage.order(founding, &order, 0))
}
