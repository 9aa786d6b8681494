//! A seeded top-level zone of any size. All about a delegation is computed from its index, so
//! the load and the checks need no copy of the zone.
//!
//! A delegation has two to four name servers. 95% use one of 5,000 hosters outside the zone; the
//! rest run their own below the cut, and so have glue. 60% have a DS. Hosters and registrars are
//! both drawn by Zipf's law.

use crate::dns::{self, Record};
use domain::base::iana::Rtype;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use std::{
    fmt,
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
}

impl Zone {
    /// Indexes below this have different names: four syllables, of 90 kinds each.
    pub const NAMES: u32 = 90_u32.pow(4);

    /// A zone `quill.` of one registrar.
    pub fn new(size: u32) -> Self {
        Self { origin: "quill.".into(), size, registrars: 1, seed: 1 }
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
        // A factor prime to `NAMES` permutes the indexes.
        let offset = self.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let number = (u64::from(index) * 40_549_223 + offset) % u64::from(Self::NAMES);
        let mut rest = number as usize;
        for _ in 0..4 {
            out.push(CONSONANTS[rest / 5 % 18].into());
            out.push(VOWELS[rest % 5].into());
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
        let ds = dice.random_bool(0.6).then(|| Ds::draw(dice));
        Delegation { name, servers, ds }
    }

    /// Draws name servers for the delegation `name`.
    pub fn draw_servers(&self, name: &str, dice: &mut Dice) -> Vec<Server> {
        if dice.random_bool(0.05) {
            return own_servers(name, dice);
        }
        let (hoster, mut label) = (zipf(dice, HOSTERS), String::new());
        self.push_label(&mut label, Self::NAMES - 1 - hoster);
        let count = [2, 2, 3, 2, 4, 2][hoster as usize % 6];
        let server = |i| Server { name: format!("ns{i}.{label}dns.example."), glue: Vec::new() };
        (1..=count).map(server).collect()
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
        for index in 0..self.size {
            for entry in self.delegation(index).entries() {
                writeln!(out, "{entry}")?;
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
        for delegation in indexes.map(|index| self.delegation(index)) {
            delegation.entries().try_for_each(|entry| writeln!(zone, "{entry}"))?;
            writeln!(owners, "{} r{}", delegation.name, self.registrars + 1)?;
        }
        zone.flush().and(owners.flush())
    }

    /// Writes the file for `septet up --owners`.
    pub fn write_owners(&self, out: impl Write) -> io::Result<()> {
        let mut out = BufWriter::new(out);
        for index in 0..self.size {
            writeln!(out, "{} r{}", self.name(index), self.owner(index))?;
        }
        out.flush()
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
        Server { name: format!("ns{i}.{name}"), glue }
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
