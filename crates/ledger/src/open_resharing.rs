//! A resharing under way, of all the keys together.

use crate::{
    Member, Period, Site, Statement,
    keys::{Algorithm, LaterKey, OpenKey, Shares, Trailing, ZoneKeys},
};
use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use septet_threshold::{Dealing, Error, OneTimeSecret, Resharing, any, any::ByCurve};
use septet_zone::trie::Hash;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// A resharing under way.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OpenResharing {
    /// What every dealing is bound to.
    pub resharing: Resharing,
    /// The next roster, by site, with the keys that are pinned.
    pub next: Vec<Member>,
    /// The block time at which it opened.
    pub opened_ms: u64,
    /// Who has dealt. A site has one attempt.
    pub dealt: BTreeSet<Site>,
    /// The dealings that passed the public checks, and who has acknowledged each.
    pub dealings: BTreeMap<Site, (Arc<Dealing>, BTreeSet<Site>)>,
    /// Dealers whose dealings a quorum has acknowledged, in the order of the log.
    pub good: Vec<Site>,
    /// The same for the keys after the cluster key.
    pub later: Trailing<OpenKey>,
}

impl OpenResharing {
    /// One for the cluster key, and for each later key among `keys`. Those that `period` has are
    /// refreshed, and the one that is wanted is made.
    pub(crate) fn new(
        resharing: Resharing,
        next: Vec<Member>,
        opened_ms: u64,
        keys: Option<&ZoneKeys>,
        period: Option<&Period>,
    ) -> Self {
        let open = |number| {
            let known = period.and_then(|it| it.later.iter().find(|key| key.number == number));
            let resharing = match (known, keys.and_then(|keys| keys.wanted)) {
                (Some(key), _) => key.sharing.refresh_beside(&resharing, number),
                (None, Some(Algorithm::P256)) => ByCurve::P256(resharing.for_key(number, None)),
                (None, _) => ByCurve::Ed25519(resharing.for_key(number, None)),
            };
            OpenKey { number, resharing, dealings: BTreeMap::new() }
        };
        let later = Trailing(keys.iter().flat_map(|it| it.later_numbers()).map(open).collect());
        let (dealt, dealings, good) = Default::default();
        Self { resharing, next, opened_ms, dealt, dealings, good, later }
    }

    /// Deals each of the site's `shares`, and a random value for a key that is being made.
    pub fn deal(
        &self,
        site: Site,
        shares: Option<&Shares>,
        rng: &mut impl CryptoRng,
    ) -> Result<Statement, Error> {
        let dealing = Arc::new(self.resharing.deal(site, shares.map(|it| &*it.cluster), rng)?);
        let share_of = |key: &OpenKey| Some(&**shares?.of(key.number)?);
        let later = self.later.iter().map(|key| key.resharing.deal(site, share_of(key), rng));
        let (resharing, later) = (self.resharing.number, later.collect::<Result<Vec<_>, _>>()?);
        Ok(match later.is_empty() {
            true => Statement::Dealing { resharing, dealing },
            false => Statement::Dealings { resharing, dealing, later },
        })
    }

    /// Notes the one attempt of `dealer`, and keeps its dealings if all pass the public checks.
    pub(crate) fn take(&mut self, dealer: Site, dealing: &Arc<Dealing>, later: &[any::Dealing]) {
        self.dealt.insert(dealer);
        let is_admitted = later.len() == self.later.len()
            && self.resharing.admit(dealer, dealing).is_ok()
            && self
                .later
                .iter()
                .zip(later)
                .all(|(key, it)| key.resharing.admit(dealer, it).is_ok());
        if is_admitted {
            self.dealings.insert(dealer, (dealing.clone(), BTreeSet::new()));
            for (key, dealing) in self.later.0.iter_mut().zip(later) {
                key.dealings.insert(dealer, dealing.clone());
            }
        }
    }

    /// What an acknowledgment names, if the dealings of `dealer` were admitted.
    pub fn digest_of(&self, dealer: Site) -> Option<Hash> {
        let first = self.dealings.get(&dealer)?.0.digest();
        let later = Vec::from_iter(self.later.iter().map(|key| &key.dealings[&dealer]));
        Some(if later.is_empty() {
            first
        } else {
            crate::digest("septet 1 dealings", &(first, later))
        })
    }

    /// Whether `me` may acknowledge the dealings of `dealer`, which must have been admitted.
    pub fn check(&self, dealer: Site, me: Site, secret: &OneTimeSecret) -> Result<(), Error> {
        self.resharing.check(dealer, &self.dealings[&dealer].0, me, secret)?;
        let check = |key: &OpenKey| key.resharing.check(dealer, &key.dealings[&dealer], me, secret);
        self.later.iter().try_for_each(check)
    }

    /// The key period that its good dealings make.
    pub(crate) fn period(&self, number: u64) -> Result<Period, Error> {
        let dealing_of = |site: &Site| (*site, Dealing::clone(&self.dealings[site].0));
        let dealings = Vec::from_iter(self.good.iter().map(dealing_of));
        let sharing = self.resharing.combine(&dealings)?;
        let combine = |key: &OpenKey| {
            let dealings = self.good.iter().map(|site| (*site, key.dealings[site].clone()));
            LaterKey::new(key.number, key.resharing.clone(), dealings.collect())
        };
        let later = Trailing(self.later.iter().map(combine).collect::<Result<_, _>>()?);
        Ok(Period { number, sharing, resharing: self.resharing.clone(), dealings, later })
    }
}
