//! The metrics of queries, with those of RSSAC002. They go on from one incarnation to the next.

use super::scrape_page::Page;
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
use septet_server::{SIZE_STEP_BYTES, Sizes, totals::Totals};
use std::fmt;

const FAMILIES: [&str; 2] = ["ipv4", "ipv6"];

pub fn queries(page: &mut Page, totals: &Totals) -> fmt::Result {
    rssac002(page, totals)?;
    let counts = &totals.counts;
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

fn rssac002(page: &mut Page, Totals { counts, sources, .. }: &Totals) -> fmt::Result {
    let sizes = &counts.sizes;
    traffic(page, ["queries_received", "query_sizes"], "Queries", sizes, |it| &it.queries)?;
    traffic(page, ["responses_sent", "response_sizes"], "Responses", sizes, |it| &it.responses)?;
    let codes = counts.sent_by_code.iter();
    let codes = codes.map(|(code, n)| (vec![("rcode", code.to_string())], ConstCounter::new(*n)));
    page.family("response_rcodes", "Responses, by their code.", codes)?;
    let sources = FAMILIES.into_iter().zip(*sources);
    let sources = sources.map(|(family, n)| (vec![("family", family.into())], ConstGauge::new(n)));
    page.family("unique_sources", "IPv4 addresses and IPv6 /64s since midnight UTC.", sources)
}

/// RSSAC002's traffic-volume and traffic-sizes, in one direction.
fn traffic(
    page: &mut Page,
    [volume, by_size]: [&str; 2],
    what: &str,
    sizes: &[Sizes],
    counts: impl Fn(&Sizes) -> &[u64],
) -> fmt::Result {
    let labels = |it: &Sizes| {
        let transport = format!("{:?}", it.transport).to_lowercase();
        vec![("transport", transport), ("family", FAMILIES[usize::from(it.is_ipv6)].into())]
    };
    let volumes =
        sizes.iter().map(|it| (labels(it), ConstCounter::new(counts(it).iter().sum::<u64>())));
    page.family(volume, &format!("{what}, by transport and address family."), volumes)?;
    let mut rows = Vec::new();
    for it in sizes {
        for (at, count) in counts(it).iter().enumerate().filter(|(_, count)| **count > 0) {
            let (from, mut labels) = (at * SIZE_STEP_BYTES, labels(it));
            let to = (at + 1 < counts(it).len()).then(|| (from + SIZE_STEP_BYTES - 1).to_string());
            labels.push(("bytes", format!("{from}-{}", to.unwrap_or_default())));
            rows.push((labels, ConstCounter::new(*count)));
        }
    }
    page.family(by_size, "The same, by the size of the DNS message.", rows)
}
