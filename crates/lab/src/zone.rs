//! A seeded top-level zone of any size. All about a delegation is computed from its index, so
//! the load and the checks need no copy of the zone.
//!
//! A delegation has two to four name servers, which depend on the zone's [`Shape`]. Registrars are
//! drawn by Zipf's law.

use crate::dns::{self, Record};
use domain::base::iana::Rtype;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rayon::prelude::*;
use std::{
    fmt::{self, Write as _},
    io::{self, BufWriter, Write},
    net::IpAddr,
    ops::Range,
};

/// Fast, and the same on every machine and in every release.
pub type Dice = Xoshiro256PlusPlus;

/// Of every record in the zone.
pub const TTL_S: u32 = 86_400;
/// The SOA's refresh, retry, expire and minimum.
const SOA_TIMERS_S: [u32; 4] = [1800, 900, 604_800, 900];

/// There is no `q`: see [`Zone::push_absent_name`].
const CONSONANTS: &[u8; 18] = b"bcdfghjklmnprstvwz";
const VOWELS: &[u8; 5] = b"aeiou";
const ENDINGS: [&str; 16] =
    ["", "", "", "", "", "", "", "ra", "lo", "24", "app", "net", "shop", "home", "-tech", "-media"];
const HOSTERS: u32 = 5_000;
/// Labels of four syllables, of 90 kinds each. Further indexes get an `x` and a fifth.
const SHORT_LABELS: u32 = 90_u32.pow(4);
/// A real zone has a hoster for every so many names.
const NAMES_PER_HOSTER: u32 = 100;
/// The largest has so many pairs of name servers.
const MOST_PAIRS: u32 = 40;
/// A cloud gives each name a server from each of four pools, of which the first lies in the zone.
const CLOUD_DOMAINS: u32 = 64;
const HOSTS_PER_CLOUD_DOMAIN: u32 = 8;
/// So many delegations are written at a time, in pieces on all cores.
const BATCH: usize = 1 << 16;
const PIECE: usize = 1 << 10;

/// Where delegations have their name servers.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Shape {
    /// 95% use one of 5,000 hosters outside the zone, and the rest have their own, with glue
    Simple,
    /// As in a large registry: a long tail of hosters, most with glue in the zone, and a tenth of all
    /// names with a set of servers that hardly any other has
    Real,
}

/// The options that say what the delegations are like.
#[derive(Clone, Copy, Debug, Default, clap::Args, serde::Serialize)]
pub struct Makeup {
    /// The share of delegations that have a DS [default: 60]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=100))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ds_percent: Option<u8>,
    /// Where they have their name servers [default: real with --ds-percent, or else simple]
    #[arg(long)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shape: Option<Shape>,
}

impl Makeup {
    fn is_real(&self) -> bool {
        self.shape.map_or(self.ds_percent.is_some(), |shape| shape == Shape::Real)
    }
}

/// A company that runs name servers for others, under a domain of its own.
struct Hoster {
    /// With its final dot.
    domain: String,
    hosts: u32,
    /// If the domain is in the zone, its hosts' addresses follow from this.
    number_in_zone: Option<u32>,
}

impl Hoster {
    fn server(&self, host: u32) -> Server {
        let addresses = self.number_in_zone.map(|number| {
            let [high, low] = [(number >> 16) as u16, number as u16];
            let v4 = IpAddr::from([198, 18 + (number >> 8) as u8 % 2, number as u8, host as u8]);
            let v6 = IpAddr::from([0x2001, 0xdb8, high, low, 0, 0, 0, host as u16]);
            [v4].into_iter().chain((number % 2 == 0).then_some(v6)).collect()
        });
        let name = format!("ns{}.{}", host + 1, self.domain);
        Server { name, glue: Vec::new(), sibling_glue: addresses.unwrap_or_default() }
    }
}

/// A stream of random numbers for one `purpose` and `index`, apart from all others.
pub fn dice(seed: u64, purpose: u8, index: u32) -> Dice {
    let stream = u64::from(purpose) << 32 | u64::from(index);
    Dice::seed_from_u64(seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ stream)
}

/// Draws from `0..count` by Zipf's law with exponent 1, in its continuous form.
pub fn zipf(dice: &mut Dice, count: u32) -> u32 {
    let rank = (f64::from(count) + 1.0).powf(dice.random()) as u32;
    rank.clamp(1, count) - 1
}

/// The recipe for a zone.
#[derive(Clone, Debug)]
pub struct Zone {
    /// In lower case, with its final dot.
    pub origin: String,
    /// The zone file holds the delegations with indexes below this. Higher ones are free names.
    pub size: u32,
    /// Owners are `r1` to this one. `r1` has the most names.
    pub registrars: u32,
    /// The same seed gives the same zone.
    pub seed: u64,
    /// What the delegations are like.
    pub makeup: Makeup,
}

impl Zone {
    /// The largest size. Higher indexes are left for the names that a load creates.
    pub const MAX_SIZE: u32 = 4_000_000_000;

    /// A zone `quill.` of one registrar.
    pub fn new(size: u32) -> Self {
        Self { origin: "quill.".into(), size, registrars: 1, seed: 1, makeup: Makeup::default() }
    }

    /// The name of a delegation, with its final dot.
    pub fn name(&self, index: u32) -> String {
        let mut name = String::new();
        self.push_name(&mut name, index);
        name
    }

    /// Appends [`Zone::name`].
    pub fn push_name(&self, out: &mut String, index: u32) {
        self.push_label(out, index);
        self.push_origin(out);
    }

    /// Appends a name that no index has, since it holds a `q`.
    pub fn push_absent_name(&self, out: &mut String, mut random: u64) {
        let length = 6 + random % 7;
        out.push('q');
        for _ in 0..length {
            random /= 26;
            out.push(char::from(b'a' + (random % 26) as u8));
        }
        self.push_origin(out);
    }

    fn push_label(&self, out: &mut String, index: u32) {
        let push_syllable = |out: &mut String, number: usize| {
            out.extend([CONSONANTS[number / 5 % 18], VOWELS[number % 5]].map(char::from));
        };
        if index >= SHORT_LABELS {
            out.push('x');
            push_syllable(out, (index / SHORT_LABELS) as usize);
        }
        // A factor prime to their count permutes the labels.
        let offset = self.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let number = (u64::from(index) * 40_549_223 + offset) % u64::from(SHORT_LABELS);
        let mut rest = number as usize;
        for _ in 0..4 {
            push_syllable(out, rest);
            rest /= 90;
        }
        out.push_str(ENDINGS[number as usize / 7 % ENDINGS.len()]);
    }

    fn push_origin(&self, out: &mut String) {
        out.push('.');
        out.push_str(self.origin.trim_start_matches('.'));
    }

    /// The number of the registrar that owns a name, or would create it: 1 for `r1`.
    pub fn owner(&self, index: u32) -> u32 {
        1 + zipf(&mut dice(self.seed, b'o', index), self.registrars)
    }

    /// What the zone file says of a delegation, or would say if it were that large.
    pub fn delegation(&self, index: u32) -> Delegation {
        let (name, dice) = (self.name(index), &mut dice(self.seed, b'd', index));
        let servers = self.draw_servers(&name, dice);
        let ds_share = f64::from(self.makeup.ds_percent.unwrap_or(60)) / 100.0;
        let ds = dice.random_bool(ds_share).then(|| Ds::draw(dice));
        Delegation { name, servers, ds }
    }

    /// Draws name servers for the delegation `name`.
    pub fn draw_servers(&self, name: &str, dice: &mut Dice) -> Vec<Server> {
        if self.makeup.is_real() {
            return self.draw_real_servers(name, dice);
        } else if dice.random_bool(0.05) {
            return own_servers(name, dice);
        }
        let (hoster, mut label) = (zipf(dice, HOSTERS), String::new());
        self.push_label(&mut label, SHORT_LABELS - 1 - hoster);
        let count = [2, 2, 3, 2, 4, 2][hoster as usize % 6];
        let hoster = Hoster { domain: label + "dns.example.", hosts: count, number_in_zone: None };
        (0..count).map(|host| hoster.server(host)).collect()
    }

    fn draw_real_servers(&self, name: &str, dice: &mut Dice) -> Vec<Server> {
        let (hoster, first) = match dice.random_range(0..100_u32) {
            0 => return own_servers(name, dice),
            1..9 => {
                let server = |pool| {
                    let cloud = self.cloud(pool, dice.random_range(0..CLOUD_DOMAINS));
                    cloud.server(dice.random_range(0..cloud.hosts))
                };
                return (0..4).map(server).collect();
            }
            9..11 => {
                let domain = format!("{}.example.", name.split('.').next().unwrap_or_default());
                (Hoster { domain, hosts: 2, number_in_zone: None }, 0)
            }
            _ => {
                // By Zipf's law with exponent 1.2, the largest hundred have about two thirds.
                let tail = (f64::from(self.hosters()) + 1.0).powf(-0.2);
                let rank = (1.0 - dice.random::<f64>() * (1.0 - tail)).powf(-5.0) as u32;
                let hoster = self.hoster(rank.clamp(1, self.hosters()) - 1);
                let first = 2 * dice.random_range(0..hoster.hosts / 2);
                (hoster, first)
            }
        };
        (first..first + 2).map(|host| hoster.server(host)).collect()
    }

    fn hosters(&self) -> u32 {
        (self.size / NAMES_PER_HOSTER).max(1)
    }

    fn hoster(&self, rank: u32) -> Hoster {
        let mut label = String::new();
        self.push_label(&mut label, rank);
        let hosts = 2 * (MOST_PAIRS / (rank + 1)).max(1);
        self.company(label + "dns", hosts, (rank % 5 < 3).then_some(CLOUD_DOMAINS + rank))
    }

    fn cloud(&self, pool: u32, number: u32) -> Hoster {
        let label = format!("cloud{pool}-{number}");
        self.company(label, HOSTS_PER_CLOUD_DOMAIN, (pool == 0).then_some(number))
    }

    fn company(&self, mut domain: String, hosts: u32, number_in_zone: Option<u32>) -> Hoster {
        match number_in_zone {
            Some(_) => self.push_origin(&mut domain),
            None => domain.push_str(".example."),
        }
        Hoster { domain, hosts, number_in_zone }
    }

    /// Those in the zone. Their delegations have no index, and so no load changes them.
    fn companies(&self) -> impl Iterator<Item = Hoster> {
        let clouds = (0..CLOUD_DOMAINS).map(|number| self.cloud(0, number));
        let all = clouds.chain((0..self.hosters()).map(|rank| self.hoster(rank)));
        all.take_while(|_| self.makeup.is_real()).filter(|it| it.number_in_zone.is_some())
    }

    /// The SOA record of the version with this serial.
    pub fn soa(&self, serial: u32) -> Record {
        let mut rdata = Vec::new();
        dns::push_name(&mut rdata, &self.registry_name("a"));
        dns::push_name(&mut rdata, &self.registry_name("hostmaster"));
        rdata.extend([serial].iter().chain(&SOA_TIMERS_S).flat_map(|number| number.to_be_bytes()));
        Record { name: self.origin.clone(), rtype: Rtype::SOA, ttl: TTL_S, rdata }
    }

    fn registry_name(&self, host: &str) -> String {
        let mut name = format!("{host}.nic");
        self.push_origin(&mut name);
        name
    }

    /// Writes the unsigned zone file.
    pub fn write(&self, out: impl Write) -> io::Result<()> {
        let (mut out, origin) = (BufWriter::new(out), &self.origin);
        let (primary, mailbox) = (self.registry_name("a"), self.registry_name("hostmaster"));
        let timers = SOA_TIMERS_S.map(|seconds| seconds.to_string()).join(" ");
        writeln!(out, "{origin} {TTL_S} IN SOA {primary} {mailbox} 1 {timers}")?;
        for (host, number) in ["a", "b", "c", "d", "e", "f", "g"].into_iter().zip(1..) {
            let server = self.registry_name(host);
            writeln!(out, "{origin} {TTL_S} IN NS {server}")?;
            writeln!(out, "{server} {TTL_S} IN A 192.0.2.{number}")?;
            writeln!(out, "{server} {TTL_S} IN AAAA 2001:db8::{number}")?;
        }
        for company in self.companies() {
            let servers = Vec::from_iter((0..company.hosts).map(|host| company.server(host)));
            let own = servers[..2].iter().map(|it| Entry(&company.domain, Data::Ns(&it.name)));
            own.chain(sibling_glue(&servers)).try_for_each(|entry| writeln!(out, "{entry}"))?;
        }
        self.write_each(out, |index, text| {
            self.delegation(index).entries().try_for_each(|entry| writeln!(text, "{entry}"))
        })
    }

    /// Writes the `lines` of each index in order, in little memory.
    fn write_each(
        &self,
        mut out: impl Write,
        lines: impl Fn(u32, &mut String) -> fmt::Result + Sync,
    ) -> io::Result<()> {
        for first in (0..self.size).step_by(BATCH) {
            let piece = |indexes: &[u32]| {
                let mut text = String::new();
                indexes.iter().try_for_each(|index| lines(*index, &mut text)).map(|()| text)
            };
            let indexes = Vec::from_iter((first..self.size).take(BATCH));
            for text in indexes.par_chunks(PIECE).map(piece).collect::<Vec<_>>() {
                out.write_all(text.map_err(io::Error::other)?.as_bytes())?;
            }
        }
        out.flush()
    }

    /// Appends more delegations to both files, for the registrar that follows the zone's own.
    pub fn write_annex(
        &self,
        indexes: Range<u32>,
        zone: impl Write,
        owners: impl Write,
    ) -> io::Result<()> {
        let (mut zone, mut owners) = (BufWriter::new(zone), BufWriter::new(owners));
        // Their registrar knows them by the seed alone.
        let simple = Self { makeup: Makeup::default(), ..self.clone() };
        for delegation in indexes.map(|index| simple.delegation(index)) {
            delegation.entries().try_for_each(|entry| writeln!(zone, "{entry}"))?;
            writeln!(owners, "{} r{}", delegation.name, self.registrars + 1)?;
        }
        zone.flush().and(owners.flush())
    }

    /// Writes the file for `septet up --owners`.
    pub fn write_owners(&self, out: impl Write) -> io::Result<()> {
        let mut out = BufWriter::new(out);
        self.companies().try_for_each(|it| writeln!(out, "{} r1", it.domain))?;
        self.write_each(out, |index, text| {
            writeln!(text, "{} r{}", self.name(index), self.owner(index))
        })
    }
}

/// Draws name servers below the cut `name`, with addresses that are never routed.
pub fn own_servers(name: &str, dice: &mut Dice) -> Vec<Server> {
    let (count, with_ipv6) = (dice.random_range(2..=3_u32), dice.random());
    let server = |i| {
        let [a, b, c] = dice.random::<[u8; 3]>();
        let mut glue = vec![IpAddr::from([198, 18 + a % 2, b, c])];
        if with_ipv6 {
            glue.push([0x2001, 0xdb8, dice.random(), dice.random(), 0, 0, 0, 0x53_u16].into());
        }
        Server { name: format!("ns{i}.{name}"), glue, sibling_glue: Vec::new() }
    };
    (1..=count).map(server).collect()
}

/// One state of a delegated name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delegation {
    /// The cut.
    pub name: String,
    /// At least one.
    pub servers: Vec<Server>,
    /// Present if the child is signed.
    pub ds: Option<Ds>,
}

/// One name server of a delegation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Server {
    /// With its final dot.
    pub name: String,
    /// Empty unless it lies below the cut.
    pub glue: Vec<IpAddr>,
    /// Its addresses, if it lies below another cut of the zone.
    pub sibling_glue: Vec<IpAddr>,
}

/// The address records that other delegations hold for `servers`.
pub fn sibling_glue(servers: &[Server]) -> impl Iterator<Item = Entry<'_>> {
    servers.iter().flat_map(|server| {
        server.sibling_glue.iter().map(|&address| Entry(&server.name, Data::Address(address)))
    })
}

/// A SHA-256 digest of an ECDSA key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ds {
    tag: u16,
    digest: [u8; 32],
}

impl Ds {
    /// A new one.
    pub fn draw(dice: &mut Dice) -> Self {
        Self { tag: dice.random(), digest: dice.random() }
    }
}

impl Delegation {
    /// Its NS, DS and glue records.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let ns = self.servers.iter().map(|server| Entry(&self.name, Data::Ns(&server.name)));
        let ds = self.ds.iter().map(|ds| Entry(&self.name, Data::Ds(ds)));
        let glue = self.servers.iter().flat_map(|server| {
            server.glue.iter().map(|&address| Entry(&server.name, Data::Address(address)))
        });
        ns.chain(ds).chain(glue)
    }
}

/// One record of a delegation. It prints as a line of a zone file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Entry<'a>(&'a str, Data<'a>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Data<'a> {
    Ns(&'a str),
    Ds(&'a Ds),
    Address(IpAddr),
}

impl Entry<'_> {
    /// As a reply would carry it.
    pub fn record(&self) -> Record {
        let (rtype, rdata) = match self.1 {
            Data::Ns(server) => {
                let mut rdata = Vec::new();
                dns::push_name(&mut rdata, server);
                (Rtype::NS, rdata)
            }
            Data::Ds(ds) => (Rtype::DS, [&ds.tag.to_be_bytes()[..], &[13, 2], &ds.digest].concat()),
            Data::Address(IpAddr::V4(address)) => (Rtype::A, address.octets().into()),
            Data::Address(IpAddr::V6(address)) => (Rtype::AAAA, address.octets().into()),
        };
        Record { name: self.0.into(), rtype, ttl: TTL_S, rdata }
    }
}

impl fmt::Display for Entry<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {TTL_S} IN ", self.0)?;
        match self.1 {
            Data::Ns(server) => write!(f, "NS {server}"),
            Data::Ds(ds) => write!(f, "DS {} 13 2 {}", ds.tag, hex::encode_upper(ds.digest)),
            Data::Address(IpAddr::V4(address)) => write!(f, "A {address}"),
            Data::Address(IpAddr::V6(address)) => write!(f, "AAAA {address}"),
        }
    }
}
