//! `/metrics`, for Prometheus. `docs/follow.md` explains them.

use prometheus_client::{
    encoding::text,
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use std::time::Instant;

/// What the main loop has last found. The lag goes on growing while that loop is busy.
#[derive(Default)]
pub(super) struct Metrics {
    /// All that the primary had then is saved, but for the skipped names. None until it is `ready`.
    pub matched_at: Option<Instant>,
    pub serial: u32,
    pub pending: usize,
    pub skipped: usize,
    pub saved: u64,
    pub is_stopped: bool,
    pub primary_fails: bool,
    pub chain_fails: bool,
}

impl Metrics {
    /// In the text format of OpenMetrics.
    pub fn page(&self) -> String {
        let mut registry = Registry::with_prefix("septet_follow");
        let lag =
            ConstGauge::new(self.matched_at.map_or(f64::INFINITY, |it| it.elapsed().as_secs_f64()));
        registry.register("lag_seconds", "All that the primary had so long ago is saved", lag);
        registry.register("updates", "Updates that were saved", ConstCounter::new(self.saved));
        for (name, help, value) in [
            ("serial", "The primary's last serial that was taken", self.serial.into()),
            ("pending_names", "Names whose change is not yet saved", self.pending as i64),
            ("skipped_names", "Names that differ and cannot be changed", self.skipped as i64),
            ("stopped", "1 if --max-change or --check holds changes back", self.is_stopped.into()),
            (
                "primary_failing",
                "1 if the primary's zone cannot be taken",
                self.primary_fails.into(),
            ),
            (
                "cluster_failing",
                "1 if no site proves the cluster's changes",
                self.chain_fails.into(),
            ),
        ] {
            registry.register(name, help, ConstGauge::<i64>::new(value));
        }
        let mut page = String::new();
        text::encode(&mut page, &registry).expect("a string takes any input");
        page
    }
}
