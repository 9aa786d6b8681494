//! The replica's parts, through their public interfaces. Whole clusters are tested in the lab.

mod imports;
mod secrets;
mod vault;
