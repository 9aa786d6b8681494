//! The ledger, through its public interface.

mod encodings;
mod execution;
mod renewal;
mod resharing;
mod update;
mod versions;
