//! How the sites of a lab cluster rule out that their machines were paused.

use clap::ValueEnum;
use serde::Serialize;

/// See "Paused machines" in docs/site.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Clock {
    /// They share a kernel, and can only stop together. This is the default on loopback
    Shared,
    /// They ask an NTP server that the lab starts. In the simulator every other machine reads its host's clock instead
    Timekeeper,
    /// They have no outside clock, so each answer waits for a round trip to the other sites
    Peers,
}

impl Clock {
    /// Whether the sites count on that.
    pub fn never_paused(self) -> bool {
        self == Self::Shared
    }

    /// As `--clock` takes it.
    pub fn name(self) -> String {
        self.to_possible_value().map(|it| it.get_name().into()).unwrap_or_default()
    }
}
