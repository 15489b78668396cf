//! The simulator's tests. They are one program, so that the long ones overlap.

mod attacks;
mod costs;
mod mesh;
mod overload;
mod quorum;
mod scenarios;
mod upgrade;

use std::ops::Range;

use zinvault_sim::report::Report;
use zinvault_sim::scenarios::{Scenario, ScenarioOptions};

/// The most threads on which one test runs its seeds.
const MAX_SEED_THREAD_COUNT: u64 = 8;

/// With the system allocator, a tenth of a run's time goes to allocation.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs `seeds` on a pool of their own. In a shared one, each parallel step of a run would wait behind whole seeds of
/// other tests.
fn run_seeds(scenario: Scenario, seeds: Range<u64>, options: &ScenarioOptions) -> Report {
    let thread_count = (seeds.end - seeds.start).min(MAX_SEED_THREAD_COUNT) as usize;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
    pool.install(|| zinvault_sim::sweep::run_seeds(scenario, seeds, options, |_| ()))
}

/// Applies `run` to each of `inputs` on a thread of its own.
fn run_in_parallel<T: Send, R: Send, const N: usize>(inputs: [T; N], run: impl Fn(T) -> R + Sync) -> [R; N] {
    std::thread::scope(|scope| {
        let threads = inputs.map(|input| scope.spawn(|| run(input)));
        threads.map(|thread| thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload)))
    })
}
