//! The value of `timekeeper` in the settings, and of `--timekeeper`.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const NTP_PORT: u16 = 123;

/// The outside clock that an administrator has chosen.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum NamedClock {
    /// An NTP server.
    Server(SocketAddr),
    /// The clock of the machine's KVM or VMware host.
    ///
    /// It saves the round trip to a server. It is used only on request because no real hypervisor has
    /// run it. Choose it where no NTP server is near (journal/outside-clock.md).
    Host,
}

impl FromStr for NamedClock {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.eq_ignore_ascii_case("host") {
            return Ok(Self::Host);
        }
        crate::read_address::<NTP_PORT>(text).map(Self::Server)
    }
}

impl fmt::Display for NamedClock {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Server(address) => address.fmt(f),
            Self::Host => f.write_str("host"),
        }
    }
}

impl TryFrom<String> for NamedClock {
    type Error = String;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<NamedClock> for String {
    fn from(clock: NamedClock) -> String {
        clock.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_port_may_be_left_out() {
        for (text, read) in [
            ("192.0.2.1", "192.0.2.1:123"),
            ("192.0.2.1:1230", "192.0.2.1:1230"),
            ("2001:db8::1", "[2001:db8::1]:123"),
            ("[2001:db8::1]", "[2001:db8::1]:123"),
            ("[2001:db8::1]:1230", "[2001:db8::1]:1230"),
            ("host", "host"),
        ] {
            assert_eq!(text.parse::<NamedClock>().unwrap().to_string(), read);
        }
        for text in ["", "ntp.example", "192.0.2.1:", "192.0.2.1:65536", "192.0.2"] {
            assert!(text.parse::<NamedClock>().is_err(), "{text}");
        }
    }
}
