//! Decides what a site may serve while it cannot vouch for its answers.
//!
//! No stock resolver reads the mark, so a site without a lease refuses, and the resolver asks
//! another. But when no site has a lease, that would leave the zone dark. So such a site asks all
//! the others, on their transfer ports. One that cannot vouch either gives a signed *pledge*: it
//! lists its [doubts](Doubts), which are all that the blocks it knows of may have changed, and for
//! the length of a lease it releases no later block.
//!
//! **Rule:** a site serves, marked, each fact that it does not doubt itself, that f + 1 pledges leave
//! in no doubt, and that all but f of the sites present do. A site is present until it has been asked
//! in vain for [`Timing::absence`](crate::Timing::absence), whatever else it says and however late.
//! A call is a round trip of its own, and does not count towards that time.
//!
//! With at most f sites that lie or are absent, f + 1 honest pledges are then among those. A site whose disk
//! has gone back may lack a block, so `quota` says how sites count that know this, or cannot rule it out.
//!
//! | A saved update | Is in the doubts of one of any f + 1 honest sites, because |
//! |---|---|
//! | from before the pledges | 2f + 1 sites had its block on disk before they voted to finalize it |
//! | from while they last | 2f + 1 sites have released it, and a pledge allows that only for what it lists |
//! | that a later run has released | a restarted replica releases nothing for the length of a lease |
//! | that a successor has released | pledges count together only if none of their givers knows another to be replaced, or to be moving |
//!
//! So hostile sites can feign an outage only if they and the absent ones are more than f. Even then
//! [a seal](KnownSeals) outweighs their pledges.
//!
//! [`Pledges`] is the giver's side and [`Inquiry`] the holder's. Neither has a clock or a socket.

mod denials;
mod doubts;
mod exchange;
mod fellows;
mod inquiry;
mod lineup;
mod message;
mod pledges;
mod presence;
mod quota;
mod stale;
mod view;
mod withdrawn;

pub use denials::DenialRule;
pub use doubts::{Change, Doubts, MAX_BLOCKS, Position};
pub use fellows::{Fellow, Fellows};
pub use inquiry::{Finding, Inquiry, Pledged, Tally, Word};
pub use lineup::Lineup;
pub use message::{Answer, Encoded, PledgeClient, Question, Successor};
pub use pledges::Pledges;
pub use presence::{LONG_ABSENCE, Presence};
pub use stale::{KnownSeals, Proven, Seals, Shown, Superseded};
pub use view::Conclusion;
pub use withdrawn::{Holding, Withdrawn};

/// What an operator chooses about answers that are, or might be, out of date.
#[derive(Clone, Copy, Debug, Default)]
pub struct Policy {
    /// Serve marked answers also with too few sites in reach to know of an [outage](crate::outage),
    /// and show a serial that is in doubt.
    pub serve_stale: bool,
    /// The site's witness has seen it store a version of this height, so no lower one is served stale.
    pub witnessed_height: u64,
    /// The machine may stand still with its clocks while other sites run. Rule: a grant or a pledge
    /// then covers only the queries that arrived before it was asked for.
    pub may_be_paused: bool,
}
