//! Keeps the fuzz targets alive between runs of the fuzzer.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use septet_fuzz::TARGETS;

const MUTATIONS: usize = 200;

#[test]
fn every_target_gets_a_seed_through_and_survives_damaged_ones() {
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    for target in TARGETS {
        let seeds = (target.seeds)();
        let through = seeds.iter().filter(|seed| (target.run)(seed)).count();
        println!("{}: {through} of {} seeds get through", target.name, seeds.len());
        assert!(through > 0);
        for seed in seeds.iter().cycle().take(MUTATIONS) {
            let mut input = seed.clone();
            input[rng.random_range(..seed.len())] = rng.random();
            let result = std::panic::catch_unwind(|| (target.run)(&input));
            assert!(result.is_ok(), "{} failed on {input:?}", target.name);
        }
    }
}
