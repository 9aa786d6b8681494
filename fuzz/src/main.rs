//! Runs the target that `SEPTET_FUZZ_TARGET` names under libFuzzer. `fuzz/run` calls this.

#![no_main]

use std::{env, fs, path::Path, process, sync::LazyLock};

use septet_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("SEPTET_FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(2)
    })
});

/// The corpus folder is the last argument, unless that is one input to be repeated.
fn sow() {
    let (seeds, last) = ((TARGET.seeds)(), env::args().next_back().unwrap_or_default());
    if Path::new(&last).is_dir() {
        for (number, seed) in seeds.iter().enumerate() {
            fs::write(format!("{last}/seed-{number}"), seed).expect("the corpus is writable");
        }
    }
}

libfuzzer_sys::fuzz_target!(init: sow(), |input: &[u8]| {
    (TARGET.run)(input);
});
