//! One site's shares of all the keys of a key period.

use super::{CLUSTER_KEY, KeyNumber};
use crate::{Period, Site};
use septet_threshold::{Error, OneTimeSecret, Share, Summands, any};
use std::{collections::BTreeMap, sync::Arc};
use zeroize::Zeroizing;

/// Secret. Make and load them under [`with_clean_stack`](septet_threshold::with_clean_stack).
#[derive(Clone)]
pub struct Shares {
    /// That of the cluster key.
    pub cluster: Arc<Share>,
    by_number: BTreeMap<KeyNumber, Arc<any::Share>>,
}

impl Shares {
    /// What `site` decrypts from the period's dealings. Rule: the summands of all keys are one
    /// secret, so they are stored and erased together.
    pub fn summands(
        period: &Period,
        site: Site,
        secret: &OneTimeSecret,
    ) -> Result<Zeroizing<Vec<u8>>, Error> {
        let first = period.resharing.receive(&period.dealings, site, secret)?.to_bytes();
        let mut all = Zeroizing::new(Vec::with_capacity(first.len() * (1 + period.later.len())));
        all.extend_from_slice(&first);
        for key in period.later.iter() {
            all.extend_from_slice(&key.resharing.receive(&key.dealings, site, secret)?);
        }
        Ok(all)
    }

    /// Checks such summands against the logged points, and derives the shares.
    pub fn load(period: &Period, site: Site, summands: &[u8]) -> Result<Self, Error> {
        let each = summands.len() / (1 + period.later.len());
        let (first, later) = summands.split_at(summands.len() - each * period.later.len());
        let cluster = Arc::new(Share::load(&period.sharing, site, &Summands::from_bytes(first)?)?);
        let mut by_number =
            BTreeMap::from([(CLUSTER_KEY, any::Share::Ed25519(cluster.clone()).into())]);
        for (key, summands) in period.later.iter().zip(later.chunks(each)) {
            by_number.insert(key.number, any::Share::load(&key.sharing, site, summands)?.into());
        }
        Ok(Self { cluster, by_number })
    }

    /// That of one key, if the period has it.
    pub fn of(&self, key: KeyNumber) -> Option<&Arc<any::Share>> {
        self.by_number.get(&key)
    }
}
