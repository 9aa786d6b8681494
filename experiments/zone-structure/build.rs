//! Copies the product's trie, with any of its layout constants replaced from the environment.

use std::path::Path;
use std::{env, fs};

const SOURCE: &str = "../../crates/zone/src/trie";
const CONSTANTS: [&str; 3] = ["STRIDE_BITS", "MAX_BUCKET_ENTRIES", "MAX_BUCKET_BYTES"];

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed={SOURCE}");
    CONSTANTS.iter().for_each(|name| println!("cargo::rerun-if-env-changed={name}"));
    let out = env::var("OUT_DIR").expect("cargo sets it");
    let out = Path::new(&out);
    for file in fs::read_dir(SOURCE)? {
        let file = file?;
        let lines: Vec<String> = fs::read_to_string(file.path())?.lines().map(replace).collect();
        fs::write(out.join(file.file_name()), lines.join("\n"))?;
    }
    fs::write(out.join("include.rs"), format!("#[path = {:?}] pub mod trie;", out.join("mod.rs")))
}

fn replace(line: &str) -> String {
    let name = CONSTANTS.iter().find(|name| line.contains(&format!("const {name}:")));
    match (name.and_then(|name| env::var(name).ok()), line.split_once('=')) {
        (Some(value), Some((declaration, _))) => format!("{declaration}= {value};"),
        _ => line.to_string(),
    }
}
