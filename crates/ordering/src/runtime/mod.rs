//! A commonware runtime that runs only when its owner polls it, on the time that its owner sets.
//!
//! The library's tokio runtime reads the wall clock and writes its own files, and its deterministic
//! runtime owns the main loop. This one serves a node and a simulation alike.

mod clock;
mod storage;

use std::{
    convert::Infallible,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    task::{self, Poll, Wake, Waker},
    time::Duration,
};

use commonware_runtime::{
    Clock, Error, Handle, Metrics, Name, Spawner, Supervisor,
    signal::{Signal, Stopper},
    telemetry::metrics::{Metric, Registered},
};
use commonware_utils::channel::oneshot;
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::TryRng;
use rand_chacha::ChaCha20Rng;

use self::clock::Timers;
use crate::journal::Journal;

/// The label that the engine gives to the actor which times views. It passes no time to the others.
const VOTER_LABEL: &str = "voter";

type Task = BoxFuture<'static, ()>;

/// Owns the tasks of one engine. Dropping it cancels them all, so tasks need no supervision tree.
pub(crate) struct Runtime {
    context: Context,
    spawned_tasks: mpsc::Receiver<Task>,
    /// Polls tasks in the order in which they were woken, which is deterministic.
    tasks: FuturesUnordered<Task>,
    wake_flag: Arc<WakeFlag>,
}

/// A task's access to its [`Runtime`].
#[derive(Clone)]
pub(crate) struct Context {
    shared: Arc<Shared>,
    /// Whether the task belongs to the voter, whose clock can be advanced alone.
    is_voter: bool,
}

struct Shared {
    spawner: mpsc::Sender<Task>,
    voter_timers: Mutex<Timers>,
    other_timers: Mutex<Timers>,
    rng: Mutex<ChaCha20Rng>,
    stopper: Mutex<Stopper>,
    journal: Arc<Mutex<Journal>>,
}

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Runtime {
    pub fn new(journal: Arc<Mutex<Journal>>, rng: ChaCha20Rng) -> Self {
        let (spawner, spawned_tasks) = mpsc::channel();
        let shared = Shared {
            spawner,
            voter_timers: Mutex::default(),
            other_timers: Mutex::default(),
            rng: rng.into(),
            stopper: Mutex::new(Stopper::new()),
            journal,
        };
        let context = Context { shared: Arc::new(shared), is_voter: false };
        Self { context, spawned_tasks, tasks: FuturesUnordered::new(), wake_flag: Arc::default() }
    }

    pub fn get_context(&self) -> Context {
        self.context.clone()
    }

    /// Polls tasks until each waits for a timer or for input.
    pub fn run_until_idle(&mut self) {
        let waker = Waker::from(self.wake_flag.clone());
        let mut task_context = task::Context::from_waker(&waker);
        loop {
            while let Poll::Ready(Some(())) = self.tasks.poll_next_unpin(&mut task_context) {}
            let task_count = self.tasks.len();
            self.tasks.extend(self.spawned_tasks.try_iter());
            if !self.wake_flag.0.swap(false, Ordering::Relaxed) && self.tasks.len() == task_count {
                return;
            }
        }
    }

    pub fn advance_clock(&mut self, elapsed: Duration) {
        self.advance_voter_clock(elapsed);
        self.context.shared.other_timers.lock().advance_clock(elapsed);
    }

    /// Expires the timeouts of views, and not those of requests.
    pub fn advance_voter_clock(&mut self, elapsed: Duration) {
        self.context.shared.voter_timers.lock().advance_clock(elapsed);
    }

    pub fn get_time_until_next_timer(&self) -> Option<Duration> {
        let Shared { voter_timers, other_timers, .. } = &*self.context.shared;
        [voter_timers, other_timers]
            .iter()
            .filter_map(|timers| timers.lock().get_time_until_next())
            .min()
    }
}

/// Apart from [`VOTER_LABEL`], names label only the engine's metrics, which are not exported.
impl Supervisor for Context {
    fn name(&self) -> Name {
        Name::default()
    }

    fn child(&self, label: &'static str) -> Self {
        Self { shared: self.shared.clone(), is_voter: self.is_voter || label == VOTER_LABEL }
    }

    fn with_attribute(self, _key: &'static str, _value: impl fmt::Display) -> Self {
        self
    }
}

impl Metrics for Context {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        _name: N,
        _help: H,
        metric: M,
    ) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

impl Spawner for Context {
    fn shared(self, _blocking: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Fut, T>(self, create_future: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let future = create_future(self.clone());
        // If the runtime is gone, the dropped `sender` completes the handle with an error.
        let _ =
            self.shared.spawner.send(Box::pin(async move { drop(sender.send(Ok(future.await))) }));
        Handle::from_receiver(receiver)
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        let completion = self.shared.stopper.lock().stop(value);
        let result = match timeout {
            Some(timeout) => self.timeout(timeout, completion).await?,
            None => completion.await,
        };
        result.map_err(|_| Error::Closed)
    }

    fn stopped(&self) -> Signal {
        self.shared.stopper.lock().stopped()
    }
}

impl TryRng for Context {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.shared.rng.lock().try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.shared.rng.lock().try_next_u64()
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        self.shared.rng.lock().try_fill_bytes(destination)
    }
}

impl rand::TryCryptoRng for Context {}
