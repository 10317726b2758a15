//! The one estimator of delivery rate and round trip, from which pipeline depths derive.
//!
//! A sample is the time from a request to its reply, divided by the bytes that the path delivered
//! meanwhile. A pipeline of two round trips and a queue time at that rate grows until the path's
//! bottleneck is full, and then keeps a bounded queue there, whatever its rate and distance.

use std::time::Duration;

use crate::tuning::TUNING;

#[derive(Debug, Default)]
pub(crate) struct Estimator {
    /// A moving average over about one pipeline of samples.
    seconds_per_byte: Option<f64>,
    /// A moving average of the delivered transfers' round trips, in seconds.
    round_trip_s: f64,
    delivered_bytes: u64,
    in_flight_bytes: u64,
}

/// One request or reply on its way.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transfer {
    pub byte_count: u64,
    /// The estimator's counts at the start, this transfer included.
    delivered_bytes: u64,
    in_flight_bytes: u64,
}

/// What a completed transfer showed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub latency: Duration,
    /// The part of `latency` that is due to distance.
    pub round_trip: Duration,
    /// Whether the pipeline was too empty for the sample to show that the path is any slower.
    pub is_demand_limited: bool,
}

impl Estimator {
    pub fn get_in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes
    }

    /// Returns how long the path takes for `byte_count` bytes, if it has been measured.
    pub fn estimate_duration(&self, byte_count: u64) -> Option<Duration> {
        Some(Duration::from_secs_f64(self.seconds_per_byte? * byte_count as f64))
    }

    /// Returns the bytes that the path delivers in two round trips and `queue_time`; zero at first.
    pub fn compute_depth(&self, queue_time: Duration) -> u64 {
        let seconds = 2.0 * self.round_trip_s + queue_time.as_secs_f64();
        self.seconds_per_byte.map_or(0, |seconds_per_byte| (seconds / seconds_per_byte) as u64)
    }

    pub fn start_transfer(&mut self, byte_count: u64) -> Transfer {
        self.in_flight_bytes += byte_count;
        let Self { delivered_bytes, in_flight_bytes, .. } = *self;
        Transfer { byte_count, delivered_bytes, in_flight_bytes }
    }

    /// Frees the space of `transfer` in the pipeline. Call it once for each transfer.
    pub fn release_transfer(&mut self, transfer: Transfer) {
        self.in_flight_bytes -= transfer.byte_count;
    }

    /// Counts `transfer` as delivered, and learns from its `sample`.
    pub fn record_delivery(&mut self, transfer: Transfer, sample: Option<Sample>) {
        self.delivered_bytes += transfer.byte_count;
        let Some(Sample { latency, round_trip, is_demand_limited }) = sample else { return };
        // Replies arrive in bursts, which a shorter interval would mistake for the rate.
        let measured = latency.max(TUNING.live_delay_target / 2).as_secs_f64()
            / (self.delivered_bytes - transfer.delivered_bytes) as f64;
        let gain = self.seconds_per_byte.map_or(1.0, |_| {
            (transfer.byte_count as f64 / transfer.in_flight_bytes as f64).min(0.5)
        });
        let average = self.seconds_per_byte.get_or_insert(measured);
        // Averaging rates on the way up, and their inverses on the way down, follows both quickly.
        if measured < *average {
            *average = (average.recip() + gain * (measured.recip() - average.recip())).recip();
        } else if !is_demand_limited {
            *average += gain * (measured - *average);
        }
        self.round_trip_s += gain * (round_trip.as_secs_f64() - self.round_trip_s);
    }

    /// Notes that a lone transfer of `byte_count` bytes would take `latency` at least.
    pub fn record_lower_bound(&mut self, byte_count: u64, latency: Duration) {
        let bound = latency.as_secs_f64().max(f64::EPSILON) / byte_count as f64;
        self.seconds_per_byte = Some(self.seconds_per_byte.map_or(bound, |known| known.max(bound)));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const SIZE: u64 = 1 << 18;
    const QUEUE_TIME: Duration = Duration::from_millis(400);

    #[test]
    fn pipeline_fills_any_path_and_keeps_its_queue_bounded() {
        for (bytes_per_second, round_trip_ms) in [(1e6, 1), (125e6, 1), (125e6, 1000), (3e6, 760)] {
            let round_trip = Duration::from_millis(round_trip_ms);
            let (mut estimator, mut pipeline) = (Estimator::default(), VecDeque::new());
            let [mut now, mut busy_until, mut latency] = [Duration::ZERO; 3];
            while now < Duration::from_secs(60) {
                while estimator.get_in_flight_bytes() <= estimator.compute_depth(QUEUE_TIME) {
                    busy_until = (now + round_trip).max(busy_until)
                        + Duration::from_secs_f64(SIZE as f64 / bytes_per_second);
                    pipeline.push_back((estimator.start_transfer(SIZE), now, busy_until));
                }
                let (transfer, sent_at, arrival) = pipeline.pop_front().unwrap();
                (now, latency) = (arrival, arrival - sent_at);
                estimator.release_transfer(transfer);
                let sample = Sample { latency, round_trip, is_demand_limited: false };
                estimator.record_delivery(transfer, Some(sample));
            }
            let utilization = estimator.delivered_bytes as f64 / (60.0 * bytes_per_second);
            let case = format!("{bytes_per_second} B/s, {round_trip:?}");
            assert!(utilization > 0.75, "{case}: utilization {utilization}");
            assert!(latency < 2 * (round_trip + QUEUE_TIME), "{case}: latency {latency:?}");
        }
    }
}
