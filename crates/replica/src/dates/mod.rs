//! Which date a replica proposes, which dates it votes for, and what it reports of its wall clock.
//!
//! Rule: the log's date follows a quorum's wall clocks, forward and back, but only within a day of
//! the date that uptime allows ([`Clock::range_of`]). Beyond that, going forward takes the site's
//! administrator or its own uptime, and going back takes an order of the operators.

pub mod quorum;

use crate::dates::quorum::DateQuorum;
use commonware_utils::sync::Mutex;
use septet_follower::{Chain, Node, runtime::Runtime};
use septet_ledger::{
    Block, CONFIRMATION_SLACK_MS, CannotVote, Clock, ClockEvidence, DateRange, MAX_CLOCK_SKEW_MS,
    operators::Mandate,
};
use septet_protocol::wire::DateReport;
use septet_zone::Claim;
use std::{
    fmt,
    str::FromStr,
    sync::{Arc, OnceLock},
    time::Duration,
};

const WATCH_PERIOD: Duration = Duration::from_millis(250);
/// A log that has not moved for this long has stopped.
const STILL_MS: u64 = 5_000;
/// Refused dates are logged no more often than this.
const WARNING_GAP_MS: u64 = 60_000;

/// An administrator's word that the wall clock was right at one moment of this boot.
///
/// It vouches for that date, carried forward by the uptime, and not for whatever the wall clock
/// shows later. So every replica of one warden can be given the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    /// The date then, since 1970.
    pub date_ms: u64,
    /// The uptime then.
    pub uptime_ms: u64,
}

impl Confirmation {
    /// Whether it lets the log leap to `date_ms`. The first such leap uses it up.
    fn allows(&self, clock: &Clock, date_ms: u64, uptime_ms: u64) -> bool {
        let now_ms = self.date_ms + uptime_ms.saturating_sub(self.uptime_ms);
        let so_far =
            self.date_ms.saturating_sub(CONFIRMATION_SLACK_MS)..=now_ms + CONFIRMATION_SLACK_MS;
        date_ms.abs_diff(now_ms) <= CONFIRMATION_SLACK_MS && !so_far.contains(&clock.confirmed_ms)
    }
}

/// As on a replica's command line.
impl fmt::Display for Confirmation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}@{}", self.date_ms, self.uptime_ms)
    }
}

impl FromStr for Confirmation {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (date_ms, uptime_ms) = text.split_once('@').unwrap_or((text, ""));
        Ok(Self { date_ms: date_ms.parse()?, uptime_ms: uptime_ms.parse()? })
    }
}

/// The date of a site's `own` block, as far as its uptime since it last led bears that out.
fn date_by_own_uptime(clock: &Clock, own: &Block) -> u64 {
    clock.expected_by_leader(own).map_or(0, |(_, expected_ms)| expected_ms.min(own.time_ms))
}

/// As [`Dates::believed_date_ms`], for a process that hears no peer's date. `own` has its clocks.
pub fn date_believed_alone(clock: &Clock, own: &Block, confirmation: Option<Confirmation>) -> u64 {
    let is_confirmed = confirmation.is_some_and(|it| it.allows(clock, own.time_ms, own.uptime_ms));
    match clock.range_of(own.time_ms) {
        DateRange::Plausible => own.time_ms,
        DateRange::TooLate if is_confirmed => own.time_ms,
        DateRange::TooLate | DateRange::TooEarly => date_by_own_uptime(clock, own),
    }
}

/// What one run of a replica knows of dates, besides the log's clock.
pub struct Dates {
    node: Arc<Node>,
    chain: Arc<Chain>,
    pub confirmation: OnceLock<Confirmation>,
    pub boot_id: OnceLock<u32>,
    /// Its warden's, which this run carries on.
    pub vigil: Mutex<Option<septet_server::Vigil>>,
    pub quorum: DateQuorum,
    /// The date of the last block that was seen to be new, and the uptime then.
    last_new_block: Mutex<Option<(u64, u64)>>,
    /// The log's dates that this run carries on by its uptime, and that uptime.
    witnessed: Mutex<(ClockEvidence, u64)>,
    /// The same of an earlier run, until this one has come to the date that people had given then.
    recalled: Mutex<Option<(ClockEvidence, u64)>>,
    /// The uptime at the last warning about a refused date.
    warned_at_ms: Mutex<Option<u64>>,
}

impl Dates {
    pub fn new(node: Arc<Node>, chain: Arc<Chain>) -> Self {
        let (confirmation, boot_id, vigil, quorum) = Default::default();
        let (last_new_block, witnessed, recalled, warned_at_ms) = Default::default();
        Self {
            node,
            chain,
            confirmation,
            boot_id,
            vigil,
            quorum,
            last_new_block,
            witnessed,
            recalled,
            warned_at_ms,
        }
    }

    /// The time by which it judges whether a signature has expired: that of the highest seal that
    /// it has made or seen, or the [date since](Self::believed_date_ms). Until it has heard from the
    /// peers in reach, it assumes that they have a seal of today.
    pub fn expiry_time_s(&self) -> Option<u32> {
        let own = || self.chain.sealed.with(|version| version.as_ref().map(|it| it.seal().claim));
        let newest = self.chain.seal_ahead().or_else(own)?;
        let assumed_ms = match self.chain.has_surveyed.get() {
            true => self.believed_date_ms(newest.time_ms),
            false => self.node.date_ms(),
        };
        Some(Claim { time_ms: newest.time_ms.max(assumed_ms), ..newest }.time_s())
    }

    /// The date for this replica's own block, which carries `mandates`.
    pub fn date_to_propose(&self, parent_ms: u64, mandates: &[Mandate]) -> u64 {
        let date_ms = self.node.date_ms();
        // The log goes back only for a step of the clocks, and not for their usual differences.
        let is_just_behind = date_ms <= parent_ms && parent_ms - date_ms <= MAX_CLOCK_SKEW_MS;
        if is_just_behind || !self.may_follow(date_ms, mandates) { parent_ms + 1 } else { date_ms }
    }

    /// Gives this replica's own block its times. It is emptied while the log has yet to learn of a stall.
    /// Tells whether the replica would then vote for it.
    #[must_use]
    pub fn stamp(&self, block: &mut Block, parent_ms: u64) -> bool {
        block.time_ms = self.date_to_propose(parent_ms, &block.mandates);
        let own = self.own_block(block.time_ms);
        (block.uptime_ms, block.boot_id, block.witness) = (own.uptime_ms, own.boot_id, own.witness);
        if self.knows_of_missed_stall(block.time_ms) {
            (block.notices, block.updates, block.mandates, block.sign_more) = Default::default();
        }
        self.accepts_date(block, parent_ms)
    }

    pub fn boot_id(&self) -> u32 {
        self.boot_id.get().copied().unwrap_or_default()
    }

    /// Whether its own uptime shows that a block of `time_ms` would be [judged by too early a
    /// date](Clock::has_missed_stall). It then votes only for blocks that sign and execute nothing.
    fn knows_of_missed_stall(&self, time_ms: u64) -> bool {
        let own = self.own_block(time_ms);
        // A date that is too early gets its vote only with an order, which must not be held back.
        self.chain.head.with(|head| head.progress.clock.has_missed_stall(&own))
            && self.range_of(time_ms) == DateRange::Plausible
    }

    fn range_of(&self, date_ms: u64) -> DateRange {
        let own = self.own_block(date_ms);
        self.chain.head.with(|head| head.progress.clock.range_by_leader(&own))
    }

    /// An empty one, as this replica would make it now.
    fn own_block(&self, time_ms: u64) -> Block {
        let (leader, uptime_ms, boot_id) = (self.node.site, self.node.uptime_ms(), self.boot_id());
        let is_later =
            |it: &ClockEvidence| it.date_ms.max(it.latest.date_ms) > time_ms + MAX_CLOCK_SKEW_MS;
        let witness = Some(self.witness().0).filter(is_later);
        Block { leader, time_ms, uptime_ms, boot_id, witness, ..Block::default() }
    }

    /// Looks at the log's clock. What it saw there is no later than the log's date then, however old
    /// the block was, and rests on no word of this site's earlier incarnations.
    fn witness(&self) -> (ClockEvidence, u64) {
        let mut witnessed = self.witnessed.lock();
        let (clock, now_ms) =
            (self.chain.head.with(|head| head.progress.clock), self.node.uptime_ms());
        let look = |(earlier, at_ms)| clock.witness(self.node.site, earlier, [at_ms, now_ms]);
        let is_due = |it: &mut (ClockEvidence, u64)| it.0.given_ms == look(*it).given_ms;
        *witnessed = (look(self.recalled.lock().take_if(is_due).unwrap_or(*witnessed)), now_ms);
        *witnessed
    }

    /// Takes over what an earlier run of this incarnation had witnessed at an uptime of this boot.
    pub fn recall(&self, witness: ClockEvidence, at_ms: u64) {
        if at_ms <= self.node.uptime_ms() {
            *self.recalled.lock() = Some((witness, at_ms));
        }
    }

    /// What the next run is to [recall](Self::recall), unless that of the last run may be better.
    pub fn witness_to_keep(&self) -> Option<(ClockEvidence, u64)> {
        let (is_caught_up, witnessed) = (self.chain.caught_up.get(), self.witness());
        (is_caught_up || self.recalled.lock().is_none()).then_some(witnessed)
    }

    /// Whether this replica may vote for the date of `block`.
    pub fn accepts_date(&self, block: &Block, parent_ms: u64) -> bool {
        let date_ms = self.node.date_ms();
        // A hostile leader can put the log ahead by the whole skew, and the next one builds on that.
        let is_least_step = block.time_ms == parent_ms + 1;
        let is_timely = is_near(block.time_ms, date_ms)
            || (is_least_step && is_near(block.time_ms, date_ms + MAX_CLOCK_SKEW_MS));
        let shows_stall =
            || self.chain.head.with(|head| head.progress.clock.has_missed_stall(block));
        let accepts = is_timely
            && self.may_follow(block.time_ms, &block.mandates)
            && (!self.knows_of_missed_stall(block.time_ms) || (block.is_idle() && shows_stall()));
        if !accepts {
            self.quorum.note_refusal(self.chain.head.with(|head| head.progress.height));
        }

        let (now_ms, mut warned_at_ms) = (self.node.uptime_ms(), self.warned_at_ms.lock());
        if !accepts && warned_at_ms.is_none_or(|at_ms| at_ms + WARNING_GAP_MS <= now_ms) {
            *warned_at_ms = Some(now_ms);
            tracing::warn!(
                leader = block.leader,
                ahead_s = difference_ms(block.time_ms, date_ms) / 1000,
                "no vote for a block, because of its date: check this clock and the leader's"
            );
        }
        accepts
    }

    /// What this replica tells its peers of its date, while it holds `mandates`.
    pub fn date_report(&self, mandates: &[Mandate]) -> DateReport {
        let date_ms = self.node.date_ms();
        let would_vote = |their_ms| is_near(their_ms, date_ms) && self.may_follow(their_ms, &[]);
        DateReport {
            date_ms,
            accepts: self.quorum.accepted(self.node.uptime_ms(), would_vote),
            holds_order: !self.may_follow(date_ms, &[]) && self.may_follow(date_ms, mandates),
        }
    }

    /// Whether `mandate` is an unused order that allows `date_ms`, its approvals aside.
    pub fn may_take_date_back(&self, mandate: &Mandate, date_ms: u64) -> bool {
        self.chain
            .head
            .with(|head| mandate.date_taken_back(&head.progress.clock, date_ms))
            .is_some()
            && self.chain.sealed.get().is_none_or(|it| !it.state().has_decided(&mandate.proposal))
    }

    /// Whether the log may move to `date_ms` with a block that carries `mandates`.
    pub fn may_follow(&self, date_ms: u64, mandates: &[Mandate]) -> bool {
        let clock = self.chain.head.with(|head| head.progress.clock);
        match self.range_of(date_ms) {
            DateRange::Plausible => true,
            DateRange::TooLate => {
                let allows = |it: &Confirmation| it.allows(&clock, date_ms, self.node.uptime_ms());
                self.confirmation.get().is_some_and(allows) || self.has_run_until(&clock, date_ms)
            }
            DateRange::TooEarly => self.chain.sealed.get().is_some_and(|sealed| {
                mandates.iter().any(|mandate| {
                    self.may_take_date_back(mandate, date_ms)
                        && mandate
                            .check_approvals(&self.node.cluster, &sealed.state().affairs.roster)
                            .is_ok()
                })
            }),
        }
    }

    /// Whether this site has run without a pause since it last led, and its uptime bears `date_ms` out.
    /// That is as good as its administrator's word. A site that was restored has not run meanwhile.
    fn has_run_until(&self, clock: &Clock, date_ms: u64) -> bool {
        let is_borne_out = |(led_at_ms, expected_ms): (u64, u64)| {
            self.keep_vigil().is_some_and(|since| since <= Duration::from_millis(led_at_ms))
                && date_ms.abs_diff(expected_ms) <= CONFIRMATION_SLACK_MS
        };
        clock.expected_by_leader(&self.own_block(date_ms)).is_some_and(is_borne_out)
    }

    fn keep_vigil(&self) -> Option<Duration> {
        self.vigil.lock().as_mut().map(|vigil| vigil.keep(self.node.meter.now()))
    }

    /// How far the wall clock is ahead of the log's date, if this run has seen the log move.
    pub fn skew_ms(&self) -> Option<i64> {
        let (date_ms, at_ms) = (*self.last_new_block.lock())?;
        Some(difference_ms(
            self.node.date_ms(),
            date_ms + self.node.uptime_ms().saturating_sub(at_ms),
        ))
    }

    /// The latest date of which it is sure enough to withhold what has expired by then, if the newest
    /// seal is of `sealed_ms`.
    ///
    /// Rule: that is its wall clock's only if its uptime bears that out, or if the next seal would have
    /// that date too: this site would vote for it, and most of the sites in reach share it.
    pub fn believed_date_ms(&self, sealed_ms: u64) -> u64 {
        let (date_ms, now_ms) = (self.node.date_ms(), self.node.uptime_ms());
        let last_new_block = *self.last_new_block.lock();
        let by_uptime = last_new_block.map_or(0, |(ms, at_ms)| ms + now_ms.saturating_sub(at_ms));
        if date_ms.max(by_uptime) <= sealed_ms + MAX_CLOCK_SKEW_MS {
            return sealed_ms;
        }
        let [near, far] = [true, false]
            .map(|it| self.quorum.accepted(now_ms, |ms| is_near(ms, date_ms) == it).len());
        let is_believed = self.chain.head.with(|head| head.progress.height > 0)
            && self.may_follow(date_ms, &[])
            && self.date_objection().is_none()
            && (far == 0 || near > far);
        let clock = self.chain.head.with(|head| head.progress.clock);
        let borne_out_ms = date_by_own_uptime(&clock, &self.own_block(date_ms)).max(sealed_ms);
        by_uptime.max(if is_believed { date_ms } else { borne_out_ms })
    }

    /// If so, its clock is not to blame for a block's date. That block has come late, as after an outage.
    fn shares_date_with_quorum(&self) -> bool {
        let own_ms = self.node.date_ms();
        let near = self.quorum.accepted(self.node.uptime_ms(), |ms| is_near(ms, own_ms));
        near.len() >= self.node.cluster.quorum()
    }

    /// Why the wall clock keeps this replica from voting, if it does.
    pub fn date_objection(&self) -> Option<CannotVote> {
        let date_ms = self.node.date_ms();
        let last_new_block = *self.last_new_block.lock();
        let is_moving = last_new_block.is_some_and(|(_, at)| self.node.uptime_ms() < at + STILL_MS);
        let is_skewed = self.skew_ms().is_some_and(|ms| ms.unsigned_abs() > MAX_CLOCK_SKEW_MS);
        match self.range_of(date_ms) {
            DateRange::TooEarly if !is_moving || !is_skewed => Some(CannotVote::DateBehindLog),
            DateRange::TooLate if !is_moving => {
                (!self.may_follow(date_ms, &[])).then_some(CannotVote::DateUnconfirmed)
            }
            _ if is_skewed && !self.shares_date_with_quorum() => Some(CannotVote::WrongDate),
            _ => None,
        }
    }
}

/// Whether a site whose own date is `own_ms` finds a leader's `date_ms` close enough to vote for.
pub fn is_near(date_ms: u64, own_ms: u64) -> bool {
    date_ms.abs_diff(own_ms) <= MAX_CLOCK_SKEW_MS
}

fn difference_ms(later_ms: u64, earlier_ms: u64) -> i64 {
    (i128::from(later_ms) - i128::from(earlier_ms)).clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// Measures the wall clock against the log, and says in the log file when it costs the vote.
pub async fn watch(ctx: impl Runtime, dates: &Dates) {
    let (mut height, mut moved_at_ms, mut logged) = (0, None, None);
    while !dates.chain.caught_up.get() {
        dates.keep_vigil();
        dates.witness();
        ctx.sleep(WATCH_PERIOD).await;
    }
    loop {
        dates.keep_vigil();
        dates.witness();
        let (progress, now_ms) =
            (dates.chain.head.with(|head| head.progress), dates.node.uptime_ms());
        let height_before = std::mem::replace(&mut height, progress.height);
        if height_before > 0 && height > height_before {
            // A lone block may be an old one that comes late.
            if moved_at_ms.replace(now_ms).is_some_and(|at_ms| now_ms < at_ms + STILL_MS) {
                *dates.last_new_block.lock() = Some((progress.time_ms, now_ms));
            }
        }
        let objection = dates.date_objection().filter(|_| dates.chain.fetched.get().is_none());
        if std::mem::replace(&mut logged, objection) != objection {
            let ahead_of_log_s = difference_ms(dates.node.date_ms(), progress.time_ms) / 1000;
            match objection {
                Some(why) => {
                    tracing::warn!(ahead_of_log_s, "this site cannot vote: {}", why.advice())
                }
                None => tracing::info!("this site's clock agrees with the log again"),
            }
        }
        ctx.sleep(WATCH_PERIOD).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Replica, process::clock_evidence::EvidenceFile};
    use septet_follower::Head;
    use septet_ledger::testing::Log;
    use std::time::UNIX_EPOCH;

    const DAY_MS: u64 = 86_400_000;
    const UPTIME: Duration = Duration::from_secs(20 * 86_400);

    #[test]
    fn a_clock_that_a_quorum_shares_is_not_blamed_for_blocks_that_come_late() {
        let replica = Replica::for_test(0);
        let (date_ms, now_ms) = (replica.node.date_ms(), replica.node.uptime_ms());
        *replica.dates.last_new_block.lock() = Some((date_ms - 60_000, now_ms));
        for site in 1..=replica.node.cluster.quorum() as u8 {
            assert_eq!(replica.dates.date_objection(), Some(CannotVote::WrongDate));
            replica.dates.quorum.hear(site, DateReport { date_ms, ..Default::default() }, now_ms);
        }
        assert_eq!(replica.dates.date_objection(), None);
    }

    /// A site that has heard from its peers, and whose newest seal is `age_ms` old by its wall clock.
    fn after_a_stop(age_ms: u64) -> (Replica, u32) {
        let version = Log::serving(1, 1).versions.pop().unwrap().0;
        let claim = version.seal().claim;
        let replica = Replica::for_test_with(|config| {
            config.uptime = Arc::new(|| UPTIME);
            config.date =
                Arc::new(move || UNIX_EPOCH + Duration::from_millis(claim.time_ms + age_ms));
        });
        replica.follower.tip.head.set(Head::of(version.state()));
        replica.follower.tip.sealed.set(Some(version.into()));
        assert_eq!(replica.dates.expiry_time_s(), Some(claim.time_s() + (age_ms / 1000) as u32));
        replica.follower.progress.has_surveyed.set(true);
        (replica, claim.time_s())
    }

    #[test]
    fn signatures_expire_by_the_highest_genuine_seal_that_a_peer_has_shown() {
        let (replica, mut log) = (Replica::for_test(0), Log::serving(1, 0));
        let own = log.versions.last().unwrap().0.clone();
        log.idle(5_000).unwrap();
        let newer = &log.versions.last().unwrap().0;
        let [own_s, newer_s] = [&own, newer].map(|it| it.seal().claim.time_s());
        replica.follower.tip.sealed.set(Some(own.into()));
        replica.follower.progress.has_surveyed.set(true);
        assert_eq!(replica.dates.expiry_time_s(), Some(own_s));
        replica.follower.progress.peers_seal.set(Some(septet_ledger::SealedPauses::of(newer)));
        assert!(replica.dates.expiry_time_s() == Some(newer_s) && newer_s > own_s);
    }

    #[test]
    fn after_a_stop_signatures_expire_by_a_date_that_the_next_seal_would_have() {
        let (replica, sealed_s) = after_a_stop(3_600_000);
        assert_eq!(replica.dates.expiry_time_s(), Some(sealed_s + 3_600));

        let (replica, sealed_s) = after_a_stop(30 * DAY_MS);
        let confirmation =
            Confirmation { date_ms: replica.node.date_ms(), uptime_ms: replica.node.uptime_ms() };
        replica.dates.confirmation.set(confirmation).unwrap();
        assert_eq!(replica.dates.expiry_time_s(), Some(sealed_s + 30 * 86_400));
    }

    #[test]
    fn a_wall_clock_that_is_ahead_of_the_others_makes_no_signature_expire() {
        let (replica, sealed_s) = after_a_stop(3_600_000);
        let hear = |site, date_ms| {
            let report = DateReport { date_ms, ..Default::default() };
            replica.dates.quorum.hear(site, report, replica.node.uptime_ms());
        };
        [7, 6].into_iter().for_each(|site| hear(site, replica.node.date_ms()));
        [1, 2].into_iter().for_each(|site| hear(site, 1_000 * u64::from(sealed_s)));
        assert_eq!(replica.dates.expiry_time_s(), Some(sealed_s));
        hear(5, replica.node.date_ms());
        assert_eq!(replica.dates.expiry_time_s(), Some(sealed_s + 3_600), "two liars are too few");
    }

    #[test]
    fn while_a_site_runs_through_an_outage_signatures_expire_by_its_uptime() {
        let (replica, sealed_s) = after_a_stop(0);
        *replica.dates.last_new_block.lock() = Some((1_000 * u64::from(sealed_s), 0));
        assert_eq!(replica.dates.expiry_time_s(), Some(sealed_s + UPTIME.as_secs() as u32));
    }

    #[test]
    fn after_a_long_stop_without_a_reboot_signatures_expire_by_the_uptime() {
        const STOP_MS: u64 = 30 * DAY_MS;
        let days_believed = |boot_id: u32, uptime_ms: u64| {
            let uptime = Duration::from_millis(DAY_MS + uptime_ms);
            let (replica, mut log) = (Replica::for_test_at(0, uptime), Log::new(1, 1));
            log.time_ms = replica.node.date_ms() - STOP_MS;
            log.make_key();
            for leader in 1..=7 {
                log.append(|it| (it.leader, it.uptime_ms, it.sign_more) = (leader, DAY_MS, true));
                log.time_ms += 2_000 * u64::from(leader == 6);
            }
            replica.follower.tip.head.set(Head::of(log.state()));
            replica.dates.boot_id.get_or_init(|| boot_id);
            (replica.dates.believed_date_ms(log.time_ms) - log.time_ms + DAY_MS / 2) / DAY_MS
        };
        assert_eq!(days_believed(0, STOP_MS), 30);
        assert_eq!(days_believed(0, 2 * DAY_MS), 2, "the wall clock was stepped");
        assert_eq!(days_believed(1, STOP_MS), 0, "the machine was rebooted");
    }

    /// The site cannot tell this stop from a step forward, in which the same signatures are good.
    #[test]
    #[should_panic(expected = "expired signatures are sent")]
    fn known_bug_60_after_a_long_stop_expired_signatures_are_sent_until_the_date_is_confirmed() {
        let (replica, _) = after_a_stop(30 * DAY_MS);
        let expiration = replica.chain.sealed.get().unwrap().seal().claim.validity.expiration;
        assert!(u64::from(expiration) < replica.node.date_ms() / 1000, "this log is of the past");
        assert!(replica.dates.expiry_time_s() > Some(expiration), "expired signatures are sent");
    }

    /// The log stood still for an hour, and the wall clocks were stepped back by as much.
    #[test]
    fn after_a_stall_that_the_date_hides_a_site_proposes_and_votes_only_for_blocks_that_show_it() {
        const HOUR_MS: u64 = 3_600_000;
        for stall_ms in [0, HOUR_MS] {
            let uptime = Duration::from_millis(DAY_MS + stall_ms);
            let (replica, mut log) = (Replica::for_test_at(0, uptime), Log::new(1, 1));
            log.time_ms = replica.node.date_ms();
            log.make_key();
            for leader in 1..=7 {
                log.append(|it| (it.leader, it.uptime_ms, it.sign_more) = (leader, DAY_MS, true));
                log.time_ms += 2_000 * u64::from(leader == 6);
            }
            replica.follower.tip.head.set(Head::of(log.state()));

            let updates = vec![bytes::Bytes::new()];
            let mut own =
                Block { leader: replica.node.site, updates: updates.clone(), ..Block::default() };
            assert!(replica.dates.stamp(&mut own, log.time_ms));
            assert_eq!(own.is_idle(), stall_ms > 0);
            let accepts = |block: Block| replica.dates.accepts_date(&block, log.time_ms);
            assert!(accepts(Block { leader: 1, ..own.clone() }));
            assert_eq!(accepts(Block { leader: 1, updates, ..own.clone() }), stall_ms == 0);
            assert_eq!(accepts(Block { leader: 1, uptime_ms: DAY_MS, ..own }), stall_ms == 0);
        }
    }

    /// The same at a site that has never led, and that saw the last block an hour ago or just now.
    #[test]
    fn a_site_that_has_not_led_yet_knows_of_a_stall_that_it_has_witnessed() {
        for stall_ms in [0, 3_600_000] {
            let uptime = Duration::from_millis(DAY_MS);
            let (replica, mut log) = (Replica::for_test_at(0, uptime), Log::new(1, 1));
            log.time_ms = replica.node.date_ms();
            log.make_key();
            for leader in 1..=6 {
                log.append(|it| (it.leader, it.sign_more) = (leader, true));
            }
            replica.follower.tip.head.set(Head::of(log.state()));
            replica.dates.witness();
            replica.dates.witnessed.lock().1 -= stall_ms;

            let time_ms = replica.node.date_ms();
            let block = Block { leader: 1, time_ms, sign_more: true, ..Block::default() };
            assert_eq!(replica.dates.accepts_date(&block, log.time_ms), stall_ms == 0);
            let mut own = Block { leader: replica.node.site, ..block };
            assert!(replica.dates.stamp(&mut own, log.time_ms));
            assert_eq!(own.is_idle(), stall_ms > 0);
        }
    }

    /// The same, but its replica is restarted at the end of that hour. Its machine runs all the while.
    #[test]
    fn a_replica_that_is_restarted_before_it_has_led_remembers_a_stall() {
        const STALL_MS: u64 = 3_600_000;
        let folder = tempfile::tempdir().unwrap();
        let mut log = Log::new(1, 1);
        log.time_ms = Replica::for_test(0).node.date_ms();
        log.make_key();
        for leader in 1..=6 {
            log.append(|it| (it.leader, it.sign_more) = (leader, true));
        }
        let votes_in_a_run = |boot_id: u32, stall_ms: u64| {
            let uptime = Duration::from_millis(DAY_MS + stall_ms);
            let replica = Replica::for_test_at(0, uptime);
            replica.dates.boot_id.get_or_init(|| boot_id);
            let mut file = EvidenceFile::open(folder.path(), &replica.dates).unwrap();
            file.update(&replica.dates);
            replica.follower.tip.head.set(Head::of(log.state()));
            file.update(&replica.dates);
            let time_ms = replica.node.date_ms();
            let block = Block { leader: 1, time_ms, sign_more: true, ..Block::default() };
            replica.dates.accepts_date(&block, log.time_ms)
        };
        assert!(votes_in_a_run(1, 0));
        for _ in 0..2 {
            assert!(!votes_in_a_run(1, STALL_MS), "it votes for what has expired");
        }
        assert!(votes_in_a_run(2, 2 * STALL_MS), "it counts on from the uptime of another boot");

        let path = folder.path().join("witness");
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[24] ^= 1;
        std::fs::write(path, bytes).unwrap();
        assert!(votes_in_a_run(2, 3 * STALL_MS), "it believes a damaged file");
    }

    /// After a power cut of two hours, four sites have led. The log then stands still for an hour, and
    /// the wall clocks are stepped back by as much.
    #[test]
    fn a_site_knows_of_a_stall_that_begins_before_a_power_cut_is_believed() {
        for stall_ms in [0, 3_600_000] {
            let (replica, mut log) = (Replica::for_test_at(0, UPTIME), Log::new(1, 1));
            log.time_ms = replica.node.date_ms() - 7_200_000;
            log.make_key();
            (1..=7).for_each(|leader| _ = log.append(|it| it.leader = leader));
            log.time_ms = replica.node.date_ms();
            for leader in 1..=4 {
                log.append(|it| (it.leader, it.boot_id, it.sign_more) = (leader, 1, true));
            }
            replica.follower.tip.head.set(Head::of(log.state()));
            replica.dates.boot_id.get_or_init(|| 1);
            replica.dates.witness();
            replica.dates.witnessed.lock().1 -= stall_ms;

            let time_ms = replica.node.date_ms();
            let block = Block { leader: 1, time_ms, sign_more: true, ..Block::default() };
            assert_eq!(replica.dates.accepts_date(&block, log.time_ms), stall_ms == 0);
            let mut own = Block { leader: replica.node.site, ..block };
            assert!(replica.dates.stamp(&mut own, log.time_ms));
            assert_eq!(own.is_idle(), stall_ms > 0);
        }
    }

    /// The clocks were stepped back, and the log has stood still for the two hours since.
    #[test]
    fn clocks_that_are_over_a_day_behind_need_an_order_however_long_the_log_has_waited() {
        const HOUR_MS: u64 = 3_600_000;
        for step_ms in [23 * HOUR_MS, 25 * HOUR_MS] {
            let uptime = Duration::from_millis(DAY_MS + 2 * HOUR_MS);
            let (replica, mut log) = (Replica::for_test_at(0, uptime), Log::new(1, 1));
            let date_ms = replica.node.date_ms();
            log.time_ms = date_ms + step_ms - 2 * HOUR_MS;
            log.make_key();
            for leader in 1..=7 {
                log.append(|it| {
                    (it.leader, it.uptime_ms, it.boot_id, it.sign_more) = (leader, DAY_MS, 1, true)
                });
                log.time_ms += 2_000 * u64::from(leader == 6);
            }
            replica.follower.tip.head.set(Head::of(log.state()));
            replica.follower.tip.sealed.set(Some(log.versions.last().unwrap().0.clone().into()));
            replica.dates.boot_id.get_or_init(|| 1);

            let (own, is_beyond) = (replica.dates.own_block(date_ms), step_ms > DAY_MS);
            assert_eq!(
                replica.dates.accepts_date(&own, log.time_ms),
                !is_beyond,
                "the stall is lost"
            );
            assert_eq!(
                replica.dates.date_objection(),
                is_beyond.then_some(CannotVote::DateBehindLog)
            );

            let parent_ms = std::mem::replace(&mut log.time_ms, date_ms);
            let mut order = log.take_date_back();
            order.proposal.cluster = replica.node.cluster.id;
            septet_ledger::testing::approve(&mut order);
            let mut ordering = Block { mandates: vec![order], ..own };
            assert!(replica.dates.stamp(&mut ordering, parent_ms));
            assert_eq!(ordering.is_idle(), !is_beyond);
        }
    }

    /// The log has stood still for 25 hours, and the clocks are behind by as much. Three sites ran all
    /// the while. Two that were rebooted and two hostile ones lack only the vote of one of those.
    #[test]
    fn a_leader_proposes_no_date_that_its_uptime_shows_to_be_over_a_day_early() {
        let mut log = Log::new(1, 1);
        let uptime = Duration::from_millis(2 * DAY_MS + 3_600_000);
        let [ran, rebooted] = [0, 0].map(|seed| Replica::for_test_at(seed, uptime));
        log.time_ms = ran.node.date_ms();
        log.make_key();
        for leader in 1..=7 {
            log.append(|it| {
                (it.leader, it.uptime_ms, it.boot_id, it.sign_more) = (leader, DAY_MS, 1, true)
            });
            log.time_ms += 2_000 * u64::from(leader == 6);
        }
        for (replica, boot_id) in [(&ran, 1), (&rebooted, 2)] {
            replica.follower.tip.head.set(Head::of(log.state()));
            replica.dates.boot_id.get_or_init(|| boot_id);
        }
        assert_eq!(ran.dates.date_objection(), Some(CannotVote::DateBehindLog));

        let mut block = Block { leader: ran.node.site, sign_more: true, ..Block::default() };
        assert!(rebooted.dates.stamp(&mut block.clone(), log.time_ms));
        assert!(!ran.dates.stamp(&mut block, log.time_ms), "its proposal is the fifth vote");
        let mut empty = Block { leader: ran.node.site, ..Block::default() };
        assert!(!ran.dates.stamp(&mut empty, log.time_ms), "that block would replace its reading");
    }

    /// After a long power cut its clock is right, and unconfirmed. Two honest sites whose clocks came
    /// back at the last seal and two hostile ones lack only its vote.
    #[test]
    fn a_leader_whose_date_is_unconfirmed_does_not_propose_that_of_the_last_block() {
        let (replica, sealed_s) = after_a_stop(30 * DAY_MS);
        replica.dates.boot_id.get_or_init(|| 1);
        let mut block = Block { leader: replica.node.site, sign_more: true, ..Block::default() };
        assert!(
            !replica.dates.stamp(&mut block, 1000 * u64::from(sealed_s)),
            "its proposal is the fifth vote"
        );
    }

    #[test]
    fn a_stall_of_a_day_needs_no_confirmation_at_a_site_that_ran_throughout() {
        const STALL_MS: u64 = DAY_MS + 3_600_000;
        let [led_at, now] = [DAY_MS, DAY_MS + STALL_MS].map(Duration::from_millis);
        let accepts = |[since, seen]: [Duration; 2], boot_id: u32, error_ms: u64| {
            let (replica, mut log) = (Replica::for_test_at(0, now), Log::new(1, 1));
            log.time_ms = replica.node.date_ms() - STALL_MS - error_ms;
            log.make_key();
            for leader in 1..=7 {
                log.append(|it| (it.leader, it.uptime_ms, it.sign_more) = (leader, DAY_MS, true));
                log.time_ms += 2_000 * u64::from(leader == 6);
            }
            replica.follower.tip.head.set(Head::of(log.state()));
            replica.dates.boot_id.get_or_init(|| boot_id);
            *replica.dates.vigil.lock() = Some(septet_server::Vigil::kept(since, seen));
            replica
                .dates
                .accepts_date(&replica.dates.own_block(replica.node.date_ms()), log.time_ms)
        };
        assert!(accepts([led_at, now], 0, 0), "the true date needs a confirmation");
        assert!(!accepts([led_at, now], 0, 3_600_000), "the wall clock was stepped");
        assert!(!accepts([led_at, now], 1, 0), "the machine was rebooted");
        assert!(!accepts([now, now], 0, 0), "the site was stopped");
        assert!(!accepts([led_at, led_at], 0, 0), "the machine was suspended or restored");
    }

    #[test]
    fn a_confirmation_is_of_one_date_and_for_one_leap() {
        let mut log = Log::serving(1, 1);
        let confirmation = Confirmation { date_ms: log.time_ms + 3 * DAY_MS, uptime_ms: 7_000 };
        assert_eq!(confirmation.to_string().parse::<Confirmation>().unwrap(), confirmation);
        let allows = |log: &Log, days_by_date: u64, days_by_uptime: u64| {
            let date_ms = confirmation.date_ms + days_by_date * DAY_MS;
            let clock = log.state().progress.clock;
            confirmation.allows(&clock, date_ms, 7_000 + days_by_uptime * DAY_MS)
        };
        assert!(allows(&log, 0, 0) && allows(&log, 2, 2));
        assert!(!allows(&log, 2, 0), "the wall clock was stepped after it");

        log.idle(3 * DAY_MS);
        assert!(!allows(&log, 0, 0) && !allows(&log, 2, 2));
    }
}
