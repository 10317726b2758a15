//! Keeps clients from taking the CPU time that a mirror needs to stay current.
//!
//! The kernel divides CPU time between threads. A process that sees many cores and gets few, as
//! under a container's CPU weight, would so give nearly all of it to its many HTTP threads. While
//! the mirror lags, those take turns instead. See journal/read-isolation.md.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{sync::SyncHandle, task::create_status_timer};

/// One unstored checkpoint is normal, since a certificate precedes its fsync.
const MIN_LAG_CHECKPOINTS: u64 = 2;
/// For how long a lag starts the throttle. The period quadruples if a lag returns within
/// `RELAPSE_PERIOD` of its end, so that a lag with another cause costs little, and an overload recurs rarely.
const MIN_HOLD_PERIOD: Duration = Duration::from_secs(1);
const MAX_HOLD_PERIOD: Duration = Duration::from_secs(64);
const RELAPSE_PERIOD: Duration = Duration::from_secs(5);

/// Shared by the HTTP server's event loops and read workers. Cloning is cheap.
#[derive(Clone, Default)]
pub(crate) struct Throttle(Arc<Shared>);

#[derive(Default)]
struct Shared {
    is_active: AtomicBool,
    /// While the throttle is active, held by the one event loop that runs.
    turn: Mutex<()>,
}

impl Throttle {
    pub(super) fn is_active(&self) -> bool {
        self.0.is_active.load(Ordering::Relaxed)
    }

    pub(super) fn set_active(&self, is_active: bool) {
        if self.0.is_active.swap(is_active, Ordering::Relaxed) != is_active {
            tracing::debug!(is_active, "the throttle of HTTP threads changed");
        }
    }

    /// While the throttle is active, blocks the thread whenever another polls such a `task`.
    pub(super) async fn run_in_turns<T>(&self, task: impl Future<Output = T>) -> T {
        let mut task = pin!(task);
        poll_fn(|context| {
            let _turn = self.is_active().then(|| self.0.turn.lock());
            task.as_mut().poll(context)
        })
        .await
    }

    pub async fn follow_lag(self, sync: SyncHandle) {
        let (mut timer, mut hold) = (create_status_timer(), HoldTimer::default());
        loop {
            timer.tick().await;
            let status = sync.get_status();
            // A mirror without a watermark answers no read.
            let is_lagging = (status.watermark)
                .is_some_and(|watermark| status.target.0 - watermark.0 >= MIN_LAG_CHECKPOINTS);
            self.set_active(hold.update(Instant::now(), is_lagging));
        }
    }
}

#[derive(Default)]
struct HoldTimer {
    period: Duration,
    ends_at: Option<Instant>,
}

impl HoldTimer {
    /// Returns whether the throttle is active at `now`.
    fn update(&mut self, now: Instant, is_lagging: bool) -> bool {
        if is_lagging {
            let end = match self.ends_at {
                // Throttled reads did not cause this lag, so it does not renew a long period.
                Some(end) if now < end => end.max(now + MIN_HOLD_PERIOD),
                end => {
                    let is_relapse = end.is_some_and(|end| now < end + RELAPSE_PERIOD);
                    self.period = match is_relapse {
                        true => (4 * self.period).min(MAX_HOLD_PERIOD),
                        false => MIN_HOLD_PERIOD,
                    };
                    now + self.period
                }
            };
            self.ends_at = Some(end);
        }
        self.ends_at.is_some_and(|end| now < end)
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, thread};

    use futures::executor::block_on;

    use super::*;

    #[test]
    fn hold_period_grows_only_while_the_lag_keeps_returning() {
        let (mut hold, mut now) = (HoldTimer::default(), Instant::now());
        let mut measure_hold_s = |pause_s| {
            now += Duration::from_secs(pause_s);
            assert!(!hold.update(now, false) && hold.update(now, true) && hold.update(now, true));
            let started_at = now;
            while hold.update(now, false) {
                now += Duration::from_secs(1);
            }
            (now - started_at).as_secs()
        };
        assert_eq!([0, 1, 1, 4, 1, 5].map(&mut measure_hold_s), [1, 4, 16, 64, 64, 1]);
    }

    #[test]
    fn rare_lags_do_not_prolong_the_hold_period_of_an_earlier_overload() {
        let (mut hold, started_at) = (HoldTimer::default(), Instant::now());
        let mut update_hold = |time_s: u64| {
            let is_lagging = [0, 2, 7, 24].contains(&time_s) || time_s.is_multiple_of(50);
            hold.update(started_at + Duration::from_secs(time_s), is_lagging)
        };
        assert!((0..88).map(&mut update_hold).skip(24).all(|is_active| is_active));
        let active_times_s = Vec::from_iter((88..300).filter(|&time_s| update_hold(time_s)));
        assert_eq!(active_times_s, [100, 150, 200, 250]);
    }

    #[test]
    fn threads_take_turns_only_while_the_throttle_is_active() {
        let throttle = Throttle::default();
        let run_threads = |task: &(dyn Fn() + Sync)| {
            thread::scope(|scope| {
                for _ in 0..4 {
                    scope.spawn(|| block_on(throttle.run_in_turns(async { task() })));
                }
            });
        };
        let barrier = Barrier::new(4);
        run_threads(&|| _ = barrier.wait());

        throttle.set_active(true);
        let is_running = AtomicBool::new(false);
        run_threads(&|| {
            assert!(!is_running.swap(true, Ordering::SeqCst));
            thread::sleep(Duration::from_millis(20));
            is_running.store(false, Ordering::SeqCst);
        });
    }
}
