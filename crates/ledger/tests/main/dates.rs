//! The log's date may be wrong and may go back. Signatures, timeouts and replays do not depend on it.

use crate::execution::{add, delete, exists, message, outcome, request, signed, validity};
use bytes::Bytes;
use septet_ledger::{
    Block, Clock, DateRange, Registrar, Site, operators::Action, testing::Log, update::Refusal,
};
use septet_zone::{Validity, leaf::Leaf};

const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;

/// Seven sites that lead in turn. `log.time_ms` is the true time, and also their uptime.
struct Sites {
    log: Log,
    /// How far all their dates are ahead.
    error_ms: i64,
    /// The true time of their last boot.
    booted_ms: u64,
}

impl Sites {
    fn new() -> Self {
        let mut sites = Self { log: Log::serving(1, 5), error_ms: 0, booted_ms: 0 };
        sites.pass(14, 0);
        sites
    }

    fn append(&mut self, fill: impl FnOnce(&mut Block)) {
        self.log.append(|block| {
            block.leader = (block.height % 7) as Site + 1;
            block.uptime_ms -= self.booted_ms;
            block.time_ms = block.time_ms.saturating_add_signed(self.error_ms);
            fill(block);
        });
    }

    fn pass(&mut self, blocks: usize, each_ms: i64) {
        for _ in 0..blocks {
            self.log.time_ms += each_ms as u64;
            self.append(|_| {});
        }
    }

    fn submit(&mut self, update: &Bytes) {
        self.append(|block| block.updates.push(update.clone()));
    }

    fn order(&mut self, action: Action) {
        let mandate = self.log.mandate(action);
        self.append(|block| block.mandates.push(mandate));
    }

    fn take_date_back(&mut self) {
        self.error_ms = 0;
        self.order(Action::TakeDateBack { not_before_s: (self.log.time_ms / 1000) as u32 });
    }

    fn clock(&self) -> Clock {
        self.log.state().progress.clock
    }

    fn range_of(&self, error_ms: i64) -> DateRange {
        self.clock().range_of(self.log.time_ms.saturating_add_signed(error_ms))
    }

    fn signatures(&self) -> Vec<Validity> {
        let leaves = self.log.state().zone.iter().map(|(_, leaf)| Leaf::new(leaf));
        let seal = self.log.versions.last().unwrap().0.seal().claim.validity;
        leaves.map(|leaf| leaf.nsec3_signature().unwrap().validity).chain([seal]).collect()
    }

    fn is_valid_at_true_time(&self) -> bool {
        let now_s = (self.log.time_ms / 1000) as u32;
        self.signatures().iter().all(|it| (it.inception..=it.expiration).contains(&now_s))
    }
}

#[test]
fn every_signature_is_valid_at_the_true_time_during_and_after_a_step() {
    for error_ms in [23 * HOUR_MS, -23 * HOUR_MS, 2 * HOUR_MS, -HOUR_MS] {
        let mut sites = Sites::new();
        // Each phase lasts for more than two lifetimes of a signature.
        for error_ms in [error_ms, 0, -error_ms, 0] {
            assert_eq!(sites.range_of(error_ms), DateRange::Plausible);
            sites.error_ms = error_ms;
            for _ in 0..45 {
                sites.pass(1, 50_000);
                assert!(sites.is_valid_at_true_time(), "with an error of {error_ms} ms");
            }
        }
    }
}

#[test]
fn steps_do_not_add_up_to_more_than_a_day() {
    let mut sites = Sites::new();
    sites.error_ms = 20 * HOUR_MS;
    sites.pass(50, 10_000);
    assert_eq!(sites.range_of(25 * HOUR_MS), DateRange::TooLate);
    assert_eq!(sites.range_of(-25 * HOUR_MS), DateRange::TooEarly);
}

#[test]
fn two_leaders_that_lie_about_their_uptime_do_not_move_the_steady_time() {
    for lie in [|height| height << 40, |_| 0] {
        let mut sites = Sites::new();
        let before_ms = sites.clock().steady_ms;
        for _ in 0..70 {
            sites.log.time_ms += 9_990;
            sites.append(|block| {
                if block.leader > 5 {
                    block.uptime_ms = lie(block.height);
                }
            });
        }
        let passed_ms = sites.clock().steady_ms - before_ms;
        assert!((650_000..=701_000).contains(&passed_ms), "{passed_ms} ms for 700 s");
    }
}

#[test]
fn a_stop_is_counted_by_the_uptimes_or_else_forgotten_in_time() {
    let mut sites = Sites::new();
    sites.pass(1, 20 * HOUR_MS);
    sites.pass(7, 2_000);
    assert_eq!(sites.range_of(20 * HOUR_MS), DateRange::Plausible);

    sites.log.time_ms += 20 * HOUR_MS as u64;
    sites.booted_ms = sites.log.time_ms;
    sites.pass(7, 2_000);
    assert_eq!(sites.range_of(20 * HOUR_MS), DateRange::TooLate);
    sites.pass(330, HOUR_MS);
    assert_eq!(sites.range_of(20 * HOUR_MS), DateRange::Plausible);
}

#[test]
fn a_confirmed_stop_is_not_counted_twice() {
    let mut sites = Sites::new();
    sites.pass(1, 48 * HOUR_MS);
    sites.pass(14, 2_000);
    assert!(sites.clock().expected_ms.abs_diff(sites.log.time_ms) < 20_000);
    assert!(sites.is_valid_at_true_time());
}

#[test]
fn an_update_that_was_forgotten_is_not_replayed_when_the_date_goes_back() {
    let mut sites = Sites::new();
    let first = add(&sites.log, "new");
    sites.submit(&first);
    sites.submit(&delete(&sites.log, "new"));
    sites.pass(14, 10_000);
    assert_eq!(outcome(&sites.log, &first), None);

    sites.error_ms = -140_000;
    sites.submit(&first);
    assert!(!exists(&sites.log, "new"));
    assert!(sites.log.state().is_below_replay_floor(&request(&first)));
    sites.submit(&add(&sites.log, "other"));
    assert!(exists(&sites.log, "other"), "a registrar with the true time is served meanwhile");
}

#[test]
fn a_step_forward_forgets_no_outcome_and_refuses_only_what_has_truly_expired() {
    let mut sites = Sites::new();
    let saved = signed(message("saved", true, 0), validity(&sites.log, -10, 3_600));
    sites.submit(&saved);
    sites.error_ms = 10 * HOUR_MS;
    let waiting = add(&sites.log, "waiting");
    let expired = signed(message("expired", true, 0), validity(&sites.log, -90, -30));
    sites.submit(&waiting);
    sites.submit(&expired);
    sites.pass(7, 2_000);
    assert_eq!(outcome(&sites.log, &waiting), None);

    sites.error_ms = -60_000;
    sites.submit(&waiting);
    sites.submit(&expired);
    assert_eq!(outcome(&sites.log, &saved), Some(Ok(())));
    assert_eq!(outcome(&sites.log, &expired), Some(Err(Refusal::Expired)));
    assert!(exists(&sites.log, "waiting") && !exists(&sites.log, "expired"));
}

/// Sends an update with the true time during a step. It must be saved by the step's end.
fn assert_saved_after(mut sites: Sites, error_ms: i64, length_s: usize) {
    sites.error_ms = error_ms;
    sites.pass(length_s / 10, 10_000);
    let update = add(&sites.log, "valid");
    sites.submit(&update);
    sites.error_ms = 0;
    sites.submit(&update);
    assert_eq!(outcome(&sites.log, &update), Some(Ok(())), "with a step of {error_ms} ms");
}

#[test]
fn a_step_back_after_a_power_cut_refuses_no_valid_update() {
    // The second step ends at just the date that the uptimes expect.
    for (error_ms, blocks_between) in [(-HOUR_MS, 7), (-20 * HOUR_MS, 7), (-HOUR_MS, 0)] {
        let mut sites = Sites::new();
        sites.log.time_ms += 20 * HOUR_MS as u64;
        sites.booted_ms = sites.log.time_ms;
        sites.pass(blocks_between, 10);
        assert_saved_after(sites, error_ms, 0);
    }
}

#[test]
fn a_step_that_lasts_an_hour_refuses_no_valid_update() {
    for error_ms in [10 * HOUR_MS, -10 * HOUR_MS] {
        assert_saved_after(Sites::new(), error_ms, 3_600);
    }
}

#[test]
fn a_step_forward_forgets_no_update_that_was_saved_just_after_an_outage() {
    let mut sites = Sites::new();
    // The steady time takes the outage in only with the third block.
    sites.log.time_ms += 15 * HOUR_MS as u64;
    let first = add(&sites.log, "first");
    sites.submit(&first);
    sites.pass(7, 10);
    sites.error_ms = 20 * HOUR_MS;
    sites.pass(1, 10);
    assert_eq!(outcome(&sites.log, &first), Some(Ok(())));
    assert_saved_after(sites, 20 * HOUR_MS, 0);
}

#[test]
fn a_step_that_a_registrar_shares_does_not_lock_it_out_afterwards() {
    let mut sites = Sites::new();
    sites.error_ms = HOUR_MS;
    let ahead = validity(&sites.log, HOUR_MS / 1000, HOUR_MS / 1000 + 60);
    sites.submit(&signed(message("ahead", true, 0), ahead));
    assert!(exists(&sites.log, "ahead"));
    assert_saved_after(sites, HOUR_MS, 900);
}

#[test]
fn uptimes_that_ran_fast_through_an_outage_refuse_no_valid_update_in_a_step() {
    for error_ms in [0, 5 * HOUR_MS] {
        let mut sites = Sites::new();
        sites.log.time_ms += 15 * HOUR_MS as u64;
        sites.error_ms = error_ms;
        for _ in 0..7 {
            sites.append(|block| block.uptime_ms += 15 * HOUR_MS as u64 / 100);
        }
        assert_saved_after(sites, 5 * HOUR_MS, 0);
    }
}

#[test]
fn an_outage_that_the_steady_time_takes_in_by_two_leaps_refuses_no_valid_update_in_a_step() {
    let mut sites = Sites::new();
    sites.log.time_ms += 23 * HOUR_MS as u64;
    // The uptimes of sites 5 to 7 ran fast, and those sites lead only once the step has begun.
    for leader in 1..=7 {
        let is_fast = leader >= 5;
        sites.error_ms = if is_fast { 5 * HOUR_MS } else { 0 };
        sites.append(|block| {
            block.leader = leader;
            block.uptime_ms += u64::from(is_fast) * 23 * HOUR_MS as u64 / 100;
        });
    }
    assert_saved_after(sites, 5 * HOUR_MS, 0);
}

#[test]
fn an_order_takes_a_wrong_date_back_and_renews_what_was_signed_meanwhile() {
    let mut sites = Sites::new();
    sites.error_ms = YEAR_MS;
    sites.pass(7, 2_000);
    assert!(!sites.is_valid_at_true_time());
    assert_eq!(sites.range_of(0), DateRange::TooEarly);

    sites.take_date_back();
    sites.pass(7, 2_000);
    assert_eq!(sites.range_of(0), DateRange::Plausible);
    assert!(sites.is_valid_at_true_time());
    assert!(sites.clock().signing_ms < sites.log.time_ms + 20_000);
    sites.submit(&add(&sites.log, "new"));
    assert!(exists(&sites.log, "new"));
}

#[test]
fn a_registrar_that_shared_the_wrong_date_is_served_again_with_a_new_key() {
    let mut sites = Sites::new();
    sites.error_ms = YEAR_MS;
    let ahead = validity(&sites.log, YEAR_MS / 1000, YEAR_MS / 1000 + 60);
    sites.submit(&signed(message("ahead", true, 0), ahead));
    sites.pass(28, 10_000);
    sites.take_date_back();
    let is_locked_out =
        |log: &Log| log.state().is_below_replay_floor(&request(&add(log, "behind")));
    assert!(is_locked_out(&sites.log));

    let public_key = ed25519_dalek::SigningKey::from_bytes(&[9; 32]).verifying_key().to_bytes();
    let (name, sig0_name) = ("r1".into(), "r1.".into());
    sites.order(Action::ChangeKey(Registrar { name, sig0_name, public_key }));
    assert!(!is_locked_out(&sites.log));
}
