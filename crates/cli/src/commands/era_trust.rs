//! The option of the commands that verify past checkpoints.

use std::sync::Arc;

use quorumsync_types::EraTable;

#[derive(clap::Args)]
pub struct EraTrust {
    /// Accept a closed era's certificates without reading the headers up to its end. Safe only while
    /// fewer than a quorum of its keys have leaked
    #[arg(long)]
    trust_closed_eras: bool,
}

impl EraTrust {
    pub fn apply_to(&self, eras: Arc<EraTable>) -> Arc<EraTable> {
        if self.trust_closed_eras {
            eras.trust_closed_eras();
        }
        eras
    }
}
