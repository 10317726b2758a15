//! Decides when the errors of a peer's connections amount to a failure that status reports.

use std::time::Duration;

use tokio::time::Instant;

use crate::liveness::{HEARTBEAT_INTERVAL, STALL_TIMEOUT};

/// A network error that a redial resolves within this time is not reported.
const REPORT_DELAY: Duration = Duration::from_secs(1);
/// An error that persists recurs within this time, which exceeds every timeout of a connection.
pub(crate) const RECURRENCE_INTERVAL: Duration = Duration::from_secs(9);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureKind {
    /// The peer's host name has no address.
    Unresolvable,
    /// Connections to the peer's address are refused, time out or end during the handshake.
    Unreachable,
    /// Connections open, but deliver nothing.
    Stalled,
    /// The node at the address has another identity, ledger or protocol version.
    Mismatch,
    /// The peer has revoked this mirror's certificate.
    Revoked,
    /// The peer is connected to another process with this mirror's identity, or is an authority that
    /// runs two processes.
    DuplicateIdentity,
}

impl FailureKind {
    fn get_report_delay(self) -> Duration {
        match self {
            Self::Unresolvable | Self::Unreachable | Self::Stalled => REPORT_DELAY,
            Self::Mismatch | Self::Revoked => Duration::ZERO,
            // After a power loss, the other process is this one's predecessor until it times out.
            Self::DuplicateIdentity => STALL_TIMEOUT + HEARTBEAT_INTERVAL,
        }
    }
}

/// Why this node has no working connection to a peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerFailure {
    pub kind: FailureKind,
    pub detail: String,
}

/// The errors since the last successful handshake.
struct ErrorSeries {
    latest: PeerFailure,
    first_at: Instant,
    latest_at: Instant,
}

/// Stalls that follow each other within [`RECURRENCE_INTERVAL`], whatever handshakes succeed.
struct StallSeries {
    first_at: Instant,
    latest_at: Instant,
    /// Whether a connection that opened after the first stall has stalled too.
    is_repeated: bool,
}

#[derive(Default)]
pub(crate) struct FailureTracker {
    errors: Option<ErrorSeries>,
    stalls: Option<StallSeries>,
}

impl FailureTracker {
    pub fn record_handshake(&mut self) {
        self.errors = None;
    }

    pub fn record_error(&mut self, now: Instant, failure: PeerFailure) {
        let first_at = self.errors.as_ref().map_or(now, |errors| errors.first_at);
        self.errors = Some(ErrorSeries { latest: failure, first_at, latest_at: now });
    }

    /// Records the stall of a connection whose handshake ended at `connected_at`.
    pub fn record_stall(&mut self, now: Instant, connected_at: Instant) {
        self.stalls.take_if(|stalls| now - stalls.latest_at >= RECURRENCE_INTERVAL);
        let stalls = self.stalls.get_or_insert(StallSeries {
            first_at: now,
            latest_at: now,
            is_repeated: false,
        });
        stalls.latest_at = now;
        stalls.is_repeated |= connected_at >= stalls.first_at;
    }

    pub fn get_latest_error(&self) -> Option<&PeerFailure> {
        self.errors.as_ref().map(|errors| &errors.latest)
    }

    /// The control lane is always in use. Another lane is dialed on demand, so no handshake may ever
    /// clear its errors, and they count only while they recur.
    pub fn get_failure(&self, now: Instant, is_control_connected: bool) -> Option<PeerFailure> {
        let is_recent = |time| now - time < RECURRENCE_INTERVAL;
        let errors = self.errors.as_ref().filter(|errors| {
            let failed_until = if is_control_connected { errors.latest_at } else { now };
            is_recent(failed_until)
                && failed_until - errors.first_at >= errors.latest.kind.get_report_delay()
        });
        errors.map(|errors| errors.latest.clone()).or_else(|| {
            let stalls = self.stalls.as_ref()?;
            (stalls.is_repeated && is_recent(stalls.latest_at)).then(|| PeerFailure {
                kind: FailureKind::Stalled,
                detail: format!(
                    "successive connections were reset or delivered nothing for {STALL_TIMEOUT:?}"
                ),
            })
        })
    }
}
