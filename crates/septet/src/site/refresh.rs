//! The value of `--refresh`.

use anyhow::{Result, ensure};
use std::{fmt, str::FromStr, time::Duration};

const MIN: Duration = Duration::from_secs(1);
const MAX: Duration = Duration::from_secs(365 * 86_400);

/// How often each replica is replaced, if at all.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Refresh(pub Option<Duration>);

impl Default for Refresh {
    fn default() -> Self {
        Self(Some(Duration::from_secs(600)))
    }
}

impl FromStr for Refresh {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        if text.eq_ignore_ascii_case("off") {
            return Ok(Self(None));
        }
        let period = crate::values::duration(text)?;
        ensure!((MIN..=MAX).contains(&period), "give a time from a second to a year, or `off`");
        Ok(Self(Some(period)))
    }
}

impl fmt::Display for Refresh {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Some(period) => humantime::format_duration(period).fmt(f),
            None => f.write_str("off"),
        }
    }
}
