//! Reports on the stages.

use super::Replica;
use septet_follower::Head;
use septet_ledger::{CannotVote, Delays, DiskState, Phase, Status};
use septet_protocol::leases::URGENT_ASK_PERIOD;
use std::time::Duration;

impl Replica {
    /// What it is doing.
    pub fn status(&self) -> Status {
        let (peers, view) = (&self.follower.peers, self.exposed.view());
        let has_lease = view.has_lease((self.node.uptime)());
        let (Head { progress, affairs, .. }, fetched) =
            (self.chain.head.get(), self.chain.fetched.get());
        let key = affairs.zone_key(&self.node.cluster);
        let (state, fraction) = match () {
            _ if self.gate.disk_fault().get().is_some_and(CannotVote::ends_leases) => {
                (Phase::CutOff, None)
            }
            _ if self.gate.has_lost_files().get() => (Phase::CutOff, None),
            _ if fetched.is_some() => (Phase::CatchingUp, fetched),
            _ if progress.digest == [0; 32] => (Phase::Starting, None),
            _ if !self.chain.caught_up.get() => (Phase::CatchingUp, None),
            _ if key.is_none() => (Phase::MakingKey, None),
            _ if !progress.renewal.whole => (Phase::Signing, Some(progress.renewal.fraction())),
            _ if view.cut_off
                && view.exposed.is_none()
                && !self.stored().is_some_and(|v| v.seal().claim.whole) =>
            {
                (Phase::Signing, Some(1.0))
            }
            _ if view.cut_off => (Phase::CutOff, None),
            _ if view.exposed.is_none() => (Phase::CatchingUp, None),
            _ => (Phase::Serving, None),
        };
        let revision = (view.exposed.as_ref().filter(|_| !view.cut_off))
            .or(view.fallback.as_ref().filter(|_| !view.is_catching_up))
            .map(|served| served.snapshot.seal().claim.revision());
        let settings = &self.node.settings();
        let round_trips_ms = self.findings.round_trips_ms();
        let bound_ms =
            |delays| septet_protocol::bound_ms(settings, delays, self.node.cluster.faults());
        let uniform = |ms: &u16| Delays::uniform(Duration::from_millis((*ms).into()) / 2);
        let mut nearest = Vec::from_iter(round_trips_ms.values().copied());
        nearest.sort_unstable();
        let to_quorum = nearest.get(self.node.cluster.quorum() - 2);
        let to_quorum =
            to_quorum.map(|ms| Duration::from_millis((*ms).into()) + URGENT_ASK_PERIOD / 2);
        let seats = affairs.schedule.chair_and_deputy();
        Status {
            chair: seats.map(|[chair, _]| chair),
            deputy: seats.map(|[_, deputy]| deputy),
            clock: self.node.clock_status(self.exposed(), to_quorum),
            settings: Some(*settings),
            keys: affairs.zone_keys().map(|keys| keys.report(&self.node.cluster.origin)),
            rollover: affairs.keys.as_ref().and_then(|keys| keys.signed_fraction()),
            steady_ms: progress.clock.steady_ms,
            bound_ms: Some(bound_ms(settings.delays)),
            measured_bound_ms: round_trips_ms.values().max().map(uniform).map(bound_ms),
            round_trips_ms,
            id: self.node.site,
            incarnation: self.node.incarnation,
            state,
            has_lease,
            is_disk_unconfirmed: self.gate.witnessed.disk() == DiskState::Unconfirmed
                || !self.outage.is_present()
                || self.watcher.misses_witness(),
            cannot_vote: self.gate.objection(&self.outage.known_head().affairs.roster),
            problems: (self.node.problems.list().into_iter().chain(self.chain.replaced()))
                .chain(self.stored().and_then(|it| crate::mempool::bar_in(it.state())))
                .collect(),
            serial: revision.map(|it| it.serial),
            pending_versions: revision.map_or(0, |it| it.pending),
            serial_period_ms: self.stored().map_or(0, |it| it.state().serial_period().0),
            height: self.chain.stored.height(),
            date_ms: Some(self.node.date_ms()),
            log_date_ms: (progress.time_ms > 0).then_some(progress.time_ms),
            date_jump_ms: progress.clock.jump_ms(progress.time_ms),
            odometer_s: (progress.time_ms > 0).then(|| progress.clock.odometer_s()),
            skew_ms: self.dates.skew_ms(),
            not_leading: affairs.schedule.out().collect(),
            silent: self.findings.silent().get(),
            roster: affairs.roster.sites.iter().map(|card| card.member.incarnation).collect(),
            release: Some(env!("CARGO_PKG_VERSION").into()),
            protocol: self.node.cluster.protocol,
            max_level: self.node.cluster.max_level,
            level: progress.level,
            signature_lifetime_s: settings.signature_lifetime_s,
            traffic: self.node.meter.traffic(),
            waiting: affairs.roster.waiting.keys().copied().collect(),
            replacing: affairs.roster.pending.as_ref().map(|pending| pending.card.id),
            mass_changing_keys: self
                .stored()
                .map_or(0, |it| it.state().mass_changing_owners().count() as u32),
            braked_keys: self.stored().map_or(0, |it| it.state().braked_owners().count() as u32),
            frozen: self.stored().is_some_and(|version| version.state().is_frozen()),
            key_period: affairs.period.map_or(0, |period| period.number),
            dnskey: key.map(|key| key.dnskey_text(&self.node.cluster.origin)),
            progress: fraction,
            renewal: self.stored().and_then(|v| v.state().progress.renewal.urgent_fraction()),
            earliest_expiry_s: (self.stored().map(|version| version.state().progress.renewal))
                .filter(|renewal| renewal.whole)
                .map(|renewal| renewal.earliest_expiry_s(settings)),
            state_bytes: self
                .stored()
                .map_or(0, |it| septet_follower::store::state_bytes(it.state())),
            names: self.stored().map_or(0, |version| version.state().zone.len() as u64),
            memory_percent: self.mempool.state_percent(),
            transferred_bytes: self.follower.transfers.received_bytes(),
            lies: peers.lies(),
            suspicions: peers.suspicions(),
            passed_over: peers.passed_over(),
            ..septet_protocol::status_of_view(&view, Status::default())
        }
    }
}
