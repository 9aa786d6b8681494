//! Carries messages between replicas, over authenticated links.
//!
//! [`links`] starts them and [`admission`] says who may have one. Each link is a [pair](link_pair) of
//! connections, which a [`watchdog`] closes when they stall. What a peer may send is bounded for the
//! whole link ([`budget`], [`metered`]), for each [`lane`], and by its own queue in each [`inbox`].

mod admission;
pub mod budget;
pub mod inbox;
pub mod lane;
pub mod link_pair;
pub mod links;
mod metered;
mod negotiation;
mod watchdog;
