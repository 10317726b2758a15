//! The disk work of the sync machine.

use std::sync::Arc;

use parking_lot::Mutex;
use quorumsync_storage::{
    Damage, EraStore, EvidenceStore, LogWriter, StorageError, StoreReader, StoreWriter,
};
use quorumsync_sync::{
    Command, Completion, DamageList, ExpectedChunk, Job, SyncConfig, SyncMachine,
};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, DataRequest, EraTable, MAX_RANGE_HEADERS,
    MAX_WINDOW_MANIFESTS, Message, NodeId, Now, SyncMessage, VerifiedWindow, encoded_len,
};

use super::{
    claims::check_claims,
    conflicts::run_comparison,
    responder::Responder,
    skip_recoverable,
    writer::{write_batch, write_chunk_batch},
};
use crate::{archive::ArchiveSource, newest_certificate::read_newest_certificate};

/// Bounds the manifests that one damage list keeps in memory.
const MAX_WINDOWS_PER_DAMAGE_LIST: usize = 4;

/// Runs a sync machine's jobs. It blocks, needs no runtime, and may be shared between threads.
pub struct SyncExecutor {
    writer: Mutex<StoreWriter>,
    log_writer: LogWriter,
    store: StoreReader,
    evidence: EvidenceStore,
    eras: Arc<EraTable>,
    era_store: EraStore,
    responder: Responder,
}

impl SyncExecutor {
    /// Creates an executor, and a machine that resumes from what the stores hold.
    pub fn create_with_machine(
        config: SyncConfig,
        writer: StoreWriter,
        store: StoreReader,
        evidence: EvidenceStore,
        era_store: EraStore,
        now: Now,
    ) -> (Self, SyncMachine) {
        let eras = config.eras.clone();
        let responder = Responder::new(
            store.clone(),
            evidence.clone(),
            config.identity.clone(),
            config.codec.clone(),
        );
        let mut machine = SyncMachine::new(config, store.get_stored_header(), now);
        let log_writer = writer.get_log_writer();
        machine.set_store_queue_limit(log_writer.get_queue_byte_limit());
        machine.set_write_ahead_limit(writer.get_write_ahead_limit());
        machine.set_history_complete(writer.is_history_complete());
        machine.set_store_used(writer.has_held_checkpoints(), writer.get_held_timestamp_ms());
        machine.set_pruned_through(store.get_pruned_through());
        if let Some(certificate) = read_newest_certificate(&store, &eras) {
            machine.record_stored_certificate(&certificate);
        }
        if let Some(record) = evidence.get_recovered_fork() {
            machine.handle_command(now, Command::ReportFork(record.clone()));
        }
        if let Some(transition) = era_store.get_conflict() {
            machine.restore_era_conflict(transition);
        }
        for proof in evidence.list_evidence() {
            machine.handle_command(now, Command::ReportEvidence(proof.evidence));
        }
        (
            Self {
                writer: Mutex::new(writer),
                log_writer,
                store,
                evidence,
                eras,
                era_store,
                responder,
            },
            machine,
        )
    }

    pub(super) fn set_archive_source(&mut self, source: Option<Arc<ArchiveSource>>) {
        self.responder.archive_source = source;
    }

    /// Returns what [`Job::Serve`] sends to `peer`.
    pub fn build_reply(
        &self,
        peer: NodeId,
        request: DataRequest,
    ) -> Result<SyncMessage, StorageError> {
        self.responder.build_reply(peer, request)
    }

    /// Fails only if the node must stop.
    pub fn execute(&self, job: Job) -> Result<Completion, StorageError> {
        Ok(match job {
            Job::Store(batch) => {
                if batch.run_maintenance {
                    self.evidence.scrub_proofs()?;
                    self.era_store.scrub_file()?;
                }
                let report = write_batch(&mut self.writer.lock(), &self.store, batch)?;
                Completion::Stored(Box::new(report))
            }
            Job::WriteChunks(batch) => {
                Completion::ChunksWritten(write_chunk_batch(&self.log_writer, &self.store, batch)?)
            }
            Job::Serve(ticket, request) => {
                let reply = Message::Sync(self.build_reply(ticket.peer, request)?);
                Completion::Served { ticket, byte_count: encoded_len(&reply), reply }
            }
            Job::CacheUpdates(header, payload) => {
                self.responder.cache_updates(&header, payload);
                Completion::UpdatesCached(header.number)
            }
            Job::ListDamage => Completion::DamageListed(self.list_damage()?),
            Job::LocateChunk { chunk_index } => Completion::ChunkLocated(
                skip_recoverable(self.locate_chunk(chunk_index))?.flatten(),
            ),
            Job::CheckClaims(claims) => {
                Completion::ClaimsChecked(check_claims(&self.store, &self.eras, claims)?)
            }
            Job::SaveEvidence(evidence) => {
                let saved = skip_recoverable(self.evidence.save_evidence(&evidence))?;
                Completion::EvidenceSaved(saved.map(|_| evidence.offender()).ok_or(evidence))
            }
            Job::Compare(comparison) => run_comparison(&self.store, &self.eras, comparison)?,
            Job::SaveFork(record) => Completion::ForkSaved {
                is_saved: skip_recoverable(self.evidence.save_fork(&record))?.is_some(),
            },
            Job::SaveEras(conflict) => {
                let result = self
                    .era_store
                    .save_eras(conflict.map(|conflict| *conflict), self.store.get_stored_through());
                Completion::ErasSaved { is_saved: skip_recoverable(result)?.is_some() }
            }
            Job::SaveIncidents(incidents) => {
                for incident in incidents {
                    skip_recoverable(self.evidence.save_incident(incident))?;
                }
                Completion::IncidentsSaved
            }
        })
    }

    fn list_damage(&self) -> Result<DamageList, StorageError> {
        let (mut list, mut positions) = (DamageList::default(), Vec::new());
        for damage in self.store.list_damage() {
            match damage {
                Damage::Manifest(number) => {
                    list.first_manifest = list.first_manifest.or(Some(number))
                }
                Damage::Chunk(position) => positions.push(position),
                Damage::Outcomes(number) => {
                    let header = skip_recoverable(self.store.read_header(number))?;
                    list.outcomes.extend(header.map(|header| (number, header.outcomes_root)));
                }
            }
        }
        if let Some(first) = list.first_manifest {
            list.later_headers = self.read_anchoring_headers(first)?;
        }
        let mut remaining = &positions[..];
        for _ in 0..MAX_WINDOWS_PER_DAMAGE_LIST {
            let Some(first) = remaining.first() else { break };
            let window = self.load_window(first.checkpoint)?;
            let last = window.as_ref().map_or(first.checkpoint, VerifiedWindow::last_number);
            let chunks = window.iter().flat_map(ExpectedChunk::list_in_window);
            list.chunks
                .extend(chunks.filter(|chunk| remaining.binary_search(&chunk.position()).is_ok()));
            remaining =
                &remaining[remaining.partition_point(|position| position.checkpoint <= last)..];
        }
        Ok(list)
    }

    /// Returns the intact headers of a closed era that a window from `first` can hold, and the next one.
    fn read_anchoring_headers(
        &self,
        first: CheckpointNumber,
    ) -> Result<Vec<CheckpointHeader>, StorageError> {
        let closing = self.eras.get_current().first_checkpoint.previous();
        let (mut headers, mut number) = (Vec::new(), first);
        let window_end = first.0 + MAX_WINDOW_MANIFESTS as u64;
        while number <= closing.min(self.store.get_manifests_through()) {
            let header = skip_recoverable(self.store.read_header(number))?;
            headers.extend(header);
            number.0 += match header {
                _ if number.0 < window_end => 1,
                Some(_) => break,
                None => MAX_RANGE_HEADERS as u64,
            };
        }
        Ok(headers)
    }

    fn locate_chunk(&self, chunk_index: u64) -> Result<Option<ExpectedChunk>, StorageError> {
        let Some(position) = self.store.locate_chunk(chunk_index)? else { return Ok(None) };
        Ok(self
            .load_window(position.checkpoint)?
            .and_then(|window| ExpectedChunk::list_in_window(&window).nth(position.index as usize)))
    }

    /// Returns `None` if the manifests from `first` are damaged.
    fn load_window(&self, first: CheckpointNumber) -> Result<Option<VerifiedWindow>, StorageError> {
        let window = skip_recoverable(self.store.read_window(first))?.flatten();
        Ok(window.and_then(|window| window.verify(&self.eras).ok()))
    }
}
