//! The digests of the checkpoints of closed eras.
//!
//! The keys of a closed era may have leaked, so its certificates prove nothing by themselves. Its closing
//! header is fixed by the chain of eras, and each header fixes its parent. An *anchor* is a digest that
//! follows from a closing header in this way. Headers are fetched for that purpose from any source.

use std::{collections::BTreeMap, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    CheckpointDigest, CheckpointHeader, CheckpointNumber, CheckpointVote, EraTable, InvalidData,
    require_match,
};

/// The most headers in a [`HeaderRange`]. The anchor of each multiple of it is kept, so any other is
/// one range away: 4 MiB of digests per 100 days of checkpoints.
pub const MAX_RANGE_HEADERS: usize = 256;
/// Covers an outage of over four hours without fetching a header twice.
const MAX_CACHED_ANCHORS: usize = 1 << 16;

/// The anchor of each multiple of this is saved, so a restart repeats about 1 MiB of headers.
const SAVED_ANCHOR_INTERVAL: u64 = 16 * MAX_RANGE_HEADERS as u64;

type Observer = Box<dyn Fn(CheckpointVote) + Send>;

/// Consecutive checkpoints whose headers are requested together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct HeaderRange {
    pub first: CheckpointNumber,
    pub last: CheckpointNumber,
}

impl HeaderRange {
    /// Returns the range that `headers` claim to be, unless they are empty.
    pub fn from_headers(headers: &[CheckpointHeader]) -> Option<Self> {
        Some(Self { first: headers.first()?.number, last: headers.last()?.number })
    }

    /// Tells whether it has from 1 to [`MAX_RANGE_HEADERS`] checkpoints, and lacks genesis.
    pub fn is_valid(self) -> bool {
        let distance = self.last.0.checked_sub(self.first.0);
        self.first > CheckpointNumber::GENESIS
            && distance.is_some_and(|distance| distance < MAX_RANGE_HEADERS as u64)
    }

    /// Returns the encoded size of its headers in the longest version.
    pub fn estimate_bytes(self) -> u64 {
        let length = self.last.0.saturating_sub(self.first.0).min(MAX_RANGE_HEADERS as u64 - 1) + 1;
        length * CheckpointHeader::ENCODED_LENGTHS[1] as u64
    }

    pub fn iter_numbers(self) -> impl DoubleEndedIterator<Item = CheckpointNumber> {
        (self.first.0..=self.last.0).map(CheckpointNumber)
    }
}

#[derive(Default)]
pub(super) struct Anchors {
    permanent: BTreeMap<CheckpointNumber, CheckpointDigest>,
    /// Cleared when it is full.
    cached: BTreeMap<CheckpointNumber, CheckpointDigest>,
    /// See [`EraTable::trust_closed_eras`].
    is_anchor_optional: bool,
    /// See [`EraTable::set_anchor_observer`].
    observer: Option<Observer>,
}

impl Anchors {
    pub fn add_closing_header(&mut self, header: &CheckpointHeader) {
        self.permanent.insert(header.number, header.compute_digest());
        self.permanent.entry(header.number.previous()).or_insert(header.parent_digest);
    }

    /// Returns whether the anchor is new. A known one never changes.
    fn add_anchor(&mut self, CheckpointVote { number, digest }: CheckpointVote) -> bool {
        let is_permanent = number.0.is_multiple_of(MAX_RANGE_HEADERS as u64);
        let map = if is_permanent { &mut self.permanent } else { &mut self.cached };
        let previous_length = map.len();
        map.entry(number).or_insert(digest);
        map.len() > previous_length
    }

    fn get_digest(&self, number: CheckpointNumber) -> Option<CheckpointDigest> {
        self.permanent.get(&number).or_else(|| self.cached.get(&number)).copied()
    }

    /// Returns the first anchored checkpoint from `number` on.
    fn find_next(&self, number: CheckpointNumber) -> Option<CheckpointNumber> {
        let maps = [&self.permanent, &self.cached].into_iter();
        maps.filter_map(|map| map.range(number..).next()).map(|(&number, _)| number).min()
    }

    /// Returns the last anchored checkpoint before `number`.
    fn find_previous(&self, number: CheckpointNumber) -> Option<CheckpointNumber> {
        let maps = [&self.permanent, &self.cached].into_iter();
        maps.filter_map(|map| map.range(..number).next_back()).map(|(&number, _)| number).max()
    }
}

impl EraTable {
    /// Checks that the certified `header` is beyond the power of retired keys: it is of the newest era, or
    /// matches its anchor. Fails with [`InvalidData::MissingAnchor`] if headers have to be added first.
    pub fn verify_anchor(&self, header: &CheckpointHeader) -> Result<(), InvalidData> {
        let next_era = self.get_era(header.era.next());
        let Some(next_era) = next_era.filter(|_| header != self.genesis_header()) else {
            return Ok(());
        };
        let numbers = CheckpointNumber::GENESIS.next()..next_era.first_checkpoint;
        require_match(numbers.contains(&header.number), "era", header.number)?;
        match self.match_anchor(header.to_vote()) {
            Err(InvalidData::MissingAnchor(_)) if self.is_trusting_closed_eras() => Ok(()),
            result => result,
        }
    }

    /// Makes [`Self::verify_anchor`] accept a closed era's certificates without further headers. That saves
    /// about 100 MB for each day between a checkpoint and the end of its era, and is safe only while
    /// fewer than a quorum of that era's keys have leaked (journal/closed-era-anchors.md).
    pub fn trust_closed_eras(&self) {
        self.anchors.lock().is_anchor_optional = true;
    }

    pub fn is_trusting_closed_eras(&self) -> bool {
        self.anchors.lock().is_anchor_optional
    }

    /// Tells whether headers have to be added before [`Self::verify_anchor`] can decide.
    pub fn lacks_anchor(&self, header: &CheckpointHeader) -> bool {
        matches!(self.verify_anchor(header), Err(InvalidData::MissingAnchor(_)))
    }

    fn match_anchor(&self, vote: CheckpointVote) -> Result<(), InvalidData> {
        let CheckpointVote { number, digest } = vote;
        let anchor = self.anchors.lock().get_digest(number);
        let anchor = anchor.ok_or(InvalidData::MissingAnchor(number))?;
        require_match(digest == anchor, "the history before the end of the era", number)
    }

    /// Lists up to `limit` ranges, newest first, whose headers are needed to anchor every checkpoint of a
    /// closed era in `numbers`. They can be fetched in parallel, and must be added in this order.
    pub fn list_missing_headers(
        &self,
        numbers: RangeInclusive<CheckpointNumber>,
        limit: usize,
    ) -> Vec<HeaderRange> {
        let lowest = CheckpointNumber::GENESIS.next().max(*numbers.start());
        let highest = self.get_current().first_checkpoint.previous().min(*numbers.end());
        let mut ranges = Vec::new();
        if lowest > highest {
            return ranges;
        }
        let anchors = self.anchors.lock();
        let mut last = anchors.find_next(highest).expect("each closing header is anchored");
        while last > lowest && ranges.len() < limit {
            let boundary = (last.0 - 1) / MAX_RANGE_HEADERS as u64 * MAX_RANGE_HEADERS as u64;
            let anchored = anchors.find_previous(last);
            let parent = CheckpointNumber(boundary).max(lowest).max(anchored.unwrap_or_default());
            if anchored != Some(last.previous()) {
                ranges.push(HeaderRange { first: parent.next(), last });
            }
            last = parent;
        }
        ranges
    }

    /// Anchors the parent of each of `headers`, which must be a chain that ends at an anchor.
    pub fn add_headers(&self, headers: &[CheckpointHeader]) -> Result<(), InvalidData> {
        let last = headers.last().ok_or_else(|| InvalidData::malformed("headers", "none"))?;
        self.match_anchor(last.to_vote())?;
        for (parent, child) in headers.iter().zip(&headers[1..]).rev() {
            let is_parent = parent.compute_digest() == child.parent_digest;
            require_match(is_parent, "parent header", child.number)?;
        }
        self.add_trusted_headers(headers);
        Ok(())
    }

    /// Anchors `headers` and their parents, which the caller has verified earlier.
    pub fn add_trusted_headers(&self, headers: &[CheckpointHeader]) {
        let parents = headers.iter().filter(|header| header.number > CheckpointNumber::GENESIS);
        let parents = parents.map(|header| (header.number.previous(), header.parent_digest));
        // The others are anchored as parents, which takes no hashing.
        let ends = headers.chunk_by(|parent, child| parent.number.next() == child.number);
        let ends = ends.filter_map(<[_]>::last).map(|end| (end.number, end.compute_digest()));
        let mut anchors = self.anchors.lock();
        if anchors.cached.len() >= MAX_CACHED_ANCHORS {
            anchors.cached.clear();
        }
        for (number, digest) in parents.chain(ends) {
            let vote = CheckpointVote { number, digest };
            if anchors.add_anchor(vote) && number.0.is_multiple_of(SAVED_ANCHOR_INTERVAL) {
                anchors.observer.iter().for_each(|observe_anchor| observe_anchor(vote));
            }
        }
    }

    /// Lists the anchors after checkpoint `after` that are worth saving.
    pub fn list_saved_anchors(&self, after: CheckpointNumber) -> Vec<CheckpointVote> {
        let end = self.get_current().first_checkpoint;
        let first = after.next().0.next_multiple_of(SAVED_ANCHOR_INTERVAL);
        let numbers = (first..end.0).step_by(SAVED_ANCHOR_INTERVAL as usize).map(CheckpointNumber);
        let anchors = self.anchors.lock();
        let to_vote = |number| Some(CheckpointVote { number, digest: anchors.get_digest(number)? });
        numbers.filter_map(to_vote).collect()
    }

    /// Takes anchors that a table with the same eras has verified, from storage as trusted as genesis.
    pub fn restore_anchors(&self, votes: impl IntoIterator<Item = CheckpointVote>) {
        for vote in votes {
            self.anchors.lock().add_anchor(vote);
        }
    }

    /// Passes each later anchor that is worth saving to `observe_anchor`, which must not use the anchors.
    pub fn set_anchor_observer(&self, observe_anchor: impl Fn(CheckpointVote) + Send + 'static) {
        self.anchors.lock().observer = Some(Box::new(observe_anchor));
    }

    /// Like [`Self::verify_anchor`], but first adds the missing headers, which `fetch_headers` supplies.
    pub fn verify_anchor_with<E: From<InvalidData>>(
        &self,
        header: &CheckpointHeader,
        mut fetch_headers: impl FnMut(HeaderRange) -> Result<Vec<CheckpointHeader>, E>,
    ) -> Result<(), E> {
        while self.lacks_anchor(header) {
            for range in self.list_missing_headers(header.number..=header.number, 1) {
                self.add_range(range, &fetch_headers(range)?)?;
            }
        }
        Ok(self.verify_anchor(header)?)
    }

    /// Like [`Self::add_headers`], for the reply to a request for `range`. It adds nothing if the anchor
    /// at the range's end has left the cache meanwhile.
    pub fn add_range(
        &self,
        range: HeaderRange,
        headers: &[CheckpointHeader],
    ) -> Result<(), InvalidData> {
        let is_requested = HeaderRange::from_headers(headers) == Some(range);
        require_match(is_requested, "the requested headers", range.last)?;
        match self.add_headers(headers) {
            Err(InvalidData::MissingAnchor(_)) => Ok(()),
            result => result,
        }
    }
}
