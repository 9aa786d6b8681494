//! `--confirm-date`: an administrator's word that this machine's date is right.

use crate::{process::note, text::date};
use anyhow::Result;
use septet_replica::Confirmation;
use std::{env, time::UNIX_EPOCH};

/// The option, which `up` and `site run` share.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct ConfirmDate {
    /// The date is right, after a stop of more than a day. For one start, and never in a unit
    #[arg(long)]
    confirm_date: bool,
}

impl ConfirmDate {
    /// What to add to each replica's command. It names this moment, so that a replica which is
    /// started later does not take the date of that time for confirmed.
    pub fn replica_arg(self) -> Result<Option<String>> {
        if !self.confirm_date {
            return Ok(None);
        }
        // Refusing to start would silence a site that can at least answer marked.
        if env::var_os("NOTIFY_SOCKET").is_some() {
            note(
                "warning: --confirm-date is ignored in a unit, where it would confirm any date at \
                 every start: take it out, and see docs/runbooks/wrong-date.md",
            );
            return Ok(None);
        }
        let date_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let uptime_ms = septet_server::since_boot().as_millis() as u64;
        note(format_args!("confirming that it is {}", date(date_ms / 1000)));
        Ok(Some(format!("--confirmed={}", Confirmation { date_ms, uptime_ms })))
    }
}
