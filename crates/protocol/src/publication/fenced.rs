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

struct Change {
    records: FactSet,
    /// Their fence may be [deferred](super::contention).
    nsec3: FactSet,
    serial: u32,
}

/// By height.
#[derive(Default)]
pub struct FencedVersions(VecDeque<(u64, Option<Change>)>);

impl FencedVersions {
    pub fn push(&mut self, height: u64, touched: Touched) {
        if self.0.len() == MAX_VERSIONS {
            self.0 = [(height, None)].into();
            return;
        }
        let change = touched.map(|(facts, serial)| {
            let [records, nsec3] = [false, true].map(|is_nsec3| {
                facts
                    .iter()
                    .copied()
                    .filter(|it| matches!(it, Fact::Nsec3(_)) == is_nsec3)
                    .collect()
            });
            Change { records, nsec3, serial }
        });
        self.0.push_back((height, change));
    }

    pub fn forget_up_to(&mut self, height: u64) {
        self.0.retain(|it| it.0 > height);
    }

    /// The fences for answers from `served`, with those of NSEC3 records up to `nsec3_height`.
    pub fn above(&self, served: Option<&Served>, nsec3_height: u64) -> Fences {
        let (mut sets, mut keeps_serial) = (Vec::new(), true);
        for (height, change) in self.0.iter().filter(|it| it.0 > served.map_or(0, Served::height)) {
            let Some(Change { records, nsec3, serial }) = change else {
                return Fences::everything();
            };
            sets.push(records);
            sets.extend((*height <= nsec3_height).then_some(nsec3));
            keeps_serial &= served.is_some_and(|served| served.serial() == *serial);
        }
        Fences::around(sets).keeping_serial(keeps_serial)
    }
}
