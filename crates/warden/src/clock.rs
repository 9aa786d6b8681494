//! The way in which a site or a mirror rules out a pause, from its settings and its machine.

use anyhow::Result;
use septet_ledger::{ClockStatus, ClockWay};
use septet_server::outside::{NamedClock, Opened, Way};

const OFFER: &str = "Or set timekeeper = \"host\", since this machine can read its host's clock";
const NO_HOST_CLOCK: &str = "this machine cannot read a KVM or VMware host's clock: name an NTP \
                             server, or see docs/site.md#paused-machines";

/// All that bears on that choice, besides the machine.
#[derive(Clone, Copy, Debug)]
pub struct ClockSettings {
    /// See [`crate::Config::timekeeper`].
    pub timekeeper: Option<NamedClock>,
    /// See [`crate::Config::never_paused`].
    pub never_paused: Option<bool>,
    /// All sites of the genesis file are on loopback. They share its kernel, and so stop with it.
    pub is_trial: bool,
    /// An earlier replica has reported that.
    pub has_missed_a_pause: bool,
}

impl ClockSettings {
    /// Fails on a timekeeper that can be none. Nothing is sent to it.
    pub fn check(&self) -> Result<()> {
        Ok(self.timekeeper.map_or(Ok(()), |it| Way::check_timekeeper(it, self.is_trial))?)
    }

    /// Opens the clock for a process that is about to enter its sandbox. If that fails, it has none.
    pub fn open(&self) -> (ClockWay, Opened) {
        let way = self.way();
        match self.check().and_then(|()| Ok(way.open()?)) {
            Ok(opened) => (name_of(&way), opened),
            Err(error) => {
                tracing::warn!("answers are slow, since there is no outside clock: {error}");
                (ClockWay::Peers, Opened::NONE)
            }
        }
    }

    /// Tries the clock. Gives what the status would say, and what is wrong or could be faster.
    pub fn test(&self) -> (ClockStatus, Option<String>) {
        let (way, has_missed_a_pause) = (self.way(), self.has_missed_a_pause);
        let tested = way.test();
        let wait_us = tested.as_ref().ok().and_then(|it| Some((*it)?.as_micros() as u32));
        let is_failing = tested.is_err();
        let status = ClockStatus { way: name_of(&way), is_failing, has_missed_a_pause, wait_us };
        let is_chosen = self.never_paused == Some(false) && !has_missed_a_pause;
        let advice = match (self.timekeeper, status.advice().filter(|_| !is_chosen)) {
            (_, Some(advice)) if has_missed_a_pause || way != Way::Peers => Some(advice.into()),
            (Some(NamedClock::Host), _) if way == Way::Peers => Some(NO_HOST_CLOCK.into()),
            (None, Some(advice)) if Way::has_host_clock() => Some(format!("{advice}. {OFFER}")),
            (_, advice) => advice.map(String::from),
        };
        (status, tested.err().map(|error| error.to_string()).or(advice))
    }

    fn way(&self) -> Way {
        match self.has_missed_a_pause {
            true => Way::Peers,
            false => Way::choose(self.timekeeper, self.never_paused, self.is_trial),
        }
    }
}

fn name_of(way: &Way) -> ClockWay {
    match way {
        Way::Timekeeper(_) => ClockWay::Timekeeper,
        Way::Host(_) => ClockWay::Host,
        Way::Physical => ClockWay::Physical,
        Way::NeverPaused => ClockWay::NeverPaused,
        Way::Peers => ClockWay::Peers,
    }
}
