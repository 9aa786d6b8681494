//! The founding document of a cluster. It is public, and every site holds the same one.

use crate::{
    Delays, Level, Member, Rights, SerialPeriod, Site,
    keys::Algorithm,
    legacy,
    operators::{self, OPERATORS, Operator},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_threshold::Group;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    net::{IpAddr, SocketAddr},
    ops::RangeInclusive,
};

/// What the sites agree on before the first block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The version of this file, which is also the cluster's [first level](Self::first_level).
    pub format: u32,
    /// The zone's name, in lower case, with its final dot.
    pub origin: String,
    /// The root of the imported, unsigned zone. It covers the owners too.
    #[serde(with = "hex")]
    pub zone_digest: [u8; 32],
    /// Sites 1 to n, in order.
    pub sites: Vec<SiteCard>,
    /// The first is owner 1.
    pub registrars: Vec<Registrar>,
    /// The three of whom two must approve each mandate.
    pub operators: Vec<Operator>,
    /// What all sites must set alike.
    pub settings: Settings,
    /// What it takes over, if it is founded on what another cluster has left.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heritage: Option<crate::rescue::Heritage>,
    /// The serial period with which it begins. A re-founded cluster keeps its predecessor's instead.
    #[serde(default, rename = "serial_period_ms", skip_serializing_if = "SerialPeriod::is_off")]
    #[borsh(serialize_with = "SerialPeriod::write_last")]
    pub serial_period: SerialPeriod,
    /// That of its first zone key, unless the cluster key is to be that key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "Algorithm::write_last")]
    pub algorithm: Option<Algorithm>,
    /// The roles and limits with which the registrars begin, if they come from a backup.
    #[serde(default, skip_serializing_if = "Rights::are_default")]
    #[borsh(serialize_with = "Rights::write_last")]
    pub rights: Rights,
}

/// All that one site makes public about itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteCard {
    /// The site's number.
    pub id: Site,
    /// Where others reach it.
    pub host: IpAddr,
    /// Queries and updates.
    pub dns_port: u16,
    /// Status and export.
    pub http_port: u16,
    /// The first of four ports: a peer link and a transfer port for each of two incarnations.
    pub peer_port: u16,
    /// The warden's Ed25519 key.
    #[serde(with = "hex")]
    pub site_key: [u8; 32],
    /// The Ed25519 key of the site's administrator, whose secret half stays off the machine.
    #[serde(with = "hex")]
    pub administrator: [u8; 32],
    /// The site's replica.
    pub member: Member,
}

/// One who may own delegations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Registrar {
    /// As in the owners file.
    pub name: String,
    /// The signer's name in its SIG(0) records, in lower case, with its final dot.
    pub sig0_name: String,
    /// Its Ed25519 key.
    #[serde(with = "hex")]
    pub public_key: [u8; 32],
}

/// The numbers from which all timing is derived.
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// How long an RRSIG is valid. Each is renewed when half of this has passed.
    pub signature_lifetime_s: u32,
    /// How long a message is expected to take between each two sites, at worst.
    pub delays: Delays,
    /// What timeouts allow beyond those delays, for flushes, computing and jitter.
    pub slack_ms: u16,
}

impl Default for Settings {
    fn default() -> Self {
        Self { signature_lifetime_s: 14 * 86_400, delays: Delays::default(), slack_ms: 60 }
    }
}

/// Why a genesis file cannot found a cluster.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidGenesis(pub(crate) String);

impl Genesis {
    /// The format of a new cluster's file.
    pub const FORMAT: u32 = Level::NEWEST.0;
    /// The formats that this release reads.
    pub const FORMATS: RangeInclusive<u32> = Level::OLDEST.0..=Self::FORMAT;

    /// The level at which the cluster begins.
    pub fn first_level(&self) -> Level {
        Level(self.format)
    }

    /// Names the cluster. Every signature and handshake between its sites is bound to it.
    pub fn digest(&self) -> [u8; 32] {
        crate::digest("septet 1 genesis", self)
    }

    /// Checks what no type can.
    pub fn check(&self) -> Result<(), InvalidGenesis> {
        ensure(
            Self::FORMATS.contains(&self.format),
            "its format is unknown: use the release that wrote it",
        )?;
        self.check_sites()?;
        self.check_registrars()?;
        self.check_operators()?;
        self.check_administrators()?;
        self.settings.check(self.sites.len())?;
        let is_new =
            self.heritage.is_none() && !legacy::blocks::begins_without_options(self.first_level());
        ensure(
            is_new || (self.serial_period.is_off() && self.algorithm.is_none()),
            "only a new cluster of format 7 or later can begin with a serial period or algorithm 13",
        )?;
        self.serial_period.check(&self.settings).map_err(|why| InvalidGenesis(why.to_string()))
    }

    /// The part of [`Self::check`] that concerns the sites' cards.
    pub fn check_sites(&self) -> Result<(), InvalidGenesis> {
        let n = self.sites.len();
        ensure(
            u8::try_from(n).ok().and_then(Group::new).is_some(),
            "a cluster has 4, 7 or 10 sites",
        )?;
        ensure(
            self.sites.iter().zip(1..).all(|(site, id)| site.id == id),
            "the sites must be numbered from 1, in order",
        )?;
        ensure(
            self.sites.iter().all(|site| site.peer_port <= u16::MAX - 3),
            "a site needs four ports from its peer_port on",
        )?;
        let keys = self.sites.iter().flat_map(|site| [site.site_key, site.member.identity]);
        ensure(keys.collect::<BTreeSet<_>>().len() == 2 * n, "two sites have the same key")?;
        ensure(self.sites.iter().all(|site| site.member.is_valid()), "a site has an invalid key")
    }

    fn check_registrars(&self) -> Result<(), InvalidGenesis> {
        // An account is kept under its signer's name as parsed, however the file spells that.
        let signers = self.registrars.iter().map(|r| crate::books::parse_name(&r.sig0_name));
        let signers: BTreeSet<_> = signers.collect();
        ensure(!signers.contains(&None), "a registrar's sig0_name is no domain name")?;
        let names: BTreeSet<_> = self.registrars.iter().map(|r| &r.name).collect();
        ensure(
            names.len().min(signers.len()) == self.registrars.len(),
            "two registrars have the same name",
        )?;
        ensure(
            self.rights
                .keys
                .keys()
                .chain(self.rights.backup_dates.keys())
                .all(|name| names.contains(name)),
            "its rights name a registrar that has no key",
        )?;
        ensure(
            self.rights.are_default()
                || self.heritage.is_none() && self.first_level() >= Level::V10,
            "only a new cluster of format 10 or later can begin with roles and limits",
        )
    }

    fn check_operators(&self) -> Result<(), InvalidGenesis> {
        let names: BTreeSet<_> = self.operators.iter().map(|o| &o.name).collect();
        let keys = self.operators.iter().map(|o| &o.public_key).filter(|k| operators::is_key(k));
        ensure(
            [self.operators.len(), names.len(), keys.collect::<BTreeSet<_>>().len()]
                == [OPERATORS; 3],
            "a cluster has three operators, each with a name and a valid key of their own",
        )
    }

    fn check_administrators(&self) -> Result<(), InvalidGenesis> {
        let operators = self.operators.iter().map(|operator| operator.public_key);
        let mut keys: BTreeSet<_> =
            self.sites.iter().map(|c| c.site_key).chain(operators).collect();
        let is_own = |key| operators::is_key(&key) && keys.insert(key);
        ensure(
            self.sites.iter().map(|card| card.administrator).all(is_own),
            "each site needs an administrator with a valid key that is no other's, and no operator's",
        )
    }
}

impl Settings {
    /// How far a measured round trip may exceed the configured one before operators are warned. It
    /// includes some computing, which is one of the things that the slack is for.
    pub fn round_trip_tolerance_ms(&self) -> u64 {
        u64::from(self.slack_ms) / 4
    }

    fn check(&self, sites: usize) -> Result<(), InvalidGenesis> {
        ensure(
            (30..=365 * 86_400).contains(&self.signature_lifetime_s),
            "the signature lifetime must lie between 30 seconds and a year",
        )?;
        ensure((10..=2_000).contains(&self.slack_ms), "the slack must lie between 10 ms and 2 s")?;
        self.delays.check(sites)
    }
}

fn ensure(holds: bool, problem: &str) -> Result<(), InvalidGenesis> {
    if holds { Ok(()) } else { Err(InvalidGenesis(problem.into())) }
}

impl SiteCard {
    /// Where `incarnation` takes links from its peers. Successive ones take turns.
    pub fn link_address(&self, incarnation: u64) -> SocketAddr {
        (self.host, self.peer_port + 2 * (incarnation % 2) as u16).into()
    }

    /// Where `incarnation` hands out sealed state.
    pub fn transfer_address(&self, incarnation: u64) -> SocketAddr {
        (self.host, self.link_address(incarnation).port() + 1).into()
    }
}
