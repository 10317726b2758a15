//! Has the store check the claims of chunks that are no longer requested.
//!
//! A signed wrong chunk is a proof however late it arrives, but only the store still has its manifest.

use std::{collections::BTreeMap, mem};

use quorumsync_types::{NodeId, SignedClaim, VerifiedEvidence};

use crate::{
    Job,
    events::{Event, Events},
    state::State,
};

/// Bounds the disk reads that one peer's unsolicited replies cause in a tick.
const MAX_CLAIMS_PER_PEER: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct LateClaims {
    unchecked: BTreeMap<NodeId, Vec<SignedClaim>>,
    is_checking: bool,
}

impl LateClaims {
    /// A claim that `was_requested` is always kept, since this replica's own requests bound those.
    pub fn add_claim(
        &mut self,
        state: &State,
        peer: NodeId,
        claim: SignedClaim,
        was_requested: bool,
    ) {
        if claim.server.node_id() == peer && !state.peers.is_banned(peer) {
            let claims = self.unchecked.entry(peer).or_default();
            claims.extend((was_requested || claims.len() < MAX_CLAIMS_PER_PEER).then_some(claim));
        }
    }

    pub fn handle_tick(&mut self, events: &mut Events) {
        if !self.unchecked.is_empty() && !mem::replace(&mut self.is_checking, true) {
            let claims = mem::take(&mut self.unchecked).into_values().flatten().collect();
            events.start_job(Job::CheckClaims(claims));
        }
    }

    pub fn handle_checked(&mut self, events: &mut Events, proofs: Vec<VerifiedEvidence>) {
        self.is_checking = false;
        proofs.into_iter().for_each(|proof| events.emit(Event::Evidence(proof)));
    }
}
