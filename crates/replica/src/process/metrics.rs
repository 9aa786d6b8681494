//! `/metrics`, for Prometheus. docs/monitoring.md explains them.

use super::{query_metrics::queries, scrape_page::Page};
use crate::Replica;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet, text},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use septet_follower::meter::{Histogram, STAGES};
use septet_ledger::{CannotVote, ClockStatus, Cluster, Phase, ProblemKind, Site, Status};
use septet_server::totals::Totals;
use std::{fmt, sync::Arc};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn render(totals: Totals, replica: Arc<Replica>, status: Status) -> String {
    let cluster = replica.node.cluster.clone();
    render_from(Scrape { own: Own { cluster, status, totals }, replica })
}

/// All that a process can say while it only stands in.
pub fn render_status(totals: Totals, cluster: Arc<Cluster>, status: Status) -> String {
    render_from(Own { cluster, status, totals })
}

fn render_from(collector: impl Collector) -> String {
    let mut registry = Registry::with_prefix("septet");
    registry.register_collector(Box::new(collector));
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a string takes any input");
    page
}

struct Scrape {
    replica: Arc<Replica>,
    own: Own,
}

impl fmt::Debug for Scrape {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.own.fmt(f)
    }
}

/// What a site says of itself.
struct Own {
    cluster: Arc<Cluster>,
    status: Status,
    totals: Totals,
}

impl fmt::Debug for Own {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.status.fmt(f)
    }
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        self.own.replica(&mut page)?;
        self.sites(&mut page)?;
        self.distances(&mut page)?;
        self.updates(&mut page)?;
        self.zone(&mut page)?;
        queries(&mut page, &self.own.totals)
    }
}

impl Collector for Own {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        self.replica(&mut page)?;
        queries(&mut page, &self.totals)
    }
}

impl Own {
    fn replica(&self, page: &mut Page) -> fmt::Result {
        let (status, cluster) = (&self.status, &self.cluster);
        let info = vec![
            ("origin", cluster.origin.fmt_with_dot().to_string()),
            ("version", env!("CARGO_PKG_VERSION").into()),
        ];
        page.family("build", "The zone, and the version of Septet.", [(info, gauge(true))])?;
        let states = Phase::ALL.map(|s| (vec![("state", s.to_string())], gauge(s == status.state)));
        page.family("state", "1 for what this replica is doing.", states)?;
        let problems = ProblemKind::ALL.iter().map(|kind| {
            let count = status.problems.iter().filter(|problem| problem.kind == *kind).count();
            (vec![("kind", kind.to_string())], ConstGauge::new(count as u64))
        });
        page.family("problems", "Problems at this site. /status has their text.", problems)?;
        let lifetime_s = status.signature_lifetime_s;
        let can_vote =
            status.cannot_vote.is_none() && !status.has_withdrawn && !status.is_out_of_memory();
        let clock =
            |holds: fn(&ClockStatus) -> bool| status.clock.as_ref().map(holds).map(u64::from);
        let silent_mirrors = status.mirrors.iter().filter(|it| !it.is_heard()).count();
        let at_mirrors = status.mirrors.iter().filter_map(|it| it.failing_secondaries);
        let failing_secondaries = at_mirrors.map(u8::from).chain([status.failing_secondaries]);
        let gauges = [
            ("mirrors_silent", "Its mirrors that are down or refuse.", Some(silent_mirrors as u64)),
            (
                "secondaries_failing",
                "Its own and its mirrors' secondaries that do not follow.",
                Some(failing_secondaries.map(u64::from).sum()),
            ),
            ("site", "This site's number.", Some(status.id.into())),
            ("incarnation", "This replica's number at its site.", Some(status.incarnation)),
            ("incarnation_birth_timestamp_seconds", "When it made its keys.", status.born_s),
            ("lease", "1 if it holds a lease.", Some(status.has_lease.into())),
            ("can_vote", "1 if it can vote for updates now.", Some(can_vote.into())),
            ("outage", "1 if it gives marked answers.", Some(status.is_in_outage.into())),
            ("denials_lack_soa", "1 if its denials do.", Some(status.denials_lack_soa.into())),
            (
                "asks_peers",
                "1 if each answer waits for other sites.",
                clock(ClockStatus::asks_peers),
            ),
            ("clock_failing", "1 if its outside clock is down.", clock(|it| it.is_failing)),
            ("missed_pause", "1 if that has missed a pause.", clock(|it| it.has_missed_a_pause)),
            ("withdrawn", "1 if it has left for a rescue.", Some(status.has_withdrawn.into())),
            ("serial", "Of the version that it serves.", status.serial.map(u64::from)),
            ("height", "Of its newest stored version.", Some(status.height)),
            ("key_period", "Counts the resharings of the zone key.", Some(status.key_period)),
            ("date_seconds", "This site's wall clock.", status.date_ms.map(|ms| ms / 1000)),
            ("log_date_seconds", "The last block's date.", status.log_date_ms.map(|ms| ms / 1000)),
            (
                "date_unconfirmed",
                "1 if it waits for its administrator to confirm the date.",
                Some((status.cannot_vote == Some(CannotVote::DateUnconfirmed)).into()),
            ),
            (
                "braked_keys",
                "Keys that the deletion brake has refused in the last hour.",
                Some(status.braked_keys.into()),
            ),
            (
                "mass_changing_keys",
                "Keys that have made a mass change in the last hour, or were refused one.",
                Some(status.mass_changing_keys.into()),
            ),
            (
                "disk_free_bytes",
                "The room left for its data.",
                status.disk_free_bytes.map(|it| it.min(i64::MAX as u64)),
            ),
            ("frozen", "1 if operators have frozen updates.", Some(status.frozen.into())),
            ("signature_lifetime_seconds", "How long an RRSIG is valid.", Some(lifetime_s.into())),
            (
                "earliest_expiry_timestamp_seconds",
                "No RRSIG of the zone expires before this.",
                status.earliest_expiry_s,
            ),
        ];
        for (name, help, value) in gauges {
            value.map_or(Ok(()), |value| page.one(name, help, &ConstGauge::new(value)))?;
        }
        let mirrors = status.mirrors.iter().map(|it| {
            let silent_s = it.silent_ms.map_or(f64::INFINITY, |ms| ms as f64 / 1000.0);
            (vec![("mirror", it.name.clone())], ConstGauge::new(silent_s))
        });
        page.family("mirror_silent_seconds", "Since a mirror last said that it serves.", mirrors)?;
        let help = "How much of an urgent renewal is done. It is 1 while there is none.";
        page.one("renewal_done_ratio", help, &ConstGauge::new(status.renewal.unwrap_or(1.0)))?;
        if let Some(skew_ms) = status.skew_ms {
            let help = "How far this site's wall clock is ahead of the log's date.";
            page.one("skew_seconds", help, &ConstGauge::new(skew_ms as f64 / 1000.0))?;
        }
        let help = "1 while this site's warden is bringing in a new incarnation.";
        page.one("recovery_running", help, &gauge(status.recovery.is_some()))
    }
}

impl Scrape {
    /// Every site has a series from the start, so that its first lie shows as an increase.
    fn sites(&self, page: &mut Page) -> fmt::Result {
        let (status, group) = (&self.own.status, self.replica.node.cluster.group);
        let sites = || group.sites().map(|site: Site| (vec![("site", site.to_string())], site));
        let counters = [
            ("lies", "Times that this replica has caught a site lying.", &status.lies),
            ("suspicions", "False data or floods, from a site or its path.", &status.suspicions),
            ("passed_over", "Times that a transfer went on without a site.", &status.passed_over),
        ];
        for (name, help, counts) in counters {
            let count = |site| ConstCounter::new(counts.get(&site).copied().unwrap_or(0));
            page.family(name, help, sites().map(|(label, site)| (label, count(site))))?;
        }
        let roster =
            sites().zip(&status.roster).map(|((label, _), n)| (label, ConstGauge::new(*n)));
        page.family("site_incarnation", "A site's incarnation in force, by the log.", roster)?;
        let flags: [(_, _, &[Site]); _] = [
            ("site_silent", "1 if this replica does not hear a site.", &status.silent),
            ("site_chair", "1 for the site that proposes the blocks.", status.chair.as_slice()),
            (
                "site_deputy",
                "1 for the site that steps in if that fails.",
                status.deputy.as_slice(),
            ),
            ("site_not_leading", "1 if a site is benched as the chair.", &status.not_leading),
            ("site_waiting", "1 if a site's new incarnation awaits a resharing.", &status.waiting),
        ];
        flags.into_iter().try_for_each(|(name, help, set)| {
            page.family(name, help, sites().map(|(label, s)| (label, gauge(set.contains(&s)))))
        })
    }

    fn distances(&self, page: &mut Page) -> fmt::Result {
        let (status, node) = (&self.own.status, &self.replica.node);
        let settings = node.settings();
        let seconds = |ms: u64| ConstGauge::new(ms as f64 / 1000.0);
        let row = |site: Site, ms| (vec![("site", site.to_string())], seconds(ms));
        let measured = status.round_trips_ms.iter().map(|(site, ms)| row(*site, (*ms).into()));
        page.family("site_round_trip_seconds", "To a site: the median of 5 s.", measured)?;
        let configured_ms = |to| settings.delays.round_trip(node.site, to).as_millis() as u64;
        let configured = node.peers().map(|site| row(site, configured_ms(site)));
        page.family(
            "site_configured_round_trip_seconds",
            "The same, by the table of delays.",
            configured,
        )?;
        let help = "How far a measured round trip may exceed the configured one.";
        let tolerance = seconds(settings.round_trip_tolerance_ms());
        page.one("round_trip_tolerance_seconds", help, &tolerance)?;
        let bounds = [("configured", status.bound_ms), ("measured", status.measured_bound_ms)];
        let bound =
            |(by, ms): (&str, Option<u64>)| Some((vec![("delays", by.into())], seconds(ms?)));
        let help = "The longest that an update takes under attack, between handovers.";
        page.family("update_bound_seconds", help, bounds.into_iter().filter_map(bound))
    }

    fn zone(&self, page: &mut Page) -> fmt::Result {
        let Some(version) = self.replica.stored() else { return Ok(()) };
        if let Some(count) = version.state().delegations() {
            page.one(
                "delegations",
                "Those in the DNS, without held ones.",
                &ConstGauge::new(count),
            )?;
        }
        let size_bytes = ConstGauge::new(version.state().zone.size_bytes());
        page.one("zone_size_bytes", "The signed zone, as it is stored.", &size_bytes)
    }

    fn updates(&self, page: &mut Page) -> fmt::Result {
        let (counters, times) = self.own.totals.others.split_first_chunk().expect("there are 256");
        let [blocks, updates, versions, signatures] = counters.map(ConstCounter::<u64>::new);
        let (total, stages) = times.split_at(Histogram::COUNTERS);
        page.one(
            "update_seconds",
            "From an update's arrival here to its outcome.",
            &Buckets(total),
        )?;
        let stages = STAGES.iter().zip(stages.chunks(Histogram::COUNTERS).map(Buckets));
        let stages = stages.map(|(stage, times)| (vec![("stage", stage.to_string())], times));
        page.family("update_stage_seconds", "The same time, by stage.", stages)?;
        let pending = ConstGauge::new(self.replica.mempool.pending() as u64);
        page.one("updates_pending", "Updates whose outcome is not yet exposed.", &pending)?;
        page.one("blocks", "Blocks executed.", &blocks)?;
        page.one("updates", "Updates in those blocks, saved or refused.", &updates)?;
        page.one("versions", "Versions sealed or fetched.", &versions)?;
        page.one("signatures", "RRSIGs made, without the seals.", &signatures)
    }
}

fn gauge(is_so: bool) -> ConstGauge<u64> {
    ConstGauge::new(is_so.into())
}

/// The counters of a [`Histogram`].
struct Buckets<'a>(&'a [u64]);

impl EncodeMetric for Buckets<'_> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let (sum_s, buckets) = Histogram::read(self.0);
        let count = buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(sum_s, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_process_that_stands_in_has_metrics_that_say_so() {
        let cannot_vote = Some(CannotVote::FoldersAway);
        let status = Status { state: Phase::CutOff, cannot_vote, ..Status::default() };
        let page = render_status(
            septet_server::totals::read().await,
            Replica::for_test(0).node.cluster.clone(),
            status,
        );
        assert!(page.contains("\nseptet_can_vote 0\n"), "{page}");
    }
}
