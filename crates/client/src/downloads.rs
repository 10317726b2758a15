//! Verified downloads of manifests, chunks, outcomes and whole states.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Chunk, EraTable, InvalidData, Manifest, ManifestWindow,
    Outcome, Snapshot, SnapshotAssembler, SnapshotPart, VerifiedChunk, VerifiedWindow,
    compute_outcomes_root, decode, require_match,
};
use tokio::time::{Instant, sleep};

use crate::{ClientError, MirrorClient, NodeClient, reply::ReplyLimits};

const MAX_PARALLEL_REQUESTS: usize = 16;
/// A download that its own link limits would only get slower if it also ran on the next mirror.
pub(crate) const DOWNLOAD_HEDGE_DELAY: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

impl NodeClient {
    /// Returns up to 256 manifests from checkpoint `first` on.
    pub async fn get_verified_window(
        &self,
        first: CheckpointNumber,
        eras: &EraTable,
    ) -> Result<VerifiedWindow, ClientError> {
        let path = format!("v1/checkpoints/{first}/window");
        let bytes = self.fetch_bytes(&path, ReplyLimits::PAGE).await?;
        let verify_window = || decode::<ManifestWindow>(&bytes)?.verify(eras);
        let window = self.verify_in_any_era(eras, verify_window).await?;
        require_match(window.first_number() == first, "the request", window.first_number())?;
        self.verify_anchor(&window.certificate().header, eras).await?;
        Ok(window)
    }

    /// Returns all chunks of `manifest`, which the caller has verified.
    pub async fn get_verified_chunks(
        &self,
        manifest: &Manifest,
    ) -> Result<Vec<Chunk>, ClientError> {
        let downloads =
            Vec::from_iter(manifest.positions().map(|(position, descriptor)| async move {
                let chunk = Chunk::parse(self.get_chunk(position).await?)?;
                Ok(VerifiedChunk::new(position, descriptor, chunk)?.into_chunk())
            }));
        stream::iter(downloads).buffered(MAX_PARALLEL_REQUESTS).try_collect().await
    }

    /// Returns the outcome of each update of `header`, which the caller has verified.
    pub async fn get_verified_outcomes(
        &self,
        header: &CheckpointHeader,
    ) -> Result<Vec<Outcome>, ClientError> {
        let path = format!("v1/checkpoints/{}/outcomes", header.number);
        let limits = ReplyLimits::from_max_bytes(header.update_count as usize);
        let bytes = self.fetch_bytes(&path, limits).await?;
        let outcomes: Vec<_> = bytes.chunks(1).map(decode).collect::<Result<_, InvalidData>>()?;
        let is_valid = compute_outcomes_root(&outcomes) == header.outcomes_root;
        require_match(is_valid, "the outcomes root", header.number)?;
        Ok(outcomes)
    }
}

impl MirrorClient {
    /// Returns every balance, the first key of every opened account, and every key rotation, at checkpoint `number`. A mirror
    /// that fails or lies costs only the parts in flight.
    pub async fn get_verified_state(
        &self,
        number: CheckpointNumber,
        eras: &EraTable,
    ) -> Result<Snapshot, ClientError> {
        let path = &format!("v1/checkpoints/{number}/state");
        let assembler = self.read_with_retries(|mirror| async move {
            let offer = mirror.fetch_bytes(path, ReplyLimits::PAGE).await?;
            let account_count = eras.genesis_header().account_count;
            let verify_offer = || SnapshotAssembler::new(decode(&offer)?, eras, account_count);
            let assembler = mirror.verify_in_any_era(eras, verify_offer).await?;
            require_match(assembler.header().number == number, "the request", number)?;
            mirror.verify_anchor(assembler.header(), eras).await?;
            Ok(assembler)
        });
        let assembler = &Mutex::new(assembler.await?);
        let download_part = |part| {
            self.read_with_retries(move |mirror| async move {
                let path = match part {
                    SnapshotPart::Balances(index) => format!("{path}/balances/{index}"),
                    SnapshotPart::OpenedKeys(index) => format!("{path}/keys/{index}"),
                    SnapshotPart::Rotations(index) => format!("{path}/rotations/{index}"),
                };
                let bytes = mirror.fetch_bytes(&path, ReplyLimits::STATE_PART).await?;
                Ok(assembler.lock().add_part(part, bytes)?)
            })
        };
        let parts = assembler.lock().list_parts();
        let (balance_parts, key_parts): (Vec<_>, Vec<_>) =
            parts.partition(|part| matches!(part, SnapshotPart::Balances(_)));
        let download_parts = |parts: Vec<_>, concurrency| {
            let downloads = Vec::from_iter(parts.into_iter().map(download_part));
            stream::iter(downloads).buffer_unordered(concurrency).try_collect::<()>()
        };
        // Each key part holds the digest that verifies the next.
        futures::try_join!(
            download_parts(balance_parts, MAX_PARALLEL_REQUESTS),
            download_parts(key_parts, 1)
        )?;
        Ok(assembler.lock().to_snapshot().expect("every part was added"))
    }

    /// Like [`Self::read_any`], for one step of a long download: it waits 5 s for a slow mirror, and
    /// repeats a read that fails transiently for up to a minute.
    pub async fn read_with_retries<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        read: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            match self.read_hedged(DOWNLOAD_HEDGE_DELAY, &read).await {
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    sleep(RETRY_DELAY).await
                }
                result => return result,
            }
        }
    }
}
