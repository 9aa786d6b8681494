//! Decides when the serial rises: with each change of the zone, or at most once in a period.
//!
//! Every denial shows the serial, and so waits whenever that is about to rise. With a period, few do.
//! RFC 2136 §3.6 wants a new serial for each change that is shown, so only a cluster whose sites are far
//! apart has a period by default. `journal/ticking-serial.md` has the figures.
//!
//! Rule: the serial *ticks*, by one, when the zone has changed since the last tick and the period has
//! passed in steady time. An empty block ticks too. It ticks sooner only at a site's [`TickRequest`].

use crate::{Block, Delays, Ledger, Level, Settings, State, Statement, books, legacy};
use borsh::{BorshDeserialize, BorshSerialize, io};
use septet_zone::{Draft, Pending, Revision, trie::Overlay};
use serde::{Deserialize, Serialize};
use std::{fmt, num::NonZeroU32, ops::RangeInclusive, time::Duration};

/// Orders skip no more than this in all. Twice as many would look like a founding to a site that is behind.
pub(crate) const MAX_SKIPPED_SERIALS: u32 = 1 << 22;

/// The least time from any tick to one that a transfer has asked for.
const ASKED_GAP_MS: u64 = 3_000;
/// Ticks for older SOAs come from a token bucket, which holds one for each site and gains one in this time.
const SOA_TICK_REFILL_MS: u64 = 10_000;

/// A site's request for an early tick. It counts only in its own block, so the site repeats it.
///
/// Any one site is believed. So hostile ones can have a tick every 3 s, and the bucket's besides.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct TickRequest {
    /// It is void once the zone has this serial.
    pub until: u32,
    /// The site lacks [its older SOA](crate::Version::soa_of_site), and wants ticks even if the zone
    /// has not changed. Otherwise a transfer or an export waits for an exact version.
    pub is_for_soa: bool,
}

/// The time between two rises of the serial, in milliseconds.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(transparent)]
pub struct SerialPeriod(pub u32);

/// Why a cluster cannot have a period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum InvalidPeriod {
    #[error("the serial period must be `off`, or lie between 100 ms and an hour")]
    OutOfRange,
    #[error(
        "the serial period must be at most an eighth of the signature lifetime, or signatures \
         could expire at secondaries"
    )]
    OutlastsSignatures,
}

impl SerialPeriod {
    /// Each version that changes the zone raises the serial.
    pub const OFF: Self = Self(0);
    const RANGE_MS: RangeInclusive<u32> = 100..=3_600_000;

    /// A period of this length.
    pub fn new(length: Duration) -> Result<Self, InvalidPeriod> {
        let length_ms = u32::try_from(length.as_millis()).ok();
        length_ms
            .filter(|ms| Self::RANGE_MS.contains(ms))
            .map(Self)
            .ok_or(InvalidPeriod::OutOfRange)
    }

    /// The default of a new cluster: none, unless its sites are farther apart than the default delay.
    ///
    /// Denials wait for about one delay at each tick, so one in 200 waits with a period of 200 delays.
    pub fn suited_to(settings: &Settings) -> Self {
        const STEP_S: u64 = 5;
        const LONGEST_S: u64 = 60;
        let delay = settings.delays.longest();
        if delay <= Delays::default().longest() {
            return Self::OFF;
        }
        let length_s = ((200 * delay).as_secs() / STEP_S * STEP_S).min(LONGEST_S);
        let length_s = length_s.min(u64::from(settings.signature_lifetime_s) / 8);
        Self::new(Duration::from_secs(length_s)).unwrap_or(Self::OFF)
    }

    /// Zero if it is off.
    pub fn length(self) -> Duration {
        Duration::from_millis(self.0.into())
    }

    /// See [`Self::OFF`].
    pub fn is_off(&self) -> bool {
        *self == Self::OFF
    }

    /// Whether a cluster with these settings can have it.
    pub fn check(self, settings: &Settings) -> Result<(), InvalidPeriod> {
        let lifetime = Duration::from_secs(settings.signature_lifetime_s.into());
        let fits = self.is_off() || 8 * Self::new(self.length())?.length() <= lifetime;
        fits.then_some(()).ok_or(InvalidPeriod::OutlastsSignatures)
    }

    /// Ends an encoded genesis. One without a period keeps the digest that it had in format 6.
    pub(crate) fn write_last(&self, writer: &mut impl io::Write) -> io::Result<()> {
        if self.is_off() { Ok(()) } else { BorshSerialize::serialize(self, writer) }
    }
}

impl fmt::Display for SerialPeriod {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.is_off() { f.write_str("off") } else { write!(f, "{:?}", self.length()) }
    }
}

/// Its entry in the books. A cluster that never had a period has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ticker {
    pub period: SerialPeriod,
    /// The steady time and the height of the last tick.
    ticked_ms: u64,
    ticked_height: u64,
    /// The versions that have changed the zone since.
    pending: u32,
    /// All versions that ever changed the zone and not its serial.
    pub unticked: u64,
}

impl Ticker {
    pub fn of(state: &State) -> Self {
        Self::from_entry(state.books.get(&books::TICKER))
    }

    pub fn read(books: &Overlay) -> Self {
        Self::from_entry(books.get(&books::TICKER))
    }

    fn from_entry(entry: Option<&[u8]>) -> Self {
        entry.map(books::decode).unwrap_or_default()
    }

    /// For a cluster that is founded with `period`.
    pub fn at_genesis(period: SerialPeriod) -> Self {
        Self { period, ..Self::default() }
    }

    pub fn write(self, books: &mut Overlay) {
        if self != Self::read(books) {
            books.put(books::TICKER, Some(books::encode(&self)));
        }
    }

    /// From off, the first change ticks at once, since the height of the last rise is not on record.
    pub fn set_period(&mut self, period: SerialPeriod) {
        if self.period.is_off() && self.pending == 0 {
            self.ticked_height = 0;
        }
        self.period = period;
    }

    /// What a tick adds to the `serial` of a version at `level`. It skips zero, which
    /// some secondaries take for no serial at all (RFC 2136 §7.11).
    pub fn step(serial: u32, level: Level) -> u32 {
        if let Some(step) = crate::legacy::blocks::serial_step(level) {
            return step;
        }
        1 + u32::from(serial == u32::MAX)
    }

    fn has_period_passed(&self, steady_ms: u64) -> bool {
        self.ticked_height == 0 || steady_ms.saturating_sub(self.ticked_ms) >= self.period.0.into()
    }

    /// Whether a block must make a version even if it changes nothing.
    pub fn is_due(&self, steady_ms: u64) -> bool {
        self.pending > 0 && self.has_period_passed(steady_ms)
    }

    /// Counts the version at `height`, and says whether it ticks.
    pub fn count(&mut self, changes_zone: bool, height: u64, steady_ms: u64) -> bool {
        let ticks = (changes_zone || self.pending > 0) && self.has_period_passed(steady_ms);
        if ticks {
            self.pending = 0;
        } else if changes_zone {
            (self.pending, self.unticked) = (self.pending.saturating_add(1), self.unticked + 1);
        }
        if ticks && !self.period.is_off() {
            (self.ticked_ms, self.ticked_height) = (steady_ms, height);
        }
        ticks
    }

    /// Has the version of `block` tick, if a request in it is granted. Its updates must have been executed.
    pub fn take_requests(ledger: &mut Ledger, block: &Block) {
        let Ledger { cluster, zone, books, affairs, progress, .. } = ledger;
        if block.notices.is_empty() || legacy::blocks::ignores_tick_requests(progress.level) {
            return;
        }
        let (ticker, now_ms) = (Self::read(books), progress.clock.steady_ms);
        let requests = Vec::from_iter(block.notices.iter().filter_map(|notice| {
            let Statement::Tick(request) = notice.statement else { return None };
            let is_open = request.until.wrapping_sub(zone.serial()).cast_signed() > 0;
            (is_open && affairs.is_acceptable(cluster, notice)).then_some(request)
        }));
        if requests.is_empty() || ticker.period.is_off() {
            return;
        }
        if ticker.pending == 0 || now_ms.saturating_sub(ticker.ticked_ms) < ASKED_GAP_MS {
            let full_at_ms = books.get(&books::TICK_BUCKET).map_or(0, books::decode::<u64>);
            let full_at_ms = full_at_ms.max(now_ms) + SOA_TICK_REFILL_MS;
            let has_token =
                full_at_ms - now_ms <= cluster.genesis.sites.len() as u64 * SOA_TICK_REFILL_MS;
            if !(has_token && requests.iter().any(|it| it.is_for_soa)) {
                return;
            }
            books.put(books::TICK_BUCKET, Some(books::encode(&full_at_ms)));
        }
        // That makes it due, and the tick resets both.
        Self { ticked_height: 0, pending: ticker.pending.max(1), ..ticker }.write(books);
    }

    /// Has this version tick beyond `serial`, unless the zone is there already. False if that is too far.
    pub fn skip_to(books: &mut Overlay, zone: &mut Draft, serial: u32) -> bool {
        if zone.serial().wrapping_sub(serial).cast_signed() > 0 {
            return true;
        }
        let by = serial.wrapping_sub(zone.serial()).max(1);
        let skipped = books.get(&books::SKIPPED_SERIALS).map_or(0, books::decode::<u32>) + by;
        if skipped <= MAX_SKIPPED_SERIALS {
            books.put(books::SKIPPED_SERIALS, Some(books::encode(&skipped)));
            zone.advance_serial(by);
            Self { ticked_height: 0, ..Self::read(books) }.write(books);
        }
        skipped <= MAX_SKIPPED_SERIALS
    }

    /// How many serials orders have skipped between two states.
    pub fn skipped(states: [&State; 2]) -> u32 {
        let entries = states.map(|state| state.books.get(&books::SKIPPED_SERIALS));
        let [before, after] = entries.map(|entry| entry.map_or(0, books::decode::<u32>));
        after.wrapping_sub(before)
    }

    /// Moves the last tick along with a leap of the steady time, as far as the dates show that it
    /// came after the stall.
    pub fn allow_for_leap(books: &mut Overlay, [from_ms, to_ms]: [u64; 2], date_ms: u64) {
        let Some(then_ms) = books.get(&books::TICK_DATE).map(books::decode) else { return };
        let mut ticker = Self::read(books);
        let by_date_ms = to_ms.saturating_sub(date_ms.saturating_sub(then_ms));
        ticker.ticked_ms = by_date_ms.clamp(ticker.ticked_ms, ticker.ticked_ms + to_ms - from_ms);
        ticker.write(books);
    }

    /// For the first signing. Rule: a founding raises the serial, and so ticks an estate that is not exact.
    pub fn start_over(&mut self) {
        (self.pending, self.ticked_height) = (0, 0);
    }

    /// What the seal says.
    pub fn pending(&self) -> Option<Pending> {
        let versions = NonZeroU32::new(self.pending)?;
        Some(Pending { versions, since_height: self.ticked_height })
    }
}

impl State {
    /// The period in force.
    pub fn serial_period(&self) -> SerialPeriod {
        Ticker::of(self).period
    }

    /// Whether the serial ticks once the steady time is `steady_ms`.
    pub fn ticks_by(&self, steady_ms: u64) -> bool {
        Ticker::of(self).is_due(steady_ms)
    }

    /// That of its seal, if it has one.
    pub fn revision(&self, origin: &septet_zone::Name) -> Revision {
        let serial = Draft::new(origin.clone(), self.zone.clone()).serial();
        Revision { serial, pending: Ticker::of(self).pending }
    }
}
