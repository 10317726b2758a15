//! A certified chain whose updates stand for more bytes than they hold.

use std::{cell::OnceCell, ops::Range, sync::Arc, time::Duration};

use quorumsync_sync::UpdatePadding;
use quorumsync_types::{
    AccountId, AuthorityIndex, CheckpointHeader, CheckpointNumber, ChunkPosition, Cut, CutEntry,
    EraDescriptor, FeedBatch, Genesis, Manifest, Message, Operation, SyncMessage, Update, UpdateId,
    VerifiedChunk, VerifiedWindow, compute_chunk_list_root, describe_chunks, encode, encoded_len,
    pack_chunks,
    testing::{TestLedger, create_owned_feed_batch},
};

use super::{HERD_WARM_UP, HerdPlan, snapshots::Snapshots};
use crate::ADVERSARY_ACCOUNTS;

pub(super) const BATCHES_PER_CHECKPOINT: usize = 5;
/// How many checkpoints the feed runs ahead of certification.
pub(super) const FEED_LEAD: u64 = 2;
/// The nominal size of the cut of 40 busy authorities.
const CUT_BYTES: usize = 8 << 10;

pub(super) struct Checkpoint {
    pub manifest: Manifest,
    /// Most certificates are never needed, and each takes a quorum of signatures.
    window: OnceCell<VerifiedWindow>,
    pub chunks: Vec<VerifiedChunk>,
    pub batches: Vec<FeedBatch>,
}

/// The nonce of each update is its index, counted from genesis.
pub(super) struct Chain {
    pub ledger: TestLedger,
    pub snapshots: Snapshots,
    /// The nominal size of every update.
    pub update_bytes: usize,
    /// The part of it that an update's encoding lacks.
    pub update_padding: UpdatePadding,
    genesis: CheckpointHeader,
    checkpoints: Vec<Checkpoint>,
    /// The age of the ledger when the simulation begins.
    initial_age: Duration,
    checkpoint_interval: Duration,
}

impl Chain {
    /// Creates what the authorities produce until the time limit.
    pub fn generate(plan: &HerdPlan, authority_count: u16) -> Self {
        let byte_count = plan.live_bytes_per_second as f64 * plan.checkpoint_interval.as_secs_f64();
        let chunk_count = (byte_count as usize).div_ceil(plan.max_chunk_bytes).max(1);
        let updates_per_chunk = BATCHES_PER_CHECKPOINT.div_ceil(chunk_count);
        let live_update_count = chunk_count * updates_per_chunk;
        let small = TestLedger::new(plan.seed, authority_count, ADVERSARY_ACCOUNTS.end);
        let mut genesis = Genesis { account_count: plan.account_count, ..(*small.genesis).clone() };
        let snapshots = Snapshots::create(plan, &mut genesis);
        let update_bytes = byte_count as usize / live_update_count;
        let encoded_bytes = create_update(&small, 0).bytes().len();
        let mut chain = Self {
            genesis: genesis.to_header(),
            ledger: TestLedger::from_genesis(plan.seed, Arc::new(genesis)),
            snapshots,
            update_bytes,
            update_padding: UpdatePadding(update_bytes.saturating_sub(encoded_bytes)),
            checkpoints: Vec::new(),
            initial_age: plan.outage - HERD_WARM_UP,
            checkpoint_interval: plan.checkpoint_interval,
        };
        let last = chain.get_certified_through(HERD_WARM_UP + plan.time_limit).0 + FEED_LEAD;
        let mut update_count = 0.0;
        for index in 0..last as u32 {
            let time = (plan.checkpoint_interval * index).checked_sub(plan.outage);
            let mut bursts = plan.bursts.iter();
            let burst = bursts.find(|(period, _)| time.is_some_and(|time| period.contains(&time)));
            update_count += live_update_count as f64 * burst.map_or(1.0, |&(_, multiple)| multiple);
            let is_closing = (plan.era_length).is_some_and(|age| {
                age.div_duration_f64(plan.checkpoint_interval) as u32 == index + 1
            });
            let checkpoint =
                chain.create_checkpoint(update_count as u64, updates_per_chunk, is_closing);
            chain.snapshots.observe_header(&checkpoint.manifest.header);
            chain.checkpoints.push(checkpoint);
        }
        chain
    }

    /// `time` counts from the beginning of the simulation.
    pub fn get_certified_through(&self, time: Duration) -> CheckpointNumber {
        let age = self.initial_age + time;
        CheckpointNumber(age.as_micros() as u64 / self.checkpoint_interval.as_micros() as u64)
    }

    /// Returns the time from the certification of checkpoint `number` until `time`.
    pub fn compute_lag(&self, time: Duration, number: CheckpointNumber) -> Duration {
        (self.initial_age + time).saturating_sub(self.checkpoint_interval * number.0 as u32)
    }

    pub fn count_updates(&self) -> usize {
        let last = CheckpointNumber(self.checkpoints.len() as u64);
        self.get_header(last).cumulative_update_count as usize
    }

    pub fn get_checkpoint(&self, number: CheckpointNumber) -> Option<&Checkpoint> {
        self.checkpoints.get(number.0.checked_sub(1)? as usize)
    }

    /// `number` must not lie beyond the chain.
    pub fn get_header(&self, number: CheckpointNumber) -> &CheckpointHeader {
        self.get_checkpoint(number).map_or(&self.genesis, |checkpoint| &checkpoint.manifest.header)
    }

    /// Returns checkpoint `number` with its certificate.
    pub fn get_window(&self, number: CheckpointNumber) -> Option<&VerifiedWindow> {
        let Checkpoint { manifest, window, .. } = self.get_checkpoint(number)?;
        Some(window.get_or_init(|| self.ledger.certify_window(vec![manifest.clone()])))
    }

    pub fn get_chunk(&self, position: ChunkPosition) -> Option<&VerifiedChunk> {
        self.get_checkpoint(position.checkpoint)?.chunks.get(position.index as usize)
    }

    /// Returns the indexes of the updates of a chunk.
    pub fn list_updates(&self, position: ChunkPosition) -> Option<Range<u64>> {
        let Manifest { header, chunks, .. } = &self.get_checkpoint(position.checkpoint)?.manifest;
        let chunk = chunks.get(position.index as usize)?;
        let first = header.cumulative_update_count
            - u64::from(header.update_count - chunk.first_update_index);
        Some(first..first + u64::from(chunk.update_count))
    }

    /// Returns the position of the chunk with this index, counted from genesis.
    pub fn locate_chunk(&self, chunk_index: u64) -> Option<ChunkPosition> {
        let parent = self.checkpoints.partition_point(|checkpoint| {
            checkpoint.manifest.header.cumulative_chunk_count <= chunk_index
        });
        let parent = self.get_header(CheckpointNumber(parent as u64));
        let index = (chunk_index - parent.cumulative_chunk_count).try_into().ok()?;
        Some(ChunkPosition { checkpoint: parent.number.next(), index })
    }

    /// Returns the size that `message` has on a link.
    pub fn compute_nominal_size(&self, message: &Message) -> usize {
        let (update_count, real_bytes) = match message {
            Message::Sync(SyncMessage::Chunk(reply)) => {
                (self.list_updates(reply.position).map_or(0, Iterator::count), reply.bytes.len())
            }
            Message::Sync(SyncMessage::Updates(reply)) => {
                (reply.bodies.len(), reply.bodies.iter().map(|body| body.len()).sum())
            }
            Message::Sync(SyncMessage::Feed(frame)) => {
                return encoded_len(message) + self.update_padding.sum_over_frame(&frame.body);
            }
            Message::Sync(SyncMessage::Frames { frames, .. }) => {
                let paddings =
                    frames.iter().map(|frame| self.update_padding.sum_over_frame(&frame.body));
                return encoded_len(message) + paddings.sum::<usize>();
            }
            Message::Sync(SyncMessage::Window(window)) => {
                return window.manifests.len() * CUT_BYTES;
            }
            _ => (0, 0),
        };
        encoded_len(message) - real_bytes + update_count * self.update_bytes
    }

    /// Creates the next checkpoint, with which the ledger has `cumulative_update_count` updates.
    fn create_checkpoint(
        &self,
        cumulative_update_count: u64,
        updates_per_chunk: usize,
        is_closing: bool,
    ) -> Checkpoint {
        let parent = self.get_header(CheckpointNumber(self.checkpoints.len() as u64));
        let updates: Vec<_> = (parent.cumulative_update_count..cumulative_update_count)
            .map(|nonce| create_update(&self.ledger, nonce))
            .collect();
        let chunks: Vec<_> = updates.chunks(updates_per_chunk).flat_map(pack_chunks).collect();
        let mut descriptors = describe_chunks(&chunks);
        for descriptor in &mut descriptors {
            descriptor.byte_count = descriptor.update_count * self.update_bytes as u32;
        }
        let batch_indexes = 0..BATCHES_PER_CHECKPOINT.min(updates.len());
        // The authorities take turns, as their streams do.
        let first_turn = self.checkpoints.len() * BATCHES_PER_CHECKPOINT;
        let owners = self.ledger.eras.get_committee().indexes().collect::<Vec<_>>();
        let get_owner = |index: usize| owners[(first_turn + index) % owners.len()];
        let (batches, entries) =
            batch_indexes.map(|index| create_batch(get_owner(index), &updates[index..])).unzip();
        let mut cut = Cut { entries, ..Cut::default() };
        let members = Vec::from_iter(owners.iter().map(|owner| owner.0));
        let next_era = is_closing.then(|| self.ledger.describe_era(&members, &[]));
        if let Some(next) = &next_era {
            cut = self.ledger.create_closing_cut(cut, next.clone());
        }
        let header = CheckpointHeader {
            number: parent.number.next(),
            parent_digest: parent.compute_digest(),
            cut_digest: cut.compute_digest(),
            timestamp_ms: parent.timestamp_ms + self.checkpoint_interval.as_millis() as u64,
            update_count: updates.len() as u32,
            cumulative_update_count,
            cumulative_byte_count: cumulative_update_count * self.update_bytes as u64,
            cumulative_chunk_count: parent.cumulative_chunk_count + chunks.len() as u64,
            chunk_list_root: compute_chunk_list_root(&descriptors),
            ..*parent
        };
        let era = self.ledger.eras.get_current().number();
        let header = header.with_era(era, next_era.as_ref().map(EraDescriptor::compute_digest));
        if let Some(next) = next_era {
            self.ledger.append_transition(self.ledger.create_transition(next, header));
        }
        let manifest = Manifest { header, chunks: descriptors, cut };
        let chunks = manifest.verify_chunks(chunks).expect("the manifest describes these chunks");
        Checkpoint { manifest, window: OnceCell::new(), chunks, batches }
    }
}

/// The signature is zero, because replicas do not check it.
fn create_update(ledger: &TestLedger, nonce: u64) -> Update {
    let id = UpdateId { expires_at_ms: u64::MAX, payer: AccountId(0), nonce };
    let signer = ledger.get_account_key(id.payer).public_key();
    let operation = Operation::Transfer { payee: AccountId(1), amount: 0 };
    let bytes = encode(&(id, signer, operation, Vec::<u8>::new(), [0u8; 64]));
    Update::parse(bytes.into()).expect("these are the fields of an update")
}

/// Takes the first of `updates`, and every [`BATCHES_PER_CHECKPOINT`]th after it.
fn create_batch(owner: AuthorityIndex, updates: &[Update]) -> (FeedBatch, CutEntry) {
    let updates = updates.iter().step_by(BATCHES_PER_CHECKPOINT).cloned().collect();
    let batch = create_owned_feed_batch(owner, 0, updates);
    let entry = CutEntry {
        digest: batch.commitment,
        owner,
        update_count: batch.updates.len() as u32,
        byte_count: batch.count_bytes() as u32,
        expires_at_ms: u64::MAX,
    };
    (batch, entry)
}
