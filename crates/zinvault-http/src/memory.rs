//! Returns free memory, such as the buffers of closed connections, to the operating system. The allocator of glibc keeps
//! it otherwise.

use std::time::Duration;

/// Memory is released once half of the connections have closed, and at least this many.
const MIN_CLOSED_COUNT: usize = 256;

/// Releasing memory locks each arena in turn for some milliseconds, and pages that are used again fault once more.
const RELEASE_INTERVAL: Duration = Duration::from_secs(30);

/// The least number of the allocator's arenas, and the cores for each further one.
const MIN_ARENA_COUNT: usize = 4;
const CORES_PER_ARENA: usize = 4;

/// Makes the threads share a few arenas, unless `MALLOC_ARENA_MAX` is set. Call it before any thread starts.
///
/// By default each of a server's dozens of threads gets an arena, whose free end no call can release.
pub fn limit_arenas() {
    if std::env::var_os("MALLOC_ARENA_MAX").is_none() {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        set_max_arena_count(MIN_ARENA_COUNT.max(core_count / CORES_PER_ARENA));
    }
}

/// Makes a process shrink after a burst of any kind. It never completes.
pub async fn release_memory_periodically() {
    loop {
        tokio::time::sleep(RELEASE_INTERVAL).await;
        crate::run_blocking(release_free_memory).await;
    }
}

/// The most connections that a listener has had since memory was last released.
#[derive(Default)]
pub(crate) struct ConnectionPeak(usize);

impl ConnectionPeak {
    /// Records that a connection has closed and `open_count` remain.
    pub fn record_close(&mut self, open_count: usize) {
        self.0 = self.0.max(open_count + 1);
        if self.0 - open_count >= open_count.max(MIN_CLOSED_COUNT) {
            self.0 = open_count;
            tokio::task::spawn_blocking(release_free_memory);
        }
    }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code, reason = "the standard library has no binding for `malloc_trim`")]
fn release_free_memory() {
    // SAFETY: the signature is that of glibc, whose function is thread-safe and accepts any argument.
    unsafe extern "C" {
        safe fn malloc_trim(padding_bytes: usize) -> std::ffi::c_int;
    }
    malloc_trim(0);
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn release_free_memory() {}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code, reason = "the standard library has no binding for `mallopt`")]
fn set_max_arena_count(arena_count: usize) {
    use std::ffi::c_int;

    const M_ARENA_MAX: c_int = -8;
    // SAFETY: the signature is that of glibc, whose function only stores a positive value of this parameter.
    unsafe extern "C" {
        fn mallopt(parameter: c_int, value: c_int) -> c_int;
    }
    unsafe { mallopt(M_ARENA_MAX, arena_count.try_into().unwrap_or(c_int::MAX)) };
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn set_max_arena_count(_: usize) {}
