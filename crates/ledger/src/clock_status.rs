//! How a site or a mirror rules out that its machine was paused, as its status and the commands say it.

use serde::{Deserialize, Serialize};
use std::fmt;

/// See "Paused machines" in docs/site.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ClockWay {
    /// An NTP server that its settings name.
    Timekeeper,
    /// The clock of its KVM or VMware host.
    Host,
    /// Its own clock, since every sign says that it is a physical machine.
    Physical,
    /// Its administrator's word, or a kernel that it shares with all its peers.
    NeverPaused,
    /// It has no outside clock.
    #[default]
    Peers,
}

/// The way that a process uses, and how that goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClockStatus {
    /// What it has chosen.
    pub way: ClockWay,
    /// That clock gives no readings, so it asks its peers meanwhile.
    pub is_failing: bool,
    /// Its peers have shown it a pause that this way missed, so it asks them from now on.
    pub has_missed_a_pause: bool,
    /// What that adds to each answer, if it has been measured.
    pub wait_us: Option<u32>,
}

impl ClockStatus {
    /// Whether each answer waits for other sites, or at a mirror for its replica.
    pub fn asks_peers(&self) -> bool {
        self.way == ClockWay::Peers || self.is_failing || self.has_missed_a_pause
    }

    /// How to get a faster way, if there is one.
    pub fn advice(&self) -> Option<&'static str> {
        Some(match self.way {
            _ if self.has_missed_a_pause => {
                "it was paused without noticing, and may have given stale answers then: name a \
                 timekeeper that is not paused with it, and delete the file missed-pause in its folder"
            }
            ClockWay::Timekeeper if self.is_failing => {
                "its timekeeper is down, blocked, slow, too coarse, or limits its rate: `septet site check` tells which"
            }
            _ if self.is_failing => "its host's clock cannot be read: name a timekeeper",
            ClockWay::Peers => {
                "for answers in under 1 ms, set timekeeper = \"ADDR:123\" to an NTP server on another \
                 machine nearby, as docs/site.md#paused-machines explains"
            }
            _ => return None,
        })
    }
}

/// Completes a sentence that begins with the site or the mirror.
impl fmt::Display for ClockStatus {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self.way {
            _ if self.asks_peers() => "rules out a pause by asking its peers",
            ClockWay::Timekeeper => "rules out a pause by its timekeeper",
            ClockWay::Host => "rules out a pause by its host's clock",
            ClockWay::Physical => "is a physical machine, and goes by its own clock",
            ClockWay::NeverPaused | ClockWay::Peers => "counts on never being paused",
        })?;
        match self.wait_us {
            Some(us @ 10_000..) => write!(f, ", which adds {} ms to each answer", us / 1_000),
            Some(us @ 10..) => {
                write!(f, ", which adds {:.2} ms to each answer", f64::from(us) / 1e3)
            }
            None if self.asks_peers() => f.write_str(", which adds a round trip to each answer"),
            _ => f.write_str(", so no answer waits"),
        }
    }
}
