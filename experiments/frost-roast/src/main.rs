//! The deterministic signer against FROST with ROAST, on the same traffic.
//!
//!     cargo run --release -- UPDATES_PER_S DELAY_MS VERSIONS CORES_PER_SITE
//!
//! `journal/signature-scheme.md` has the results, and what this model leaves out.

mod arctic;
mod net;
mod roast;

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use net::{Setting, run};
use roast::{Roast, Sessions};

/// Septet's least time between blocks. Consensus needs two delays for each, if that is more.
const PACE: Duration = Duration::from_millis(15);
const SIGNATURES_PER_UPDATE: usize = 3;

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).filter_map(|it| it.parse().ok()).collect();
    let [rate, delay_ms, versions, cores] = numbers[..] else {
        eprintln!("usage: frost-roast UPDATES_PER_S DELAY_MS VERSIONS CORES_PER_SITE");
        std::process::exit(2);
    };
    let delay = Duration::from_millis(delay_ms);
    let interval = PACE.max(2 * delay);
    let rng = &mut StdRng::seed_from_u64(1);
    let mut updates =
        || (0..interval.as_micros()).filter(|_| rng.random_bool(rate as f64 / 1e6)).count();
    // Each version also signs its SOA.
    let sizes: Vec<_> = (0..versions).map(|_| updates() * SIGNATURES_PER_UPDATE + 1).collect();

    println!("{rate} updates/s, {delay_ms} ms, {versions} versions, {cores} cores a site");
    std::thread::scope(|scope| {
        let mut runs = Vec::new();
        for liars in [&[][..], &[3, 6]] {
            let setting = Setting { sizes: &sizes, interval, delay, cores: cores as usize, liars };
            let roast = move |sessions| run(setting, Roast::new(setting, sessions));
            runs.extend([
                (
                    "deterministic",
                    liars,
                    scope.spawn(move || run(setting, arctic::Arctic::new(setting))),
                ),
                ("ROAST", liars, scope.spawn(move || roast(Sessions::Eager))),
                ("one session", liars, scope.spawn(move || roast(Sessions::OneAtATime))),
            ]);
        }
        for (scheme, liars, run) in runs {
            println!("{scheme:14} liars={} {}", liars.len(), run.join().unwrap());
        }
    });
}
