//! Links a checkpoint of a closed era to that era's closing header, because its keys may have leaked.

use std::time::Duration;

use futures::{StreamExt, stream};
use quorumsync_types::{CheckpointHeader, CheckpointNumber, EraTable, HeaderRange, decode};
use tokio::time::{Instant, sleep};

use crate::{ClientError, NodeClient, reply::ReplyLimits};

const MAX_PARALLEL_REQUESTS: usize = 8;
/// The ranges that are listed at a time.
const BATCH_LENGTH: usize = 64;
/// A download that another has overtaken pauses for this multiple of the time of its cancelled batch, so
/// it adds little traffic, but takes over if its node is the faster one.
const OVERTAKEN_PAUSE_FACTOR: u32 = 8;
const MAX_OVERTAKEN_PAUSE: Duration = Duration::from_secs(2);
/// The header count from which a user is told why a read takes long: about 70 MB.
const WARNING_HEADER_COUNT: u64 = 1 << 18;

impl NodeClient {
    /// Checks that the certified `header` is of the newest era, or an ancestor of its era's closing header.
    /// That downloads the headers between them, unless `eras` has seen them before.
    pub async fn verify_anchor(
        &self,
        header: &CheckpointHeader,
        eras: &EraTable,
    ) -> Result<(), ClientError> {
        self.verify_in_any_era(eras, || eras.verify_anchor(header)).await
    }

    /// Returns unverified headers.
    pub async fn get_headers(
        &self,
        range: HeaderRange,
    ) -> Result<Vec<CheckpointHeader>, ClientError> {
        let path = format!(
            "v1/checkpoints/{}/headers?count={}",
            range.first,
            range.iter_numbers().count()
        );
        Ok(decode(&self.fetch_bytes(&path, ReplyLimits::CHUNK).await?)?)
    }

    /// Adds headers to `eras` until checkpoint `number` has its anchor. Progress outlasts a failure.
    pub(crate) async fn fetch_anchor(
        &self,
        number: CheckpointNumber,
        eras: &EraTable,
    ) -> Result<(), ClientError> {
        let list_ranges = || eras.list_missing_headers(number..=number, BATCH_LENGTH);
        let mut ranges = list_ranges();
        let header_count = ranges.first().map_or(0, |range| range.last.0 - number.0);
        if header_count >= WARNING_HEADER_COUNT {
            tracing::warn!(
                "downloading {header_count} headers to link checkpoint {number} to the end of its era; \
                 trusting closed eras would skip that"
            );
        }
        while !ranges.is_empty() {
            let started_at = Instant::now();
            let is_overtaken = self.download_ranges(ranges, number, eras).await?;
            if is_overtaken && !list_ranges().is_empty() {
                sleep(MAX_OVERTAKEN_PAUSE.min(OVERTAKEN_PAUSE_FACTOR * started_at.elapsed())).await;
            }
            ranges = list_ranges();
        }
        Ok(())
    }

    /// Adds `ranges`, which checkpoint `number` needs next. Returns `true` if it has stopped because a
    /// concurrent download, such as that of a hedged read, added one first.
    async fn download_ranges(
        &self,
        ranges: Vec<HeaderRange>,
        number: CheckpointNumber,
        eras: &EraTable,
    ) -> Result<bool, ClientError> {
        let download_range = move |range| async move { (range, self.get_headers(range).await) };
        let downloads = Vec::from_iter(ranges.into_iter().map(download_range));
        let mut replies = stream::iter(downloads).buffered(MAX_PARALLEL_REQUESTS);
        while let Some((range, headers)) = replies.next().await {
            if eras.list_missing_headers(number..=number, 1) != [range] {
                return Ok(true);
            }
            eras.add_range(range, &headers?)?;
        }
        Ok(false)
    }
}
