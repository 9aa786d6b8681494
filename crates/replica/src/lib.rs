//! One replica: order, sign, store, expose.
