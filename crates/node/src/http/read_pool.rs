//! Runs clients' blocking reads in turn.

use std::{
    collections::HashMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use quorumsync_authority::ClientId;
use quorumsync_types::{FairQueue, FairQueueLimits};
use tokio::{runtime::Handle, sync::oneshot};

use super::Throttle;

const THROTTLED_WORKER_COUNT: usize = 2;

type Job = Box<dyn FnOnce() + Send>;

/// A worker takes its next read itself. If the HTTP runtime handed it over, each read would wait
/// behind all the requests that an overloaded node refuses. The caller bounds the queued reads.
#[derive(Clone)]
pub(super) struct ReadPool {
    state: Arc<Mutex<PoolState>>,
    /// Provides the workers' threads, whichever HTTP thread starts a read.
    runtime: Handle,
    worker_count: usize,
    throttle: Throttle,
}

struct PoolState {
    jobs: FairQueue<ClientId, Job>,
    free_worker_count: usize,
    /// Holds no zero.
    running_counts: HashMap<ClientId, usize>,
}

impl ReadPool {
    /// Of several workers, one client may occupy all but one.
    pub fn new(worker_count: usize, throttle: Throttle) -> Self {
        let jobs = FairQueue::new(FairQueueLimits { max_items: usize::MAX, max_cost: u64::MAX });
        let state = Arc::new(Mutex::new(PoolState {
            jobs,
            free_worker_count: worker_count,
            running_counts: HashMap::new(),
        }));
        Self { state, runtime: Handle::current(), worker_count, throttle }
    }

    /// Returns `None` after `timeout`, which includes the wait for a worker.
    pub async fn run_read<T: Send + 'static>(
        &self,
        client: ClientId,
        timeout: Duration,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Result<Option<T>, oneshot::error::RecvError> {
        tokio::time::timeout(timeout, self.start_read(client, read)).await.ok().transpose()
    }

    /// The receiver fails if `read` panics. Dropping it cancels a read that has not started.
    fn start_read<T: Send + 'static>(
        &self,
        client: ClientId,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        let job = move || {
            if !sender.is_closed() {
                drop(sender.send(read()));
            }
        };
        let mut state = self.state.lock();
        if state.jobs.push(client, 1, Box::new(job)).is_ok() && state.free_worker_count > 0 {
            state.free_worker_count -= 1;
            drop(state);
            let pool = self.clone();
            self.runtime.spawn_blocking(move || {
                let mut finished_client = None;
                while let Some((client, job)) = pool.take_job(finished_client) {
                    drop(catch_unwind(AssertUnwindSafe(job)));
                    finished_client = Some(client);
                }
            });
        }
        receiver
    }

    /// Frees the calling worker if there is no job.
    fn take_job(&self, finished_client: Option<ClientId>) -> Option<(ClientId, Job)> {
        let mut state = self.state.lock();
        let PoolState { jobs, running_counts, .. } = &mut *state;
        if let Some(client) = finished_client
            && let Some(count @ 2..) = running_counts.remove(&client)
        {
            running_counts.insert(client, count - 1);
        }
        let max_total =
            if self.throttle.is_active() { THROTTLED_WORKER_COUNT } else { self.worker_count };
        let max_per_client = max_total.max(2) - 1;
        let job = (running_counts.values().sum::<usize>() < max_total)
            .then(|| jobs.pop_if(|client, _| running_counts.get(client) < Some(&max_per_client)))
            .flatten();
        if let Some((client, _)) = &job {
            *running_counts.entry(*client).or_default() += 1;
        }
        state.free_worker_count += usize::from(job.is_none());
        job
    }
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, sync::mpsc};

    use super::*;

    #[tokio::test]
    async fn read_behind_a_hung_one_times_out() {
        let (pool, client, timeout) = (
            ReadPool::new(1, Throttle::default()),
            ClientId::Token([0; 32]),
            Duration::from_millis(10),
        );
        let (_sender, receiver) = mpsc::channel::<()>();
        let _hung_read = pool.start_read(client, move || receiver.recv());
        assert_eq!(pool.run_read(client, timeout, || ()).await, Ok(None));
    }

    #[tokio::test]
    async fn one_client_cannot_occupy_every_worker() {
        let pool = ReadPool::new(2, Throttle::default());
        let (_senders, _blocked_reads): (Vec<_>, Vec<_>) = (0..2)
            .map(|_| {
                let (sender, receiver) = mpsc::channel::<()>();
                (sender, pool.start_read(ClientId::Token([0; 32]), move || receiver.recv()))
            })
            .unzip();
        for _ in 0..3 {
            let read = pool.start_read(ClientId::Token([1; 32]), || ());
            tokio::time::timeout(Duration::from_secs(30), read).await.unwrap().unwrap();
        }
    }

    #[tokio::test]
    async fn throttled_pool_runs_one_read_of_each_of_two_clients_and_loses_none() {
        let throttle = Throttle::default();
        throttle.set_active(true);
        let pool = ReadPool::new(8, throttle);
        let (started_sender, started) = mpsc::channel();
        let start_blocked_read = |index| {
            let ((sender, receiver), started_sender) =
                (mpsc::channel::<()>(), started_sender.clone());
            let read = move || (started_sender.send(index), receiver.recv());
            (sender, pool.start_read(ClientId::Token([index; 32]), read))
        };
        let mut blocked_reads = Vec::new();
        for (index, expected) in [(0, Some(0)), (0, None), (1, Some(1)), (2, None)] {
            blocked_reads.push(start_blocked_read(index));
            let timeout = Duration::from_millis(if expected.is_some() { 30_000 } else { 100 });
            assert_eq!(started.recv_timeout(timeout).ok(), expected);
        }
        let reads = Vec::from_iter(blocked_reads.into_iter().map(|(_, read)| read));
        futures::future::try_join_all(reads).await.unwrap();
    }

    #[tokio::test]
    async fn clients_take_turns_after_a_panic_while_the_runtime_is_blocked() {
        let pool = ReadPool::new(1, Throttle::default());
        let create_client = |index| ClientId::Address(Ipv4Addr::new(192, 0, 2, index).into());
        let (start_sender, start) = mpsc::channel::<()>();
        let failed_read = pool.start_read(create_client(0), move || start.recv().unwrap());
        let (sender, executed) = mpsc::channel();
        let reads = [1, 1, 1, 1, 2].map(|index| {
            let sender = sender.clone();
            pool.start_read(create_client(index), move || sender.send(index))
        });
        drop(start_sender);
        let order =
            reads.each_ref().map(|_| executed.recv_timeout(Duration::from_secs(60)).unwrap());
        assert!(order[..2].contains(&2), "{order:?}");
        assert!(failed_read.await.is_err());
    }
}
