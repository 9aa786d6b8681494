//! The problems that a replica has found at its own site, for its status.

use commonware_utils::sync::Mutex;
use septet_ledger::{Problem, ProblemKind};

/// A report must stay small however many files are damaged. The log names them all.
const MAX_OF_ONE_KIND: usize = 8;

/// A problem stays listed until it is cleared, or the process ends.
#[derive(Default)]
pub struct Problems(Mutex<Vec<Problem>>);

impl Problems {
    /// Lists and logs a problem, unless the same text is listed already.
    pub fn raise(&self, kind: ProblemKind, text: impl ToString) {
        let (problem, mut listed) = (Problem { kind, text: text.to_string() }, self.0.lock());
        if !listed.contains(&problem) {
            tracing::warn!(problem = %kind, "{}", problem.text);
            if listed.iter().filter(|other| other.kind == kind).count() < MAX_OF_ONE_KIND {
                listed.push(problem);
            }
        }
    }

    /// Removes all problems of one kind.
    pub fn clear(&self, kind: ProblemKind) {
        self.0.lock().retain(|problem| problem.kind != kind);
    }

    /// In the order in which they were raised.
    pub fn list(&self) -> Vec<Problem> {
        self.0.lock().clone()
    }
}
