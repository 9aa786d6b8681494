//! The registrar's client.
