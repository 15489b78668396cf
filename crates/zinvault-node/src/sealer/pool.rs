//! The sealing threads. They run below the priority of the network and consensus threads.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;
use zinvault_holder::sealing::WorkClass;

/// Gives a sealing thread a third of a normal thread's CPU share, so that a flood of requests cannot starve it.
const NICENESS_INCREMENT: i32 = 5;

/// A repair counts as running for this long after a unit of its work has started.
const REPAIR_ACTIVITY_PERIOD: Duration = Duration::from_millis(500);

type Work = Box<dyn FnOnce() + Send>;

/// Within a class, lower values are served first, and equal ones in order of arrival. Most work has the default.
pub(super) type WorkOrder = (u64, u32);

/// A queue that is served only while those of every [`WorkClass`], and those before it, are empty.
#[derive(Debug, Clone, Copy)]
pub(super) enum IdleClass {
    SmallFiles,
    LargeFiles,
}

/// Each job limits its own outstanding work, which bounds the queues.
#[derive(Default)]
struct Queues {
    by_class: [VecDeque<(WorkOrder, Work)>; 4],
    by_idle_class: [VecDeque<Work>; 2],
    cycle_index: usize,
    /// When work of [`WorkClass::Repair`] was last taken.
    repair_time: Option<Instant>,
    is_closed: bool,
}

impl Queues {
    /// Takes the next work of a [`WorkClass`], or else of the first `idle_class_count` idle classes.
    fn pop_work(&mut self, idle_class_count: usize) -> Option<Work> {
        let work = (0..WorkClass::SERVICE_CYCLE.len()).find_map(|_| {
            self.cycle_index = (self.cycle_index + 1) % WorkClass::SERVICE_CYCLE.len();
            let has_work = |class: &WorkClass| !self.by_class[*class as usize].is_empty();
            let class = WorkClass::SERVICE_CYCLE[self.cycle_index].find_served_class(has_work)?;
            self.repair_time = if class == WorkClass::Repair { Some(Instant::now()) } else { self.repair_time };
            self.by_class[class as usize].pop_front().map(|(_, work)| work)
        });
        work.or_else(|| self.by_idle_class.iter_mut().take(idle_class_count).find_map(VecDeque::pop_front))
    }
}

#[derive(Default)]
struct SharedQueues {
    queues: Mutex<Queues>,
    work_added: Condvar,
}

/// The threads stop when the pool is dropped.
pub(super) struct SealingPool {
    shared: Arc<SharedQueues>,
    thread_count: usize,
}

impl SealingPool {
    pub fn start(thread_count: usize) -> std::io::Result<Self> {
        let pool = Self { shared: Arc::default(), thread_count };
        for _ in 0..thread_count {
            let shared = pool.shared.clone();
            std::thread::Builder::new().name("sealing".to_owned()).spawn(move || run_worker(&shared))?;
        }
        Ok(pool)
    }

    pub fn thread_count(&self) -> usize {
        self.thread_count
    }

    pub fn count_queued_work(&self, class: WorkClass) -> usize {
        self.shared.queues.lock().by_class[class as usize].len()
    }

    /// Waits while the threads work on a repair, for at most `timeout`. Returns the time that it has waited.
    pub async fn wait_for_repairs(&self, timeout: Duration) -> Duration {
        let is_repairing =
            || self.shared.queues.lock().repair_time.is_some_and(|it| it.elapsed() < REPAIR_ACTIVITY_PERIOD);
        let mut duration = Duration::ZERO;
        while duration < timeout && is_repairing() {
            tokio::time::sleep(REPAIR_ACTIVITY_PERIOD).await;
            duration += REPAIR_ACTIVITY_PERIOD;
        }
        duration
    }

    /// Queues `work` at once. It is skipped if the future is dropped first, and its panic resumes in the caller.
    pub fn submit_work<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        class: WorkClass,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        self.submit_ordered_work(class, WorkOrder::default(), work)
    }

    /// Like [`Self::submit_work`], behind the work of `class` up to `order`.
    pub fn submit_ordered_work<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        class: WorkClass,
        order: WorkOrder,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (work, result) = wrap_work(work);
        self.insert_work(class, order, work);
        result
    }

    /// Like [`Self::submit_work`], for `work` without a result.
    pub fn queue_work(&self, class: WorkClass, work: impl FnOnce() + Send + 'static) {
        self.insert_work(class, WorkOrder::default(), Box::new(move || drop(catch_unwind(AssertUnwindSafe(work)))));
    }

    fn insert_work(&self, class: WorkClass, order: WorkOrder, work: Work) {
        let mut queues = self.shared.queues.lock();
        let queue = &mut queues.by_class[class as usize];
        queue.insert(queue.partition_point(|(other, _)| *other <= order), (order, work));
        drop(queues);
        self.shared.work_added.notify_one();
    }

    /// Like [`Self::submit_work`], for a thread that has nothing else to do.
    pub fn submit_idle_work<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        class: IdleClass,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (work, result) = wrap_work(work);
        self.queue_idle_work(class, work);
        result
    }

    /// Like [`Self::submit_idle_work`], for `work` that nobody waits for.
    pub fn queue_idle_work(&self, class: IdleClass, work: impl FnOnce() + Send + 'static) {
        let work = Box::new(move || drop(catch_unwind(AssertUnwindSafe(work))));
        self.shared.queues.lock().by_idle_class[class as usize].push_back(work);
        self.shared.work_added.notify_one();
    }

    /// Runs all queued work that precedes `class` on the calling thread. Long work of `class` calls it between steps.
    pub fn run_urgent_work(&self, class: IdleClass) {
        let pop_work = || self.shared.queues.lock().pop_work(class as usize);
        std::iter::from_fn(pop_work).for_each(|work| work());
    }
}

/// Returns the work that calls `function`, and the future of its result.
fn wrap_work<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
    function: F,
) -> (Work, impl Future<Output = T> + use<T, F>) {
    let (sender, receiver) = oneshot::channel();
    let work = Box::new(move || {
        if !sender.is_closed() {
            let _ = sender.send(catch_unwind(AssertUnwindSafe(function)));
        }
    });
    let result = async move {
        match receiver.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // The node is shutting down and is about to drop the caller.
            Err(_) => std::future::pending().await,
        }
    };
    (work, result)
}

impl Drop for SealingPool {
    fn drop(&mut self) {
        self.shared.queues.lock().is_closed = true;
        self.shared.work_added.notify_all();
    }
}

fn run_worker(shared: &SharedQueues) {
    // Only Linux applies the niceness to the calling thread alone.
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(NICENESS_INCREMENT)
    {
        tracing::debug!(%error, "cannot lower the priority of a sealing thread");
    }
    let mut queues = shared.queues.lock();
    while !queues.is_closed {
        match queues.pop_work(usize::MAX) {
            Some(work) => parking_lot::MutexGuard::unlocked(&mut queues, work),
            None => shared.work_added.wait(&mut queues),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_recent_repair_work_causes_a_wait_and_never_beyond_the_timeout() {
        let pool = SealingPool::start(1).unwrap();
        pool.submit_work(WorkClass::Bulk, || ()).await;
        assert_eq!(pool.wait_for_repairs(Duration::MAX).await, Duration::ZERO);
        pool.submit_work(WorkClass::Repair, || ()).await;
        // A time in the future stands for a repair that continues.
        *pool.shared.queues.lock().repair_time.as_mut().unwrap() += Duration::from_secs(3_600);
        assert_eq!(pool.wait_for_repairs(REPAIR_ACTIVITY_PERIOD).await, REPAIR_ACTIVITY_PERIOD);
    }

    #[tokio::test]
    async fn work_of_one_class_runs_by_its_order_and_then_by_arrival() {
        let pool = SealingPool::start(1).unwrap();
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        let _blocker = pool.submit_work(WorkClass::Repair, move || receiver.recv());
        let indices = Arc::new(Mutex::new(Vec::new()));
        let submit_work = |(index, order)| {
            let indices = indices.clone();
            pool.submit_ordered_work(WorkClass::Repair, order, move || indices.lock().push(index))
        };
        let results = Vec::from_iter((0..).zip([(9, 0), (5, 2), (5, 1), (0, 0), (5, 1)]).map(submit_work));
        drop(sender);
        futures::future::join_all(results).await;
        assert_eq!(*indices.lock(), [3, 2, 4, 1, 0]);
    }

    #[tokio::test]
    async fn uploads_get_half_of_a_pool_that_has_a_backlog() {
        let pool = SealingPool::start(1).unwrap();
        let barrier = Arc::new(std::sync::Barrier::new(2));
        let worker_barrier = barrier.clone();
        let _blocker = pool.submit_work(WorkClass::Bulk, move || [worker_barrier.wait(), worker_barrier.wait()]);
        barrier.wait();
        let order = Arc::new(Mutex::new(Vec::new()));
        let submit_work = |class| {
            let order = order.clone();
            pool.submit_work(class, move || order.lock().push(class))
        };
        let classes = [[WorkClass::Repair; 20], [WorkClass::Bulk; 20], [WorkClass::Upload; 20]];
        let results: Vec<_> = classes.into_iter().flatten().map(submit_work).collect();
        barrier.wait();
        futures::future::join_all(results).await;
        let count_class = |class| order.lock()[..20].iter().filter(|served| **served == class).count();
        assert_eq!([WorkClass::Upload, WorkClass::Repair, WorkClass::Bulk].map(count_class), [10, 8, 2]);
    }
}
