//! The checkpoints below which a client's later answers must not fall.

use std::collections::HashMap;

use quorumsync_types::CheckpointNumber;
use reqwest::Url;

#[derive(Clone, Debug, Default)]
pub(crate) struct Watermarks {
    pub verified: CheckpointNumber,
    /// Each mirror's highest unverified answer, which can name a checkpoint that will never exist.
    claimed: HashMap<Url, CheckpointNumber>,
}

impl Watermarks {
    pub fn record_answer(&mut self, mirror: &Url, number: CheckpointNumber, is_verified: bool) {
        let watermark = match is_verified {
            true => &mut self.verified,
            false => self.claimed.entry(mirror.clone()).or_default(),
        };
        *watermark = number.max(*watermark);
    }

    pub fn without_claims(&self) -> Self {
        Self { verified: self.verified, ..Self::default() }
    }

    pub fn get_highest(&self) -> CheckpointNumber {
        self.claimed.values().copied().fold(self.verified, Ord::max)
    }

    /// Returns the checkpoint below which an answer of `mirror` is false, whichever other mirror lied.
    pub fn get_minimum(&self, mirror: &Url) -> CheckpointNumber {
        self.claimed.get(mirror).copied().unwrap_or_default().max(self.verified)
    }

    /// Forgets the mirrors whose claims in `earlier` exceed the later `current` answer at `number`.
    pub fn discard_contradicted_claims(&mut self, earlier: &Self, number: CheckpointNumber) {
        for (url, claimed) in earlier.claimed.iter().filter(|(_, claimed)| **claimed > number) {
            tracing::warn!(%url, %claimed, current = %number, "two mirrors contradict each other");
            self.claimed.remove(url);
        }
    }
}
