//! `docs/registry.md`: roles, holds, transfers, locks, reserved names and the brake.
//!
//! Each step first tries what the one before has forbidden, since a crash or an outage may lie between.
//! The judge holds the answers for the staged names against what each command should have left.

use std::fs;

use anyhow::{Result, bail};

use super::{Stage, Step, relay};
use crate::dns::workload::ds_of;
use crate::faults::{Effect, Fault};

pub const NAMES: u16 = 8;
const OWNER: &str = "r1";
const BACKEND: &str = "r2";
/// It gets a name by a transfer, and in the end may change only DS records.
const RIVAL: &str = "r3";

pub fn play(stage: &mut Stage) -> Result<()> {
    stage.order(0, &format!("set-role {BACKEND} backend"), 0)?;
    let first = Vec::from_iter((0..NAMES).map(|number| (number, Some(1))));
    let create = |it| format!("{}transfer staged{it}.quill. {OWNER}\n", write(it, 1));
    save(stage, BACKEND, &String::from_iter((0..NAMES).map(create)), &first)?;
    relay::play(stage, |stage, step| match step {
        Step::Hold => hold(stage),
        Step::Transfer => transfer(stage),
        Step::Lock => lock(stage),
        Step::Brake => brake(stage),
        _ => release(stage),
    })
}

fn hold(stage: &mut Stage) -> Result<()> {
    save(stage, OWNER, "hold staged0.quill.", &[(0, None)])?;
    save(stage, BACKEND, "hold staged1.quill.", &[(1, None)])?;
    order(stage, "hold staged2.quill.", &[(2, None)])
}

fn transfer(stage: &mut Stage) -> Result<()> {
    expect_refusal(stage, RIVAL, &write(0, 9))?;
    expect_refusal(stage, OWNER, "release staged1.quill.")?;
    expect_refusal(stage, OWNER, &delete(1))?;
    expect_refusal(stage, BACKEND, "release staged2.quill.")?;
    expect_refusal(stage, RIVAL, "transfer staged3.quill. r3")?;
    save(stage, OWNER, &write(0, 2), &[])?;
    save(stage, BACKEND, "transfer staged0.quill. r3\ntransfer staged3.quill. r3", &[])
}

fn lock(stage: &mut Stage) -> Result<()> {
    expect_refusal(stage, OWNER, &write(3, 9))?;
    expect_refusal(stage, OWNER, "release staged0.quill.")?;
    save(stage, RIVAL, &write(3, 3), &[(3, Some(3))])?;
    order(stage, "lock staged4.quill.", &[])?;
    order(stage, "reserve staged5.quill.", &[])?;
    save(stage, BACKEND, &delete(5), &[(5, None)])
}

fn brake(stage: &mut Stage) -> Result<()> {
    for key in [OWNER, BACKEND] {
        expect_refusal(stage, key, &write(4, 9))?;
        expect_refusal(stage, key, "hold staged4.quill.")?;
        expect_refusal(stage, key, &write(5, 9))?;
    }
    // The owner's hold was the first of these two.
    order(stage, &format!("set-quota {OWNER} --deletions-per-hour 2"), &[])?;
    save(stage, OWNER, &delete(6), &[(6, None)])
}

fn release(stage: &mut Stage) -> Result<()> {
    expect_refusal(stage, OWNER, &delete(7))?;
    save(stage, RIVAL, "release staged0.quill.", &[(0, Some(2))])?;
    save(stage, BACKEND, "release staged1.quill.", &[(1, Some(1))])?;
    order(stage, "release staged2.quill.", &[(2, Some(1))])?;
    order(stage, "unlock staged4.quill.", &[])?;
    save(stage, OWNER, &write(4, 4), &[(4, Some(4))])?;
    order(stage, &format!("set-role {RIVAL} ds-only"), &[])?;
    expect_refusal(stage, RIVAL, &write(3, 9))
}

/// The records that give a staged name this value, as lines of a zone file.
pub fn records(number: u16, value: u16) -> [String; 4] {
    let (name, digest) = (format!("staged{number}.quill."), hex::encode(&ds_of(value.into())[4..]));
    [
        format!("{name} 300 IN NS u{value}.check.example.\n"),
        format!("{name} 300 IN NS ns.{name}\n"),
        format!("{name} 300 IN DS 1 13 2 {digest}\n"),
        format!("ns.{name} 300 IN AAAA 2001:db8::{value:x}\n"),
    ]
}

fn delete(number: u16) -> String {
    format!("update delete staged{number}.quill.\nupdate delete ns.staged{number}.quill.\n")
}

fn write(number: u16, value: u16) -> String {
    delete(number) + &records(number, value).map(|it| format!("update add {it}")).concat()
}

fn send(stage: &Stage, key: &str, script: &str) -> Result<()> {
    fs::write(stage.fleet.dir.join("script"), format!("{}\nsend\n", script.trim_end()))?;
    let key = format!("--key registrars/K{key}.*.private");
    stage.fleet.run(0, &format!("update --cluster cluster.json {key} --timeout 60s <script"))
}

fn expect_refusal(stage: &Stage, key: &str, script: &str) -> Result<()> {
    match send(stage, key, script) {
        Ok(()) => bail!("this update of {key} was saved: {script}"),
        Err(error) if error.to_string().contains("REFUSED") => Ok(()),
        unknown => unknown,
    }
}

fn save(stage: &mut Stage, key: &str, script: &str, staged: &[(u16, Option<u64>)]) -> Result<()> {
    let what = format!("{key} sends {}", script.lines().next().unwrap_or_default());
    stage.change(&what, staged, |stage| send(stage, key, script))
}

fn order(stage: &mut Stage, action: &str, staged: &[(u16, Option<u64>)]) -> Result<()> {
    stage.change(action, staged, |stage| stage.order(0, action, 0))
}

impl Stage {
    /// Lists a command with the values that it gives to staged names.
    pub(super) fn change(
        &mut self,
        what: &str,
        staged: &[(u16, Option<u64>)],
        command: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let change = Fault { staged: staged.into(), ..Fault::begin(what, Effect::None, &[]) };
        let outcome = command(self);
        match outcome {
            Ok(()) => self.done.push(change.end()),
            Err(_) => self.open.push(change),
        }
        outcome
    }
}
