//! The measured round trips between the sites against the table of delays, and what follows.
//!
//! A pair's round trip is the lower of what its two ends report. So a hostile site can make only
//! its own links look slow, as it could by holding its messages back.

use super::summary::Health;
use septet_ledger::{Delays, SerialPeriod, Site, Status};
use serde::Serialize;
use std::fmt;

/// How many slow links the advice names.
const MAX_NAMED: usize = 6;

/// All pairs of sites. docs/monitoring.md describes the fields.
#[derive(Serialize)]
#[allow(missing_docs)]
pub struct Distances {
    pub links: Vec<Link>,
    /// The longest that an update takes under attack between handovers, by the table.
    pub bound_ms: u64,
    /// The same for a table that had the measured round trips, where there are any.
    pub measured_bound_ms: u64,
    /// The period that suits the table, if the cluster has none.
    #[serde(skip)]
    lacking_period: Option<SerialPeriod>,
}

/// One pair of sites, and its round trip.
#[derive(Serialize)]
#[allow(missing_docs)]
pub struct Link {
    pub sites: [Site; 2],
    pub measured_ms: Option<u16>,
    pub configured_ms: u16,
    pub is_slow: bool,
}

impl Distances {
    /// Nothing, unless `threshold` sites report the same settings.
    pub(super) fn new(sites: Site, reports: &[(Site, &Status)], threshold: usize) -> Option<Self> {
        let said = || reports.iter().filter_map(|(_, report)| report.settings.as_ref());
        let settings = said().find(|one| said().filter(|it| it == one).count() >= threshold)?;
        let link = |a, b| {
            let at_end = |(site, report): &(Site, &Status)| {
                let other = if *site == a { b } else { (*site == b).then_some(a)? };
                report.round_trips_ms.get(&other).copied()
            };
            let measured_ms = reports.iter().filter_map(at_end).min();
            let configured_ms = settings.delays.round_trip(a, b).as_millis() as u16;
            let limit_ms = u64::from(configured_ms) + settings.round_trip_tolerance_ms();
            let is_slow = measured_ms.is_some_and(|ms| u64::from(ms) > limit_ms);
            Link { sites: [a, b], measured_ms, configured_ms, is_slow }
        };
        let measured = Delays::from_fn(sites, |a, b| {
            let Link { measured_ms, configured_ms, .. } = link(a, b);
            measured_ms.unwrap_or(configured_ms)
        });
        let bound_ms = |delays| septet_protocol::bound_ms(settings, delays, threshold - 1);
        let pairs = (1..=sites).flat_map(|a| (a..=sites).skip(1).map(move |b| (a, b)));
        let without_period =
            reports.iter().filter(|it| it.1.height > 0 && it.1.serial_period_ms == 0);
        let lacks_period = without_period.count() >= threshold;
        Some(Self {
            lacking_period: Some(SerialPeriod::suited_to(settings))
                .filter(|period| lacks_period && !period.is_off()),
            links: pairs.map(|(a, b)| link(a, b)).collect(),
            bound_ms: bound_ms(settings.delays),
            measured_bound_ms: bound_ms(measured),
        })
    }

    pub(super) fn finding(&self) -> Option<(Health, String)> {
        let slow = Vec::from_iter(self.links.iter().filter(|link| link.is_slow));
        let name = |Link { sites: [a, b], .. }: &&Link| format!("{a}-{b}");
        let names = Vec::from_iter(slow.iter().take(MAX_NAMED).map(name)).join(", ");
        let more = slow.len().checked_sub(MAX_NAMED + 1).map(|n| format!(" and {} more", n + 1));
        let advice = format!(
            "Round trips are longer than the table of delays says between sites {names}{}, so timeouts may \
             run out and updates take longer: check those links and the load of those sites, or \
             order set-delays.",
            more.unwrap_or_default()
        );
        (!slow.is_empty()).then_some((Health::Warning, advice))
    }

    /// No warning, since the operators may want a new serial for each change.
    pub(super) fn advice_on_period(&self) -> Option<(Health, String)> {
        let advice = format!(
            "The sites are far apart and there is no serial period, so most negative answers wait \
             while updates flow. Read docs/serial.md, and order set-serial-period {}.",
            self.lacking_period?
        );
        Some((Health::Ok, advice))
    }
}

/// The upper half of the table, with a mark at each slow link.
impl fmt::Display for Distances {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const WIDTH: usize = 11;
        let last = self.links.last().map_or(0, |link| link.sites[1]);
        write!(f, "Round trips in ms, measured/configured:\n    ")?;
        (2..=last).try_for_each(|site| write!(f, "{site:>WIDTH$}"))?;
        for Link { sites: [a, b], measured_ms, configured_ms, is_slow } in &self.links {
            if a + 1 == *b {
                write!(f, "\n  {a:<2}{:1$}", "", WIDTH * usize::from(a - 1))?;
            }
            let measured = measured_ms.map_or("-".into(), |ms| ms.to_string());
            let cell = format!("{}{measured}/{configured_ms}", if *is_slow { "!" } else { "" });
            write!(f, " {cell:>0$}", WIDTH - 1)?;
        }
        let Self { bound_ms, measured_bound_ms, .. } = self;
        write!(
            f,
            "\n  Under attack an update takes at most {bound_ms} ms as configured, and \
             {measured_bound_ms} ms as measured."
        )
    }
}
