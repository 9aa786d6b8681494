//! A replica's part in an outage: it works out its doubts, gives pledges and asks for its peers'.
//!
//! [`septet_protocol::outage`] has the Rule by which pledges are counted.

mod doubts;
mod state;
#[cfg(test)]
mod tests;
mod watch;

pub use state::OutageState;
pub use watch::Watcher;
