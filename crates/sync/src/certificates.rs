//! Carries the newest certificate from mirrors to authorities that lack it.
//!
//! If a whole quorum has lost its newest checkpoints, only this keeps it from using their numbers
//! again.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    CUT_INTERVAL, Certificate, CheckpointNumber, CheckpointProof, IncidentKind, InvalidData,
    NodeId, SyncMessage, VerifiedCertificate,
};

use crate::{events::Events, state::State, tuning::TUNING};

#[derive(Debug, Default)]
pub(crate) struct CertificateExchange {
    newest: Option<VerifiedCertificate>,
    /// On an authority, the newest that a mirror has sent.
    received: Option<VerifiedCertificate>,
    /// By peer, the earliest time of a mirror's next message or an authority's next verification.
    next_times: BTreeMap<NodeId, Duration>,
}

impl CertificateExchange {
    pub fn get_newest(&self) -> Option<&VerifiedCertificate> {
        self.newest.as_ref()
    }

    pub fn get_received(&self) -> Option<&VerifiedCertificate> {
        self.received.as_ref()
    }

    pub fn get_certified_through(&self) -> CheckpointNumber {
        self.get_newest().map(|certificate| certificate.header.number).unwrap_or_default()
    }

    pub fn record_certificate(&mut self, certificate: &VerifiedCertificate) {
        if certificate.header.number > self.get_certified_through() {
            self.newest = Some(certificate.clone());
        }
    }

    /// Takes the last checkpoint that `peer` names in a poll reply.
    pub fn handle_height(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        height: CheckpointNumber,
    ) {
        if !state.is_authority()
            && peer.is_authority()
            && self.is_due(state, peer)
            && let Some(newest) = self.get_newest().filter(|newest| newest.header.number > height)
        {
            let proof =
                CheckpointProof { ancestors: Vec::new(), certificate: newest.to_certificate() };
            events.send_message(peer, SyncMessage::Checkpoint(Box::new(proof)));
            self.next_times.insert(peer, state.now() + CUT_INTERVAL);
        }
    }

    /// A new process may have lost what was sent to its predecessor.
    pub fn handle_connect(&mut self, peer: NodeId) {
        if peer.is_authority() {
            self.next_times.remove(&peer);
        }
    }

    /// Each number is verified successfully at most once, so only failures need a rate limit.
    pub fn handle_certificate(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        certificate: &Certificate,
    ) {
        if !state.is_authority()
            || peer.is_authority()
            || !self.is_due(state, peer)
            || certificate.header.number <= self.get_certified_through()
        {
            return;
        }
        match certificate.clone().verify(&state.config.eras) {
            Ok(certificate) => {
                self.record_certificate(&certificate);
                self.received = Some(certificate);
            }
            Err(error) => {
                if !matches!(error, InvalidData::UnknownEra(_)) {
                    self.next_times.insert(peer, state.now() + TUNING.long_period);
                }
                events.report_invalid(peer, IncidentKind::InvalidMessage, error);
            }
        }
    }

    fn is_due(&self, state: &State, peer: NodeId) -> bool {
        self.next_times.get(&peer).is_none_or(|&time| time <= state.now())
    }
}
