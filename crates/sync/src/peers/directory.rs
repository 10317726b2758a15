//! The mirrors that have registered: on an authority all, and on a mirror those that chose it.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{Contact, MirrorId, NodeId};
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::tuning::TUNING;

/// Holds at most one entry per certificate that the operator has issued.
#[derive(Debug)]
pub(crate) struct Directory {
    rng: ChaCha8Rng,
    entries: BTreeMap<MirrorId, Entry>,
}

#[derive(Debug)]
struct Entry {
    contact: Contact,
    seen_at: Duration,
}

impl Directory {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self { rng, entries: BTreeMap::new() }
    }

    pub fn register_mirror(&mut self, peer: NodeId, contact: Contact, now: Duration) {
        if let NodeId::Mirror(id) = peer
            && contact.is_within_limits()
        {
            self.entries.insert(id, Entry { contact, seen_at: now });
        }
    }

    pub fn get_contact(&self, peer: NodeId) -> Option<&Contact> {
        let NodeId::Mirror(id) = peer else { return None };
        Some(&self.entries.get(&id)?.contact)
    }

    pub fn refresh_entry(&mut self, peer: NodeId, now: Duration) {
        if let NodeId::Mirror(id) = peer
            && let Some(entry) = self.entries.get_mut(&id)
        {
            entry.seen_at = now;
        }
    }

    /// Returns mirrors other than `requester` that have polled lately, in random order. Three quarters
    /// are of `zone`, if it has that many.
    pub fn sample_mirrors(
        &mut self,
        now: Duration,
        requester: NodeId,
        zone: Option<&str>,
    ) -> Vec<(MirrorId, Contact)> {
        let mut entries: Vec<_> = self
            .entries
            .iter()
            .filter(|(_, entry)| now < entry.seen_at + TUNING.long_period)
            .filter(|&(&id, _)| NodeId::Mirror(id) != requester)
            .collect();
        entries.shuffle(&mut self.rng);
        let (mut sample, others): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|(_, entry)| Some(&*entry.contact.zone) == zone);
        let count = TUNING.mirror_peer_count;
        sample.truncate(count - others.len().min(count / 4));
        sample.extend(others);
        sample.truncate(count);
        sample.shuffle(&mut self.rng);
        sample.into_iter().map(|(&id, entry)| (id, entry.contact.clone())).collect()
    }
}
