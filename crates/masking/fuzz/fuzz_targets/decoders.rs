//! Coverage-guided fuzzing of every decoder. `docs/masking.md` has the command.
#![no_main]

#[allow(dead_code)]
#[path = "../oracle.rs"]
mod oracle;

use std::sync::{LazyLock, Mutex};

static MASKER: LazyLock<Mutex<shadowtee_masking::Masker>> =
    LazyLock::new(|| Mutex::new(oracle::create_masker()));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // The first two bytes choose a seed and an index at which the rest is inserted.
    let [seed_index, split_index, insertion @ ..] = input else { return };
    let seed = oracle::SEEDS.get(usize::from(seed_index % 16)).unwrap_or(&"").as_bytes();
    let (head, tail) = seed.split_at(usize::from(*split_index).min(seed.len()));
    oracle::check_input(&mut MASKER.lock().unwrap(), &[head, insertion, tail].concat());
});
