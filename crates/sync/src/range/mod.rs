//! The range path: manifests in windows, then chunks from many peers at once.

mod chunk_selection;
mod downloader;
mod flow_control;
mod latency;
mod missing;
mod source_selection;
#[cfg(test)]
mod tests;
mod windows;

pub(crate) use downloader::Downloader;
pub(crate) use missing::MissingChunks;
pub(crate) use source_selection::AUTHORITY_DELAY;
pub(crate) use windows::WindowFetcher;

/// The reorder window: chunks are requested this far beyond the stored checkpoint. They wait on
/// disk, and a herd needs a wide window to have chunks to trade.
pub(crate) const REORDER_WINDOW_BYTES: u64 = 1 << 30;
/// The same in chunks, which bounds the bookkeeping when chunks are small.
pub(crate) const REORDER_WINDOW_CHUNKS: usize = 4096;
