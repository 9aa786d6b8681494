//! Tests of whole clusters, and of the lab itself.

mod checker;
mod delay;
