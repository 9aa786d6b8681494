//! P3: a client that matches f + 1 answers never sees the serial fall.
//!
//! One of those is honest, so it is enough that no honest replica gives, marked or not, a serial below
//! one that any had given when the query was sent.

use anyhow::{Result, ensure};

#[derive(Default)]
pub struct Rising {
    serial: u32,
}

impl Rising {
    pub fn serial(&self) -> u32 {
        self.serial
    }

    pub fn answered(&mut self, serial: u32, due: u32) -> Result<()> {
        ensure!(serial >= due, "it gives serial {serial} after {due} was seen");
        self.serial = self.serial.max(serial);
        Ok(())
    }
}
