//! Spreads the rare passes over many volumes across a few short-lived threads.

use std::sync::mpsc::channel;

const MAX_THREAD_COUNT: usize = 4;

/// Passes `map(item)` for each of `items` to `consume`, in order. The calling thread produces the items and consumes the
/// results while others map. It maps them itself if they fit in one batch of `batch_length`.
///
/// Items and results are dropped by the thread that created them, because freeing another thread's memory takes the
/// lock of its heap.
#[expect(clippy::expect_used, reason = "it passes on the panic of a worker")]
pub(crate) fn map_in_parallel<T: Send, R: Send>(
    mut items: impl Iterator<Item = T>,
    batch_length: usize,
    map: impl Fn(&T) -> R + Sync,
    mut consume: impl FnMut(&R),
) {
    let mut take_batch = || Vec::from_iter(items.by_ref().take(batch_length));
    let mut batch = take_batch();
    if batch.len() < batch_length {
        return batch.iter().for_each(|item| consume(&map(item)));
    }
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT);
    std::thread::scope(|scope| {
        let start_worker = |_| {
            let ((input_sender, inputs), (output_sender, outputs)) = (channel::<(Vec<T>, Vec<R>)>(), channel());
            let map_batch = |(batch, consumed_results): (Vec<T>, Vec<R>)| {
                drop(consumed_results);
                (Vec::from_iter(batch.iter().map(&map)), batch)
            };
            let run = move || inputs.iter().map(map_batch).try_for_each(|output| output_sender.send(output));
            std::thread::Builder::new().name("ledger".into()).spawn_scoped(scope, run).ok()?;
            Some((input_sender, outputs))
        };
        let workers = Vec::from_iter((0..thread_count).map_while(start_worker));
        let (mut sent_count, mut received_count, mut results) = (0, 0, Vec::new());
        while !batch.is_empty() || received_count < sent_count {
            if workers.is_empty() {
                // The process has reached its limit on threads.
                std::mem::replace(&mut batch, take_batch()).iter().for_each(|item| consume(&map(item)));
            } else if !batch.is_empty() && sent_count < received_count + 2 * workers.len() {
                let input = (batch, std::mem::take(&mut results));
                workers[sent_count % workers.len()].0.send(input).expect("a worker has panicked");
                (batch, sent_count) = (take_batch(), sent_count + 1);
            } else {
                (results, _) = workers[received_count % workers.len()].1.recv().expect("a worker has panicked");
                results.iter().for_each(&mut consume);
                received_count += 1;
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_result_is_consumed_in_order() {
        for item_count in [0, 2, 3, 4, 24, 1_000] {
            let mut results = Vec::new();
            map_in_parallel(0..item_count, 3, |item| 2 * item, |result| results.push(*result));
            assert_eq!(results, Vec::from_iter((0..item_count).map(|item| 2 * item)));
        }
    }
}
