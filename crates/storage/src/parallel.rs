//! Overlaps operations on many files or chunks. A long history has hundreds of thousands, and each
//! operation mostly waits for the device.

use std::thread;

use parking_lot::Mutex;

use crate::error::Result;

const MAX_THREAD_COUNT: usize = 32;
/// With at most this many items no thread starts, so a small store's I/O has a fixed order.
const MIN_ITEMS_PER_THREAD: usize = 8;

/// Returns the result of `operation` for each item, in order, or else the first error.
pub(crate) fn map_in_parallel<T: Sync, R: Send>(
    items: &[T],
    operation: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let evaluate = |part: &[T]| part.iter().map(&operation).collect::<Result<Vec<_>>>();
    let mut parts = items.chunks(items.len().div_ceil(MAX_THREAD_COUNT).max(MIN_ITEMS_PER_THREAD));
    let first_part = parts.next().unwrap_or_default();
    thread::scope(|scope| {
        let threads = Vec::from_iter(parts.map(|part| scope.spawn(|| evaluate(part))));
        let mut results = evaluate(first_part)?;
        for thread in threads {
            results.extend(thread.join().expect("an operation on a file panicked")?);
        }
        Ok(results)
    })
}

/// Returns the items for which `condition` holds, in order, or else the first error.
pub(crate) fn filter_in_parallel<T: Sync>(
    items: &[T],
    condition: impl Fn(&T) -> Result<bool> + Sync,
) -> Result<Vec<&T>> {
    let results = map_in_parallel(items, condition)?;
    Ok(items.iter().zip(results).filter_map(|(item, is_match)| is_match.then_some(item)).collect())
}

/// Tells whether `condition` holds for all `items`, which it takes in order on up to `thread_count`
/// threads.
pub(crate) fn check_all_in_parallel<T>(
    items: impl ExactSizeIterator<Item = T> + Send,
    thread_count: usize,
    condition: impl Fn(T) -> Result<bool> + Sync,
) -> Result<bool> {
    let (thread_count, items) = (thread_count.min(items.len()), Mutex::new(items));
    let take_item = || items.lock().next();
    let evaluate = || -> Result<bool> {
        while let Some(item) = take_item() {
            if !condition(item)? {
                return Ok(false);
            }
        }
        Ok(true)
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((1..thread_count).map(|_| scope.spawn(evaluate)));
        let first_result = evaluate();
        let results = threads.into_iter().map(|thread| thread.join().expect("a read panicked"));
        results.chain([first_result]).try_fold(true, |all, result| Ok(result? && all))
    })
}
