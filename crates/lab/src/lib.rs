//! Load, hostile replicas and checks for Septet.
