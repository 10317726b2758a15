//! A published value that readers discard once the sync machine has been paused.
//!
//! When a process resumes from a memory image, an HTTP thread can run before the sync task has
//! withdrawn the image's watermark. So each reader checks the clocks itself.

use quorumsync_sync::is_pause;
use quorumsync_types::Now;
use tokio::sync::watch;

use crate::clock::read_clock;

/// Holds the value and the machine's input time at which it was valid.
#[derive(Default)]
pub(super) struct ExpiringWatch<T>(watch::Sender<Option<(T, Now)>>);

impl<T: Copy + PartialEq> ExpiringWatch<T> {
    /// Wakes the waiting readers only if they would now see another value.
    pub fn publish_value(&self, value: Option<T>, input_time: Now) {
        self.0.send_if_modified(|entry| {
            let previous = std::mem::replace(entry, value.map(|value| (value, input_time)));
            get_unexpired(previous) != value
        });
    }

    pub fn get_value(&self) -> Option<T> {
        get_unexpired(*self.0.borrow())
    }

    pub async fn wait_for_value(&self, condition: impl Fn(T) -> bool) {
        self.0
            .subscribe()
            .wait_for(|&entry| get_unexpired(entry).is_some_and(&condition))
            .await
            .expect("the borrowed sender keeps the channel open");
    }
}

fn get_unexpired<T>(entry: Option<(T, Now)>) -> Option<T> {
    let (value, input_time) = entry?;
    (!is_pause(input_time, read_clock())).then_some(value)
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, time::Duration};

    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn value_from_before_a_pause_is_hidden_until_it_is_published_again() {
        let now = read_clock();
        let earlier_readings = [
            Now { monotonic: now.monotonic - Duration::from_secs(2), ..now },
            Now { unix_ms: now.unix_ms - 2_000, ..now },
        ];
        for input_time in earlier_readings {
            let watch = ExpiringWatch::default();
            watch.publish_value(Some(7), input_time);
            let mut reader = pin!(watch.wait_for_value(|value| value == 7));
            assert!(watch.get_value().is_none() && poll!(&mut reader).is_pending());
            watch.publish_value(Some(7), read_clock());
            assert!(watch.get_value() == Some(7) && poll!(&mut reader).is_ready());
        }
    }
}
