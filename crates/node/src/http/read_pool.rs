//! Runs clients' blocking reads in turn.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use parking_lot::Mutex;
use quorumsync_authority::ClientId;
use quorumsync_types::{FairQueue, FairQueueLimits};
use tokio::{runtime::Handle, sync::oneshot};

type Job = Box<dyn FnOnce() + Send>;

/// A worker takes its next read itself. If the HTTP runtime handed it over, each read would wait
/// behind all the requests that an overloaded node refuses. The caller bounds the queued reads.
#[derive(Clone)]
pub(super) struct ReadPool {
    state: Arc<Mutex<PoolState>>,
    /// Provides the workers' threads, whichever HTTP thread starts a read.
    runtime: Handle,
}

struct PoolState {
    jobs: FairQueue<ClientId, Job>,
    free_worker_count: usize,
}

impl ReadPool {
    pub fn new(worker_count: usize) -> Self {
        let jobs = FairQueue::new(FairQueueLimits { max_items: usize::MAX, max_cost: u64::MAX });
        let state = Arc::new(Mutex::new(PoolState { jobs, free_worker_count: worker_count }));
        Self { state, runtime: Handle::current() }
    }

    /// The receiver fails if `read` panics. Dropping it cancels a read that has not started.
    pub fn start_read<T: Send + 'static>(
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
                while let Some(job) = pool.take_job() {
                    drop(catch_unwind(AssertUnwindSafe(job)));
                }
            });
        }
        receiver
    }

    /// Frees the calling worker if there is no job.
    fn take_job(&self) -> Option<Job> {
        let mut state = self.state.lock();
        let job = state.jobs.pop().map(|(_, job)| job);
        state.free_worker_count += usize::from(job.is_none());
        job
    }
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, sync::mpsc, time::Duration};

    use super::*;

    #[tokio::test]
    async fn clients_take_turns_after_a_panic_while_the_runtime_is_blocked() {
        let pool = ReadPool::new(1);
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
