//! The log's clocks, which are a function of its blocks.
//!
//! A block carries its leader's date and uptime, and the other sites' [reports](UptimeReport) of
//! theirs. The *date* is whatever a quorum's wall clocks say, so it can be wrong and can go back. From
//! the uptimes comes a *steady time*, which no step of a wall clock moves. It drives every timeout,
//! and it limits how far the date may stray. `journal/wrong-dates.md` has the reasons.
//!
//! A report is read as an empty block. So below, a site has also *led* if its report was read.

mod report;

pub use report::UptimeReport;

use crate::{
    Block, ClockEvidence, Level, Reckoning, Settings, Sighting, Site, Spans, legacy,
    operators::Mandate,
    reckoning::{Evidence, MAX_JITTER_MS},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::Validity;

/// How far a block's date may lie from that of a replica that votes for it.
pub const MAX_CLOCK_SKEW_MS: u64 = 10_000;
/// How far the log's date may lie from the expected date without the word of a person.
pub const MAX_DATE_STEP_MS: u64 = 86_400_000;
/// How far the wall clock may be adjusted after a confirmation, as NTP does after a boot.
pub const CONFIRMATION_SLACK_MS: u64 = 600_000;

/// An RRSIG starts this long before it is made: the largest step, and an hour for slow validators.
const BACKDATE_MS: u64 = MAX_DATE_STEP_MS + 3_600_000;
/// The expected date is slewed towards the log's date by one part in this many of the steady time.
/// That absorbs the time for which all machines were switched off, which no uptime shows.
const EXPECTED_SLEW: u64 = 16;
/// The same for a signing time that is ahead of the date. It covers the error of a quartz.
const SIGNING_SLEW: u64 = 1024;
pub(crate) const MAX_SITES: usize = 10;

/// What the log knows of time, besides the date of its last block. Dates are in ms since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Clock {
    /// Only rises, at the pace of the sites' uptimes. Rule: every timeout of the ledger runs on it.
    pub steady_ms: u64,
    /// The date that uptime allows. It is zero until the first block.
    pub expected_ms: u64,
    /// What the lifetimes of updates and orders are judged by, besides the date.
    pub reckoning: Reckoning,
    /// The date from which a signature's lifetime counts, and by which signatures are renewed. It
    /// is never before the log's date, and only an order takes it back.
    pub signing_ms: u64,
    /// The date to which the administrators' confirmations last moved the log, or zero.
    pub confirmed_ms: u64,
    /// How far the odometer is ahead of the date that it counts by.
    taken_back_ms: u64,
    /// The date that people last gave.
    given_ms: u64,
    /// The [dates that it had](Self::dates_had) before that.
    earlier_dates: Spans,
    /// By site, for those that have led.
    readings: [Option<Reading>; MAX_SITES],
    /// How far the date by which expiry is judged has gone back in all, as jumps were refuted.
    refuted_ms: u64,
    /// By site, for those whose last block had one.
    testimonies: [Option<DateClaim>; MAX_SITES],
}

/// A leader's word that it is later than the date by which the log judges expiry.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct DateClaim {
    sighting: Sighting,
    /// A quorum has since voted for a block that the site had to refuse for that, or the site's own
    /// date refutes it.
    is_overruled: bool,
}

/// What one site's last block said of its uptime.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Reading {
    uptime_ms: u64,
    boot_id: u32,
    /// The next reading may refute a jump by this one, but carries no time on from it.
    is_void: bool,
    /// The steady time by this site's word alone.
    steady_ms: u64,
    /// The reckoned date by this site's word alone.
    date_ms: u64,
    /// As much of that as the site still insists on.
    reckoned_ms: u64,
    /// The same when it last insisted on nothing.
    agreed_ms: u64,
    /// A quorum has since voted for a block that the site had to refuse for that.
    is_overruled: bool,
    /// The date of that block, without the steps that this site's uptime has shown.
    own_ms: u64,
    /// The site was rebooted and knows that the clocks are behind, but not by how much.
    is_unsure: bool,
}

impl Reading {
    /// How far the uptime has gone on since, if the machine has not been rebooted.
    fn elapsed_ms(&self, block: &Block) -> Option<u64> {
        block.uptime_ms.checked_sub(self.uptime_ms).filter(|_| self.boot_id == block.boot_id)
    }

    /// Its site's own date at `block`, at the earliest and at the latest, if it knows both.
    fn carried_ms(&self, block: &Block) -> Option<[u64; 2]> {
        let elapsed_ms = self.elapsed_ms(block).filter(|_| !self.is_unsure)?;
        let [[own_ms, _], [earliest_ms, latest_ms]] =
            [self.own_ms, self.own_ms.max(self.date_ms)].map(|ms| Reckoning::carry(ms, elapsed_ms));
        // The reckoned date in a void reading may be from later than its uptime.
        Some([if self.is_void { own_ms.max(self.date_ms) } else { earliest_ms }, latest_ms])
    }

    /// The date that its site insists on at `block`, or zero.
    fn claimed_ms(&self, block: &Block) -> u64 {
        self.elapsed_ms(block)
            .map_or(0, |ms| self.reckoned_ms.saturating_add(Reckoning::passed_ms([0, ms])))
    }
}

/// The steady time and the reckoned date as they were when a site read its uptime, or earlier. A
/// reading that is behind them starts from there.
#[derive(Clone, Copy)]
struct Footing {
    steady_ms: u64,
    date_ms: u64,
}

/// Where a date lies, seen from the expected date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateRange {
    /// More than a day before. Only an order of the operators takes the log there.
    TooEarly,
    /// Within a day. The log follows a quorum's dates there.
    Plausible,
    /// More than a day after. A site votes for it only if its administrator has confirmed it, or
    /// if it has run all the while.
    TooLate,
}

impl Clock {
    /// The clock of a cluster before its first block, which goes on from that of any predecessor.
    pub(crate) fn starting_at(steady_ms: u64, earlier_dates: Spans) -> Self {
        Self { steady_ms, earlier_dates, ..Self::default() }
    }

    /// All settled dates that the log has had, right or wrong, and the skew beyond each.
    ///
    /// Rule: a refusal is final. Replicas refuse what no known key has signed without asking the
    /// log, if it is valid at one of these. So a new key takes only what is valid at none of them.
    pub fn dates_had(&self) -> Spans {
        match self.expected_ms {
            0 => self.earlier_dates,
            _ => {
                // If a gap must be closed to make room, it stays the same one while this span grows.
                let given_s = unix_time(self.given_ms);
                self.earlier_dates.with(given_s, given_s).with(given_s, self.last_date_had_s())
            }
        }
    }

    /// Whether the log had a date of `validity` before people last gave it one, and so perhaps too early.
    pub fn has_taken_back(&self, validity: Validity) -> bool {
        self.earlier_dates.touch(validity.inception, validity.expiration)
    }

    /// The end of the span among them that is still growing.
    pub fn last_date_had_s(&self) -> u32 {
        unix_time(self.reckoning.settled_ms() + MAX_CLOCK_SKEW_MS)
    }

    /// Judges the date of a block that is to come. The first block may have any.
    pub fn range_of(&self, date_ms: u64) -> DateRange {
        if self.expected_ms == 0 || date_ms.abs_diff(self.expected_ms) <= MAX_DATE_STEP_MS {
            DateRange::Plausible
        } else if date_ms < self.expected_ms {
            DateRange::TooEarly
        } else {
            DateRange::TooLate
        }
    }

    /// As [`Self::range_of`], for a site that would make the block `own`. The expected date stands
    /// still with the log, so clocks that are over a day behind come within a day of it in the end.
    /// That site's uptime shows it, but the log would take such an uptime for false.
    pub fn range_by_leader(&self, own: &Block) -> DateRange {
        let is_beyond = |last: Reading| {
            let steady_ms = last.steady_ms.saturating_add(last.elapsed_ms(own).unwrap_or(0));
            steady_ms > self.most_steady_ms(own)
        };
        // Where boots have no names, that uptime may be another machine's.
        let has_missed = own.boot_id != 0 && self.has_reckoned_without_stall(own);
        match has_missed && self.last_word(own).is_some_and(is_beyond) {
            true => DateRange::TooEarly,
            false => self.range_of(own.time_ms),
        }
    }

    /// Voters refuse a date that is over a day early. So an uptime is false if it puts the steady
    /// time beyond this, which would make the date of its own `block` that early.
    fn most_steady_ms(&self, block: &Block) -> u64 {
        let latest_ms = block.time_ms.saturating_add(MAX_DATE_STEP_MS);
        self.steady_ms.saturating_add(latest_ms.saturating_sub(self.expected_ms))
    }

    /// The reckoned date, or that of a jump which may be a power cut. Nothing that has expired by it
    /// is executed.
    pub fn presumed_ms(&self) -> u64 {
        self.reckoning.presumed_ms()
    }

    /// How far `date_ms`, which is the log's, is ahead of the presumed date. Zero if they agree.
    pub fn jump_ms(&self, date_ms: u64) -> i64 {
        let behind_ms = self.presumed_ms().saturating_sub(date_ms);
        if behind_ms > MAX_JITTER_MS { -(behind_ms as i64) } else { self.reckoning.lead_ms }
    }

    /// Counts the time that passes, power cuts too, and no order takes it back. So it tells the age
    /// of an order which says that all of the log's dates are wrong.
    pub fn odometer_s(&self) -> u64 {
        (self.reckoning.counted_ms() + self.taken_back_ms) / 1000
    }

    /// Whether the uptime of the leader of `block` shows a stall that neither the block's date nor
    /// this clock shows. The wall clocks were then stepped back while the log stood still.
    ///
    /// Rule: until f + 1 sites have shown such a stall, nothing is executed or signed by the date.
    pub fn has_missed_stall(&self, block: &Block) -> bool {
        self.has_reckoned_without_stall(block) || self.later_sighting(block).is_some()
    }

    /// Whether the reckoned date lacks such a stall. One that is shorter than a jump which is still in
    /// question does not show in this.
    fn has_reckoned_without_stall(&self, block: &Block) -> bool {
        self.last_word(block).is_some_and(|last| self.misses(last.claimed_ms(block), block))
    }

    /// What the replica of `site` can witness that sees this clock now, and that had witnessed `earlier`.
    /// `uptimes_ms` are of then and now.
    pub fn witness(
        &self,
        site: Site,
        earlier: ClockEvidence,
        uptimes_ms: [u64; 2],
    ) -> ClockEvidence {
        let (reckoned_ms, latest_ms) = (self.reckoning.date_ms, self.reckoning.latest_ms());
        let overruled = self.testimony(site).filter(|it| it.is_overruled);
        let is_overruled = |seen_ms| overruled.is_some_and(|it| it.sighting.seen_ms == seen_ms);
        // A sighting is known by the date that it saw. A new one must not pass for the overruled one.
        let seen_ms = latest_ms.saturating_sub(is_overruled(latest_ms).into());
        let latest = Sighting { refuted_ms: self.refuted_ms, seen_ms, date_ms: latest_ms };
        let Self { given_ms, steady_ms, .. } = *self;
        let mut witness = ClockEvidence {
            given_ms,
            seen_ms: reckoned_ms,
            date_ms: reckoned_ms,
            steady_ms,
            latest,
        };
        if earlier.given_ms == self.given_ms {
            let passed_ms = Reckoning::passed_ms(uptimes_ms);
            witness.steady_ms = steady_ms.max(earlier.steady_ms + passed_ms);
            if earlier.date_ms + passed_ms > reckoned_ms {
                (witness.seen_ms, witness.date_ms) = (earlier.seen_ms, earlier.date_ms + passed_ms);
            }
            // It gives way as a reading does that it [insists](Self::insist) on.
            let carried =
                Sighting { date_ms: earlier.latest.date_ms + passed_ms, ..earlier.latest };
            let carried @ Sighting { seen_ms, date_ms, .. } = carried.after(self.refuted_ms);
            if Reckoning::by_slowest_uptime([seen_ms, date_ms]) > latest_ms
                && !is_overruled(seen_ms)
            {
                witness.latest = carried;
            }
        }
        witness
    }

    /// What is left of the one in `block`.
    fn sighting(&self, block: &Block) -> Option<Sighting> {
        let witness = block.witness.filter(|it| it.given_ms == self.given_ms)?;
        Some(witness.latest.after(self.refuted_ms))
    }

    /// The same, if it is later than the date by which `block` would judge expiry.
    fn later_sighting(&self, block: &Block) -> Option<Sighting> {
        self.sighting(block).filter(|it| {
            it.date_ms > self.reckoning.latest_ms() + MAX_JITTER_MS
                && self.misses(it.date_ms, block)
        })
    }

    /// Rule: a site does not insist on a date that it would itself refute. It still says so once, since
    /// a site that was rebooted gives that step up only when the log has presumed and refuted it.
    fn testimony_in(&self, block: &Block, carried_ms: Option<[u64; 2]>) -> Option<DateClaim> {
        let sighting = self.later_sighting(block)?;
        let own_ms = self.reckoning.borne_out_ms(sighting.date_ms, carried_ms);
        let is_overruled = own_ms <= block.time_ms.max(self.reckoning.latest_ms()) + MAX_JITTER_MS;
        Some(DateClaim { sighting, is_overruled })
    }

    fn testimony(&self, site: Site) -> Option<DateClaim> {
        *self.testimonies.get(usize::from(site).checked_sub(1)?)?
    }

    fn testify(&mut self, site: Site, testimony: Option<DateClaim>) {
        if let Some(slot) = self.testimonies.get_mut(usize::from(site).wrapping_sub(1)) {
            *slot = testimony;
        }
    }

    /// Rule: the date by which expiry is judged keeps up with the uptimes, whatever it rests on. If
    /// f + 1 sites have carried it further, that is presumed as a jump is, and can be refuted as one.
    /// It was `before_ms` before `block`.
    fn hear_witnesses(&mut self, block: &Block, before_ms: u64, faults: usize) {
        let latest_ms = self.reckoning.latest_ms();
        // Leaders can move the date to and fro by less than that as often as they like.
        if before_ms > latest_ms + MAX_JITTER_MS {
            self.refuted_ms += before_ms - latest_ms;
        }
        let mut later_ms = Vec::new();
        for DateClaim { sighting, is_overruled } in self.testimonies.iter_mut().flatten() {
            *sighting = sighting.after(self.refuted_ms);
            *is_overruled |= !block.is_idle() && sighting.date_ms > latest_ms + MAX_JITTER_MS;
            later_ms.extend(Some(sighting.date_ms).filter(|ms| *ms > latest_ms));
        }
        later_ms.sort_unstable();
        if let Some(date_ms) = later_ms.into_iter().nth_back(faults) {
            self.reckoning.presume(date_ms);
        }
    }

    /// The reading from which the uptime in `block` counts on. A leader that was rebooted or replaced
    /// since it last led has none, and a stall that it has witnessed takes the place of one.
    fn last_word(&self, block: &Block) -> Option<Reading> {
        let is_sound = |last: &Reading| !last.is_void && last.boot_id == block.boot_id;
        self.reading(block.leader).filter(is_sound).or_else(|| {
            let ClockEvidence { given_ms, seen_ms, date_ms, steady_ms, .. } = block.witness?;
            (given_ms == self.given_ms && self.misses(date_ms, block)).then_some(Reading {
                uptime_ms: block.uptime_ms,
                boot_id: block.boot_id,
                is_void: false,
                steady_ms,
                date_ms,
                reckoned_ms: date_ms,
                agreed_ms: seen_ms,
                is_overruled: false,
                own_ms: date_ms,
                is_unsure: false,
            })
        })
    }

    /// Whether `claimed_ms` is later than both the date of `block` and the reckoned one. The presumed
    /// date would not do, since that very block may refute it.
    fn misses(&self, claimed_ms: u64, block: &Block) -> bool {
        self.range_of(block.time_ms) == DateRange::Plausible
            && claimed_ms > block.time_ms.max(self.reckoning.date_ms) + MAX_JITTER_MS
    }

    /// The uptime at which the leader of `block` last led, and the expected date by that site's word
    /// alone, if its machine has not been rebooted since. That date follows a step in the end, so
    /// there is none during one.
    pub fn expected_by_leader(&self, block: &Block) -> Option<(u64, u64)> {
        let last = self.reading(block.leader).filter(|last| !last.is_void)?;
        (self.reckoning.lead_ms == 0).then_some(())?;
        let steady_ms = last.steady_ms.saturating_add(last.elapsed_ms(block)?);
        let missed_ms = steady_ms.saturating_sub(self.steady_ms);
        Some((last.uptime_ms, self.expected_ms.saturating_add(missed_ms)))
    }

    /// Moves on to a finalized `block`.
    pub(crate) fn advance(&mut self, block: &Block, faults: usize, level: Level) {
        let date_ms = block.time_ms;
        if self.expected_ms == 0 {
            self.set_date(date_ms);
        } else if self.range_of(date_ms) == DateRange::TooLate {
            self.steady_ms += date_ms - self.expected_ms;
            self.confirmed_ms = date_ms;
            self.set_date(date_ms);
        } else {
            self.hear(block, self.footing(), faults, level);
        }
    }

    fn footing(&self) -> Footing {
        Footing { steady_ms: self.steady_ms, date_ms: self.reckoning.date_ms }
    }

    /// Takes in what the leader of `block` says of its clocks.
    fn hear(&mut self, block: &Block, footing: Footing, faults: usize, level: Level) {
        let date_ms = block.time_ms;
        let (last, latest_ms) = (self.last_word(block), self.reckoning.latest_ms());
        let carried_ms = self.carried_ms(block);
        self.testify(block.leader, self.testimony_in(block, carried_ms));
        // A site that was rebooted must not come to refute a stall that it has witnessed since.
        let sighted = self.sighting(block).filter(|_| carried_ms.is_none());
        let sighted_ms = sighted.map_or(0, |it| it.date_ms);
        // Nor the part of it that came before the reboot, which others may show yet.
        let shows_stall = carried_ms.is_none() && self.has_missed_stall(block);
        let is_unsure = block.is_idle() && (shows_stall || sighted_ms > date_ms + MAX_JITTER_MS);
        let own_ms = self.reckoning.borne_out_ms(date_ms, carried_ms);
        self.read_uptime((last, footing), block, own_ms.max(sighted_ms), is_unsure);
        // Not from the parent's date, or leaders could add to it by going back and forth.
        let by_date = self.steady_ms + date_ms.saturating_sub(self.expected_ms);
        let steady_ms = self.reached(faults, |it| it.steady_ms).unwrap_or(by_date);
        let elapsed_ms = steady_ms.saturating_sub(self.steady_ms);
        let evidence = Evidence {
            leader: block.leader,
            log_ms: date_ms,
            carried_ms,
            reached_ms: self.reached(faults, |it| it.date_ms),
            own_ms: self
                .reached(faults, |it| it.own_ms)
                .filter(|_| !legacy::blocks::ignores_own_dates(level)),
            steady_ms: [self.steady_ms, self.steady_ms + elapsed_ms],
        };
        self.reckon(&evidence, faults, level);
        self.hear_witnesses(block, latest_ms, faults);
        self.insist(last, block);
        self.pass(elapsed_ms, date_ms);
    }

    /// As [`Self::advance`]. Then tells whether it [has missed a stall](Self::has_missed_stall) still.
    pub(crate) fn advance_and_check(&mut self, block: &Block, faults: usize, level: Level) -> bool {
        let readings = self.readings;
        self.advance(block, faults, level);
        Self { readings, ..*self }.has_missed_stall(block)
    }

    /// Takes `date_ms` for the true date, on the word of people.
    fn set_date(&mut self, date_ms: u64) {
        (self.earlier_dates, self.given_ms) = (self.dates_had(), date_ms);
        (self.expected_ms, self.signing_ms) = (date_ms, date_ms);
        self.taken_back_ms += self.reckoning.counted_ms().saturating_sub(date_ms);
        self.reckoning = Reckoning::at(date_ms);
        // The date already includes any stop that the next uptimes would show.
        (1..=MAX_SITES as Site).for_each(|site| self.void_reading(site, self.reckoning.date_ms));
        self.readings.iter_mut().flatten().for_each(|reading| reading.own_ms = 0);
    }

    /// Carries out an order to take the date back, whose operators vouch for `not_before_s`.
    pub(crate) fn take_date_back(&mut self, date_ms: u64, not_before_s: u32) {
        self.set_date(date_ms);
        // They vouch for no later date, and the clocks may be ahead at this moment.
        self.reckoning.earliest_ms = self.reckoning.earliest_ms.min(1000 * u64::from(not_before_s));
        // The log may have stood still until now, unseen by the odometer. So this voids all earlier
        // orders of the kind.
        self.taken_back_ms += 1000 * Mandate::MAX_LIFETIME_S;
    }

    /// Rule: what a replaced replica said of its uptime is void, or an attacker who moves from site
    /// to site could collect f + 1 false readings.
    pub(crate) fn forget_uptime(&mut self, site: Site, level: Level) {
        // The reading's uptime would carry a later date through a stall for a second time.
        let then = self.reading(site).filter(|_| !legacy::blocks::forgets_date_of_reading(level));
        self.void_reading(site, then.map_or(u64::MAX, |it| it.date_ms).min(self.reckoning.date_ms));
    }

    fn void_reading(&mut self, site: Site, date_ms: u64) {
        self.testify(site, None);
        let steady_ms = self.steady_ms;
        if let Some(Some(reading)) = self.reading_of(site) {
            *reading = Reading { is_void: true, steady_ms, date_ms, ..*reading };
        }
    }

    /// That of a signature which is made in a block of `date_ms`. It covers the true date if
    /// either the wall clocks or the uptimes are right.
    pub(crate) fn validity(&self, date_ms: u64, settings: &Settings) -> Validity {
        // The expected date follows a wrong one in the end, and the earliest date never does.
        let latest_ms = self.expected_ms.min(self.reckoning.earliest_ms + MAX_DATE_STEP_MS);
        let inception = validity_at(date_ms.min(latest_ms) / 1000, settings).inception;
        Validity { inception, ..validity_at(self.signing_ms / 1000, settings) }
    }

    /// The signing time, or a later date that an order has taken back.
    pub(crate) fn latest_signing_ms(&self) -> u64 {
        // The odometer has kept all that was taken back, and a week besides for each order.
        self.signing_ms.max(self.given_ms + self.taken_back_ms)
    }

    /// Whether f + 1 sites have led. Until then the steady time follows the date.
    pub(crate) fn has_uptimes(&self, faults: usize) -> bool {
        self.readings.iter().flatten().count() > faults
    }

    fn carried_ms(&self, block: &Block) -> Option<[u64; 2]> {
        self.reading(block.leader)?.carried_ms(block)
    }

    fn reading(&self, site: Site) -> Option<Reading> {
        *self.readings.get(usize::from(site).checked_sub(1)?)?
    }

    fn reading_of(&mut self, site: Site) -> Option<&mut Option<Reading>> {
        self.readings.get_mut(usize::from(site).checked_sub(1)?)
    }

    /// Carries the leader's reading on by its uptime.
    fn read_uptime(
        &mut self,
        (last, footing): (Option<Reading>, Footing),
        block: &Block,
        own_ms: u64,
        is_unsure: bool,
    ) {
        let Footing { mut steady_ms, mut date_ms } = footing;
        let most_ms = self.most_steady_ms(block);
        let reckoned_ms = date_ms;
        let Some(reading) = self.reading_of(block.leader) else { return };
        if let Some(last @ Reading { uptime_ms: before_ms, .. }) = last {
            let said_ms = last.steady_ms.saturating_add(block.uptime_ms.saturating_sub(before_ms));
            if said_ms <= most_ms {
                steady_ms = steady_ms.max(said_ms);
                let passed_ms = Reckoning::passed_ms([before_ms, block.uptime_ms]);
                date_ms = date_ms.max(last.date_ms.saturating_add(passed_ms));
            }
        }
        let (uptime_ms, boot_id) = (block.uptime_ms, block.boot_id);
        let (is_void, is_overruled) = (false, false);
        *reading = Some(Reading {
            uptime_ms,
            boot_id,
            is_void,
            steady_ms,
            date_ms,
            reckoned_ms,
            agreed_ms: reckoned_ms,
            is_overruled,
            own_ms,
            is_unsure,
        });
    }

    /// The `time` that f + 1 sites have reached, if so many have led. One of them is honest,
    /// so f liars can neither hasten it nor hold it up.
    fn reached(&self, faults: usize, time: fn(&Reading) -> u64) -> Option<u64> {
        let mut reached: Vec<u64> = self.readings.iter().flatten().map(time).collect();
        reached.sort_unstable();
        reached.into_iter().nth_back(faults)
    }

    fn reckon(&mut self, evidence: &Evidence, faults: usize, level: Level) {
        let is_believed = self.reckoning.advance(evidence, faults);
        let Some(most_ms) = self.reckoning.most_own_ms(evidence.log_ms) else { return };
        let (date_ms, [_, steady_ms]) = (self.reckoning.date_ms, evidence.steady_ms);
        // One site may be alone in having shown a stall yet. If it lies, the witnesses make up for that.
        let steady_ms = self.reached(0, |it| it.steady_ms).unwrap_or(0).max(steady_ms);
        for (reading, testimony) in self.readings.iter_mut().zip(self.testimonies) {
            let Some(reading) = reading else { continue };
            // A site that was rebooted during a step has taken that step for time. But it must not
            // come to refute a stall that it has shown.
            let shown_ms = testimony.map_or(0, |it| it.sighting.date_ms);
            reading.own_ms = reading.own_ms.min(most_ms.max(shown_ms));
            if is_believed {
                // Its own date has proved true, so its uptime counts on from that. Unless the log
                // has stood still since: the end of a step may hide in that.
                let since_ms = steady_ms.saturating_sub(reading.steady_ms);
                let then_ms = reading.own_ms.min(date_ms.saturating_sub(since_ms));
                reading.date_ms = reading.date_ms.max(then_ms);
                // A site that insists on more has carried that through the whole stall, and its
                // uptime may err by a part of all that (journal/bug-410-fast-uptime-withholds-its-vote.md).
                if reading.reckoned_ms <= then_ms || legacy::blocks::always_agrees(level) {
                    reading.agreed_ms = reading.agreed_ms.max(then_ms);
                }
                reading.reckoned_ms = reading.reckoned_ms.max(then_ms);
            }
        }
    }

    /// Rule: a site that has shown a missed stall insists on it until the log has learnt of it, or
    /// a quorum has executed something in spite of it. So it waits for the others, however late they
    /// lead, and if it is alone with its uptime it gets its vote back.
    fn insist(&mut self, last: Option<Reading>, block: &Block) {
        let reckoned_ms = self.reckoning.date_ms;
        if !block.is_idle() {
            for reading in self.readings.iter_mut().flatten() {
                reading.is_overruled |=
                    reading.reckoned_ms > block.time_ms.max(reckoned_ms) + MAX_JITTER_MS;
            }
        }
        let gives_up = |last: &Reading| {
            let is_learnt = last.agreed_ms < last.reckoned_ms
                && Reckoning::by_slowest_uptime([last.agreed_ms, last.reckoned_ms]) <= reckoned_ms;
            (is_learnt || last.is_overruled) && last.reckoned_ms > reckoned_ms
        };
        let claim = last.filter(|last| !gives_up(last));
        let claim = claim.map(|last| [last.agreed_ms, last.claimed_ms(block)]);
        let claim = claim.filter(|[_, ms]| self.misses(*ms, block));
        if let Some(Some(reading)) = self.reading_of(block.leader) {
            let insisted_ms = claim.map_or(block.time_ms, |[_, claimed_ms]| claimed_ms);
            reading.reckoned_ms = reckoned_ms.max(reading.date_ms.min(insisted_ms));
            reading.agreed_ms = claim.map_or(reading.reckoned_ms, |[agreed_ms, _]| agreed_ms);
        }
    }

    fn pass(&mut self, elapsed_ms: u64, date_ms: u64) {
        let before_ms = self.steady_ms;
        self.steady_ms += elapsed_ms;
        let slew_ms = |rate| self.steady_ms / rate - before_ms / rate;

        let (expected_ms, most_ms) = (self.expected_ms + elapsed_ms, slew_ms(EXPECTED_SLEW));
        self.expected_ms = date_ms.clamp(expected_ms - most_ms, expected_ms + most_ms);

        // Rule: a step back never shortens a signature's life. The signing time goes on without it.
        let latest_ms = date_ms.max(self.expected_ms).max(self.reckoning.date_ms);
        if date_ms < self.signing_ms {
            let running_ms = self.signing_ms + elapsed_ms - slew_ms(SIGNING_SLEW);
            self.signing_ms = self.signing_ms.max(running_ms.min(latest_ms + MAX_DATE_STEP_MS));
        }
        self.signing_ms = self.signing_ms.max(latest_ms);
    }
}

fn unix_time(date_ms: u64) -> u32 {
    (date_ms / 1000).try_into().unwrap_or(u32::MAX)
}

/// That of a signature made at the Unix time `now_s`.
pub(crate) fn validity_at(now_s: u64, settings: &Settings) -> Validity {
    Validity {
        inception: now_s.saturating_sub(BACKDATE_MS / 1000) as u32,
        expiration: (now_s + u64::from(settings.signature_lifetime_s)) as u32,
    }
}

#[cfg(test)]
mod tests;
