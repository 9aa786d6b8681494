//! The septet command.
