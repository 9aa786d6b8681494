//! Makes the check of a certificate's signatures cheap.
//!
//! The same votes come one by one and in several peers' certificates, so the last genuine ones are
//! remembered. The others are checked side by side, if the processor has AVX2 or AVX-512.
//!
//! **Rule:** this only ever accepts. What it does not accept is judged by commonware's rules
//! (ZIP 215), which accept all that the strict ones do. So every processor reaches the same verdict.

use commonware_utils::sync::Mutex;
use septet_simd::{Signed, Simd, verify_each};
use std::collections::VecDeque;

/// The votes of about two views of ten sites.
const REMEMBERED: usize = 40;

/// The last signatures that were found genuine.
#[derive(Debug, Default)]
pub struct Verified(Mutex<VecDeque<Entry>>);

#[derive(Debug)]
struct Entry {
    signature: [u8; 64],
    key: [u8; 32],
    message: Vec<u8>,
}

impl Verified {
    /// Whether all `votes` are genuine. `judge` has the last word on that.
    pub fn check(&self, votes: &[Signed], judge: impl FnOnce() -> bool) -> bool {
        let new = Vec::from_iter(votes.iter().filter(|vote| !self.has(vote)).copied());
        let has_lanes = || Simd::get().is_some();
        let are_genuine =
            new.is_empty() || (has_lanes() && !verify_each(&new).contains(&false)) || judge();
        if are_genuine {
            let mut known = self.0.lock();
            for Signed { key, message, signature } in new {
                known.truncate(REMEMBERED - 1);
                known.push_front(Entry {
                    signature: *signature,
                    key: *key,
                    message: message.into(),
                });
            }
        }
        are_genuine
    }

    fn has(&self, vote: &Signed) -> bool {
        let is_same = |it: &Entry| {
            (&it.signature, &it.key, &it.message[..]) == (vote.signature, vote.key, vote.message)
        };
        self.0.lock().iter().any(is_same)
    }
}
