//! The names of objects, and listings by name.
//!
//! Segments and snapshots are filed in *groups* of consecutive checkpoints, so that a lookup lists
//! one directory of bounded size.

use std::ops::Range;

use quorumsync_types::{CheckpointNumber, EraNumber};

use crate::{Objects, error::Result, objects::ListedObject};

pub(crate) const MARKER_PATH: &str = "archive.json";
pub(crate) const GENESIS_PATH: &str = "genesis.json";
pub(crate) const SEGMENT_DIRECTORY: &str = "segments";
pub(crate) const SNAPSHOT_DIRECTORY: &str = "snapshots";
/// Holds an empty object for each segment that was ever found damaged.
const DAMAGE_DIRECTORY: &str = "damage";
const GROUP_CHECKPOINT_COUNT: u64 = 1 << 16;
/// A segment never spans a multiple of this, and so lies within one group.
pub(crate) const MAX_SEGMENT_CHECKPOINT_COUNT: u64 = 1 << 10;
const GROUP_DIGIT_COUNT: usize = 8;
const NUMBER_DIGIT_COUNT: usize = 12;

/// The checkpoints of one segment, which are also its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentName {
    pub first: CheckpointNumber,
    pub last: CheckpointNumber,
}

/// A segment as a listing shows it. A replacement of the object changes the value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ListedSegment {
    pub name: SegmentName,
    pub byte_count: u64,
    pub modified_at_s: i64,
}

impl SegmentName {
    fn parse(file_name: &str) -> Option<Self> {
        let (first, last) = file_name.strip_suffix(".segment")?.split_once('-')?;
        let parse = |text| parse_number(text, NUMBER_DIGIT_COUNT).map(CheckpointNumber);
        let (first, last) = (parse(first)?, parse(last)?);
        (first.0 > 0 && first <= last && last.0 - first.0 < MAX_SEGMENT_CHECKPOINT_COUNT)
            .then_some(Self { first, last })
    }

    fn parse_in_group(file_name: &str, group: u64) -> Option<Self> {
        Self::parse(file_name).filter(|name| [name.first, name.last].map(get_group) == [group; 2])
    }

    pub fn to_range(self) -> Range<u64> {
        self.first.0..self.last.0 + 1
    }

    pub fn contains(self, number: CheckpointNumber) -> bool {
        self.to_range().contains(&number.0)
    }

    pub fn format_path(self) -> String {
        let directory = format_group_path(SEGMENT_DIRECTORY, get_group(self.first));
        format!("{directory}/{}", self.format_file_name())
    }

    pub fn format_damage_path(self) -> String {
        format!("{DAMAGE_DIRECTORY}/{}", self.format_file_name())
    }

    fn format_file_name(self) -> String {
        format!("{:02$}-{:02$}.segment", self.first.0, self.last.0, NUMBER_DIGIT_COUNT)
    }
}

pub(crate) fn get_group(number: CheckpointNumber) -> u64 {
    number.previous().0 / GROUP_CHECKPOINT_COUNT
}

pub(crate) fn get_group_range(group: u64) -> Range<u64> {
    group * GROUP_CHECKPOINT_COUNT + 1..(group + 1) * GROUP_CHECKPOINT_COUNT + 1
}

pub(crate) fn format_accounts_path(index: u64) -> String {
    format!("accounts/{index:06}.part")
}

pub(crate) fn format_era_path(number: EraNumber) -> String {
    format!("eras/{:06}.json", number.0)
}

pub(crate) fn format_offer_path(number: CheckpointNumber) -> String {
    format!("{}.offer", format_snapshot_path(number))
}

pub(crate) fn format_parts_path(number: CheckpointNumber, index: usize) -> String {
    format!("{}/{index:06}.parts", format_snapshot_path(number))
}

fn format_snapshot_path(number: CheckpointNumber) -> String {
    let directory = format_group_path(SNAPSHOT_DIRECTORY, get_group(number));
    format!("{directory}/{:01$}", number.0, NUMBER_DIGIT_COUNT)
}

fn format_group_path(directory: &str, group: u64) -> String {
    format!("{directory}/{group:0GROUP_DIGIT_COUNT$}")
}

fn parse_number(text: &str, digit_count: usize) -> Option<u64> {
    let is_valid = text.len() == digit_count && text.bytes().all(|byte| byte.is_ascii_digit());
    text.parse().ok().filter(|_| is_valid)
}

fn collect_sorted<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items: Vec<_> = items.collect();
    items.sort_unstable();
    items
}

/// Each listing is in ascending order, and omits names that are not part of the format.
impl Objects {
    pub(crate) fn list_groups(&self, directory: &str) -> Result<Vec<u64>> {
        let names = self.list_directory(directory)?.directory_names;
        Ok(collect_sorted(names.iter().filter_map(|name| parse_number(name, GROUP_DIGIT_COUNT))))
    }

    pub(crate) fn list_segments(&self, group: u64) -> Result<Vec<ListedSegment>> {
        let objects = self.list_directory(&format_group_path(SEGMENT_DIRECTORY, group))?.objects;
        Ok(collect_sorted(objects.into_iter().filter_map(|object| {
            let name = SegmentName::parse_in_group(&object.name, group)?;
            Some(ListedSegment {
                name,
                byte_count: object.byte_count,
                modified_at_s: object.modified_at_s,
            })
        })))
    }

    /// Costs a fraction of [`Self::list_segments`] in a directory. `group` must exist.
    pub(crate) fn list_segment_names(&self, group: u64) -> Result<Vec<SegmentName>> {
        let names = self.list_names(&format_group_path(SEGMENT_DIRECTORY, group))?;
        Ok(collect_sorted(names.iter().filter_map(|name| SegmentName::parse_in_group(name, group))))
    }

    pub(crate) fn find_listed_segment(&self, name: SegmentName) -> Result<ListedSegment> {
        let ListedObject { byte_count, modified_at_s, .. } =
            self.read_metadata(&name.format_path())?;
        Ok(ListedSegment { name, byte_count, modified_at_s })
    }

    pub(crate) fn list_damage_notes(&self) -> Result<Vec<SegmentName>> {
        let objects = self.list_directory(DAMAGE_DIRECTORY)?.objects;
        Ok(collect_sorted(objects.iter().filter_map(|object| SegmentName::parse(&object.name))))
    }

    /// Lists the snapshots of `group` that have an offer.
    pub(crate) fn list_snapshots(&self, group: u64) -> Result<Vec<CheckpointNumber>> {
        let objects = self.list_directory(&format_group_path(SNAPSHOT_DIRECTORY, group))?.objects;
        Ok(collect_sorted(objects.iter().filter_map(|object| {
            parse_number(object.name.strip_suffix(".offer")?, NUMBER_DIGIT_COUNT)
                .map(CheckpointNumber)
        })))
    }
}
