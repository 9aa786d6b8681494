//! Models whose every reachable state is visited. crates/model/README.md says what they cover.
#![cfg(feature = "check")]

pub mod flushes;
pub mod key;
pub mod nullify_ahead;
pub mod rejoin;
pub mod warden;

use stateright::{Checker, Expectation, HasDiscoveries, Model};
use std::{fmt::Debug, hash::Hash};

/// What a search has found.
pub struct Outcome<T> {
    /// How many different states it has visited.
    pub states: usize,
    /// The rare situations that the model is meant to reach, and has reached.
    pub reached: Vec<&'static str>,
    /// A run that breaks a promise, if there is one.
    pub broken: Option<T>,
}

impl<T> Outcome<T> {
    /// Puts the run that breaks a promise into another form.
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Outcome<U> {
        Outcome { states: self.states, reached: self.reached, broken: self.broken.map(convert) }
    }
}

/// A run that breaks a property.
struct Counterexample<M: Model> {
    property: &'static str,
    start: M::State,
    steps: Vec<M::Action>,
}

/// Visits every state of `model`, breadth first, or stops at the first that breaks a property.
fn search<M>(model: M, threads: usize) -> Outcome<Counterexample<M>>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let properties = model.properties();
    let checker = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    let mut found = checker.discoveries();
    let mut outcome =
        Outcome { states: checker.unique_state_count(), broken: None, reached: Vec::new() };
    for property in properties {
        let Some(path) = found.remove(property.name) else { continue };
        if property.expectation == Expectation::Sometimes {
            outcome.reached.push(property.name);
        } else if outcome.broken.is_none() {
            let start = path.clone().into_states().swap_remove(0);
            let steps = path.into_actions();
            outcome.broken = Some(Counterexample { property: property.name, start, steps });
        }
    }
    outcome
}
