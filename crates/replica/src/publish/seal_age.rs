//! How long ago the zone key last vouched for a replica's roster.
//!
//! Rule: only a recent seal prolongs the trust in a roster. A block that is merely final does not.
//! A seal is recent if its date is close to this site's, or if it covers a block with a nonce that
//! this replica has just drawn. The second proof needs no date, so a wrong clock costs no lease.

use septet_ledger::{Block, Progress};
use septet_protocol::leases::{MAX_ROSTER_AGE, Run};
use septet_zone::trie::Hash;
use std::{collections::BTreeSet, time::Duration};

/// With less trust than this left, the replica asks for a proof by a nonce.
const CHALLENGE_BELOW: Duration = Duration::from_secs(40);
/// A nonce that no seal has covered for this long is replaced.
const CHALLENGE_LIFETIME: Duration = Duration::from_secs(10);
/// The most blocks that are remembered for one nonce. A seal follows within far fewer.
const MAX_COVERING: usize = 4_096;

/// All times are uptimes.
#[derive(Default)]
pub struct SealAge {
    /// The height of the newest seal.
    height: u64,
    trusted_until: Duration,
    challenge: Option<Challenge>,
}

struct Challenge {
    nonce: Run,
    drawn_at: Duration,
    /// The digests of the block that holds the nonce, and of its descendants. A height would not
    /// do, since stolen keys could put the nonce in a false block below a genuine old seal.
    covering: BTreeSet<Hash>,
}

impl SealAge {
    pub fn is_roster_old(&self, now: Duration) -> bool {
        now >= self.trusted_until
    }

    /// Notes the newest sealed version, and this site's date.
    pub fn sealed(&mut self, sealed: &Progress, date_ms: u64, now: Duration) {
        if std::mem::replace(&mut self.height, sealed.height) == sealed.height {
            return;
        }
        let skew = Duration::from_millis(date_ms.abs_diff(sealed.time_ms));
        let by_date = (now + MAX_ROSTER_AGE).saturating_sub(skew);
        let met = self.challenge.take_if(|challenge| challenge.covering.contains(&sealed.digest));
        let by_nonce = met.map_or(Duration::ZERO, |challenge| challenge.drawn_at + MAX_ROSTER_AGE);
        self.trusted_until = self.trusted_until.max(by_date).max(by_nonce);
    }

    /// Notes a finalized block, which has this `digest`.
    pub fn executed(&mut self, block: &Block, digest: Hash) {
        if let Some(Challenge { nonce, covering, .. }) = &mut self.challenge
            && (block.hellos.contains(nonce) || covering.contains(&block.parent))
            && covering.len() < MAX_COVERING
        {
            covering.insert(digest);
        }
    }

    /// The nonce that a leader should put in a block, if the seals' dates do not suffice.
    pub fn nonce_to_send(&mut self, now: Duration, draw: impl FnOnce() -> Run) -> Option<Run> {
        self.challenge.take_if(|challenge| challenge.drawn_at + CHALLENGE_LIFETIME <= now);
        if now + CHALLENGE_BELOW <= self.trusted_until {
            return None;
        }
        let new = || Challenge { nonce: draw(), drawn_at: now, covering: BTreeSet::new() };
        let challenge = self.challenge.get_or_insert_with(new);
        challenge.covering.is_empty().then_some(challenge.nonce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::testing::Log;

    const SECOND: Duration = Duration::from_secs(1);
    const START: Duration = Duration::from_secs(1_000);
    const YEAR_MS: i64 = 365 * 86_400_000;

    /// Executes a block with these nonces, and gives the progress that its seal covers.
    fn execute(log: &mut Log, age: &mut SealAge, nonces: &[Run]) -> Progress {
        let mut executed = None;
        log.time_ms += 5_000;
        log.append(|block| {
            block.hellos = nonces.to_vec();
            executed = Some(block.clone());
        });
        let progress = log.state().progress;
        age.executed(&executed.unwrap(), progress.digest);
        progress
    }

    #[test]
    fn a_seal_is_trusted_for_a_minute_of_uptime_whatever_the_date_does_afterwards() {
        let (mut log, mut age) = (Log::serving(1, 0), SealAge::default());
        let sealed = execute(&mut log, &mut age, &[]);
        age.sealed(&sealed, sealed.time_ms, START);
        assert_eq!(age.nonce_to_send(START, Run::default), None);
        age.sealed(&sealed, sealed.time_ms + YEAR_MS as u64, START + SECOND);
        assert!(!age.is_roster_old(START + 59 * SECOND));
        age.sealed(&sealed, sealed.time_ms, START + 60 * SECOND);
        assert!(age.is_roster_old(START + 60 * SECOND));
    }

    #[test]
    fn under_a_wrong_date_only_a_seal_over_the_nonce_makes_the_roster_younger() {
        for error_ms in [120_000, YEAR_MS, -YEAR_MS] {
            let (mut log, mut age) = (Log::serving(1, 0), SealAge::default());
            let date_ms = log.time_ms.saturating_add_signed(error_ms);
            let sealed = execute(&mut log, &mut age, &[]);
            age.sealed(&sealed, date_ms, START);
            let nonce = age.nonce_to_send(START, || [1; 16]).unwrap();
            execute(&mut log, &mut age, &[nonce]);
            assert!(age.is_roster_old(START), "a block without a seal was enough");
            let sealed = execute(&mut log, &mut age, &[]);
            age.sealed(&sealed, date_ms, START + 5 * SECOND);
            assert!(!age.is_roster_old(START + 59 * SECOND));
            assert!(age.is_roster_old(START + 60 * SECOND));
            assert_eq!(age.nonce_to_send(START + 21 * SECOND, || [2; 16]), Some([2; 16]));
        }
    }

    #[test]
    fn a_false_block_with_the_nonce_does_not_make_an_old_seal_recent() {
        let (mut genuine, mut forged) = (Log::serving(1, 0), Log::serving(1, 0));
        let old = [(); 2].map(|()| execute(&mut genuine, &mut SealAge::default(), &[]));
        let mut age = SealAge::default();
        let nonce = age.nonce_to_send(START, || [1; 16]).unwrap();
        execute(&mut forged, &mut age, &[nonce]);
        old.iter().for_each(|sealed| age.sealed(sealed, sealed.time_ms + 3_600_000, START));
        assert!(age.is_roster_old(START));
    }
}
