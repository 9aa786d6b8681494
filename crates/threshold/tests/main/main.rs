//! Tests of the threshold crate, through its public interface only.

mod attacks;
mod dealing;
mod encoding;
mod frost;
mod loot;
mod moving_attacker;
mod signing;
mod world;
