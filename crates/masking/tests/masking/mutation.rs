#[path = "../../fuzz/oracle.rs"]
mod oracle;

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

#[test]
fn mutated_inputs_give_an_error_or_well_formed_output() {
    let mut random = StdRng::seed_from_u64(1);
    let mut masker = oracle::create_masker();
    for _ in 0..20_000 {
        let mut input = oracle::SEEDS.choose(&mut random).unwrap().as_bytes().to_vec();
        for _ in 0..random.random_range(0..4) {
            let donor = oracle::SEEDS.choose(&mut random).unwrap().as_bytes();
            let donor = &donor[random.random_range(0..donor.len())..];
            let start = random.random_range(0..=input.len());
            let end = input.len().min(start + random.random_range(0..4));
            input.splice(start..end, donor.iter().copied().take(random.random_range(0..8)));
        }
        let result = catch_unwind(AssertUnwindSafe(|| oracle::check_input(&mut masker, &input)));
        assert!(result.is_ok(), "input: {}", input.escape_ascii());
    }
}
