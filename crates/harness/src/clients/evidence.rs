//! Collects the incidents and proofs that honest nodes hold, and verifies each proof against genesis alone.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::join_all;
use quorumsync_client::api::EvidenceRecord;
use quorumsync_types::{Evidence, Incident, IncidentKind, NodeId};

use super::Recorder;
use super::recorder::await_reply;
use crate::record::{ReportedIncident, SavedEvidence};

/// Each reply holds all of a node's proofs, so a large cluster is polled in turns.
const NODES_PER_POLL: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct EvidenceCollector<'a> {
    recorder: &'a Recorder,
    /// Receives a copy of each distinct proof, which outlives its holders' disks.
    directory: PathBuf,
    /// By file content: the result of verification, and the holders so far.
    proofs: HashMap<Bytes, (SavedEvidence, BTreeSet<NodeId>)>,
    /// By reporter, peer and kind, the Unix time of the last recorded incident. A node keeps no earlier one.
    incident_times_ms: BTreeMap<(NodeId, NodeId, IncidentKind), u64>,
}

impl<'a> EvidenceCollector<'a> {
    pub fn new(recorder: &'a Recorder, directory: PathBuf) -> Self {
        Self { recorder, directory, proofs: HashMap::new(), incident_times_ms: BTreeMap::new() }
    }

    /// Returns only on an error, or if no node is honest.
    pub async fn poll_nodes(&mut self) -> Result<()> {
        let nodes = Vec::from_iter(self.recorder.scenario.list_honest_nodes());
        for group in nodes.chunks(NODES_PER_POLL).cycle() {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.collect_evidence(group.iter().copied()).await?;
        }
        Ok(())
    }

    pub async fn collect_evidence(&mut self, nodes: impl Iterator<Item = NodeId>) -> Result<()> {
        let recorder = self.recorder;
        let requests = nodes.map(|node| async move {
            let reply = await_reply(recorder.nodes[&node].get_evidence()).await?;
            Some((node, recorder.timeline.read_time_s(), reply))
        });
        for (holder, first_seen_s, reply) in join_all(requests).await.into_iter().flatten() {
            self.record_incidents(holder, reply.incidents);
            for proof in reply.evidence {
                let content = proof.content.0.clone();
                let (evidence, mut holders) = match self.proofs.remove(&content) {
                    Some(known) => known,
                    None => (self.save_proof(proof, holder, first_seen_s)?, BTreeSet::new()),
                };
                if holders.insert(holder) {
                    recorder.record.lock().evidence.push(SavedEvidence {
                        holder,
                        first_seen_s,
                        ..evidence.clone()
                    });
                }
                self.proofs.insert(content, (evidence, holders));
            }
        }
        Ok(())
    }

    fn record_incidents(&mut self, reporter: NodeId, incidents: Vec<Incident>) {
        for Incident { peer, kind, unix_ms, .. } in incidents {
            if self.incident_times_ms.insert((reporter, peer, kind), unix_ms) != Some(unix_ms) {
                let time_s =
                    (unix_ms as f64 - self.recorder.timeline.start_unix_ms as f64) / 1000.0;
                let incident = ReportedIncident { reporter, peer, time_s };
                self.recorder.record.lock().incidents.push(incident);
            }
        }
    }

    fn save_proof(
        &self,
        proof: EvidenceRecord,
        holder: NodeId,
        first_seen_s: f64,
    ) -> Result<SavedEvidence> {
        let verified = Evidence::verify_file(&proof.content.0, &self.recorder.ledger.eras);
        let offender = verified.as_ref().map_or(proof.offender, |evidence| evidence.offender());
        let path = self.directory.join(format!("{offender}-{}.evidence", self.proofs.len()));
        (std::fs::create_dir_all(&self.directory)
            .and_then(|()| std::fs::write(&path, &proof.content.0)))
        .with_context(|| format!("cannot write {}", path.display()))?;
        let verification_error = verified.err().map(|error| error.to_string());
        Ok(SavedEvidence {
            holder,
            offender,
            kind: proof.kind,
            first_seen_s,
            path,
            verification_error,
        })
    }
}
