//! Mirrors answer queries for a site, and hold no share of the key.
//!
//! [`septet_protocol::mirror`] has the Rules. This crate runs them over connections, on the system's
//! [`Runtime`](septet_follower::runtime::Runtime) or the simulator's.
//!
//! | Module | Has |
//! |---|---|
//! | [`Feed`] | the replica's side, and the bounds on what a mirror can cost it |
//! | [`Mirror`] | the mirror's side, which gives a server its views |
//! | `link` | the handshake, and the encrypted messages |
//! | `fetch` | how a link gets its first version |

mod feed;
mod fetch;
mod link;
mod mirror;
mod repack;

pub use feed::Feed;
pub use link::feed_address;
pub use mirror::Mirror;
