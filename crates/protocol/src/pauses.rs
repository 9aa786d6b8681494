//! Finds a pause of this machine in its peers' renewals, and checks that its own way of ruling one out saw it.
//!
//! A renewal says when its sender heard one of this replica's asks, and when it was sent. If more time
//! lies between those moments at the peer than has passed here, this machine stood still. No delay on
//! the way can feign that. Hostile peers can, so it takes f + 1 sites. A mirror goes by the
//! replies of its replica alone.

use crate::{
    Identity, Peer,
    leases::{Message, Run, with_drift},
    mirror::Session,
};
use septet_ledger::Site;
use std::{collections::BTreeMap, time::Duration};

/// Shorter ones are passed over.
const SHORTEST: Duration = Duration::from_millis(20);
/// The sites must show a pause within this time of each other.
const CLAIM_LIFETIME: Duration = Duration::from_secs(5);
/// A peer that has sent no renewal for this long is forgotten.
const MEMORY: Duration = Duration::from_secs(60);

/// That of one run of a replica, or of a mirror.
pub struct PauseWatch {
    run: Run,
    faults: usize,
    last: BTreeMap<Identity, Exchange>,
    claims: BTreeMap<Site, Claim>,
}

struct Exchange {
    /// The peer's.
    run: Run,
    /// By this machine's clock.
    asked_at: Duration,
    /// By the peer's.
    heard_at: Duration,
}

/// Between two uptimes this machine lost at least `length`.
struct Claim {
    since: Duration,
    until: Duration,
    length: Duration,
}

impl PauseWatch {
    /// For `run`, in a cluster that allows for so many `faults`.
    pub fn new(run: Run, faults: usize) -> Self {
        Self { run, faults, last: BTreeMap::new(), claims: BTreeMap::new() }
    }

    /// Takes a peer's message.
    pub fn hear(&mut self, from: Peer, message: &Message, now: Duration) {
        let grant = message.grant.filter(|grant| grant.to == self.run);
        let Some((sent_at_us, grant)) = message.ask.zip(grant) else { return };
        let [sent_at, held, asked_at] =
            [sent_at_us, grant.held_us, grant.asked_at_us].map(Duration::from_micros);
        let (asked_at, heard_at) = (asked_at.min(now), sent_at.saturating_sub(held));
        self.compare(from, Exchange { run: message.run, asked_at, heard_at }, sent_at, now);
    }

    /// Takes the reply that a mirror's `session` has just received.
    pub fn hear_replica(&mut self, from: Peer, session: &Session, now: Duration) {
        if let Some((asked_at, heard_at)) = session.last_exchange() {
            self.compare(from, Exchange { run: session.run(), asked_at, heard_at }, heard_at, now);
        }
    }

    /// The reply in `exchange` left at `sent_at` or later, by the peer's clock.
    fn compare(&mut self, from: Peer, exchange: Exchange, sent_at: Duration, now: Duration) {
        let run = exchange.run;
        if let Some(last) = self.last.insert(from.identity, exchange).filter(|it| it.run == run) {
            let passed_here = with_drift(now.saturating_sub(last.asked_at));
            let length = sent_at.saturating_sub(last.heard_at.saturating_add(passed_here));
            if length >= SHORTEST {
                self.claims.insert(from.site, Claim { since: last.asked_at, until: now, length });
            }
        }
    }

    /// Whether f + 1 sites show a pause of which less than half was `seen`. That gives the time which
    /// this machine knows to have lost between two uptimes, unless it claims to know nothing.
    pub fn is_one_missed(
        &mut self,
        seen: impl Fn(Duration, Duration) -> Option<Duration>,
        now: Duration,
    ) -> bool {
        self.last.retain(|_, it| now < it.asked_at + MEMORY);
        self.claims.retain(|_, it| now < it.until + CLAIM_LIFETIME);
        let is_missed = |it: &&Claim| seen(it.since, it.until).is_some_and(|s| s < it.length / 2);
        self.claims.values().filter(is_missed).count() > self.faults
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leases::Grant;

    const MS: Duration = Duration::from_millis(1);

    /// `sites` each renew twice, with `delay_ms` on the second way back. This machine loses `lost_ms` in between.
    fn is_missed(sites: Site, [delay_ms, lost_ms]: [u64; 2], seen: Option<Duration>) -> bool {
        let mut watch = PauseWatch::new([1; 16], 2);
        for site in 1..=sites {
            for [asked_ms, lost_ms, delay_ms] in [[100, 0, 900], [1_100, lost_ms, delay_ms]] {
                let (asked_at_us, held_us) = (asked_ms * 1_000, 30_000);
                let grant = Grant { to: [1; 16], asked_at_us, held_us, ..Grant::default() };
                let ask = Some((77_000 + asked_ms + lost_ms + 10 + 30) * 1_000);
                let message = Message { ask, grant: Some(grant), ..Message::default() };
                let now = Duration::from_millis(asked_ms + 40 + delay_ms);
                watch.hear(Peer { site, identity: [site; 32] }, &message, now);
            }
        }
        watch.is_one_missed(|_, _| seen, 3_000 * MS)
    }

    #[test]
    fn it_takes_three_sites_a_real_pause_and_a_clock_that_claims_to_have_seen_none() {
        assert!(is_missed(3, [10, 200], Some(MS)));
        assert!(!is_missed(2, [10, 200], Some(MS)), "two may lie");
        assert!(!is_missed(6, [10, 0], Some(MS)), "a queue has drained");
        assert!(!is_missed(6, [1_500, 0], Some(MS)), "a link has stalled");
        assert!(!is_missed(6, [10, 200], Some(200 * MS)), "the clock saw it");
        assert!(!is_missed(6, [10, 200], None), "the clock was down");
    }
}
