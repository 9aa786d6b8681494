//! A bug that ends a real replica in a chosen block, as a lack of memory would.

use septet_ledger::Block;
use std::{path::Path, time::Duration};

/// Strikes where a label occurs. Its file holds the way and the label, such as `execute deadly`.
#[derive(Default)]
pub struct Poison {
    way: String,
    label: String,
}

impl Poison {
    /// With no such `file` it never strikes.
    pub fn read(file: &Path) -> Self {
        let text = std::fs::read_to_string(file).unwrap_or_default();
        let (way, label) = text.trim().split_once(' ').unwrap_or_default();
        Self { way: way.into(), label: label.into() }
    }

    /// `execute` aborts here. `stall` says so and waits to be killed.
    pub fn meet_block(&self, block: &Block) {
        if self.strikes("execute", &block.updates) {
            std::process::abort();
        }
        if self.strikes("stall", &block.updates) {
            eprintln!("it stalls in a poisoned block");
            std::thread::sleep(Duration::MAX);
        }
    }

    /// `sign` aborts here.
    pub fn meet_batch(&self, messages: &[Vec<u8>]) {
        if self.strikes("sign", messages) {
            std::process::abort();
        }
    }

    fn strikes(&self, way: &str, messages: &[impl AsRef<[u8]>]) -> bool {
        let label = self.label.as_bytes();
        let has_label = |bytes: &[u8]| bytes.windows(label.len()).any(|it| it == label);
        self.way == way && messages.iter().any(|it| has_label(it.as_ref()))
    }
}
