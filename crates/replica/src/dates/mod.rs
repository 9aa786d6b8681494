//! Which date a replica proposes, which dates it votes for, and what it reports of its wall clock.
//!
//! Rule: the log's date follows a quorum's wall clocks, forward and back, but only within a day of
//! the date that uptime allows ([`Clock::range_of`]). Beyond that, going forward takes the site's
//! administrator or its own uptime, and going back takes an order of the operators.

pub mod quorum;
pub mod uptimes;

use crate::dates::{quorum::DateQuorum, uptimes::Uptimes};
use commonware_utils::sync::Mutex;
use septet_follower::{Chain, Node, runtime::Runtime};
use septet_ledger::{
    Block, CONFIRMATION_SLACK_MS, CannotVote, Clock, ClockEvidence, DateRange, MAX_CLOCK_SKEW_MS,
    Notice, operators::Mandate,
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

/// Whether a time daemon has set the date of a site's `own` block, and its uptime cannot judge that.
/// Rule: that only withholds signatures. It lets no date onto the log.
fn is_set_since_a_reboot(clock: &Clock, own: &Block, synchronized: Option<Confirmation>) -> bool {
    clock.expected_by_leader(own).is_none()
        && synchronized.is_some_and(|it| it.allows(clock, own.time_ms, own.uptime_ms))
}

/// As [`Dates::believed_date_ms`], for a process that hears no peer's date. `own` has its clocks.
pub fn date_believed_alone(
    clock: &Clock,
    own: &Block,
    [confirmation, synchronized]: [Option<Confirmation>; 2],
) -> u64 {
    let is_confirmed = confirmation.is_some_and(|it| it.allows(clock, own.time_ms, own.uptime_ms))
        || is_set_since_a_reboot(clock, own, synchronized);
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
    /// The same word from a time daemon.
    pub synchronized: OnceLock<Confirmation>,
    pub boot_id: OnceLock<u32>,
    /// Its warden's, which this run carries on.
    pub vigil: Mutex<Option<septet_server::Vigil>>,
    pub quorum: DateQuorum,
    pub uptimes: Uptimes,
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
            synchronized: OnceLock::new(),
            boot_id,
            vigil,
            quorum,
            uptimes: Uptimes::default(),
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
        if is_just_behind || !self.may_follow(date_ms, mandates) {
            parent_ms.saturating_add(1)
        } else {
            date_ms
        }
    }

    /// Gives this replica's own block its times. It is emptied while the log has yet to learn of a stall.
    /// Tells whether the replica would then vote for it.
    #[must_use]
    pub fn stamp(&self, block: &mut Block, parent_ms: u64) -> bool {
        block.time_ms = self.date_to_propose(parent_ms, &block.mandates);
        let own = self.own_block(block.time_ms);
        (block.uptime_ms, block.boot_id, block.witness) = (own.uptime_ms, own.boot_id, own.witness);
        if self.knows_of_missed_stall(block.time_ms) {
            (block.updates, block.mandates, block.sign_more) = Default::default();
            block.notices.retain(Notice::is_uptime);
        }
        self.accepts_date(block, parent_ms)
    }

    pub fn boot_id(&self) -> u32 {
        self.boot_id.get().copied().unwrap_or_default()
    }

    /// Whether its own uptime shows that a block of `time_ms` would be [judged by too early a
    /// date](Clock::has_missed_stall).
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
        let is_later = |it: &ClockEvidence| {
            it.date_ms.max(it.latest.date_ms) > time_ms.saturating_add(MAX_CLOCK_SKEW_MS)
        };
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
        let is_least_step = parent_ms.checked_add(1) == Some(block.time_ms);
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
        self.vigil.lock().as_mut().map(|vigil| vigil.keep((self.node.since_boot)()))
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
    /// that date too: this site would vote for it, and most of the sites in reach share it. For a date
    /// that awaits confirmation, the votes of f + 1 others do as well, or a time daemon after a reboot.
    pub fn believed_date_ms(&self, sealed_ms: u64) -> u64 {
        let (date_ms, now_ms) = (self.node.date_ms(), self.node.uptime_ms());
        let last_new_block = *self.last_new_block.lock();
        let by_uptime = last_new_block.map_or(0, |(ms, at_ms)| ms + now_ms.saturating_sub(at_ms));
        // A clock that is so near the seal cannot be wrong by much.
        if date_ms.max(by_uptime) <= sealed_ms + MAX_CLOCK_SKEW_MS {
            return date_ms.max(by_uptime).max(sealed_ms);
        }
        let [near, far] = [true, false]
            .map(|it| self.quorum.accepted(now_ms, |ms| is_near(ms, date_ms) == it).len());
        let (clock, own) =
            (self.chain.head.with(|head| head.progress.clock), self.own_block(date_ms));
        let would_vote = self.may_follow(date_ms, &[]) && self.date_objection().is_none();
        let is_vouched_for = self.range_of(date_ms) == DateRange::TooLate
            && (self.quorum.voters_for(self.node.site, now_ms) > self.node.cluster.faults()
                || is_set_since_a_reboot(&clock, &own, self.synchronized.get().copied()));
        let is_believed = self.chain.head.with(|head| head.progress.height > 0)
            && (would_vote || is_vouched_for)
            && (far == 0 || near > far);
        let borne_out_ms = date_by_own_uptime(&clock, &own).max(sealed_ms);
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
mod tests;
