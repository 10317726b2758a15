//! What an authority keeps on disk beside its store, and the queue of writes to it.

use std::{mem, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, CommitmentBatch, ConsensusFloor, Cut, CutDigest, EraTable,
    Finalization, VerifiedCertificate, encoded_len,
};

use crate::Limits;

/// The least limit on the bytes of records that wait behind the batch in flight.
const MIN_BACKLOG_LIMIT_BYTES: u64 = 32 << 20;
/// The log is compacted when it has grown to this multiple of its last snapshot.
const COMPACTION_FACTOR: usize = 5;
const MIN_COMPACTION_BYTES: usize = 4 << 20;
const DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(500);
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);

/// A record of the authority's log. Peers can replace all of them, so losing one needs no fence.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum LogRecord {
    /// A verified commitment.
    Commitment(Arc<CommitmentBatch>) = 0,
    /// A cut that this authority voted for or is about to sign. Its commitments precede it.
    Cut(Arc<Cut>) = 1,
    // Logs of version 0.1.0 also hold records with tag 2, which are skipped. Do not reuse it.
    /// The newest finalization before a signature. After the loss of the signing state, it shows
    /// peers that the signed cut must not be replaced.
    Finalization(Finalization) = 3,
}

/// With the consensus journal, the state whose loss fences an authority.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningState {
    pub fence: FenceState,
    /// No signature for a later checkpoint has left this authority.
    pub signed_through: CheckpointNumber,
    /// The cut of `signed_through`. It is final, so a restart builds it again without any peer.
    pub signed_cut: CutDigest,
    /// The newest known finalization. Consensus restarts from it.
    pub finalization: Option<Finalization>,
    /// The newest epoch in which this authority may have voted; `None` for epoch 0.
    pub epoch_start: Option<EpochStart>,
}

/// What starts the consensus engine of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochStart {
    pub floor: ConsensusFloor,
    pub leaders: Vec<AuthorityIndex>,
}

/// Whether an authority must wait for its nonce to be ordered before it votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FenceState {
    /// Intact, though possibly old.
    Clear,
    Fenced,
    /// An operator has lifted the fence: the start check alone precedes the next vote.
    Overridden,
    /// An operator has run `unfence` on a clear state. It helps to finalize the newest stored cut
    /// again, but keeps an intact journal.
    OverriddenWhileClear,
    /// Active after `unfence`, but not yet ready. Like `Clear`, except that `signed_through` may
    /// omit lost signatures.
    Resumed,
}

impl FenceState {
    pub fn is_overridden(self) -> bool {
        matches!(self, Self::Overridden | Self::OverriddenWhileClear)
    }

    /// Returns the state after an operator's `unfence`.
    pub fn to_overridden(self) -> Self {
        match self {
            Self::Clear | Self::Resumed | Self::OverriddenWhileClear => Self::OverriddenWhileClear,
            Self::Fenced | Self::Overridden => Self::Overridden,
        }
    }
}

impl SigningState {
    /// Returns a state that records no signature.
    pub fn new(fence: FenceState) -> Self {
        Self {
            fence,
            signed_through: CheckpointNumber::GENESIS,
            signed_cut: CutDigest::default(),
            finalization: None,
            epoch_start: None,
        }
    }

    /// Returns the first state of an authority whose ledger has never run, which only the creator of
    /// its genesis can know. It names the genesis as its signed cut until the first signature.
    pub fn for_new_ledger(eras: &EraTable) -> Self {
        Self { signed_cut: CutDigest(eras.ledger_id().0), ..Self::new(FenceState::Clear) }
    }

    pub(crate) fn is_ledger_new(&self, eras: &EraTable) -> bool {
        self.signed_cut == Self::for_new_ledger(eras).signed_cut
    }

    pub(crate) fn raise_signed_through(&mut self, number: CheckpointNumber, cut: CutDigest) {
        if number > self.signed_through {
            (self.signed_through, self.signed_cut) = (number, cut);
        }
    }

    pub fn get_epoch(&self) -> u64 {
        self.epoch_start.as_ref().map_or(0, |start| start.floor.get_round().epoch)
    }
}

/// What an authority found on disk at start-up.
#[derive(Clone, Debug, Default)]
pub struct RecoveredState {
    /// `None` if it is missing, damaged, copied or another authority's.
    pub signing_state: Option<SigningState>,
    /// The authorities for which the start check after `unfence` does not wait.
    pub absent_authorities: Vec<AuthorityIndex>,
    /// The readable records, oldest first.
    pub records: Vec<LogRecord>,
    /// The newest in `records` whose cut can be built from them and the store, if it is newer than
    /// that of `signing_state`.
    pub finalization: Option<Finalization>,
    pub stored_through: CheckpointNumber,
    /// The newest in the store, which may lack its updates.
    pub certificate: Option<VerifiedCertificate>,
}

/// Numbers the writes of one process in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteId(u64);

/// One group commit. After a full disk it is retried unchanged, under the same `id`.
#[derive(Debug)]
pub struct WriteBatch {
    pub id: WriteId,
    pub records: Vec<LogRecord>,
    /// Whether the next [`crate::Job::Compact`] replaces the records of all earlier batches.
    pub starts_generation: bool,
    /// Must become durable after `records`, which hold the payload that it allows signing.
    pub signing_state: Option<SigningState>,
}

/// Collects writes while one batch is in flight. Batches become durable in order.
pub(crate) struct WriteQueue {
    open_batch: WriteBatch,
    /// The encoded size of the records of `open_batch`.
    open_byte_count: u64,
    batch_in_flight: Option<Arc<WriteBatch>>,
    /// When to retry `batch_in_flight` after it found the disk full.
    retry_time: Option<Duration>,
    is_disk_full: bool,
    durable_through: WriteId,
    /// Zero at start-up, so that the first snapshot discards any damaged part of the log.
    bytes_until_compaction: usize,
    compaction: Compaction,
    /// `None` while a scrub is running.
    scrub_time: Option<Duration>,
}

/// A snapshot may hold seconds of every stream, so it is written beside the batches that votes wait for.
enum Compaction {
    Idle,
    /// The snapshot waits for the batch that starts its generation.
    Prepared(Vec<LogRecord>),
    Running,
}

impl WriteQueue {
    pub fn new() -> Self {
        Self {
            open_batch: create_empty_batch(WriteId(1)),
            open_byte_count: 0,
            batch_in_flight: None,
            retry_time: None,
            is_disk_full: false,
            durable_through: WriteId::default(),
            bytes_until_compaction: 0,
            compaction: Compaction::Idle,
            scrub_time: Some(Duration::ZERO),
        }
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full
    }

    /// Whether the batch in flight has taken so long that no further records should queue behind it.
    pub fn is_backlogged(&self, limits: &Limits) -> bool {
        self.open_byte_count >= MIN_BACKLOG_LIMIT_BYTES.max(2 * limits.max_cut_bytes)
    }

    /// Whether the write `id`, and so every earlier one, is durable.
    pub fn is_durable(&self, id: WriteId) -> bool {
        id <= self.durable_through
    }

    pub fn append_record(&mut self, record: LogRecord) -> WriteId {
        let byte_count = encoded_len(&record);
        self.open_byte_count += byte_count as u64;
        self.bytes_until_compaction = self.bytes_until_compaction.saturating_sub(byte_count);
        self.open_batch.records.push(record);
        self.open_batch.id
    }

    pub fn store_signing_state(&mut self, state: &SigningState) -> WriteId {
        self.open_batch.signing_state = Some(state.clone());
        self.open_batch.id
    }

    pub fn is_compaction_due(&self) -> bool {
        self.bytes_until_compaction == 0 && matches!(self.compaction, Compaction::Idle)
    }

    /// Prepares to replace the earlier batches by the `records` that are still needed.
    pub fn prepare_compaction(&mut self, records: Vec<LogRecord>) {
        self.bytes_until_compaction =
            (COMPACTION_FACTOR * encoded_len(&records)).max(MIN_COMPACTION_BYTES);
        self.open_batch.starts_generation = true;
        self.compaction = Compaction::Prepared(records);
    }

    /// Returns the snapshot to write, if the durable batch `written` started its generation.
    pub fn start_compaction(&mut self, written: &WriteBatch) -> Option<Vec<LogRecord>> {
        let Compaction::Prepared(records) = &mut self.compaction else { return None };
        let records = written.starts_generation.then(|| mem::take(records))?;
        self.compaction = Compaction::Running;
        Some(records)
    }

    pub fn finish_compaction(&mut self) {
        self.compaction = Compaction::Idle;
    }

    /// Returns whether a scrub is to run now.
    pub fn start_scrub(&mut self, now: Duration) -> bool {
        self.scrub_time.take_if(|scrub_time| *scrub_time <= now).is_some()
    }

    pub fn finish_scrub(&mut self, now: Duration, has_damaged_records: bool) {
        self.scrub_time = Some(now + SCRUB_INTERVAL);
        if has_damaged_records {
            self.bytes_until_compaction = 0;
        }
    }

    /// Returns the batch to write now, if there is one and no other is being written.
    pub fn start_write(&mut self, now: Duration) -> Option<Arc<WriteBatch>> {
        if self.batch_in_flight.is_some() {
            self.retry_time.take_if(|retry_time| *retry_time <= now)?;
            return self.batch_in_flight.clone();
        }
        let batch = &self.open_batch;
        if !batch.records.is_empty() || batch.starts_generation || batch.signing_state.is_some() {
            let next_batch = create_empty_batch(WriteId(batch.id.0 + 1));
            self.open_byte_count = 0;
            self.batch_in_flight = Some(Arc::new(mem::replace(&mut self.open_batch, next_batch)));
        }
        self.batch_in_flight.clone()
    }

    /// Marks the batch in flight as durable, and returns it.
    pub fn finish_write(&mut self) -> Option<Arc<WriteBatch>> {
        let batch = self.batch_in_flight.take()?;
        self.durable_through = batch.id;
        self.is_disk_full = false;
        Some(batch)
    }

    pub fn schedule_retry(&mut self, now: Duration) {
        self.is_disk_full = true;
        self.retry_time = Some(now + DISK_FULL_RETRY_DELAY);
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.retry_time
    }
}

fn create_empty_batch(id: WriteId) -> WriteBatch {
    WriteBatch { id, records: Vec::new(), starts_generation: false, signing_state: None }
}
