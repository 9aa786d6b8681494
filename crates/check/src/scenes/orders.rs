//! Orders that change the sites' leases and timeouts, or the zone's keys, with no update.

use std::fs;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use ed25519_dalek::SigningKey;
use rand::RngExt;

use super::{SITES, Stage, Step, listed};

pub fn take(stage: &mut Stage, step: Step) -> Result<()> {
    match step {
        Step::LongDelays => set_delays(stage, 250),
        Step::ShortDelays => set_delays(stage, 20),
        Step::ForeignKey => {
            let key = SigningKey::from_bytes(&stage.rng.random()).verifying_key();
            let record =
                format!("quill. 3600 IN DNSKEY 257 3 15 {}\n", BASE64_STANDARD.encode(key));
            fs::write(stage.fleet.dir.join("other.keys"), record)?;
            stage.order(0, "set-foreign-keys other.keys", 3)
        }
        _ => stage.order(0, "set-foreign-keys", 0),
    }
}

fn set_delays(stage: &Stage, round_trip_ms: u8) -> Result<()> {
    let row = |from| {
        format!("{from},{}\n", listed(&SITES.map(|to| if to == from { 0 } else { round_trip_ms })))
    };
    let table = format!("site,{}\n{}", listed(&SITES), SITES.map(row).concat());
    fs::write(stage.fleet.dir.join("delays.csv"), table)?;
    stage.order(0, "set-delays delays.csv", 0)
}
