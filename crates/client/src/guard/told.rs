//! The updates of stock clients whose outcomes this guard has lately told (Rule 3.6).
//!
//! If such bytes come again, their sender may have made them anew. A hostile site must then not be able
//! to pass an [overtaken](septet_server::Overtaken) outcome off as a new one.

use super::relay::lock;
use crate::{SignedUpdate, update::Asker};
use domain::base::iana::Rcode;
use septet_ledger::update::acknowledgment::digest;
use septet_server::OVERTAKEN_FOR;
use std::{collections::HashSet, sync::Mutex, time::Instant};

/// Each is kept for [`OVERTAKEN_FOR`] at least. Only a registrar can make one.
pub(super) struct Told(Mutex<Generations>);

struct Generations {
    digests: [HashSet<[u8; 32]>; 2],
    turned_at: Instant,
}

impl Told {
    pub fn new() -> Self {
        Self(Generations { digests: Default::default(), turned_at: Instant::now() }.into())
    }

    /// `update`, with what is known of its sender.
    pub fn recall(&self, update: SignedUpdate) -> SignedUpdate {
        if !update.may_be_made_twice {
            return update;
        }
        let digest = digest(update.bytes());
        let is_known = lock(&self.0).digests.iter().any(|it| it.contains(&digest));
        update.asked_by(if is_known { Asker::StockClientAgain } else { Asker::StockClient })
    }

    /// Call it before the sender of `update` is told `rcode`.
    pub fn note(&self, update: &SignedUpdate, rcode: Rcode) {
        if !update.may_be_made_twice || [Rcode::SERVFAIL, Rcode::NOTAUTH].contains(&rcode) {
            return;
        }
        let digest = digest(update.bytes());
        let Generations { digests: [new, old], turned_at } = &mut *lock(&self.0);
        if turned_at.elapsed() >= OVERTAKEN_FOR {
            (*old, *turned_at) = (std::mem::take(new), Instant::now());
        }
        new.insert(digest);
    }
}
