//! The versions that are fenced and not yet exposed, and the fences that queries see for them.
//!
//! Rule: the serial is fenced if any of them has another serial than the version that is served.

use septet_server::{FactSet, Fences, Served};
use septet_zone::Fact;
use std::collections::VecDeque;

/// Beyond so many, all that they may change is fenced.
const MAX_VERSIONS: usize = 512;

/// The facts that a version changes and its serial, or nothing if it may change any.
pub type Touched = Option<(Vec<Fact>, u32)>;

#[derive(Clone)]
pub struct Change {
    records: FactSet,
    /// Their fence may be [deferred](super::contention).
    nsec3: FactSet,
    serial: u32,
}

impl Change {
    pub fn new(facts: &[Fact], serial: u32) -> Self {
        let [records, nsec3] = [false, true].map(|is_nsec3| {
            facts.iter().copied().filter(|it| matches!(it, Fact::Nsec3(_)) == is_nsec3).collect()
        });
        Self { records, nsec3, serial }
    }
}

/// By height.
#[derive(Default)]
pub struct FencedVersions(VecDeque<(u64, Option<Change>)>);

impl FencedVersions {
    pub fn push(&mut self, height: u64, change: Option<Change>) {
        if self.0.len() == MAX_VERSIONS {
            self.0 = [(height, None)].into();
            return;
        }
        self.0.push_back((height, change));
    }

    pub fn forget_up_to(&mut self, height: u64) {
        self.0.retain(|it| it.0 > height);
    }

    /// The fences for answers from `served`, with those of NSEC3 records up to `nsec3_height`, and
    /// all of the `early` versions.
    pub fn above(
        &self,
        served: Option<&Served>,
        nsec3_height: u64,
        early: &[(u64, Option<&Change>)],
    ) -> Fences {
        let (mut sets, mut keeps_serial) = (Vec::new(), true);
        let ordinary = self.0.iter().map(|it| (it.0, it.1.as_ref(), it.0 <= nsec3_height));
        let all = ordinary.chain(early.iter().map(|(height, change)| (*height, *change, true)));
        for (_, change, has_nsec3) in all.filter(|it| it.0 > served.map_or(0, Served::height)) {
            let Some(Change { records, nsec3, serial }) = change else {
                return Fences::everything();
            };
            sets.push(records);
            sets.extend(has_nsec3.then_some(nsec3));
            keeps_serial &= served.is_some_and(|served| served.serial() == *serial);
        }
        Fences::around(sets).keeping_serial(keeps_serial)
    }
}
