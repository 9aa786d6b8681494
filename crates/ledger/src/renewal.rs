//! Signs the zone for the first time, and then keeps its signatures young.
//!
//! Both are one walk through the trie. NSEC3 hashes are uniform, so a cursor that crosses the key
//! space at a steady pace renews signatures at a steady rate, with no index of expiry times.
//! A lap takes half a signature's lifetime: the other half is the operators' time to react.

use crate::Settings;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{Draft, trie::Key};

/// Leaves in one batch of the first signing: about a fifth of a CPU-second.
const FIRST_SIGNING_LEAVES: usize = 2048;
/// The most leaves renewed in one version, so that catching up after an outage delays no update.
const RENEWAL_LEAVES: usize = 256;

/// Where the walk stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Renewal {
    /// Every leaf has been signed at least once.
    pub whole: bool,
    /// More leaves were due than the last version took.
    pub behind: bool,
    cursor: Key,
    /// The block time at which this lap was due to start.
    lap_ms: u64,
    /// How far outages have put the lap off since the walk was last on time.
    put_off_ms: u64,
}

impl Renewal {
    /// Marks the next batch of the first signing.
    pub(crate) fn sign_first(&mut self, zone: &mut Draft, time_ms: u64) {
        if self.lap_ms == 0 {
            self.lap_ms = time_ms;
        }
        let next = zone.renew(&self.cursor, None, FIRST_SIGNING_LEAVES);
        self.whole = next.is_none();
        self.cursor = next.unwrap_or_default();
    }

    /// Marks the leaves that are due at `time_ms`.
    pub(crate) fn renew(&mut self, zone: &mut Draft, settings: &Settings, time_ms: u64) {
        let lap_length_ms = lap_length_ms(settings);
        // However long an outage was, one lap makes up for it.
        let overdue_ms = time_ms.saturating_sub(self.cursor_due_ms(settings));
        let excess_ms = overdue_ms.saturating_sub(lap_length_ms);
        self.lap_ms += excess_ms;

        let elapsed_ms = time_ms.saturating_sub(self.lap_ms);
        let until = (elapsed_ms < lap_length_ms).then(|| {
            let position = (u128::from(elapsed_ms) << 64) / u128::from(lap_length_ms);
            let mut key = Key::default();
            key[..8].copy_from_slice(&(position as u64).to_be_bytes());
            key.max(self.cursor)
        });
        let stopped_at = zone.renew(&self.cursor, until.as_ref(), RENEWAL_LEAVES);
        self.behind = stopped_at.is_some() || until.is_none();
        self.put_off_ms = if self.behind { self.put_off_ms + excess_ms } else { 0 };
        self.cursor = stopped_at.or(until).unwrap_or_else(|| {
            self.lap_ms += lap_length_ms;
            Key::default()
        });
    }

    /// Makes every leaf due at `time_ms`, as after a stop that has outlasted all signatures.
    pub(crate) fn start_over(&mut self, settings: &Settings, time_ms: u64) {
        let lap_ms = time_ms.saturating_sub(3 * lap_length_ms(settings));
        *self = Self { whole: self.whole, lap_ms, ..Self::default() };
    }

    /// How much of this lap is done, from 0 to 1.
    pub fn fraction(&self) -> f64 {
        self.position() as f64 / u64::MAX as f64
    }

    /// No signature expires before this Unix time.
    pub fn earliest_expiry_s(&self, settings: &Settings) -> u64 {
        let age_ms = lap_length_ms(settings) + self.put_off_ms;
        let signed_ms = self.cursor_due_ms(settings).saturating_sub(age_ms);
        signed_ms / 1000 + u64::from(settings.signature_lifetime_s)
    }

    fn position(&self) -> u64 {
        u64::from_be_bytes(*self.cursor.first_chunk().expect("a key has 20 bytes"))
    }

    fn cursor_due_ms(&self, settings: &Settings) -> u64 {
        let into_lap_ms = (u128::from(self.position()) * u128::from(lap_length_ms(settings))) >> 64;
        self.lap_ms + into_lap_ms as u64
    }
}

fn lap_length_ms(settings: &Settings) -> u64 {
    u64::from(settings.signature_lifetime_s) * 1000 / 2
}
