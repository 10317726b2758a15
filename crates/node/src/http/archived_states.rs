//! Moves one [`ArchivedState`] to the pruned checkpoints that clients ask for, one request at a time.

use std::{sync::Arc, time::Duration};

use quorumsync_client::api::ErrorCode;
use quorumsync_types::CheckpointNumber;
use tokio::{
    sync::{Mutex, OwnedMutexGuard},
    time::Instant,
};

use super::{
    caller::Caller,
    error::{HttpError, HttpResult},
};
use crate::archive::ArchivedState;

/// A move can outlast its request. It is kept this long for a retry, or two clients that time out
/// would undo each other's progress for ever.
const RESERVATION_TIME: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// Cloning is cheap.
#[derive(Clone, Default)]
pub(super) struct SharedArchivedState(Arc<Mutex<Slot>>);

#[derive(Default)]
struct Slot {
    state: Option<ArchivedState>,
    /// The target of a move whose request has not received the state.
    reserved_for: Option<CheckpointNumber>,
    /// `None` while no task waits to free `state`.
    used_at: Option<Instant>,
}

/// The state at the requested checkpoint. Other requests wait until it is dropped.
pub(super) struct ArchivedStateGuard(OwnedMutexGuard<Slot>);

impl ArchivedStateGuard {
    pub fn get_state(&self) -> &ArchivedState {
        self.0.state.as_ref().expect("a move has ended")
    }
}

impl Caller {
    /// Tells whether only the archive has checkpoint `number`.
    pub fn is_archived(&self, number: CheckpointNumber) -> bool {
        let base = self.context.store.get_pruned_through();
        self.context.archive_source.is_some() && base != CheckpointNumber::GENESIS && number <= base
    }

    /// Each step is a read of its own, so the timeout of reads does not limit the move.
    pub async fn lock_archived_state(
        &self,
        target: CheckpointNumber,
    ) -> HttpResult<ArchivedStateGuard> {
        let _permit = self.acquire_permit(&self.limits.queued_reads, 1, "disk reads")?;
        let mut slot = self.archived_state.0.clone().lock_owned().await;
        if let Some(other) = slot.reserved_for.filter(|&other| other != target)
            && slot.used_at.is_some_and(|time| time.elapsed() < RESERVATION_TIME)
        {
            let message = format!("this node is restoring checkpoint {other} from its archive");
            return Err(HttpError::new(ErrorCode::Unavailable, message));
        }
        if slot.used_at.replace(Instant::now()).is_none() {
            tokio::spawn(self.archived_state.clone().free_when_idle());
        }
        let mut has_start = false;
        while slot.state.as_ref().is_none_or(|state| state.get_number() != target) {
            slot = (self.read_archive(move |history| {
                let result = match &mut slot.state {
                    Some(state) if has_start => state.move_toward(history, target),
                    state => ArchivedState::select_start(state, history, target),
                };
                slot.reserved_for = result.is_ok().then_some(target);
                slot.used_at = Some(Instant::now());
                result.map(|()| slot)
            }))
            .await?;
            has_start = true;
        }
        slot.reserved_for = None;
        Ok(ArchivedStateGuard(slot))
    }
}

impl SharedArchivedState {
    async fn free_when_idle(self) {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT / 4).await;
            let mut slot = self.0.lock().await;
            if slot.used_at.is_none_or(|time| time.elapsed() >= IDLE_TIMEOUT) {
                return *slot = Slot::default();
            }
        }
    }
}
