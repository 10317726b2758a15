//! A snapshot: the parts that peers exchange, in large objects, and then its offer. An offer is
//! written last, so a snapshot without one does not exist.

use quorumsync_storage::StoreReader;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, EraTable, Genesis, InvalidData, Snapshot,
    SnapshotAssembler, SnapshotOffer, SnapshotPart, decode, encode, require_match,
};

use crate::{
    Objects,
    error::Result,
    layout::{SNAPSHOT_DIRECTORY, format_offer_path, format_parts_path, get_group},
};

const PARTS_PER_OBJECT: usize = 256;
const MAX_OBJECT_BYTES: u64 = 65 << 20;
/// The least replay cost between two snapshots, per byte of their balances.
const LOG_TO_SNAPSHOT_RATIO: u64 = 64;
const MIN_INTERVAL_BYTES: u64 = 4 << 30;
const CHECKPOINT_COST_BYTES: u64 = 32 << 10;
/// The snapshots on each side of a checkpoint that are tried, in case the nearest is damaged.
const NEIGHBOR_COUNT: usize = 2;

/// Returns the chunk bytes through `header`, where each checkpoint counts as 32 KiB more.
pub fn compute_replay_cost(header: &CheckpointHeader) -> u64 {
    // The keys of a closed era can certify any byte count.
    header.cumulative_byte_count.saturating_add(header.number.0 * CHECKPOINT_COST_BYTES)
}

/// Returns the least replay cost between the snapshot at `header` and the previous one.
pub fn compute_snapshot_interval(header: &CheckpointHeader) -> u64 {
    MIN_INTERVAL_BYTES.max(LOG_TO_SNAPSHOT_RATIO * count_balance_bytes(header))
}

fn count_balance_bytes(header: &CheckpointHeader) -> u64 {
    header.account_count * size_of::<u64>() as u64
}

pub(crate) struct Snapshots<'a> {
    pub objects: &'a Objects,
    pub genesis: &'a Genesis,
    pub eras: &'a EraTable,
}

impl Snapshots<'_> {
    /// Returns `false` if the store removed the snapshot meanwhile, or found it damaged.
    pub fn write_snapshot(&self, store: &StoreReader, offer: SnapshotOffer) -> Result<bool> {
        let (number, encoded_offer) = (offer.checkpoint.get_header().number, encode(&offer));
        let path = format_offer_path(number);
        let assembler = self.verify_offer(offer, number);
        let assembler = assembler.map_err(|error| self.objects.describe_damage(&path, error))?;
        for (path, parts) in list_objects(&assembler) {
            let contents = parts.iter().map(|&part| store.read_snapshot_part(number, part));
            let Some(contents) = contents.collect::<Result<Option<Vec<_>>, _>>()? else {
                return Ok(false);
            };
            let contents: Vec<_> = contents.iter().map(encode).collect();
            self.objects.ensure_content(&path, &contents.concat().into())?;
        }
        self.objects.ensure_content(&path, &encoded_offer.into()).map(|()| true)
    }

    /// Returns the header of the newest snapshot whose offer is intact. Retired keys could suspend all
    /// later snapshots with a false byte count, so that of the era's closing header is a limit.
    pub fn find_newest_header(&self) -> Result<Option<CheckpointHeader>> {
        self.find_newest(CheckpointNumber(u64::MAX), |assembler| {
            let header = *assembler.header();
            let next_era = self.eras.get_era(header.era.next());
            let closing = next_era.and_then(|era| era.parent_certificate.as_ref());
            let max_byte_count = closing.map_or(u64::MAX, |it| it.header.cumulative_byte_count);
            let is_in_era = header.cumulative_byte_count <= max_byte_count;
            require_match(is_in_era, "the end of the era", header.number).map_err(|error| {
                self.objects.describe_damage(&format_offer_path(header.number), error)
            })?;
            Ok(header)
        })
    }

    /// Returns the newest intact snapshot at or before `last`.
    pub fn read_newest(&self, last: CheckpointNumber) -> Result<Option<Snapshot>> {
        self.find_newest(last, |assembler| self.read_parts(assembler))
    }

    /// See [`crate::ArchiveReader::read_nearest_snapshot`].
    pub fn read_nearest(
        &self,
        target: &CheckpointHeader,
        last: CheckpointNumber,
        max_cost: u64,
        is_acceptable: impl Fn(&CheckpointHeader) -> bool,
    ) -> Result<Option<Snapshot>> {
        let mut candidates = Vec::new();
        for number in self.list_neighbors(target.number)?.into_iter().filter(|&item| item <= last) {
            let Some(assembler) = skip_damage(self.read_offer(number))? else { continue };
            let cost = compute_replay_cost(assembler.header())
                .abs_diff(compute_replay_cost(target))
                .saturating_add(count_balance_bytes(assembler.header()));
            candidates.extend((cost <= max_cost).then_some((cost, assembler)));
        }
        candidates.sort_by_key(|&(cost, _)| cost);
        (candidates.into_iter())
            .filter(|(_, assembler)| is_acceptable(assembler.header()))
            .find_map(|(_, assembler)| skip_damage(self.read_parts(assembler)).transpose())
            .transpose()
    }

    /// Lists up to [`NEIGHBOR_COUNT`] snapshots through `number`, and as many after it.
    fn list_neighbors(&self, number: CheckpointNumber) -> Result<Vec<CheckpointNumber>> {
        let groups = self.objects.list_groups(SNAPSHOT_DIRECTORY)?;
        let index = groups.partition_point(|&group| group < get_group(number));
        let mut numbers = Vec::new();
        for &group in groups.iter().take(index + 2).skip(index.saturating_sub(1)) {
            numbers.extend(self.objects.list_snapshots(group)?);
        }
        let index = numbers.partition_point(|&other| other <= number);
        numbers.truncate(index + NEIGHBOR_COUNT);
        Ok(numbers.split_off(index.saturating_sub(NEIGHBOR_COUNT)))
    }

    fn read_parts(&self, mut assembler: SnapshotAssembler) -> Result<Snapshot> {
        for (path, parts) in list_objects(&assembler) {
            let bytes = self.objects.read_object(&path, MAX_OBJECT_BYTES)?;
            add_parts(&mut assembler, &parts, &bytes)
                .map_err(|error| self.objects.describe_damage(&path, error))?;
        }
        Ok(assembler.to_snapshot().expect("every part was added"))
    }

    /// Skips snapshots for which the offer or `read` finds damage.
    fn find_newest<T>(
        &self,
        last: CheckpointNumber,
        read: impl Fn(SnapshotAssembler) -> Result<T>,
    ) -> Result<Option<T>> {
        let groups = self.objects.list_groups(SNAPSHOT_DIRECTORY)?;
        for group in groups.into_iter().rev().filter(|&group| group <= get_group(last)) {
            let numbers = self.objects.list_snapshots(group)?;
            for number in numbers.into_iter().rev().filter(|&number| number <= last) {
                if let Some(output) = skip_damage(self.read_offer(number).and_then(&read))? {
                    return Ok(Some(output));
                }
            }
        }
        Ok(None)
    }

    fn read_offer(&self, number: CheckpointNumber) -> Result<SnapshotAssembler> {
        let path = format_offer_path(number);
        decode(&self.objects.read_object(&path, MAX_OBJECT_BYTES)?)
            .and_then(|offer| self.verify_offer(offer, number))
            .map_err(|error| self.objects.describe_damage(&path, error))
    }

    fn verify_offer(
        &self,
        offer: SnapshotOffer,
        number: CheckpointNumber,
    ) -> Result<SnapshotAssembler, InvalidData> {
        require_match(offer.checkpoint.get_header().number == number, "snapshot offer", number)?;
        SnapshotAssembler::new(offer, self.eras, self.genesis.account_count)
    }
}

fn skip_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_data_loss() => {
            tracing::warn!(%error, "ignoring a damaged snapshot in the archive");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Lists the path of each object with its parts.
fn list_objects(assembler: &SnapshotAssembler) -> Vec<(String, Vec<SnapshotPart>)> {
    let (number, parts) = (assembler.header().number, Vec::from_iter(assembler.list_parts()));
    (parts.chunks(PARTS_PER_OBJECT).enumerate())
        .map(|(index, parts)| (format_parts_path(number, index), parts.to_vec()))
        .collect()
}

fn add_parts(
    assembler: &mut SnapshotAssembler,
    parts: &[SnapshotPart],
    mut bytes: &[u8],
) -> Result<(), InvalidData> {
    for &part in parts {
        let content: Vec<u8> = borsh::BorshDeserialize::deserialize(&mut bytes)
            .map_err(|error| InvalidData::malformed("encoding", error))?;
        assembler.add_part(part, content.into())?;
    }
    Ok(())
}
