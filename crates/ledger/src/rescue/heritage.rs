//! What a re-founded cluster takes over: the zone, the books, and the key.
//!
//! Its genesis file holds the whole first resharing, dealt by the survivors, in place of key
//! generation. No log is there to collect acknowledgments, so each founder checks every dealing
//! before it joins. From then on it is an ordinary cluster: its founders witness the key for a new
//! charter, and sign the zone as if for the first time.

use super::{
    Estate,
    estate::{advanced, carried},
};
use crate::{
    Cluster, Genesis, InvalidGenesis, Period, Settings, Site, SiteCard, Spans,
    keys::{KeyNumber, LaterKey, Shares, Trailing, ZoneKeys},
    operators::Operator,
};
use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use septet_threshold::{Dealing, Error, OneTimeKey, OneTimeSecret, Resharing, Sharing, any};
use septet_zone::{
    ZoneKey,
    trie::{Hash, Trie},
};
use serde::{Deserialize, Serialize};

/// The part of a genesis file that only a re-founded cluster has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Heritage {
    /// The digest of the dead cluster's genesis file.
    #[serde(with = "hex")]
    pub predecessor: Hash,
    /// The id of its estate.
    #[serde(with = "hex")]
    pub estate: Hash,
    /// What is added to the estate's height, and with a lead to its serial.
    pub step: u32,
    /// The first block's height follows this.
    pub height: u64,
    /// The steady time goes on from this. The date is not carried over, since it may be wrong: the
    /// replay floors in the books keep forgotten updates from coming to life again.
    pub steady_ms: u64,
    /// See [`Clock::dates_had`](crate::Clock::dates_had).
    #[serde(with = "crate::encoded")]
    pub dates_had: Spans,
    /// The root of the books that are carried over.
    #[serde(with = "hex")]
    pub books_digest: Hash,
    /// The number of the last key period.
    pub period: u64,
    /// Its public side.
    #[serde(with = "crate::encoded")]
    pub sharing: Sharing,
    /// Those of f + 1 survivors. A draft has fewer.
    #[serde(with = "crate::encoded")]
    pub dealings: Vec<(Site, Dealing)>,
    /// One entry, if the cluster key is not the zone's only key.
    #[serde(default, with = "crate::encoded", skip_serializing_if = "<[_]>::is_empty")]
    pub keys: Trailing<InheritedKeys>,
}

/// The zone's keys, and what the later ones have in place of a heritage's `sharing` and `dealings`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct InheritedKeys {
    keys: ZoneKeys,
    later: Vec<InheritedKey>,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct InheritedKey {
    number: KeyNumber,
    sharing: any::Sharing,
    dealings: Vec<(Site, any::Dealing)>,
}

impl InheritedKeys {
    fn of(keys: &ZoneKeys, period: &Period) -> Self {
        let kept =
            period.later.iter().filter(|key| keys.later_numbers().any(|it| it == key.number));
        let later = kept.map(|key| InheritedKey {
            number: key.number,
            sharing: key.sharing.clone(),
            dealings: Vec::new(),
        });
        Self { keys: keys.clone(), later: later.collect() }
    }
}

/// What a re-founded site keeps of the clusters before it. Some of their sites may still answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Predecessors {
    /// Those of its estate's roster, and of any other cluster that has had the key.
    pub sites: Vec<SiteCard>,
    /// The Unix time by which all their signatures have expired.
    pub expiry_s: u64,
}

impl Predecessors {
    /// No approval covers the further sites, so there is a limit to how many a survivor can have called.
    const MAX_SITES: usize = 256;

    /// For a site that joins `heir` at `now_s`. The estate with these `books` must be the one that it names.
    pub fn of(heir: &Cluster, books: &Trie, further: &[SiteCard], now_s: u64) -> Self {
        let mut sites = Vec::new();
        for card in crate::Affairs::read(books, None).roster.cards().chain(further) {
            if sites.len() < Self::MAX_SITES
                && !sites.contains(card)
                && !heir.genesis.sites.contains(card)
            {
                sites.push(card.clone());
            }
        }
        Self { sites, expiry_s: now_s + u64::from(heir.genesis.settings.signature_lifetime_s) }
    }
}

impl Estate {
    /// The genesis of a successor, without dealings.
    pub fn draft(&self, step: u32, sites: Vec<SiteCard>, operators: Vec<Operator>) -> Genesis {
        let (state, period, cluster) = (&self.state, self.period(), &self.cluster);
        let heritage = Heritage {
            predecessor: cluster.id,
            estate: self.id(),
            step,
            height: state.height() + u64::from(step),
            steady_ms: state.progress.clock.steady_ms,
            dates_had: state.progress.clock.dates_had(),
            books_digest: carried(&state.books).root(),
            period: period.number,
            sharing: period.sharing.clone(),
            dealings: Vec::new(),
            keys: Trailing(
                state.affairs.keys.iter().map(|it| InheritedKeys::of(it, period)).collect(),
            ),
        };
        let (in_force, level) = (state.affairs.settings(cluster), state.progress.level);
        let settings = Settings {
            delays: in_force.delays.moved(&state.affairs.roster.sites, &sites),
            ..in_force
        };
        Genesis {
            format: level.0,
            settings,
            zone_digest: advanced(&cluster.origin, &self.key(), &state.zone, step, level).root(),
            sites,
            registrars: Vec::new(),
            operators,
            heritage: Some(heritage),
            serial_period: crate::SerialPeriod::OFF,
            algorithm: None,
            rights: Default::default(),
            ..cluster.genesis.clone()
        }
    }
}

impl Heritage {
    /// The zone key.
    pub fn key(&self) -> ZoneKey {
        ZoneKey(self.sharing.public_key())
    }

    /// Adds the dealings of `other`, which is the same draft.
    pub fn merge(&mut self, mut other: Self) {
        self.dealings.append(&mut other.dealings);
        self.dealings.sort_by_key(|(dealer, _)| *dealer);
        for (key, other) in self.later_mut().zip(other.later_mut()) {
            key.dealings.append(&mut other.dealings);
            key.dealings.sort_by_key(|(dealer, _)| *dealer);
        }
    }

    fn later_mut(&mut self) -> impl Iterator<Item = &mut InheritedKey> {
        self.keys.0.iter_mut().flat_map(|keys| &mut keys.later)
    }

    /// The zone and the books from which `heir` starts, if `estate` is the one that it names.
    pub fn tries(&self, heir: &Cluster, estate: [&Trie; 2]) -> Option<[Trie; 2]> {
        let is_named = Estate::id_of(&self.predecessor, estate) == self.estate;
        let level = crate::Level(heir.genesis.format);
        let zone = || advanced(&heir.origin, &self.key(), estate[0], self.step, level);
        is_named.then(|| [zone(), carried(estate[1])])
    }
}

impl Genesis {
    /// This file without its dealings, which are bound to all the rest.
    pub fn undealt(&self) -> Self {
        let mut draft = self.clone();
        if let Some(heritage) = &mut draft.heritage {
            heritage.dealings.clear();
            heritage.later_mut().for_each(|key| key.dealings.clear());
        }
        draft
    }

    /// Adds a survivor's dealing for each key.
    ///
    /// # Panics
    ///
    /// If this is no [draft](Estate::draft).
    pub fn deal(
        &mut self,
        site: Site,
        shares: &Shares,
        rng: &mut impl CryptoRng,
    ) -> Result<(), Error> {
        let first = self.first_resharing().expect("a draft has a heritage");
        let heritage = self.heritage.as_mut().expect("a draft has a heritage");
        heritage.dealings.push((site, first.deal(site, Some(&shares.cluster), rng)?));
        for key in heritage.later_mut() {
            let resharing = key.sharing.refresh_beside(&first, key.number);
            let share = shares.of(key.number).map(|share| &**share);
            key.dealings.push((site, resharing.deal(site, share, rng)?));
        }
        Ok(())
    }

    /// The zone's keys before the first block, unless the cluster key is to be the only one.
    pub fn first_keys(&self) -> Option<ZoneKeys> {
        let inherited = || Some(self.heritage.as_ref()?.keys.first()?.keys.clone());
        self.algorithm.map(ZoneKeys::to_be_made).or_else(inherited)
    }

    /// What the survivors deal for.
    pub fn first_resharing(&self) -> Option<Resharing> {
        let heritage = self.heritage.as_ref()?;
        let recipient = |card: &SiteCard| OneTimeKey(card.member.one_time_key);
        Some(Resharing {
            cluster: self.undealt().digest(),
            number: heritage.height,
            recipients: self.sites.iter().map(recipient).collect(),
            previous: Some(heritage.sharing.clone()),
        })
    }

    /// The key period that the dealings make.
    pub(crate) fn first_period(&self) -> Result<Option<Period>, InvalidGenesis> {
        let Some((heritage, resharing)) = self.heritage.as_ref().zip(self.first_resharing()) else {
            return Ok(None);
        };
        let (dealings, number) = (heritage.dealings.clone(), heritage.period.saturating_add(1));
        let invalid = |error| InvalidGenesis(format!("its dealings: {error}"));
        let sharing = resharing.combine(&dealings).map_err(invalid)?;
        let later = heritage.keys.iter().flat_map(|keys| &keys.later).map(|key| {
            let resharing = key.sharing.refresh_beside(&resharing, key.number);
            LaterKey::new(key.number, resharing, key.dealings.clone()).map_err(invalid)
        });
        let later = Trailing(later.collect::<Result<_, _>>()?);
        Ok(Some(Period { number, sharing, resharing, dealings, later }))
    }
}

impl Period {
    /// Checks every dealing as an acknowledgment would. No log has done so for a re-founded cluster.
    pub fn check(&self, me: Site, secret: &OneTimeSecret) -> Result<(), Error> {
        for (dealer, dealing) in &self.dealings {
            self.resharing.check(*dealer, dealing, me, secret)?;
        }
        for key in self.later.iter() {
            for (dealer, dealing) in &key.dealings {
                key.resharing.check(*dealer, dealing, me, secret)?;
            }
        }
        Ok(())
    }
}
