//! The engine's clock, which starts at the Unix epoch and never reads the wall clock.

use std::{
    collections::BTreeMap,
    pin::Pin,
    task::{self, Poll, Waker},
    time::{Duration, SystemTime},
};

use commonware_runtime::Clock;
use parking_lot::MutexGuard;

use super::Context;

#[derive(Default)]
pub(super) struct Timers {
    now: Duration,
    next_id: u64,
    /// Keyed by deadline and timer ID. Every deadline is after `now`.
    wakers: BTreeMap<(Duration, u64), Waker>,
}

impl Timers {
    pub fn advance_clock(&mut self, elapsed: Duration) {
        self.now += elapsed;
        while let Some(entry) = self.wakers.first_entry().filter(|entry| entry.key().0 <= self.now)
        {
            entry.remove().wake();
        }
    }

    pub fn get_time_until_next(&self) -> Option<Duration> {
        self.wakers.first_key_value().map(|((deadline, _), _)| *deadline - self.now)
    }
}

impl Context {
    fn lock_timers(&self) -> MutexGuard<'_, Timers> {
        if self.is_voter { &self.shared.voter_timers } else { &self.shared.other_timers }.lock()
    }
}

struct Sleep {
    context: Context,
    deadline: Duration,
    id: u64,
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, task_context: &mut task::Context<'_>) -> Poll<()> {
        let mut timers = self.context.lock_timers();
        if self.deadline <= timers.now {
            return Poll::Ready(());
        }
        timers.wakers.insert((self.deadline, self.id), task_context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.context.lock_timers().wakers.remove(&(self.deadline, self.id));
    }
}

impl Clock for Context {
    fn current(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.lock_timers().now
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.sleep_until(self.current() + duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        let deadline = deadline.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let mut timers = self.lock_timers();
        timers.next_id += 1;
        Sleep { context: self.clone(), deadline, id: timers.next_id }
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}
