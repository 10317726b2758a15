//! Serves the manifests after a snapshot from memory, because the store cannot take them before the
//! snapshot. Without that, every member of a herd would import its own copy or leave its link idle.

use quorumsync_types::{CheckpointNumber, SyncMessage, VerifiedWindow, encoded_len};

use crate::tuning::TUNING;

#[derive(Debug, Default)]
pub(crate) struct LogCache {
    /// In ascending order.
    windows: Vec<VerifiedWindow>,
    window_bytes: usize,
}

impl LogCache {
    pub fn windows(&self) -> &[VerifiedWindow] {
        &self.windows
    }

    /// The windows must leave room for chunks in the store's queue.
    pub fn has_window_capacity(&self) -> bool {
        self.window_bytes < TUNING.min_store_queue_bytes / 2
    }

    pub fn add_window(&mut self, window: &VerifiedWindow) {
        self.window_bytes += encoded_len(window.manifests());
        self.windows.push(window.clone());
    }

    pub fn serve_window(&self, first: CheckpointNumber) -> Option<SyncMessage> {
        let window = self.windows.iter().find(|window| first <= window.last_number())?;
        let skipped_count = first.0.checked_sub(window.first_number().0)?;
        let mut window = window.to_window();
        window.manifests.drain(..skipped_count as usize);
        Some(SyncMessage::Window(Box::new(window)))
    }
}
