//! The division of the process's limit on open files, so that sockets cannot take the descriptors that the stores need.

use rustix::process::{Resource, getrlimit};

/// Returns `count`, reduced to one `divisor`th of the soft limit on open files, but at least 1.
pub fn fit_to_file_limit(count: usize, divisor: u64) -> usize {
    let share = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / divisor;
    count.min(usize::try_from(share).unwrap_or(usize::MAX)).max(1)
}
