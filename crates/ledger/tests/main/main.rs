//! The ledger, through its public interface.

mod brake;
mod dates;
mod delays;
mod encodings;
mod execution;
mod genesis;
mod keys;
mod levels;
mod operators;
mod pauses;
mod previews;
mod quotas;
mod raise;
mod recorded_log;
mod registry;
mod renewal;
mod replacement;
mod rescue;
mod resharing;
mod rules;
mod schedule;
mod tickets;
mod ticks;
mod undelegated;
mod update;
mod versions;
