//! What keeps a cluster at level 7: a delegation that lies below another registered name.
//!
//! The raise lists such names in the books. From then on, updates and orders can change only those, by
//! the rules of level 7. No release below level 9 has written such a list.

use crate::{
    Ledger, Level, State, books,
    operators::{Action, Mandate},
    undelegated::{to_name, upwards},
    update::Request,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Draft, Leaf, Name,
    answer::is_within,
    nsec3,
    trie::{Key, Overlay},
};
use std::borrow::Cow;

/// The raise finds any others when these are mended.
const MAX_LISTED: usize = 256;

/// Each pair is a registered name and a delegation below it, in wire form and lower case.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Bar(Vec<[Vec<u8>; 2]>);

impl Bar {
    /// Each of the `hidden` delegations lies below a name that is delegated or held.
    pub(super) fn of(hidden: &[&Name], books: &Overlay, zone: &Draft) -> Self {
        let is_registered = |name: &Name| {
            is_registered(name.as_slice(), |name| zone.leaf(name), |key| books.get(key))
        };
        let pair = |lower: &&Name| {
            let upper = upwards(lower, zone.origin()).skip(1).filter(is_registered).last()?;
            Some([upper.as_slice().into(), lower.as_slice().into()])
        };
        Self(hidden.iter().filter_map(pair).take(MAX_LISTED).collect())
    }

    /// That of books at `level`, if the raise has been refused.
    pub(crate) fn read<'a>(level: Level, books: impl Fn(&Key) -> Option<&'a [u8]>) -> Option<Self> {
        (level < Level::V9).then(|| books(&books::BAR))?.map(books::decode)
    }

    /// The pairs that are not yet mended.
    pub(super) fn standing<'a>(
        &self,
        zone: impl Fn(&[u8]) -> Option<Leaf<'a>>,
        books: impl Fn(&Key) -> Option<&'a [u8]>,
    ) -> impl Iterator<Item = &[Vec<u8>; 2]> {
        self.0.iter().filter(move |[upper, lower]| {
            zone(lower).is_some_and(|it| it.is_delegation()) && is_registered(upper, &zone, &books)
        })
    }

    /// Whether `request` changes any name that is not listed.
    pub(crate) fn bars_update(&self, request: &Request) -> bool {
        let mut are_listed = Vec::new();
        request.for_each_change(|name, _, _| are_listed.push(self.covers(name)));
        are_listed.is_empty() || are_listed.contains(&false)
    }

    /// The same for an order. One that takes the date back is let through, since the log may have no
    /// block without it.
    fn bars_order(&self, action: &Action) -> bool {
        let covers =
            |text: &String| books::parse_name(text).is_some_and(|it| self.covers(it.as_slice()));
        !match action.plain() {
            Action::Move { delegation: name, .. }
            | Action::Disown { name }
            | Action::SetRecords { name, .. } => covers(name),
            Action::ForNames { names, .. } => names.iter().all(covers),
            other => matches!(other, Action::TakeDateBack { .. }),
        }
    }

    fn covers(&self, name: &[u8]) -> bool {
        let name = name.to_ascii_lowercase();
        self.0.iter().any(|[upper, _]| is_within(&name, upper))
    }
}

/// Those of a block's `mandates` that `ledger` executes.
pub(crate) fn let_through<'a>(ledger: &Ledger, mandates: &'a [Mandate]) -> Cow<'a, [Mandate]> {
    match Bar::read(ledger.progress.level, |key| ledger.books.get(key)) {
        Some(bar) => {
            mandates.iter().filter(|it| !bar.bars_order(&it.proposal.action)).cloned().collect()
        }
        None => mandates.into(),
    }
}

fn is_registered<'a>(
    name: &[u8],
    zone: impl Fn(&[u8]) -> Option<Leaf<'a>>,
    books: impl Fn(&Key) -> Option<&'a [u8]>,
) -> bool {
    zone(name).is_some_and(|it| it.is_delegation())
        || books(&books::name_key(books::HELD, name)).is_some()
}

impl State {
    /// What bars the raise of its level: registered names, each with a delegation that lies below it.
    pub fn nested_names(&self) -> Vec<[Name; 2]> {
        let Some(bar) = self.bar() else { return Vec::new() };
        let leaf = |name: &[u8]| self.zone.get(&nsec3::hash(name)).map(Leaf::new);
        let pairs = bar.standing(leaf, |key| self.books.get(key));
        pairs.map(|pair| pair.each_ref().map(|name| to_name(name))).collect()
    }

    /// Whether `request` gets no outcome until the [nested names](Self::nested_names) are mended.
    pub fn bars_update(&self, request: &Request) -> bool {
        self.bar().is_some_and(|bar| bar.bars_update(request)) && !self.nested_names().is_empty()
    }

    /// The same for an order.
    pub fn bars_order(&self, action: &Action) -> bool {
        self.bar().is_some_and(|bar| bar.bars_order(action)) && !self.nested_names().is_empty()
    }

    fn bar(&self) -> Option<Bar> {
        Bar::read(self.progress.level, |key| self.books.get(key))
    }
}
