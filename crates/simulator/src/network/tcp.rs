//! TCP's slow start, and Reno's response to packet loss.

use std::{collections::VecDeque, time::Duration};

/// The payload of a full packet, at an MTU of 1,500 bytes.
pub(super) const PACKET_PAYLOAD_BYTES: usize = 1448;
/// Added to the round trip when no later packets reveal a loss.
const MIN_RETRANSMIT_TIMEOUT: Duration = Duration::from_millis(200);
/// The packets after a lost one that cause a fast retransmission.
const DUPLICATE_ACK_COUNT: usize = 3;

/// The properties of every connection.
#[derive(Clone, Copy, Debug)]
pub struct TcpPlan {
    pub initial_window_bytes: usize,
    /// What the socket buffers allow in flight.
    pub max_window_bytes: usize,
    /// What a link carries for each packet besides its payload.
    pub header_bytes: usize,
}

impl TcpPlan {
    /// With the default `tcp_wmem`, over Ethernet.
    pub const LINUX: Self = Self {
        initial_window_bytes: 10 * PACKET_PAYLOAD_BYTES,
        max_window_bytes: 3 << 20,
        header_bytes: 66,
    };
    /// Carries payload at the rate of its links from the first byte on.
    pub const UNLIMITED: Self =
        Self { initial_window_bytes: 1 << 30, max_window_bytes: 1 << 30, header_bytes: 0 };

    /// Estimates the bytes per second of one long transfer that no link limits (Mathis et al.).
    pub fn estimate_rate(&self, round_trip: Duration, loss_probability: f64) -> f64 {
        let window = PACKET_PAYLOAD_BYTES as f64 * (1.5 / loss_probability).sqrt();
        window.min(self.max_window_bytes as f64) / round_trip.as_secs_f64()
    }

    /// Returns what a link carries for `byte_count` bytes of payload.
    pub fn add_headers(&self, byte_count: usize) -> usize {
        byte_count + byte_count.div_ceil(PACKET_PAYLOAD_BYTES) * self.header_bytes
    }
}

/// Consecutive packets that the model sends as one unit.
pub(super) struct Segment {
    pub byte_count: usize,
    /// When its last packet leaves the sender.
    pub sent_at: Duration,
    pub round_trip: Duration,
    pub has_lost_packet: bool,
}

impl Segment {
    /// Returns how much a retransmission delays the segment. `queued_bytes` follow it.
    pub fn compute_retransmit_delay(&self, queued_bytes: usize) -> Duration {
        let is_at_tail =
            self.byte_count / 2 + queued_bytes < DUPLICATE_ACK_COUNT * PACKET_PAYLOAD_BYTES;
        (self.round_trip + MIN_RETRANSMIT_TIMEOUT * u32::from(is_at_tail))
            * u32::from(self.has_lost_packet)
    }
}

/// Acknowledgements are no events: each is applied when the sender next looks at its window.
pub(super) struct CongestionWindow {
    size: usize,
    max_size: usize,
    slow_start_threshold: usize,
    in_flight: VecDeque<Segment>,
    in_flight_bytes: usize,
    /// Losses of segments that were sent before this time do not reduce the window again.
    reduced_at: Duration,
}

impl CongestionWindow {
    pub fn new(plan: TcpPlan) -> Self {
        Self {
            size: plan.initial_window_bytes,
            max_size: plan.max_window_bytes,
            slow_start_threshold: usize::MAX,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            reduced_at: Duration::ZERO,
        }
    }

    /// Returns the bytes that may be sent at `now`, or else the time of the next acknowledgement.
    pub fn get_free_bytes(&mut self, now: Duration) -> Result<usize, Duration> {
        while let Some(segment) =
            self.in_flight.pop_front_if(|segment| segment.sent_at + segment.round_trip <= now)
        {
            self.apply_acknowledgement(&segment);
        }
        match self.in_flight.front() {
            Some(oldest) if self.in_flight_bytes + PACKET_PAYLOAD_BYTES > self.size => {
                Err(oldest.sent_at + oldest.round_trip)
            }
            _ => {
                Ok((self.size - self.in_flight_bytes) / PACKET_PAYLOAD_BYTES * PACKET_PAYLOAD_BYTES)
            }
        }
    }

    pub fn add_segment(&mut self, segment: Segment) {
        self.in_flight_bytes += segment.byte_count;
        self.in_flight.push_back(segment);
    }

    fn apply_acknowledgement(&mut self, segment: &Segment) {
        self.in_flight_bytes -= segment.byte_count;
        if segment.has_lost_packet && segment.sent_at >= self.reduced_at {
            self.size = (self.size / 2).max(2 * PACKET_PAYLOAD_BYTES);
            self.slow_start_threshold = self.size;
            self.reduced_at = segment.sent_at + segment.round_trip;
        } else if self.size < self.slow_start_threshold {
            self.size += segment.byte_count;
        } else {
            self.size += segment.byte_count * PACKET_PAYLOAD_BYTES / self.size;
        }
        self.size = self.size.min(self.max_size);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn long_transfer_has_the_estimated_rate() {
        let (round_trip, duration) = (Duration::from_millis(100), Duration::from_secs(2000));
        for loss_probability in [0.0, 0.001, 0.01_f64] {
            let mut rng = ChaCha8Rng::seed_from_u64(1);
            let mut window = CongestionWindow::new(TcpPlan::LINUX);
            let (mut sent_at, mut sent_bytes) = (Duration::ZERO, 0);
            while sent_at < duration {
                match window.get_free_bytes(sent_at) {
                    Ok(byte_count) => {
                        let packet_count = (byte_count / PACKET_PAYLOAD_BYTES) as i32;
                        let has_lost_packet =
                            !rng.random_bool((1.0 - loss_probability).powi(packet_count));
                        window.add_segment(Segment {
                            byte_count,
                            sent_at,
                            round_trip,
                            has_lost_packet,
                        });
                        sent_bytes += byte_count;
                    }
                    Err(time) => sent_at = time,
                }
            }
            let expected = TcpPlan::LINUX.estimate_rate(round_trip, loss_probability);
            let ratio = sent_bytes as f64 / duration.as_secs_f64() / expected;
            assert!((0.8..1.2).contains(&ratio), "loss {loss_probability}: ratio {ratio}");
        }
    }
}
