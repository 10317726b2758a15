//! Links the checkpoints of a proof file to the ends of their eras, whose keys may have leaked since.

use std::cmp::Reverse;

use quorumsync_types::{CheckpointHeader, CheckpointNumber, EraTable, InvalidData};

use super::{ProofFileError, ProofReport};
use crate::{ClientError, MirrorClient};

/// A proof file that matches its certificates. The retired keys of a closed era can sign those, so the
/// report is available only once each checkpoint of such an era has its anchor.
#[derive(Debug)]
pub struct CertifiedFile {
    report: ProofReport,
    /// The report follows from these. Newest first, the order in which anchors become known.
    headers: Vec<CheckpointHeader>,
}

impl CertifiedFile {
    pub(super) fn new(report: ProofReport, mut headers: Vec<CheckpointHeader>) -> Self {
        headers.sort_by_key(|header| Reverse(header.number));
        Self { report, headers }
    }

    pub fn get_newest_checkpoint(&self) -> CheckpointNumber {
        self.headers[0].number
    }

    /// Returns the report if `verify_anchor` accepts each header on which it rests.
    pub fn confirm_with<E>(
        self,
        verify_anchor: impl FnMut(&CheckpointHeader) -> Result<(), E>,
    ) -> Result<ProofReport, E> {
        self.headers.iter().try_for_each(verify_anchor).map(|()| self.report)
    }

    /// Uses only the anchors that `eras` already has.
    pub fn confirm_offline(self, eras: &EraTable) -> Result<ProofReport, ProofFileError> {
        self.confirm_with(|header| match eras.verify_anchor(header) {
            Err(InvalidData::MissingAnchor(checkpoint)) => {
                Err(ProofFileError::Unconfirmed { checkpoint, era: header.era })
            }
            result => Ok(result?),
        })
    }
}

/// Returns the line that completes a [`ProofReport`]: whose keys could have forged a file that `eras` accepts.
/// Call it before a file or a source adds eras, since those keys could have forged these too.
pub fn describe_trusted_keys(eras: &EraTable) -> String {
    let scope = match eras.get_current().number() {
        _ if eras.is_trusting_closed_eras() => "any era, since closed eras are trusted".to_owned(),
        number => format!("era {number}, the newest known beforehand, or of a later era"),
    };
    format!("assumed: no leak of a quorum's keys of {scope}")
}

impl MirrorClient {
    /// Appends the later eras of the first mirror that answers. The file of a stream holds none.
    pub async fn update_eras(&self, eras: &EraTable) -> Result<(), ClientError> {
        self.read_any(|mirror| mirror.update_eras(eras)).await
    }

    /// Fetches later eras, and the headers from each checkpoint of `file` to the end of its closed era.
    pub async fn confirm_file(
        &self,
        file: CertifiedFile,
        eras: &EraTable,
    ) -> Result<ProofReport, ClientError> {
        self.update_eras(eras).await?;
        for header in &file.headers {
            self.read_with_retries(|mirror| mirror.verify_anchor(header, eras)).await?;
        }
        Ok(file.report)
    }
}
