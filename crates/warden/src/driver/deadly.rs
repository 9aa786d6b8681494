//! Finds the blocks that kill a replica, so that the next one leaves them alone and goes on serving.
//!
//! All sites run the same code on the same blocks. One that ends a process, as by taking all its
//! memory, would otherwise do so at every site and at every start.
//!
//! Rule: a block is shunned only once two processes in a row have died of their own while they worked
//! on it. Nothing is noted on the disk. A process that ends in any other way, as for a recovery, ends
//! the verdict, so the next one tries the block again.
//!
//! An intruder can die on purpose, and name any block. That costs its own site's vote until the others
//! have sealed that block, and it binds no other incarnation.

use septet_server::slate::{MAX_SHUNNED, Mark};

/// What has killed the last processes of one incarnation.
#[derive(Default)]
pub(super) struct DeadlyBlocks {
    incarnation: u64,
    /// Those that the last process to die was working on.
    suspected: Vec<Mark>,
    /// The newest first. An update that no block has made final is proposed again in another.
    shunned: Vec<Mark>,
    /// The last process that was started has died of its own.
    has_just_died: bool,
}

impl DeadlyBlocks {
    /// A process of `incarnation` has died of its own, `at_work` on these. True if one is newly shunned.
    pub fn note_death(&mut self, incarnation: u64, at_work: Vec<Mark>) -> bool {
        if self.incarnation != incarnation {
            *self = Self { incarnation, ..Self::default() };
        }
        let mut has_verdict = false;
        for mark in at_work.iter().filter(|it| self.suspected.contains(it)) {
            if !self.shunned.contains(mark) {
                self.shunned.insert(0, *mark);
                has_verdict = true;
            }
        }
        self.shunned.truncate(MAX_SHUNNED);
        (self.suspected, self.has_just_died) = (at_work, true);
        has_verdict
    }

    /// A process of `incarnation` is about to start. Gives the blocks that it must leave alone.
    pub fn for_next_process(&mut self, incarnation: u64) -> &[Mark] {
        if self.incarnation != incarnation {
            return &[];
        }
        if !std::mem::take(&mut self.has_just_died) {
            // They have killed twice already, so one more death is enough.
            self.suspected = std::mem::take(&mut self.shunned);
        }
        &self.shunned
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONE: [Mark; 0] = [];

    /// Each process of incarnation 1 dies at work on some blocks, or is ended by someone else.
    fn shunned_after(endings: &[Option<&[Mark]>]) -> Vec<Mark> {
        let mut deadly = DeadlyBlocks::default();
        for ending in endings {
            deadly.for_next_process(1);
            ending.inspect(|at_work| _ = deadly.note_death(1, at_work.to_vec()));
        }
        assert_eq!(deadly.for_next_process(2), NONE, "a candidate is bound");
        deadly.for_next_process(1).to_vec()
    }

    #[test]
    fn only_a_block_that_has_killed_two_processes_in_a_row_is_shunned() {
        assert_eq!(shunned_after(&[Some(&[7, 8]), Some(&[6, 7, 7])]), [7]);
        assert_eq!(shunned_after(&[Some(&[7, 7])]), NONE);
        assert_eq!(shunned_after(&[Some(&[7]), Some(&[8]), Some(&[]), Some(&[8])]), NONE);
        assert_eq!(shunned_after(&[Some(&[7]), None, Some(&[7])]), NONE);
    }

    #[test]
    fn a_second_block_with_the_same_update_is_shunned_beside_the_first() {
        assert_eq!(shunned_after(&[Some(&[7]), Some(&[7]), Some(&[8]), Some(&[8])]), [8, 7]);
    }

    #[test]
    fn any_other_restart_tries_the_block_again() {
        assert_eq!(shunned_after(&[Some(&[7]), Some(&[7]), None]), NONE);
        assert_eq!(shunned_after(&[Some(&[7]), Some(&[7]), None, Some(&[7])]), [7]);
    }

    #[test]
    fn an_intruder_that_dies_on_purpose_grows_no_list() {
        let lies = Vec::from_iter((1..1000).map(|it| [it, it + 1]));
        let endings = Vec::from_iter(lies.iter().map(|it| Some(&it[..])));
        assert_eq!(shunned_after(&endings).len(), MAX_SHUNNED);
    }
}
