//! The ledger, through its public interface.

mod encodings;
mod execution;
mod operators;
mod renewal;
mod resharing;
mod update;
mod versions;
