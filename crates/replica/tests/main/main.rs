//! The replica's parts, through their public interfaces. Whole clusters are tested in the lab.

mod freshness;
mod lease_timing;
mod moved_site;
mod outages;
mod secrets;
mod vault;
