//! `/metrics`, for Prometheus. docs/monitoring.md explains them.

use crate::Replica;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, text},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use septet_follower::meter::STAGES;
use septet_ledger::{CannotVote, Cluster, Phase, ProblemKind, Site, Status};
use std::{fmt, sync::Arc};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn render(replica: Arc<Replica>, status: Status) -> String {
    let cluster = replica.node.cluster.clone();
    render_from(Scrape { own: Own { cluster, status }, replica })
}

/// All that a process can say while it only stands in.
pub fn render_status(cluster: Arc<Cluster>, status: Status) -> String {
    render_from(Own { cluster, status })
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
        queries(&mut page)
    }
}

impl Collector for Own {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        self.replica(&mut page)?;
        queries(&mut page)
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
        let can_vote = status.cannot_vote.is_none() && !status.has_withdrawn;
        let gauges = [
            ("site", "This site's number.", Some(status.id.into())),
            ("incarnation", "This replica's number at its site.", Some(status.incarnation)),
            ("incarnation_birth_timestamp_seconds", "When it made its keys.", status.born_s),
            ("lease", "1 if it holds a lease.", Some(status.has_lease.into())),
            ("can_vote", "1 if it can vote now.", Some(can_vote.into())),
            ("outage", "1 if it gives marked answers.", Some(status.is_in_outage.into())),
            ("denials_lack_soa", "1 if its denials do.", Some(status.denials_lack_soa.into())),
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
        page.family("mirror_silent_seconds", "Since a mirror last asked this replica.", mirrors)?;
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
        let flags = [
            ("site_silent", "1 if this replica does not hear a site.", &status.silent),
            ("site_not_leading", "1 if a site has lost its turns as leader.", &status.not_leading),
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

    fn updates(&self, page: &mut Page) -> fmt::Result {
        let meter = &self.replica.node.meter;
        page.one("update_seconds", "From an update's arrival here to its outcome.", &meter.total)?;
        let stages = STAGES.iter().zip(meter.stages.clone());
        let stages = stages.map(|(stage, times)| (vec![("stage", stage.to_string())], times));
        page.family("update_stage_seconds", "The same time, by stage.", stages)?;
        let pending = ConstGauge::new(self.replica.mempool.pending() as u64);
        page.one("updates_pending", "Updates whose outcome is not yet exposed.", &pending)?;
        page.one("blocks", "Blocks executed.", &meter.blocks)?;
        page.one("updates", "Updates in those blocks, saved or refused.", &meter.updates)?;
        page.one("versions", "Versions sealed or fetched.", &meter.versions)?;
        page.one("signatures", "RRSIGs made, without the seals.", &meter.signatures)
    }
}

fn queries(page: &mut Page) -> fmt::Result {
    let counts = septet_server::counts();
    let row = |transport, label, count: u64| {
        let transport = format!("{transport:?}").to_lowercase();
        (vec![("transport", transport), label], ConstCounter::new(count))
    };
    let by_type = counts.by_type.iter().map(|&(transport, rtype, count)| {
        row(transport, ("type", rtype.map_or("other".into(), |t| t.to_string())), count)
    });
    page.family("queries", "Queries, by type.", by_type)?;
    let by_code = counts.by_code.iter().map(|&(t, code, n)| row(t, ("code", code.to_string()), n));
    page.family("replies", "The same queries, by the code of their reply.", by_code)?;
    let of = |name, (value, n): (&str, u64)| (vec![(name, value.into())], ConstCounter::new(n));
    let limited = [("dropped", counts.dropped), ("slipped", counts.slipped)];
    page.family("rate_limited", "Replies over the rate limit.", limited.map(|l| of("action", l)))?;
    let shed = [of("transport", ("udp", counts.shed))];
    page.family("queries_shed", "Dropped, since too many others were waiting.", shed)?;
    let transfers = [("AXFR", counts.axfr), ("IXFR", counts.ixfr)];
    page.family("zone_transfers", "Transfers to secondaries.", transfers.map(|t| of("type", t)))
}

fn gauge(is_so: bool) -> ConstGauge<u64> {
    ConstGauge::new(is_so.into())
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn one(&mut self, name: &str, help: &str, metric: &impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }

    fn family<M: EncodeMetric>(
        &mut self,
        name: &str,
        help: &str,
        rows: impl IntoIterator<Item = (Vec<(&'static str, String)>, M)>,
    ) -> fmt::Result {
        let mut rows = rows.into_iter().peekable();
        let kind = rows.peek().map_or(MetricType::Counter, |(_, metric)| metric.metric_type());
        let mut family = self.0.encode_descriptor(name, help, None, kind)?;
        rows.try_for_each(|(labels, metric)| metric.encode(family.encode_family(&labels)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_stands_in_has_metrics_that_say_so() {
        let cannot_vote = Some(CannotVote::FoldersAway);
        let status = Status { state: Phase::CutOff, cannot_vote, ..Status::default() };
        let page = render_status(Replica::for_test(0).node.cluster.clone(), status);
        assert!(page.contains("\nseptet_can_vote 0\n"), "{page}");
    }
}
