//! Counts the requests of all connections.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use axum::http::StatusCode;
use quorumsync_types::{HttpCounters, HttpStatus};

const SLOW_REQUEST_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RequestMeter {
    requests: AtomicU64,
    client_errors: AtomicU64,
    rate_limited_requests: AtomicU64,
    server_errors: AtomicU64,
    slow_requests: AtomicU64,
    request_time_us: AtomicU64,
}

impl RequestMeter {
    /// `duration` runs from the request's header to the reply's.
    pub(super) fn record_request(&self, status: StatusCode, duration: Duration) {
        let is_rate_limited = status == StatusCode::TOO_MANY_REQUESTS;
        let increments = [
            (&self.requests, 1),
            (&self.client_errors, (status.is_client_error() && !is_rate_limited).into()),
            (&self.rate_limited_requests, is_rate_limited.into()),
            (&self.server_errors, status.is_server_error().into()),
            (&self.slow_requests, (duration >= SLOW_REQUEST_DURATION).into()),
            (&self.request_time_us, duration.as_micros() as u64),
        ];
        for (counter, amount) in increments.into_iter().filter(|&(_, amount)| amount > 0) {
            counter.fetch_add(amount, Ordering::Relaxed);
        }
    }

    pub(super) fn get_status(&self) -> HttpStatus {
        let load = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        HttpStatus {
            counters: HttpCounters {
                requests: load(&self.requests),
                client_errors: load(&self.client_errors),
                rate_limited_requests: load(&self.rate_limited_requests),
                server_errors: load(&self.server_errors),
                slow_requests: load(&self.slow_requests),
                request_time_us: load(&self.request_time_us),
            },
        }
    }
}
