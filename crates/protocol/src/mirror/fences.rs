//! Fences on a link. Many views in a row share a version's set of facts, which is sent only once.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_server::{FactSet, Fences};

/// [`Fences`], with each set as its place among the [`Sets`] of their view.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct FencePlan {
    /// None if everything is fenced.
    places: Option<Vec<u32>>,
    contains_serial: bool,
}

/// One of a view's sets, as it is sent.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum SentSet {
    /// It had this place in the last view.
    Kept(u32),
    New(FactSet),
}

/// All sets of one view.
#[derive(Clone, Default)]
pub struct Sets(Vec<FactSet>);

impl Sets {
    fn place_of(&self, set: &FactSet) -> Option<u32> {
        self.0.iter().position(|it| it.is(set)).map(|place| place as u32)
    }

    /// Adds those of `fences`.
    pub fn plan(&mut self, fences: &Fences) -> FencePlan {
        let place = |set| {
            self.place_of(set).unwrap_or_else(|| {
                self.0.push(set.clone());
                self.0.len() as u32 - 1
            })
        };
        let places = fences.sets().map(|sets| sets.iter().map(place).collect());
        FencePlan { places, contains_serial: fences.contains_serial() }
    }

    /// None if the plan names a set that is not here.
    pub fn build(&self, plan: FencePlan) -> Option<Fences> {
        let Some(places) = plan.places else { return Some(Fences::everything()) };
        let sets: Option<Vec<_>> = places.iter().map(|it| self.0.get(*it as usize)).collect();
        Some(Fences::around(sets?).keeping_serial(!plan.contains_serial))
    }

    /// What to send to one who has the sets `before`, unless they are the same.
    pub fn since(&self, before: &Self) -> Option<Vec<SentSet>> {
        let are_same =
            self.0.len() == before.0.len() && self.0.iter().zip(&before.0).all(|(a, b)| a.is(b));
        let sent =
            |set| before.place_of(set).map_or_else(|| SentSet::New(set.clone()), SentSet::Kept);
        (!are_same).then(|| self.0.iter().map(sent).collect())
    }

    /// The other end of [`Self::since`].
    pub fn followed_by(&self, sent: Vec<SentSet>) -> Option<Self> {
        let set = |it| match it {
            SentSet::Kept(place) => self.0.get(place as usize).cloned(),
            SentSet::New(set) => Some(set),
        };
        sent.into_iter().map(set).collect::<Option<_>>().map(Self)
    }
}
