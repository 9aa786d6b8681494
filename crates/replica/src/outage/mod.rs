//! Decides what a site may serve while it cannot vouch for its answers.
//!
//! No stock resolver reads the mark, so a site without a lease refuses, and the resolver asks
//! another. But when no site has a lease, that would leave the zone dark. So such a site asks all
//! the others, on their transfer ports. One that cannot vouch either gives a signed *pledge*: it
//! lists its [doubts](Doubts), which are all that the blocks it knows of may have changed, and for
//! the length of a lease it releases no later block.
//!
//! **Rule:** a site is in an outage while f + 1 sites in force pledge, and no f + 1 say that they can
//! vouch or are ahead of it. It then serves, marked, each fact that f + 1 pledges leave in no doubt,
//! and its own too, unless f + 1 sites object: by doubting it, by vouching, or by being ahead.
//!
//! | A saved update | Is in the doubts of one of any f + 1 honest sites, because |
//! |---|---|
//! | from before the pledges | 2f + 1 sites had its block on disk before they voted to finalize it |
//! | from while they last | 2f + 1 sites have released it, and a pledge allows that only for what it lists |
//! | that a later run has released | a restarted replica releases nothing for the length of a lease |
//! | that a successor has released | a pledge counts only under a roster that is as new as its giver's |
//!
//! Hostile sites may pledge anything. Where the honest ones are in reach, those contradict them.
//! Beside a site that is cut off, which is one fault too many, f of them can feign an outage.
//!
//! [`Pledges`] is the giver's side and [`Inquiry`] the holder's. Neither has a clock or a socket.

mod doubts;
mod inquiry;
mod message;
mod pledges;
mod watch;

pub use doubts::{Change, Doubts};
pub use inquiry::{Conclusion, Finding, Inquiry, Position, Tally, Word};
pub use message::{Answer, Question, Witness};
pub use pledges::Pledges;
pub(crate) use watch::Standing;
