//! Holds a replica's state against the model. Both are first turned into sets of sentences.

use super::{
    model::{HOLDERS, Model, host},
    step::{KEYS, NAMES},
};
use crate::model::nsec3_hash;
use anyhow::{Context, Result, ensure};
use domain::base::iana::Rtype;
use septet_ledger::{State, undelegated};
use septet_zone::{Delegation, Leaf, Name, Record, Trie, rdata_text, trie::Key};
use std::{collections::BTreeSet, sync::LazyLock};

pub type Sentences = BTreeSet<String>;

static LEAVES: LazyLock<Vec<Key>> = LazyLock::new(|| {
    NAMES.iter().flat_map(|name| [nsec3_hash(name), nsec3_hash(&host(name))]).collect()
});

/// The leaves of the model's names and of their hosts.
pub fn leaves_in(zone: &Trie) -> impl Iterator<Item = &[u8]> {
    LEAVES.iter().filter_map(|key| zone.get(key))
}

pub fn compare(model: &Model, state: &State) -> Result<()> {
    let (expected, found) =
        (of_model(model), of_state(state).context("its books lack a registrar")?);
    let [lacks, has] =
        [expected.difference(&found), found.difference(&expected)].map(Vec::from_iter);
    ensure!(expected == found, "unlike the model, its state has {has:?} and lacks {lacks:?}");
    Ok(())
}

/// Those of the model's sentences that the zone shows, without the books.
pub fn served_by(model: &Model) -> Sentences {
    let in_dns = model.domains.iter().filter(|(_, it)| it.is_in_dns());
    let owners = in_dns.map(|(name, it)| format!("{name} belongs to r{}", it.owner));
    of_model(model).into_iter().filter(|it| it.starts_with("served")).chain(owners).collect()
}

fn of_model(model: &Model) -> Sentences {
    let mut all =
        BTreeSet::from_iter(model.reserved.iter().map(|name| format!("{name} is reserved")));
    for (name, it) in &model.domains {
        let place = if it.holds.is_empty() { "served" } else { "kept" };
        all.insert(format!("{name} belongs to r{}", it.owner));
        all.extend(it.servers.iter().map(|server| format!("{place}: {name} {server}")));
        all.extend(it.ds.map(|tag| format!("{place}: {name} {tag}")));
        all.extend(it.has_glue.then(|| format!("{place}: {} 192.0.2.1", host(name))));
        all.extend(model.serves_glue_of(name).then(|| format!("served: {} 192.0.2.1", host(name))));
        all.extend(it.holds.iter().map(|rank| format!("{name} is held by {}", HOLDERS[*rank])));
        all.extend(it.is_locked.then(|| format!("{name} is locked")));
    }
    all.extend(
        KEYS.map(|key| {
            format!("r{key} has deleted {}", model.net_deletions.get(&key).unwrap_or(&0))
        }),
    );
    all
}

fn sentence(place: &str, it: &Record) -> String {
    let data = if it.rtype == Rtype::DS { it.rdata[1].to_string() } else { rdata_text(it) };
    format!("{place}: {}. {data}", it.name)
}

pub fn of_zone(zone: &Trie) -> Sentences {
    let mut all = Sentences::new();
    for leaf in leaves_in(zone) {
        let Delegation { owner, records } = Delegation::decode(leaf);
        all.extend(records.iter().map(|record| sentence("served", record)));
        all.extend(
            Leaf::new(leaf)
                .is_delegation()
                .then(|| format!("{}. belongs to r{}", records[0].name, owner.0)),
        );
    }
    all
}

fn of_state(state: &State) -> Option<Sentences> {
    let mut all = of_zone(&state.zone);
    for it in undelegated::owned_in(&state.books) {
        all.insert(format!("{}. belongs to r{}", it.name, it.owner.0));
    }
    for it in undelegated::marked_in(&state.books) {
        all.extend(it.records.iter().map(|record| sentence("kept", record)));
        all.extend(
            it.marks.holds.iter().map(|by| format!("{}. is held by {}", it.name, by.as_str())),
        );
        all.extend(it.marks.is_locked.then(|| format!("{}. is locked", it.name)));
        all.extend(it.marks.is_reserved.then(|| format!("{}. is reserved", it.name)));
    }
    for key in KEYS {
        let standing = state.standing(&format!("r{key}.").parse::<Name>().ok()?)?;
        all.insert(format!("r{key} has deleted {}", standing.net_deletions));
    }
    let count = state.zone.iter().filter(|(_, leaf)| Leaf::new(leaf).is_delegation()).count();
    all.extend(
        (state.delegations() != Some(count as u64)).then(|| "a wrong count of delegations".into()),
    );
    Some(all)
}
