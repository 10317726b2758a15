//! The format of one run file: the length of an envelope, the envelope with [`RunMetadata`], then
//! three arrays.
//!
//! Updates are numbered within the run by a 24-bit *sequence*, and a row's key is a 40-bit prefix
//! followed by the sequence.
//!
//! | array    | row                                         | order       |
//! |----------|---------------------------------------------|-------------|
//! | postings | key with the account, balance before        | by key      |
//! | IDs      | key with a hash of the update ID            | by bucket   |
//! | outcomes | one byte                                    | by sequence |

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumsync_types::{
    AccountId, CheckpointDigest, CheckpointHeader, CheckpointNumber, Domain, Outcome, UpdateId,
};

use super::{
    AccountPosting, ExecutedCheckpoint, Run, UpdateLocation,
    run_files::RunSpan,
    section::Section,
    sort::{DIGIT_BITS, sort_rows},
};
use crate::{
    DataDirectory,
    directory::{Caching, DataFile, Replacement},
    envelope::FileKind,
    error::Result,
};

const KIND: FileKind = *b"QSIX";
const SEQUENCE_BITS: u32 = 24;
const MAX_SEQUENCE: u64 = (1 << SEQUENCE_BITS) - 1;
const PREFIX_BITS: u32 = u64::BITS - SEQUENCE_BITS;
/// The bits above these are an ID row's bucket, which holds about 64 rows of a default run.
const UNSORTED_ID_BITS: u32 = u64::BITS - DIGIT_BITS;
pub(super) const LENGTH_BYTES: u64 = size_of::<u32>() as u64;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RunMetadata {
    span: RunSpan,
    /// The sequence of each checkpoint's first update, then the number of updates.
    first_sequences: Vec<u32>,
    id_hasher: IdHasher,
    postings: Section,
    ids: Section,
    outcomes: Section,
    /// The file offset of the first array.
    #[borsh(skip)]
    pub(super) end_offset: u64,
}

/// Multiply-shift universal hashing. The multipliers derive from the digest of the run's last
/// checkpoint, which depends on every ID in the run, so clients cannot choose IDs that collide.
#[derive(BorshSerialize, BorshDeserialize)]
struct IdHasher([u128; 3]);

impl IdHasher {
    fn new(last_digest: CheckpointDigest) -> Self {
        let mut multipliers = [0_u128; 3];
        let mut output =
            const { Domain::new("id-index") }.create_hasher().update(&last_digest.0).finalize_xof();
        output.fill(bytemuck::cast_slice_mut(&mut multipliers));
        Self(multipliers)
    }

    fn hash_id(&self, id: &UpdateId) -> u64 {
        let terms = self.0.iter().zip([id.expires_at_ms, id.payer.0, id.nonce]);
        let sum = terms.fold(0_u128, |sum, (multiplier, word)| {
            sum.wrapping_add(multiplier.wrapping_mul(word.into()))
        });
        (sum >> (u128::BITS - PREFIX_BITS)) as u64
    }
}

fn make_key(prefix: u64, sequence: u64) -> u64 {
    prefix << SEQUENCE_BITS | sequence
}

/// Writes the run of the consecutive `checkpoints`.
pub(super) fn write_run_file(
    directory: &DataDirectory,
    span: RunSpan,
    checkpoints: &[Arc<ExecutedCheckpoint>],
    last_header: &CheckpointHeader,
    caching: Caching,
) -> Result<Replacement> {
    let update_count: usize =
        checkpoints.iter().map(|checkpoint| checkpoint.effects.ids.len()).sum();
    assert!(
        update_count as u64 <= MAX_SEQUENCE,
        "{update_count} updates exceed the capacity of a run"
    );
    let id_hasher = IdHasher::new(last_header.compute_digest());
    let mut posting_rows = Vec::with_capacity(2 * update_count);
    let (mut id_rows, mut outcome_bytes) =
        (Vec::with_capacity(update_count), Vec::with_capacity(update_count));
    let mut first_sequences = vec![0];
    for effects in checkpoints.iter().map(|checkpoint| &checkpoint.effects) {
        let first_sequence = id_rows.len() as u64;
        posting_rows.extend(effects.postings.iter().map(|posting| {
            [
                make_key(posting.account.0, first_sequence + u64::from(posting.update_index)),
                posting.balance_before,
            ]
        }));
        id_rows.extend(
            effects
                .ids
                .iter()
                .zip(first_sequence..)
                .map(|(id, sequence)| [make_key(id_hasher.hash_id(id), sequence)]),
        );
        outcome_bytes.extend_from_slice(bytemuck::cast_slice(&effects.outcomes));
        first_sequences.push(id_rows.len() as u32);
    }
    // The rows are already in the order of their sequences.
    let account_bits = last_header.account_count.next_power_of_two().ilog2();
    sort_rows(&mut posting_rows, SEQUENCE_BITS..SEQUENCE_BITS + account_bits);
    sort_rows(&mut id_rows, UNSORTED_ID_BITS..u64::BITS);

    let postings = Section::from_rows(None, &posting_rows);
    let ids = Section::from_rows(Some(&postings), &id_rows);
    let outcomes = Section::from_bytes(Some(&ids), &outcome_bytes);
    let metadata =
        RunMetadata { span, first_sequences, id_hasher, postings, ids, outcomes, end_offset: 0 };
    let envelope = directory.encode_envelope(KIND, &metadata);
    let envelope_length = (envelope.len() as u32).to_le_bytes();
    let (posting_bytes, id_bytes) =
        (bytemuck::cast_slice(&posting_rows), bytemuck::cast_slice(&id_rows));
    let parts = [&envelope_length[..], &envelope, posting_bytes, id_bytes, &outcome_bytes];
    directory.write_replacement(&span.format_path(), |file| file.write_parts(&parts, caching))
}

/// Returns `None` if the metadata is damaged or is not that of `span`.
pub(super) fn read_metadata(
    directory: &DataDirectory,
    span: RunSpan,
    file: &DataFile,
) -> Result<Option<RunMetadata>> {
    let mut length_bytes = [0; LENGTH_BYTES as usize];
    let is_readable = file.read_into(0, &mut length_bytes)?;
    let envelope_length = u32::from_le_bytes(length_bytes);
    let end_offset = LENGTH_BYTES + u64::from(envelope_length);
    if !is_readable || end_offset > file.get_length()? {
        return Ok(None);
    }
    let envelope = file.read_range(LENGTH_BYTES, envelope_length as usize)?.unwrap_or_default();
    let metadata =
        directory.decode_envelope::<RunMetadata>(KIND, &span.format_path(), &envelope)?;
    Ok(metadata
        .filter(|metadata| metadata.span == span)
        .map(|metadata| RunMetadata { end_offset, ..metadata }))
}

/// A run file during one query. Any read that fails its checksum marks the run as damaged.
pub(crate) struct OpenRun<'a> {
    pub(super) run: &'a Run,
    pub(super) file: DataFile,
    pub(super) metadata: Arc<RunMetadata>,
}

impl OpenRun<'_> {
    /// Returns at most `limit` postings of the existing `account`, from `start` on. `start` is not
    /// after the run's last checkpoint.
    pub(super) fn find_postings(
        &self,
        account: AccountId,
        start: UpdateLocation,
        limit: usize,
    ) -> Result<Vec<AccountPosting>> {
        let keys =
            make_key(account.0, self.find_sequence(start))..make_key(account.0, MAX_SEQUENCE);
        Ok(self.convert_postings(self.read_rows(&self.metadata.postings, keys, limit)?))
    }

    /// Returns the last `limit` postings of the existing `account` before `end`, newest first.
    pub(super) fn find_postings_before(
        &self,
        account: AccountId,
        end: UpdateLocation,
        limit: usize,
    ) -> Result<Vec<AccountPosting>> {
        let keys = make_key(account.0, 0)..make_key(account.0, self.find_sequence(end));
        let (section, mut rows) = (&self.metadata.postings, Vec::new());
        for block in section.find_key_blocks(&keys).rev() {
            let words: Vec<u64> =
                bytemuck::pod_collect_to_vec(&self.read_blocks(section, block..block + 1)?);
            let matching = words.as_chunks().0.iter().rev().filter(|[key, _]| keys.contains(key));
            rows.extend(matching.take(limit - rows.len()));
            if rows.len() == limit {
                break;
            }
        }
        Ok(self.convert_postings(rows))
    }

    /// Returns the sequence of the run's first update at or after `location`.
    fn find_sequence(&self, location: UpdateLocation) -> u64 {
        if location.checkpoint < self.run.span.first {
            return 0;
        }
        if location.checkpoint > self.run.span.last {
            return MAX_SEQUENCE;
        }
        let sequences = self.get_sequences(location.checkpoint);
        sequences.end.min(sequences.start + location.index as usize) as u64
    }

    fn convert_postings(&self, rows: Vec<[u64; 2]>) -> Vec<AccountPosting> {
        let to_posting = |[key, balance_before]: [u64; 2]| AccountPosting {
            location: self.locate_key(key),
            balance_before,
        };
        rows.into_iter().map(to_posting).collect()
    }

    /// See [`super::IndexView::find_update_indexes`].
    pub(super) fn find_update_indexes(
        &self,
        number: CheckpointNumber,
        accounts: &BTreeSet<AccountId>,
    ) -> Result<BTreeSet<u32>> {
        let (Range { start, end }, mut indexes) = (self.get_sequences(number), BTreeSet::new());
        for account in accounts {
            let keys = make_key(account.0, start as u64)..make_key(account.0, end as u64);
            let rows = self.read_rows(&self.metadata.postings, keys, usize::MAX)?;
            indexes.extend(rows.into_iter().map(|[key, _]| self.locate_key(key).index));
        }
        Ok(indexes)
    }

    /// Returns the locations of the updates whose IDs have the same hash as `id`.
    pub(super) fn find_candidates(&self, id: &UpdateId) -> Result<Vec<UpdateLocation>> {
        let hash = self.metadata.id_hasher.hash_id(id);
        let start = make_key(hash, 0) >> UNSORTED_ID_BITS << UNSORTED_ID_BITS;
        let keys = start..start | ((1 << UNSORTED_ID_BITS) - 1);
        let rows = self.read_rows(&self.metadata.ids, keys, usize::MAX)?;
        let matching = rows.into_iter().filter(|[key]| key >> SEQUENCE_BITS == hash);
        Ok(matching.map(|[key]| self.locate_key(key)).collect())
    }

    pub(super) fn read_outcomes(&self, number: CheckpointNumber) -> Result<Vec<Outcome>> {
        let (blocks, range) = Section::find_byte_blocks(self.get_sequences(number));
        let bytes = self.read_blocks(&self.metadata.outcomes, blocks)?;
        let outcomes = bytemuck::checked::try_cast_slice(&bytes[range])
            .map_err(|_| self.run.report_damage())?;
        Ok(outcomes.to_vec())
    }

    /// See [`super::RunFiles::revert_balances`].
    pub(super) fn revert_balances(
        &self,
        number: CheckpointNumber,
        first_account: u64,
        balances: &mut [u64],
    ) -> Result<()> {
        let first_sequence = self.get_sequences(number.next()).start as u64;
        let postings = &self.metadata.postings;
        let keys = make_key(first_account, 0)..make_key(first_account + balances.len() as u64, 0);
        let bytes = self.read_blocks(postings, postings.find_key_blocks(&keys))?;
        let words: Vec<u64> = bytemuck::pod_collect_to_vec(&bytes);
        for &[key, balance_before] in words.as_chunks().0.iter().rev() {
            if keys.contains(&key) && key & MAX_SEQUENCE >= first_sequence {
                balances[((key >> SEQUENCE_BITS) - first_account) as usize] = balance_before;
            }
        }
        Ok(())
    }

    /// Verifies every block.
    pub(super) fn verify_blocks(&self) -> Result<()> {
        for section in [&self.metadata.postings, &self.metadata.ids, &self.metadata.outcomes] {
            self.read_blocks(section, section.get_all_blocks())?;
        }
        Ok(())
    }

    fn get_sequences(&self, number: CheckpointNumber) -> Range<usize> {
        let index = (number.0 - self.run.span.first.0) as usize;
        self.metadata.first_sequences[index] as usize
            ..self.metadata.first_sequences[index + 1] as usize
    }

    fn locate_key(&self, key: u64) -> UpdateLocation {
        let (sequence, first_sequences) =
            ((key & MAX_SEQUENCE) as u32, &self.metadata.first_sequences);
        let checkpoint_index = first_sequences.partition_point(|&first| first <= sequence) - 1;
        UpdateLocation {
            checkpoint: CheckpointNumber(self.run.span.first.0 + checkpoint_index as u64),
            index: sequence - first_sequences[checkpoint_index],
        }
    }

    fn read_rows<const WIDTH: usize>(
        &self,
        section: &Section,
        keys: Range<u64>,
        limit: usize,
    ) -> Result<Vec<[u64; WIDTH]>> {
        let mut rows = Vec::new();
        for block in section.find_key_blocks(&keys) {
            let words: Vec<u64> =
                bytemuck::pod_collect_to_vec(&self.read_blocks(section, block..block + 1)?);
            let matching = words.as_chunks::<WIDTH>().0.iter().filter(|row| keys.contains(&row[0]));
            rows.extend(matching.take(limit - rows.len()));
            if rows.len() == limit {
                break;
            }
        }
        Ok(rows)
    }

    fn read_blocks(&self, section: &Section, blocks: Range<usize>) -> Result<Vec<u8>> {
        let (offset, length) = section.locate_blocks(&blocks);
        let bytes = self.file.read_range(self.metadata.end_offset + offset, length)?;
        bytes
            .filter(|bytes| section.are_blocks_intact(blocks, bytes))
            .ok_or_else(|| self.run.report_damage())
    }
}
