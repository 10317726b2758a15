//! Reads a reply within bounds on time and memory that its node cannot change.

use std::time::Duration;

use bytes::Bytes;
use quorumsync_types::{InvalidData, MAX_CHUNK_BYTES, Manifest};
use reqwest::Response;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use crate::{ClientError, escape_node_text};

/// A body or a stream line gets this long, and one more second for each `min_bytes_per_second`.
const BASE_TIMEOUT: Duration = Duration::from_secs(16);

/// The most that an honest node's reply to a request holds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReplyLimits {
    pub max_bytes: usize,
    /// See [`count_tokens`].
    max_tokens: usize,
    min_bytes_per_second: usize,
}

impl ReplyLimits {
    pub const ERROR: Self = Self::from_max_bytes(16 << 10);
    /// Holds a problem for every authority of the largest committee.
    pub const STATUS: Self = Self::from_max_bytes(512 << 10);
    /// Holds the largest manifest, history page or page of an absence proof.
    pub const PAGE: Self = Self::from_max_bytes(8 << 20);
    /// Chunks are downloaded in parallel, so they share their link.
    pub const CHUNK: Self =
        Self { min_bytes_per_second: 1 << 10, ..Self::from_max_bytes(MAX_CHUNK_BYTES) };
    /// A key part starts with a digest.
    pub const STATE_PART: Self = Self { max_bytes: MAX_CHUNK_BYTES + 32, ..Self::CHUNK };
    /// Holds a history page with its 16 chunks and checkpoint proofs in Base64.
    pub const PROVEN_PAGE: Self = Self::from_max_bytes(24 << 20);
    pub const LARGEST: Self = Self::from_max_bytes(64 << 20);
    /// Holds the stream line of a checkpoint with 500,000 transfers.
    pub const FILE_LINE: Self = Self { max_tokens: 1 << 24, ..Self::from_max_bytes(512 << 20) };
    /// Holds the longest checkpoint proof with one update of the largest size.
    const PROOF_BYTES: usize = 256 << 10;
    /// Holds one balance with its leaf and tree path.
    const BALANCE_BYTES: usize = 4 << 10;

    pub const fn from_max_bytes(max_bytes: usize) -> Self {
        Self { max_bytes, max_tokens: 1 << 19, min_bytes_per_second: 32 << 10 }
    }

    /// Each update may be in a checkpoint of its own.
    pub fn for_updates(update_count: usize) -> Self {
        let max_bytes = Self::PROOF_BYTES.saturating_mul(update_count.max(1));
        Self::from_max_bytes(max_bytes.min(Self::LARGEST.max_bytes))
    }

    pub fn for_balances(account_count: usize) -> Self {
        let account_count = account_count.min(crate::api::MAX_ACCOUNTS_PER_REQUEST);
        Self::from_max_bytes(Self::PROOF_BYTES + account_count * Self::BALANCE_BYTES)
    }

    /// A line holds each update twice in Base64: as a record, and in the proof.
    pub fn for_stream_line(manifest: &Manifest) -> Self {
        const RECORD_BYTES: usize = 512;
        const RECORD_TOKENS: usize = 32;
        let update_count = manifest.header.update_count as usize;
        Self {
            max_bytes: Self::PAGE.max_bytes
                + 3 * manifest.count_chunk_bytes()
                + RECORD_BYTES * update_count,
            max_tokens: Self::PAGE.max_tokens + RECORD_TOKENS * update_count,
            ..Self::PAGE
        }
    }

    pub fn check_length(self, byte_count: usize) -> Result<(), InvalidData> {
        check_count(byte_count, self.max_bytes, "bytes")
    }

    pub fn check_json(self, json: &[u8]) -> Result<(), InvalidData> {
        self.check_length(json.len())?;
        check_count(count_tokens(json), self.max_tokens, "JSON tokens")
    }

    pub fn decode_json<T: DeserializeOwned>(self, json: &[u8]) -> Result<T, InvalidData> {
        self.check_json(json)?;
        serde_json::from_slice(json)
            .map_err(|error| InvalidData::malformed("reply", escape_node_text(&error.to_string())))
    }

    pub async fn read_body(self, mut response: Response) -> Result<Vec<u8>, ClientError> {
        let (started_at, mut body) = (Instant::now(), Vec::new());
        while let Some(bytes) = self.receive_bytes(&mut response, started_at, body.len()).await? {
            self.check_length(body.len() + bytes.len())?;
            body.extend_from_slice(&bytes);
        }
        Ok(body)
    }

    /// Waits for more of a body or line, of which `byte_count` bytes have arrived since `started_at`.
    pub async fn receive_bytes(
        self,
        response: &mut Response,
        started_at: Instant,
        byte_count: usize,
    ) -> Result<Option<Bytes>, ClientError> {
        let timeout =
            BASE_TIMEOUT + Duration::from_secs((byte_count / self.min_bytes_per_second) as u64);
        let result = timeout_at(started_at + timeout, response.chunk()).await;
        Ok(result.map_err(|_| ClientError::SlowReply { byte_count, timeout })??)
    }
}

/// Counts the bytes that can decode to many times their size: those that start a value, which serde
/// buffers even in an unknown field, and those that an error message may escape.
fn count_tokens(json: &[u8]) -> usize {
    let is_token = |byte: u8| {
        (byte == b',') | (byte == b':') | (byte == b'[') | (byte == b'{') | (byte >= 0x7f)
    };
    // Without branches and overflow checks, this compiles to vector instructions.
    let count_block = |block: &[u8]| {
        block.iter().fold(0_u8, |count, &byte| count.wrapping_add(is_token(byte).into()))
    };
    json.chunks(128).map(count_block).map(usize::from).sum()
}

fn check_count(count: usize, limit: usize, unit: &str) -> Result<(), InvalidData> {
    if count > limit {
        return Err(InvalidData::malformed("reply", format!("longer than {limit} {unit}")));
    }
    Ok(())
}
