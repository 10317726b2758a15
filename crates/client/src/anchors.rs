//! Links a checkpoint of a closed era to that era's closing header, because its keys may have leaked.

use futures::{StreamExt, stream};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, EraTable, HeaderRange, InclusionProof, decode,
};

use crate::{ClientError, NodeClient, api::Base64, reply::ReplyLimits};

const MAX_PARALLEL_REQUESTS: usize = 8;
/// The ranges that are listed at a time.
const BATCH_LENGTH: usize = 64;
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

    /// Like [`Self::verify_anchor`], for a verified [`InclusionProof`] of checkpoint `number`.
    pub(crate) async fn verify_inclusion_anchor(
        &self,
        number: CheckpointNumber,
        proof: &Base64,
        eras: &EraTable,
    ) -> Result<(), ClientError> {
        if number >= eras.get_current().first_checkpoint {
            return Ok(());
        }
        let proof = proof.decode_value::<InclusionProof>()?;
        self.verify_anchor(proof.checkpoint.get_header(), eras).await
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
            let download_range = move |range| async move { (range, self.get_headers(range).await) };
            let downloads = Vec::from_iter(ranges.into_iter().map(download_range));
            let mut replies = stream::iter(downloads).buffered(MAX_PARALLEL_REQUESTS);
            while let Some((range, headers)) = replies.next().await {
                eras.add_range(range, &headers?)?;
            }
            ranges = list_ranges();
        }
        Ok(())
    }
}
