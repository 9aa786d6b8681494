//! Mirrors: machines that answer for a site, and hold no share.
//!
//! A mirror reads some queries, asks its own replica what it may show, and answers. What it gets is the
//! replica's [`View`](septet_server::View), with the times put on the mirror's clock. A near mirror that can
//! rule out a pause asks ahead of its queries instead, and gets a [sublease](crate::leases::SUBLEASE).
//!
//! | Rule | Where |
//! |---|---|
//! | A query is answered only under the reply to an ask that left after the query arrived, or under its sublease | [`Session`] |
//! | The replica treats an ask like a query that has just arrived | [`Subscriber`] |
//! | The mirror answers from just the versions that the view names, with its fences and doubts | [`Session`] |
//! | It heeds only its own site, and drops an incarnation once a seal shows its successor and that one replies | [`Voices`] |
//! | It heeds a process that the log does not name only under a warrant by the site key, until the next incarnation is in force | [`Voices`] |
//! | It heeds nobody without a recent seal with its roster, or the site key's response to a recent challenge | [`Recency`] |
//! | It keeps only what verifies against a seal. Unsealed versions end with their link | [`Session`] |
//!
//! A link must be authenticated, keep its order, and have keys of its own. `journal/mirrors.md` has the reasons.

mod fences;
mod message;
mod recency;
mod session;
mod subscriber;
mod versions;
mod voices;

pub use message::{Cover, Header, Outlook, Stamp, ToMirror, ToReplica, Troubles};
pub use recency::{Challenge, Recency, Response};
pub use session::{Breach, Session};
pub use subscriber::{Bulletin, Delta, News, Subscriber};
pub use voices::{Voices, best_view};
