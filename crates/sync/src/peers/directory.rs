//! The mirrors that have registered: on an authority all, and on a mirror those that chose it.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{Contact, MirrorId, NodeId};
use rand::seq::SliceRandom;

use super::MIRROR_PEER_COUNT;
use crate::context::Context;

/// How many mirrors of a sample come from the requester's zone, if it has that many.
const ZONE_PEER_COUNT: usize = 24;
/// A mirror that has not polled for this long is left out of samples.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(60);

/// Holds at most one entry per certificate that the operator has issued.
#[derive(Debug, Default)]
pub(crate) struct Directory {
    entries: BTreeMap<MirrorId, Entry>,
}

#[derive(Debug)]
struct Entry {
    contact: Contact,
    seen_at: Duration,
}

impl Directory {
    pub fn register_mirror(&mut self, peer: NodeId, contact: Contact, now: Duration) {
        if let NodeId::Mirror(id) = peer
            && contact.is_within_limits()
        {
            self.entries.insert(id, Entry { contact, seen_at: now });
        }
    }

    pub fn get_contact(&self, id: MirrorId) -> Option<&Contact> {
        Some(&self.entries.get(&id)?.contact)
    }

    pub fn refresh_entry(&mut self, peer: NodeId, now: Duration) {
        if let NodeId::Mirror(id) = peer
            && let Some(entry) = self.entries.get_mut(&id)
        {
            entry.seen_at = now;
        }
    }

    /// Returns mirrors other than `requester` in random order: mostly of `zone`, or uniformly.
    pub fn sample_mirrors(
        &self,
        context: &mut Context,
        requester: NodeId,
        zone: Option<&str>,
    ) -> Vec<(MirrorId, Contact)> {
        let mut entries: Vec<_> = self
            .entries
            .iter()
            .filter(|(_, entry)| context.clock.measure_since(entry.seen_at) < ENTRY_TIMEOUT)
            .filter(|&(&id, _)| NodeId::Mirror(id) != requester)
            .collect();
        entries.shuffle(&mut context.rng);
        let (mut sample, others): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|(_, entry)| Some(&*entry.contact.zone) == zone);
        sample.truncate(ZONE_PEER_COUNT.max(MIRROR_PEER_COUNT.saturating_sub(others.len())));
        sample.extend(others);
        sample.truncate(MIRROR_PEER_COUNT);
        sample.shuffle(&mut context.rng);
        sample.into_iter().map(|(&id, entry)| (id, entry.contact.clone())).collect()
    }
}
