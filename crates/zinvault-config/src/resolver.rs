//! Resolves host names with few threads.
//!
//! Each look-up of the system's resolver blocks a thread, and a client connects to over a hundred operators at once.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, timeout};

/// How long an answer is used. The system's resolver does not report the name's own lifetime.
const ANSWER_LIFETIME: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_LOOKUPS: usize = 8;
/// A look-up that takes longer stops counting toward that limit, so that an operator's slow name delays no others.
const SLOW_LOOKUP_DURATION: Duration = Duration::from_millis(100);

/// A name's addresses, and when its look-up began.
type Answer = (Arc<OnceCell<Vec<IpAddr>>>, Instant);

#[derive(Debug)]
pub(crate) struct Resolver {
    answers: Mutex<HashMap<String, Answer>>,
    permits: Semaphore,
}

impl Default for Resolver {
    fn default() -> Self {
        Self { answers: Mutex::default(), permits: Semaphore::new(MAX_CONCURRENT_LOOKUPS) }
    }
}

impl Resolver {
    /// Resolves `host_and_port`. Concurrent calls for one host share a look-up, unless it fails.
    pub async fn resolve_address(&self, host_and_port: &str) -> io::Result<Vec<SocketAddr>> {
        let look_up = async |host: &str| Ok(tokio::net::lookup_host((host, 0)).await?.map(|it| it.ip()).collect());
        self.resolve_with(host_and_port, look_up).await
    }

    async fn resolve_with(
        &self,
        host_and_port: &str,
        look_up: impl AsyncFnOnce(&str) -> io::Result<Vec<IpAddr>>,
    ) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host_and_port.parse() {
            return Ok(vec![address]);
        }
        let parts = host_and_port.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)));
        let build_error = || io::Error::new(io::ErrorKind::InvalidInput, format!("{host_and_port:?} is not HOST:PORT"));
        let (host, port) = parts.ok_or_else(build_error)?;
        let answer = {
            let mut answers = self.answers.lock().unwrap_or_else(PoisonError::into_inner);
            answers.retain(|_, (_, start_time)| start_time.elapsed() < ANSWER_LIFETIME);
            answers.entry(host.to_owned()).or_insert_with(|| (Arc::default(), Instant::now())).0.clone()
        };
        let run_lookup = async {
            let (permit, mut lookup) = (self.permits.acquire().await, std::pin::pin!(look_up(host)));
            let result = timeout(SLOW_LOOKUP_DURATION, &mut lookup).await;
            drop(permit);
            match result {
                Ok(result) => result,
                Err(_) => lookup.await,
            }
        };
        Ok(answer.get_or_try_init(|| run_lookup).await?.iter().map(|&ip| SocketAddr::new(ip, port)).collect())
    }
}

/// These tests replace the system's resolver, and open no socket.
#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    const ADDRESS: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);

    #[tokio::test(start_paused = true)]
    async fn lookups_are_shared_limited_and_repeated_after_their_lifetime() {
        let (resolver, lookup_count) = (Resolver::default(), Cell::new(0));
        let look_up = async |_: &str| {
            lookup_count.set(lookup_count.get() + 1);
            tokio::time::sleep(Duration::from_millis(10)).await;
            Ok(vec![ADDRESS])
        };
        let resolve_port = async |port: u16| {
            let addresses = resolver.resolve_with(&format!("host-{}:{port}", port % 32), &look_up).await;
            assert_eq!(addresses.unwrap(), [SocketAddr::new(ADDRESS, port)]);
        };
        for expected_count in [32, 64] {
            let start_time = Instant::now();
            join_all((0..600).map(resolve_port)).await;
            assert_eq!((lookup_count.get(), start_time.elapsed()), (expected_count, Duration::from_millis(40)));
            tokio::time::sleep(ANSWER_LIFETIME).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_names_delay_others_briefly_and_failures_are_not_kept() {
        let (resolver, start_time) = (Resolver::default(), Instant::now());
        let resolve_stalled = async |index| {
            resolver.resolve_with(&format!("stalled-{index}:1"), async |_| std::future::pending().await).await
        };
        let resolve_other = async {
            assert!(resolver.resolve_with("other:1", async |_| Err(io::Error::other("no answer"))).await.is_err());
            resolver.resolve_with("other:1", async |_| Ok(vec![ADDRESS])).await
        };
        tokio::select! {
            biased;
            _ = join_all((0..MAX_CONCURRENT_LOOKUPS).map(resolve_stalled)) => unreachable!(),
            result = resolve_other => assert_eq!(result.unwrap().len(), 1),
        }
        assert_eq!(start_time.elapsed(), SLOW_LOOKUP_DURATION);
    }
}
