//! The supervisor of one site.
