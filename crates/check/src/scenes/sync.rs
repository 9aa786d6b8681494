//! `docs/sync.md`: a run may be killed at any moment, and the next one does what is left.
//!
//! Meanwhile each name must be whole in every answer, with either its old records or its new ones.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;

use super::registry::records;
use super::{Stage, Step};

pub const NAMES: u16 = 4000;
/// The registry's own records in the sample zone of `up`.
const APEX: &str = "$TTL 3600
@ SOA ns1.nic hostmaster.nic 1 1800 900 604800 900
@ NS ns1.nic
@ NS ns2.nic
ns1.nic A 192.0.2.1
ns1.nic AAAA 2001:db8::1
ns2.nic A 192.0.2.2
nic TXT \"Septet's sample zone\"
";
const SYNC: &str = "sync --cluster cluster.json --key registrars/Kr2.*.private --zone wanted.zone --max-change 100 --undo-later-changes";

pub fn take(stage: &mut Stage, step: Step) -> Result<()> {
    let value = |number: u16| match step {
        Step::Create => Some(1),
        Step::Change => Some(2),
        _ => number.is_multiple_of(2).then_some(3),
    };
    let lines = (0..NAMES).filter_map(|it| Some(records(it, value(it)?).concat()));
    let text = APEX.to_owned() + &String::from_iter(lines);
    let end = format!("; septet: end of {} lines\n", text.lines().count());
    fs::write(stage.fleet.dir.join("wanted.zone"), text + &end)?;
    let staged = Vec::from_iter((0..NAMES).map(|it| (it, value(it).map(u64::from))));
    stage.change(&format!("sync for {step:?}"), &staged, run_until_done)
}

/// Each run may send for a little longer than the one before, until one ends by itself.
fn run_until_done(stage: &mut Stage) -> Result<()> {
    let (mut sending, mut kills) = (Duration::from_millis(40), 0);
    while stage.fleet.interrupt(SYNC, " delegations: ", sending)? {
        (sending, kills) = (sending.mul_f32(stage.rng.random_range(1.5..3.0)), kills + 1);
    }
    stage.note(&format!("sync was killed {kills} times"), &[]);
    ensure!(kills > 0, "no run of sync was killed while it was sending");
    stage.fleet.run(0, SYNC)
}
