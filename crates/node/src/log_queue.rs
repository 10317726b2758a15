//! Writes standard error on a thread of its own, so that a blocked pipe or terminal stops no task.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    collections::VecDeque,
    io::{self, Write},
    sync::Once,
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// While this much is queued, further lines are dropped and counted.
const MAX_QUEUED_BYTES: usize = 256 << 10;
/// How long an exit waits for the queued lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// Standard error counts as blocked once a write takes this long, and for this long after a drop.
const BLOCKED_DURATION: Duration = Duration::from_secs(5);

static STATE: Mutex<QueueState> = Mutex::new(QueueState {
    lines: VecDeque::new(),
    byte_count: 0,
    write_started_at: None,
    dropped_line_count: 0,
    dropped_at: None,
});
static STATE_CHANGED: Condvar = Condvar::new();

struct QueueState {
    lines: VecDeque<Vec<u8>>,
    /// Includes the line that is being written.
    byte_count: usize,
    write_started_at: Option<Instant>,
    dropped_line_count: u64,
    dropped_at: Option<Instant>,
}

impl QueueState {
    fn record_dropped_line(&mut self) {
        self.dropped_line_count += 1;
        self.dropped_at = Some(Instant::now());
    }
}

/// Queues each write as one line for standard error. It never blocks.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        static WRITER_STARTED: Once = Once::new();
        // Without the thread the queue fills, which status reports. A panic would re-enter this method.
        WRITER_STARTED
            .call_once(|| drop(thread::Builder::new().name("log".into()).spawn(write_lines)));
        let mut state = STATE.lock();
        if state.byte_count >= MAX_QUEUED_BYTES {
            state.record_dropped_line();
        } else {
            state.byte_count += line.len();
            state.lines.push_back(line.to_vec());
            STATE_CHANGED.notify_all();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_lines() {
    let (mut state, mut reported_drop_count) = (STATE.lock(), 0);
    loop {
        let Some(mut line) = state.lines.pop_front() else {
            STATE_CHANGED.notify_all();
            STATE_CHANGED.wait(&mut state);
            continue;
        };
        let (byte_count, drop_count) = (line.len(), state.dropped_line_count);
        if state.lines.is_empty() && drop_count > reported_drop_count {
            let _ = writeln!(
                line,
                "standard error was blocked; log lines dropped since the start: {drop_count}"
            );
            reported_drop_count = drop_count;
        }
        state.write_started_at = Some(Instant::now());
        if MutexGuard::unlocked(&mut state, || io::stderr().write_all(&line)).is_err() {
            state.record_dropped_line();
        }
        state.write_started_at = None;
        state.byte_count -= byte_count;
    }
}

/// Waits until the queued lines are written, but at most [`FLUSH_TIMEOUT`]. Call it before an exit.
pub fn flush_lines() {
    STATE_CHANGED.wait_while_for(&mut STATE.lock(), |state| state.byte_count > 0, FLUSH_TIMEOUT);
}

/// Queues panic messages too. The default hook would block, and so keep a failed node from exiting.
pub fn install_panic_hook() {
    std::panic::set_hook(Box::new(|panic| {
        let mut message =
            format!("thread '{}' {panic}\n", thread::current().name().unwrap_or("<unnamed>"));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            message += &backtrace.to_string();
        }
        let _ = LogWriter.write_all(message.as_bytes());
        flush_lines();
    }));
}

/// Counts the lines that found the queue full, or whose write failed.
pub(crate) fn count_dropped_lines() -> u64 {
    STATE.lock().dropped_line_count
}

pub(crate) fn is_blocked() -> bool {
    let state = STATE.lock();
    state.write_started_at.is_some_and(|time| time.elapsed() >= BLOCKED_DURATION)
        || state.dropped_at.is_some_and(|time| time.elapsed() < BLOCKED_DURATION)
}
