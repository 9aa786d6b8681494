//! The ledger, through its public interface.

mod update;
