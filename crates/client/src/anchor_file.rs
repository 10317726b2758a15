//! The file in which clients keep some anchors of closed eras, so that only the first read of a long era
//! downloads all of its headers. It is a cache: one JSON line per anchor, appended without a sync.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use quorumsync_types::{CheckpointDigest, CheckpointNumber, CheckpointVote, EraTable};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct AnchorLine {
    checkpoint: CheckpointNumber,
    digest: CheckpointDigest,
    /// The header that it leads to. The file may outlast its ledger, as in a test network's directory.
    closing_digest: CheckpointDigest,
}

fn locate_anchor_file(era_path: &Path) -> PathBuf {
    era_path.with_extension("anchors.jsonl")
}

fn find_closing_digest(eras: &EraTable, number: CheckpointNumber) -> Option<CheckpointDigest> {
    let next_era = eras.get_era(eras.find_era(number).number().next())?;
    Some(next_era.parent_certificate.as_ref()?.header.compute_digest())
}

/// Adds the anchors beside `era_path` that belong to `eras`. It skips lines that a crash has torn.
pub(crate) fn read_anchor_file(era_path: &Path, eras: &EraTable) {
    let bytes = fs::read(locate_anchor_file(era_path)).unwrap_or_default();
    let lines = bytes.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice::<AnchorLine>);
    let known = lines
        .filter(|line| find_closing_digest(eras, line.checkpoint) == Some(line.closing_digest));
    eras.restore_anchors(
        known.map(|line| CheckpointVote { number: line.checkpoint, digest: line.digest }),
    );
}

/// Appends each later anchor of `eras` to the file beside `era_path`.
pub(crate) fn save_later_anchors(era_path: &Path, eras: &Arc<EraTable>) {
    let (table, path) = (Arc::downgrade(eras), locate_anchor_file(era_path));
    eras.set_anchor_observer(move |CheckpointVote { number, digest }| {
        let closing_digest = table.upgrade().and_then(|eras| find_closing_digest(&eras, number));
        let line = closing_digest.map(|closing_digest| AnchorLine {
            checkpoint: number,
            digest,
            closing_digest,
        });
        if let Some(Err(error)) = line.map(|line| append_line(&path, &line)) {
            tracing::debug!("cannot save an anchor in {}: {error}", path.display());
        }
    });
}

/// One write, so that the lines of concurrent processes do not mix.
fn append_line(path: &Path, line: &AnchorLine) -> io::Result<()> {
    let text = serde_json::to_string(line)? + "\n";
    File::options().append(true).create(true).open(path)?.write_all(text.as_bytes())
}
