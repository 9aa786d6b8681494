//! Replaces an incarnation: [`succession`] brings a new one into the roster, and [`remains`] reads what
//! a stopped one has left for a rescue.

mod numbers;
pub mod remains;
mod succession;

pub use succession::Succession;
