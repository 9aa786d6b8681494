//! The distance between the registrars and the sites.
//!
//! A [delay proxy](crate::delay) has two sockets for each connection, and every registrar calls every
//! site. One process may not open so many files, so each site's proxy has a process of its own.

use super::client;
use crate::delay::{self, Path};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::Site;
use std::{net::SocketAddr, time::Duration};

/// The work of one process.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Orders {
    link: (Site, Site),
    delay_us: u64,
    to: String,
}

impl Orders {
    pub fn new(path: &Path, to: SocketAddr) -> Self {
        Self { link: path.link, delay_us: path.delay.as_micros() as u64, to: to.to_string() }
    }
}

/// In the proxy's process, which runs until it is ended.
pub(super) fn run(Orders { link, delay_us, to }: Orders) -> Result<()> {
    let path = Path { link, delay: Duration::from_micros(delay_us), cuts: Default::default() };
    delay::carry(path, to.parse()?)?;
    // It is told of no start.
    client::await_start().map(drop)
}
