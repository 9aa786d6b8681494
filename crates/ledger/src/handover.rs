//! What a warden and its replica say to each other: one line of JSON each, on the replica's
//! standard input and output (DESIGN.md, section 6).

use crate::{Candidacy, Member, Problem, Settings};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long after [`Order::Serve`] the warden sends a replica queries, if it has not said that it
/// is [ready for them](Report::Serving).
pub const SERVING_LIMIT: Duration = Duration::from_secs(1);

/// How long after [`Order::Retire`] the warden kills a replica: 100 ms more than a query may wait.
pub fn retirement_limit(settings: &Settings) -> Duration {
    Duration::from_millis(280 + 2 * u64::from(settings.slack_ms)) + 8 * settings.delays.longest()
}

/// From the warden.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Order {
    /// Get this ticket onto the log. It is the encoding of a [`crate::Notice`].
    Ticket(#[serde(with = "hex")] Vec<u8>),
    /// Answer on the site's sockets. Until then they are another's to read.
    Serve,
    /// No earlier run or incarnation of this site is running any more.
    Alone,
    /// How far its successor has come, if it has one: for its status.
    Recovery(Option<String>),
    /// What is wrong at the site, as far as the warden knows: for its status.
    Problems(Vec<Problem>),
    /// Stop answering, give the leases back and end.
    Retire,
}

/// From a replica. The warden lets none of it put off a replacement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Report {
    /// It has read what its warden handed it.
    Started,
    /// No peer in reach has sealed the whole zone yet.
    TooEarly,
    /// It has no version, and no peer in reach offers one.
    NoSource,
    /// It has this fraction of a version.
    Fetching(f64),
    /// The encoding of the [`crate::Charter`] of its stored version.
    Chartered(#[serde(with = "hex")] Vec<u8>),
    /// The encoding of a [`crate::RosterProof`] in which a site has moved to another machine.
    Moved(#[serde(with = "hex")] Vec<u8>),
    /// It has stored a sealed version of the whole zone.
    Sealed,
    /// It has a version from which it can answer queries.
    Loaded,
    /// It follows its peers closely, and wants a ticket for these keys. It asks again, with a later
    /// seal, whenever that ticket has become void.
    Ready(Candidacy),
    /// The roster of its stored version names this other incarnation on this machine. A pending
    /// machine has none, and reports 0.
    ActiveIs(u64),
    /// The log of that version has taken a ticket under the site's key for this other incarnation.
    /// With it comes the encoding of that version's [`crate::RosterProof`].
    Ticketed(Member, #[serde(with = "hex")] Vec<u8>),
    /// That roster names this very one.
    Active,
    /// That roster has another machine for the site, and this one is not pending either.
    Replaced,
    /// The roster names another incarnation of the site with this number, which is not below its own.
    Superseded(u64),
    /// No roster has named it or ever can: its number is too far above this one, which the log has.
    OutOfRange(u64),
    /// It has obeyed [`Order::Serve`].
    Serving,
    /// It has stored a version that is as new as every block proposed before [`Order::Alone`].
    Established,
    /// It has read its vote journal, and has added to it.
    Voting,
    /// Its files are gone. It stays, because its memory may hold the only copy of the zone.
    FilesLost,
    /// The disk has no room for it. One that has loaded a version waits for room, and then ends.
    NoRoom,
    /// Its disk does not let it go on as this incarnation. It ends, and says why.
    Unfit,
}
