//! How far apart the sites are: the round trip that the operators expect between each two.

use crate::{InvalidGenesis, Site};
use borsh::{BorshDeserialize, BorshSerialize, io};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr, time::Duration};

const MAX_SITES: usize = 10;
const MAX_ROUND_TRIP_MS: u16 = 4_000;

/// A symmetric table of round trips, for sites that are numbered from 1.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(try_from = "Written", into = "Written")]
pub struct Delays {
    /// A uniform table has none, and suits a cluster of any size.
    sites: Option<Site>,
    round_trips_ms: [[u16; MAX_SITES]; MAX_SITES],
}

/// As in the genesis file.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Written {
    OneWayMs(u32),
    RoundTripsMs(Vec<Vec<u16>>),
}

impl Delays {
    /// The same delay between any two sites. [`crate::Genesis::check`] refuses more than 2 s.
    pub fn uniform(one_way: Duration) -> Self {
        let ms = u16::try_from(2 * one_way.as_micros().div_ceil(1_000)).unwrap_or(u16::MAX);
        Self::filled(None, |_, _| ms)
    }

    /// A table for so many sites, with round trips of at most 4 s.
    pub fn from_fn(sites: Site, round_trip_ms: impl Fn(Site, Site) -> u16) -> Self {
        let cell = |a: usize, b: usize| round_trip_ms(a.min(b) as Site + 1, a.max(b) as Site + 1);
        Self::filled(Some(sites.min(MAX_SITES as Site)), |a, b| cell(a, b).min(MAX_ROUND_TRIP_MS))
    }

    /// Where the two directions of a pair differ, the longer counts.
    fn table(rows: &[Vec<u16>]) -> Result<Self, InvalidGenesis> {
        let n = rows.len();
        if !(1..=MAX_SITES).contains(&n) || rows.iter().any(|row| row.len() != n) {
            let problem = "the delays need one row and one column for each of up to 10 sites";
            return Err(InvalidGenesis(problem.into()));
        }
        let delays = Self::filled(Some(n as Site), |a, b| rows[a][b].max(rows[b][a]));
        delays.check(n).map(|()| delays)
    }

    fn filled(sites: Option<Site>, round_trip_ms: impl Fn(usize, usize) -> u16) -> Self {
        let n = sites.map_or(MAX_SITES, usize::from);
        let cell = |a: usize, b| if a != b && a.max(b) < n { round_trip_ms(a, b) } else { 0 };
        let round_trips_ms = std::array::from_fn(|a| std::array::from_fn(|b| cell(a, b)));
        Self { sites, round_trips_ms }
    }

    /// Half of the pair's round trip, and zero within one site. A site that the table does not
    /// have is taken to be as far as any.
    pub fn one_way(&self, from: Site, to: Site) -> Duration {
        let last = self.sites.unwrap_or(MAX_SITES as Site);
        let index = |site: Site| (1..=last).contains(&site).then(|| usize::from(site) - 1);
        match index(from).zip(index(to)) {
            Some((from, to)) => half(self.round_trips_ms[from][to]),
            None => self.longest(),
        }
    }

    /// When each site has heard `count` sites, which have `sent` to all at these times. Both are in the order of the sites.
    pub fn heard_from(&self, count: usize, sent: &[Duration]) -> Vec<Duration> {
        let at_site = |to| {
            let mut arrivals =
                Vec::from_iter(sent.iter().zip(1..).map(|(at, from)| *at + self.one_way(from, to)));
            *arrivals.select_nth_unstable(count - 1).1
        };
        (1..=sent.len() as Site).map(at_site).collect()
    }

    /// How long after `leader` has proposed a block each of so many `sites` has its finalization.
    pub fn finalized_after(&self, leader: Site, sites: Site) -> Vec<Duration> {
        let quorum = usize::from(sites - (sites - 1) / 3);
        let proposed = Vec::from_iter((1..=sites).map(|to| self.one_way(leader, to)));
        self.heard_from(quorum, &self.heard_from(quorum, &proposed))
    }

    /// There and back.
    pub fn round_trip(&self, from: Site, to: Site) -> Duration {
        2 * self.one_way(from, to)
    }

    /// The longest one-way delay between any two sites.
    pub fn longest(&self) -> Duration {
        half(self.round_trips_ms.as_flattened().iter().copied().max().unwrap_or(0))
    }

    /// The round trip between the two nearest sites.
    pub fn shortest_round_trip(&self) -> Duration {
        let pairs = (1..=self.sites.unwrap_or(2)).flat_map(|a| (1..a).map(move |b| (a, b)));
        pairs.map(|(a, b)| self.round_trip(a, b)).min().unwrap_or_default()
    }

    /// For how many sites the table was written, unless it is uniform.
    pub fn sites(&self) -> Option<Site> {
        self.sites
    }

    /// Whether it suits a cluster of so many `sites`.
    pub fn check(&self, sites: usize) -> Result<(), InvalidGenesis> {
        if let Some(rows) = self.sites.filter(|rows| usize::from(*rows) != sites) {
            let problem = format!("the delays are for {rows} sites, and the cluster has {sites}");
            return Err(InvalidGenesis(problem));
        }
        if self.longest() > half(MAX_ROUND_TRIP_MS) {
            return Err(InvalidGenesis("the delay between sites must be at most 2 s".into()));
        }
        Ok(())
    }
}

fn half(round_trip_ms: u16) -> Duration {
    Duration::from_millis(round_trip_ms.into()) / 2
}

/// Anyone can send an order, so only what a file could say is decoded.
impl BorshDeserialize for Delays {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (sites, round_trips_ms) = BorshDeserialize::deserialize_reader(reader)?;
        let delays = Self { sites, round_trips_ms };
        let is_plain = sites.is_none_or(|sites| usize::from(sites) <= MAX_SITES)
            && Self::try_from(Written::from(delays)).is_ok_and(|it| it == delays);
        is_plain.then_some(delays).ok_or(io::ErrorKind::InvalidData.into())
    }
}

impl Default for Delays {
    fn default() -> Self {
        Self::uniform(Duration::from_millis(25))
    }
}

/// Reads a table as spreadsheets save it, with commas, semicolons or tabs: a heading that names the
/// sites in the order of their numbers, and then for each site its name and its round trips in
/// milliseconds, which are rounded up.
impl FromStr for Delays {
    type Err = InvalidGenesis;

    fn from_str(text: &str) -> Result<Self, InvalidGenesis> {
        // Excel may name the separator on a first line of its own.
        let text = text.strip_prefix("sep=").and_then(|rest| rest.get(1..)).unwrap_or(text);
        // Of equally wide headings the last wins, since only a comma can also be part of a number.
        let readings = [b',', b';', b'\t'].map(|separator| filled_rows(text, separator));
        let widest = readings.into_iter().max_by_key(|rows| rows.first().map(|row| row.1.len()));
        let mut rows = widest.into_iter().flatten();
        let (line, heading) = rows.next().unwrap_or((1, Vec::new()));
        let invalid = |line, problem: &str| InvalidGenesis(format!("line {line}: {problem}"));
        if heading.len() < 2 {
            let problem = "the table must start with a heading that names the sites, separated by \
                           commas, semicolons or tabs, and with no title above it";
            return Err(invalid(line, problem));
        }
        let has_decimal_points = !text.contains([';', '\t'])
            || rows
                .clone()
                .flat_map(|row| row.1.into_iter().skip(1))
                .any(|it| has_decimal_point(&it));
        let mut names = heading.iter().skip(1);
        let row = |(line, cells): (u64, Vec<String>)| {
            let problem = match names.next() {
                None => "the table has more rows than its heading has sites".into(),
                Some(name) if name.to_lowercase() != cells[0].to_lowercase() => format!(
                    "the rows must name the heading's sites, in order: expected `{name}`, found `{}`",
                    cells[0]
                ),
                _ if cells.len() != heading.len() => {
                    format!("the row has {} cells, and the heading {}", cells.len(), heading.len())
                }
                _ => {
                    match cells[1..]
                        .iter()
                        .map(|cell| round_trip_ms(cell, has_decimal_points).ok_or(cell))
                        .collect::<Result<Vec<_>, _>>()
                    {
                        Ok(row) if row.iter().all(|ms| *ms <= MAX_ROUND_TRIP_MS) => return Ok(row),
                        Ok(_) => format!("a round trip must be at most {MAX_ROUND_TRIP_MS} ms"),
                        Err(cell) => {
                            format!("`{cell}` is not a number of milliseconds, like 1200 or 9.5")
                        }
                    }
                }
            };
            Err(invalid(line, &problem))
        };
        let rows = rows.map(row).collect::<Result<Vec<_>, _>>()?;
        match names.next() {
            Some(name) => {
                Err(invalid(line, &format!("the heading names `{name}`, which has no row")))
            }
            None => Self::table(&rows),
        }
    }
}

/// The rows that are not empty, each with its line, and without empty cells at its end.
fn filled_rows(text: &str, separator: u8) -> Vec<(u64, Vec<String>)> {
    let mut format = csv::ReaderBuilder::new();
    format.delimiter(separator).has_headers(false).flexible(true).trim(csv::Trim::All);
    let rows = format.from_reader(text.as_bytes()).into_records().flatten().map(|row| {
        // `csv` leaves single quotes, and double ones that follow a space.
        let mut cells =
            Vec::from_iter(row.iter().map(|it| it.trim_matches(['"', '\'']).to_owned()));
        while cells.pop_if(|cell| cell.is_empty()).is_some() {}
        // A row's position lies before the empty lines above it, and before the second half of a CRLF.
        let (line, byte) = row.position().map_or((1, 0), |it| (it.line(), it.byte() as usize));
        let skipped = text.bytes().skip(byte).take_while(|it| b"\r\n".contains(it));
        (line + skipped.filter(|it| *it == b'\n').count() as u64, cells)
    });
    rows.filter(|(_, cells)| !cells.is_empty()).collect()
}

/// Whether it has a point that cannot separate the thousands of a round trip.
fn has_decimal_point(cell: &str) -> bool {
    let parts = cell.split_once('.');
    parts.is_some_and(|(before, after)| !["1", "2", "3", "4"].contains(&before) || after.len() != 3)
}

/// A comma or a point is a decimal one, unless it might as well separate thousands.
fn round_trip_ms(cell: &str, table_has_decimal_points: bool) -> Option<u16> {
    let is_ambiguous = cell.split_once(',').is_some_and(|(_, after)| after.len() == 3)
        || (cell.contains('.') && !table_has_decimal_points);
    let ms: f64 = cell.replace(',', ".").parse().ok()?;
    (ms >= 0.0 && !is_ambiguous).then_some(ms.ceil() as u16)
}

impl TryFrom<Written> for Delays {
    type Error = InvalidGenesis;

    fn try_from(written: Written) -> Result<Self, InvalidGenesis> {
        match written {
            Written::OneWayMs(ms) => Ok(Self::uniform(Duration::from_millis(ms.into()))),
            Written::RoundTripsMs(rows) => Self::table(&rows),
        }
    }
}

impl From<Delays> for Written {
    fn from(delays: Delays) -> Self {
        let Some(n) = delays.sites.map(usize::from) else {
            return Self::OneWayMs(delays.longest().as_millis() as u32);
        };
        Self::RoundTripsMs(delays.round_trips_ms[..n].iter().map(|row| row[..n].into()).collect())
    }
}

impl fmt::Debug for Delays {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Written::from(*self).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_map_gives_half_of_each_round_trip() {
        let map: Delays = include_str!("../../../deploy/world.csv").parse().unwrap();
        let us = [(1, 2), (2, 1), (6, 7), (3, 3), (0, 1), (1, 8)];
        let us = us.map(|(from, to)| map.one_way(from, to).as_micros());
        assert_eq!(us, [15_500, 15_500, 164_000, 0, 164_000, 164_000]);
        assert!(map.check(7).is_ok() && map.check(4).is_err());
        for delays in [map, Delays::default()] {
            assert_eq!(Delays::try_from(Written::from(delays)).unwrap(), delays);
        }
    }

    #[test]
    fn a_table_may_be_saved_by_any_spreadsheet() {
        let expected = Delays::from_fn(2, |_, _| 10);
        for text in [
            "site;a;b\na;0;9,2\nb;8;0",
            "site;a;b\na;0;9.200\nb;1.200;0",
            "sep=;\r\nsite;a;b\na;0;9,2\nb;8;0",
            "\"site\", \"a\", \"b\"\n\"a\", \"0\", \"9.2\"\n'b', '8', '0'",
            "\ta, TX\tb\r\na, TX\t0\t9.2\r\nb\t8\t0\r\n",
            "\"site\",\"a; TX\",\"b\",\n\"a; TX\",\"0\",\"9.2\",\nb,8,0,\n,,,\n",
        ] {
            assert_eq!(text.parse::<Delays>().unwrap(), expected, "{text}");
        }
        for (text, cause) in [
            ("site|a|b", "commas"),
            (",a,b\r\n\r\na,0,4001\r\nb,9,0", "line 3: a round trip"),
            (",a,b\na,0,1", "line 1: the heading names `b`"),
            (";a;b\na;0;1,200\nb;9;0", "line 2: `1,200`"),
            (";a;b\na;0;1.200\nb;9,5;0", "line 2: `1.200`"),
        ] {
            assert!(text.parse::<Delays>().unwrap_err().0.contains(cause), "{text}");
        }
    }

    #[test]
    fn only_a_table_that_a_file_could_hold_is_decoded() {
        let plain = Delays::from_fn(4, |_, _| 10);
        let mut lopsided = plain;
        lopsided.round_trips_ms[0][1] = 9;
        let with_sites = |sites| {
            let mut changed = Delays::from_fn(4, |_, _| 10);
            changed.sites = sites;
            changed
        };
        let decodes =
            |it: &Delays| borsh::from_slice::<Delays>(&borsh::to_vec(it).unwrap()).is_ok();
        assert!([plain, Delays::default()].iter().all(decodes) && !decodes(&lopsided));
        assert!(![None, Some(0), Some(3), Some(200)].map(with_sites).iter().any(decodes));
    }

    #[test]
    fn a_table_that_could_be_misread_is_refused() {
        let longest = |text: &str| text.parse::<Delays>().map(|delays| delays.longest());
        assert_eq!(longest("site,a,b\r\na,0,9.2\nb,8,0\n\n").unwrap(), Duration::from_millis(5));
        for rows in ["", "a,0,9", "b,9,0\na,0,9", "a,0,9\nb,9", "a,0,-9\nb,9,0", "a,0,1e9\nb,9,0"] {
            assert!(longest(&format!("site,a,b\n{rows}")).is_err(), "{rows}");
        }
    }
}
