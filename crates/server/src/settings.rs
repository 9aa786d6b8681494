//! The `[dns]` tables of site.toml. `docs/serving.md` and `docs/secondaries.md` explain them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::front::Front;

const DEFAULT_LINGER_US: u16 = 250;

/// How a site treats the public and its secondaries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// What NSID (RFC 5001) and `id.server` (RFC 4892) say, in at most 64 bytes. Empty or unset: nothing.
    pub nsid: Option<String>,
    /// 32 hex digits, shared by the sites behind one anycast address. Unless set, random.
    pub cookie_secret: Option<Secret>,
    /// How long a busy thread waits for more UDP queries, to answer them together. 0 is never.
    pub linger_us: Option<u16>,
    /// Guards, registrars and other hosts that go ahead of strangers, such as `192.0.2.7/32`.
    pub priority_clients: Vec<IpNet>,
    /// Only the `priority_clients` are served. All that others send is dropped unparsed.
    ///
    /// That keeps strangers' messages from the process that holds a share of the key. It is off because
    /// the site then answers the public only through mirrors. Set it once those run (journal/mirrors.md).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub hidden: bool,
    /// Against being used as an amplifier.
    pub rate_limit: RateLimit,
    /// AXFR, IXFR and NOTIFY.
    pub secondaries: Secondaries,
}

impl Settings {
    /// Finds what would keep a server from starting.
    pub fn check(&self) -> io::Result<()> {
        Front::new(self, Default::default()).map(drop)
    }

    pub(crate) fn linger(&self) -> Duration {
        Duration::from_micros(self.linger_us.unwrap_or(DEFAULT_LINGER_US).into())
    }

    /// The [`Settings::priority_clients`].
    pub fn listed(&self) -> Networks {
        Networks(self.priority_clients.as_slice().into())
    }

    /// Whether nothing was set.
    pub fn is_default(&self) -> bool {
        *self == Settings::default()
    }
}

/// A list of networks. Clones share it.
#[derive(Clone, Default)]
pub struct Networks(Arc<[IpNet]>);

impl Networks {
    /// Whether `address` is in one of them.
    pub fn contains(&self, address: IpAddr) -> bool {
        self.0.iter().any(|network| network.contains(&address.to_canonical()))
    }
}

/// Response rate limiting, for UDP.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RateLimit {
    /// Replies of one class to one /24 or /56. 0 is no limit.
    pub per_second: u32,
    /// Beyond those, replies about distinct names of the zone may take so many kB in a second. The
    /// default is four times `per_second`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub distinct_kb_per_second: Option<u32>,
    /// Of this many replies over the limit, one is sent empty and truncated. 0 drops all.
    pub slip: u32,
    /// Never limited, like clients with a valid cookie.
    pub exempt: Vec<IpNet>,
}

impl Default for RateLimit {
    fn default() -> Self {
        RateLimit {
            per_second: 1000,
            distinct_kb_per_second: None,
            slip: 2,
            exempt: loopback().into(),
        }
    }
}

/// Who gets the zone, and who is told of changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Secondaries {
    /// A transfer must match one of these. Unless set: loopback, without a key.
    pub allow: Vec<Allow>,
    /// They get a NOTIFY when the serial has changed, at most once a second.
    pub notify: Vec<Notify>,
    /// The TSIG keys that those two name.
    pub keys: Vec<TsigKey>,
    /// Transfers that may run at once. Each holds its version in memory.
    pub max_transfers: u16,
    /// A version is no longer kept for IXFR once this many leaves have changed since.
    pub ixfr_leaves: usize,
}

impl Default for Secondaries {
    fn default() -> Self {
        let allow = loopback().map(|from| Allow { from, key: None }).into();
        Secondaries { allow, notify: vec![], keys: vec![], max_transfers: 4, ixfr_leaves: 100_000 }
    }
}

/// Leave to transfer the zone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Allow {
    /// Such as `192.0.2.7/32`.
    pub from: IpNet,
    /// The key that the request must be signed with, if any.
    pub key: Option<String>,
}

/// A secondary to tell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Notify {
    /// Its address and port.
    pub to: SocketAddr,
    /// Our address, by which it knows its primary. Unless set, the routing table chooses.
    pub from: Option<IpAddr>,
    /// The key to sign with, if any.
    pub key: Option<String>,
}

/// A secret shared with a secondary (RFC 8945).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TsigKey {
    /// The same on both sides.
    pub name: String,
    /// Such as `hmac-sha256`.
    pub algorithm: String,
    /// In base 64.
    pub secret: Secret,
}

/// Text that stays out of logs.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("(secret)")
    }
}

fn loopback() -> [IpNet; 2] {
    [(Ipv4Addr::new(127, 0, 0, 0).into(), 8), (Ipv6Addr::LOCALHOST.into(), 128)]
        .map(|(address, bits)| IpNet::new_assert(address, bits))
}

pub(crate) fn invalid(problem: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, format!("in [dns]: {problem}"))
}
