//! Signs all of an estate anew, batch by batch, and seals the result.
//!
//! Every signer derives the messages from its own estate, so none signs on another's word.
//!
//! Rule: a renewal changes no record, and so keeps the estate's serial. A survivor that misses it then
//! shows no older serial than the others. No survivor feeds a secondary, which would need a new one.
//!
//! It keeps the pending changes too. If it ticked, a late testimony could give a second zone that serial.

use super::Estate;
use crate::{
    Progress, State, Unsealed, books,
    clock::validity_at,
    keys::{KeyNumber, ZoneKeys},
    ticker::Ticker,
};
use septet_zone::{
    Claim, Draft, Unsigned, Validity, seal,
    trie::{Changes, Key, Trie},
};

/// Some thousands of signatures: seconds of work, which is all that a break can cost.
const BATCH_LEAVES: usize = 2048;
/// No client takes a seal of this age for recent.
const LONG_AGO_MS: u64 = 3_600_000;

/// A renewal under way.
pub struct Resigning {
    estate: Estate,
    step: u32,
    validity: Validity,
    signed_at_ms: u64,
    zone: Trie,
    /// Where the next batch starts.
    cursor: Option<Key>,
}

impl Resigning {
    /// The new signatures are as if made at the Unix time `signed_at_s`.
    pub fn new(estate: &Estate, step: u32, signed_at_s: u64) -> Self {
        let cluster = &estate.cluster;
        let zone = estate.state.zone.clone();
        let validity = validity_at(signed_at_s, &cluster.genesis.settings);
        let (signed_at_ms, cursor) = (signed_at_s.saturating_mul(1000), Some(Key::default()));
        Self { estate: estate.clone(), step, validity, signed_at_ms, zone, cursor }
    }

    /// Has `sign` give the verified signatures of the next batch, key by key. False if there was none left.
    pub fn advance<E>(
        &mut self,
        mut sign: impl FnMut(KeyNumber, &[Vec<u8>]) -> Result<Vec<[u8; 64]>, E>,
    ) -> Result<bool, E> {
        let Some(cursor) = self.cursor else { return Ok(false) };
        let mut draft = Draft::new(self.estate.cluster.origin.clone(), self.zone.clone());
        let next = draft.renew(&cursor, None, BATCH_LEAVES);
        let keys = ZoneKeys::sign(self.estate.state.affairs.keys.as_deref(), &mut draft);
        let batch: Unsigned = draft.finish(1, &self.estate.key(), self.validity, false);
        let by_key = keys.iter().zip(batch.messages().chunks(batch.messages().len() / keys.len()));
        let signatures: Vec<_> =
            by_key.map(|(key, messages)| sign(*key, messages)).collect::<Result<_, _>>()?;
        self.zone = self.zone.apply(&batch.signed(&self.zone, &signatures.concat()));
        self.cursor = next;
        Ok(true)
    }

    /// How much is done, from 0 to 1.
    pub fn fraction(&self) -> f64 {
        self.cursor.map_or(1.0, |[a, b, ..]| f64::from(u16::from_be_bytes([a, b])) / 65_536.0)
    }

    /// The renewed version, once there is no batch left. Its seal keeps the estate's time: a
    /// recent one would vouch for a roster whose sites are mostly lost. But answers judge expiry by
    /// that time, so one that is after the renewal gives way to one that is well before it.
    pub fn finish(self) -> Unsealed {
        assert!(self.cursor.is_none(), "every batch is signed");
        let (old, key) = (&self.estate.state, self.estate.key());
        let time_ms = match old.progress.time_ms {
            time_ms if time_ms <= self.signed_at_ms => time_ms,
            _ => self.signed_at_ms.saturating_sub(LONG_AGO_MS),
        };
        let height = old.height() + u64::from(self.step);
        let progress = Progress { height, time_ms, ..old.progress };
        let books =
            old.books.apply(&Changes::from([(books::PROGRESS, Some(books::encode(&progress)))]));
        let claim = Claim {
            height: progress.height,
            serial: self.estate.serial(),
            time_ms: progress.time_ms,
            roster: old.affairs.roster.digest(),
            root: seal::root(&self.zone.root(), &books.root()),
            whole: true,
            has_later_keys: Draft::new(self.estate.cluster.origin.clone(), self.zone.clone())
                .has_later_keys(),
            validity: self.validity,
            pending: Ticker::of(old).pending(),
        };
        let state = State { zone: self.zone, books, progress, ..old.clone() };
        Unsealed { state, claim, key, after: old.height(), changes: Default::default() }
    }
}
