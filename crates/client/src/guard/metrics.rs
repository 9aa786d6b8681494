//! `/metrics`, for Prometheus. `docs/guard.md` explains them.

use super::{Excuse, Guard, Lie, worker::Answered};
use prometheus_client::{
    encoding::text,
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use septet_ledger::Site;

type Labels = Vec<(&'static str, String)>;

impl Guard {
    /// The media type of [`Guard::metrics`].
    pub const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

    /// All counts, in the text format of OpenMetrics.
    pub fn metrics(&self) -> String {
        let mut registry = Registry::with_prefix("septet_guard");
        registry.register("answers", "Queries, by how they were answered", self.answers());
        registry.register("site_in_reach", "1 if every worker can ask it", self.reach());
        let rolled_back = Gauge::<i64>::default();
        rolled_back.set(self.rollback().is_some().into());
        registry.register("rolled_back", "1 if the cluster has lost a version", rolled_back);
        let lies = self.by_site(&Lie::ALL, Self::lies);
        registry.register("lies", "Replies that no honest replica sends", lies);
        let excuses = self.by_site(&Excuse::ALL, Self::excuses);
        registry.register("excuses", "Replies of no use, through no proven fault", excuses);
        let mut page = String::new();
        text::encode(&mut page, &registry).expect("a string takes any input");
        page
    }

    fn answers(&self) -> Family<Labels, Counter> {
        let family = Family::<Labels, Counter>::default();
        for (kind, name) in Answered::ALL {
            let count = self.workers.iter().map(|worker| worker.answers(kind)).sum();
            family.get_or_create(&vec![("kind", name.into())]).inc_by(count);
        }
        family
    }

    fn reach(&self) -> Family<Labels, Gauge> {
        let (family, in_reach) = (Family::<Labels, Gauge>::default(), self.in_reach());
        for site in self.core.sites.numbers() {
            family
                .get_or_create(&vec![("site", site.to_string())])
                .set(in_reach.contains(&site).into());
        }
        family
    }

    fn by_site<Kind: Copy>(
        &self,
        kinds: &[(Kind, &str)],
        count: fn(&Self, Site, Kind) -> u64,
    ) -> Family<Labels, Counter> {
        let family = Family::<Labels, Counter>::default();
        for site in self.core.sites.numbers() {
            for &(kind, name) in kinds {
                let labels = vec![("site", site.to_string()), ("kind", name.into())];
                family.get_or_create(&labels).inc_by(count(self, site, kind));
            }
        }
        family
    }
}
