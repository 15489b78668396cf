//! One libFuzzer executable for all targets. `ZINVAULT_FUZZ_TARGET` selects one. See `docs/internals/fuzzing.md`.

#![no_main]

mod fixture;
mod private_modules;
mod targets;

use std::path::PathBuf;
use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use peak_alloc::PeakAlloc;
// `private_modules::manifest` imports this from the crate root.

use crate::targets::{Case, TARGETS};

/// Borsh reserves up to 1 MiB for a byte string before it reads it, and stores have buffers of that size.
const BASE_ALLOCATION_BYTES: usize = 8 << 20;
const ALLOCATION_BYTES_PER_INPUT_BYTE: usize = 64;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

static CASES: LazyLock<Vec<Case>> = LazyLock::new(|| {
    let name = std::env::var("ZINVAULT_FUZZ_TARGET").unwrap_or_default();
    match TARGETS.iter().find(|(target_name, _)| *target_name == name) {
        Some((_, list_cases)) => list_cases(),
        None => panic!("ZINVAULT_FUZZ_TARGET is {name:?}, expected one of {:?}", TARGETS.map(|(name, _)| name)),
    }
});

/// Asserts that every seed is valid input, and writes the seeds to `ZINVAULT_FUZZ_CORPUS` if that is set.
fn write_seeds() {
    let directory = std::env::var_os("ZINVAULT_FUZZ_CORPUS").map(PathBuf::from);
    for (case_index, case) in (0..).zip(&*CASES) {
        for (seed_index, seed) in case.seeds.iter().enumerate() {
            assert!((case.check_input)(seed), "seed {seed_index} of case {case_index} is rejected");
            if let Some(directory) = &directory {
                let path = directory.join(format!("seed-{case_index}-{seed_index}"));
                std::fs::write(path, [&[case_index], &seed[..]].concat())
                    .expect("cannot write to ZINVAULT_FUZZ_CORPUS");
            }
        }
    }
}

/// The first byte of `input` selects the case.
fn run_case(input: &[u8]) {
    let Some((&case_index, input)) = input.split_first() else { return };
    let Some(case) = CASES.get(usize::from(case_index)) else { return };
    ALLOCATOR.reset_peak_usage();
    let start_bytes = ALLOCATOR.current_usage();
    (case.check_input)(input);
    let allocated_bytes = ALLOCATOR.peak_usage().saturating_sub(start_bytes);
    let max_bytes = BASE_ALLOCATION_BYTES + case.extra_allocation_bytes + ALLOCATION_BYTES_PER_INPUT_BYTE * input.len();
    assert!(allocated_bytes <= max_bytes, "case {case_index} allocated {allocated_bytes} bytes, above {max_bytes}");
}

fuzz_target!(init: write_seeds(), |input: &[u8]| run_case(input));
