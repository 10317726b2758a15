//! Proves that a statement omits nothing, from all updates of its period.

use anyhow::{Result, bail, ensure};
use quorumsync_client::proof_file::StatementReport;
use quorumsync_types::{Chunk, Outcome};

use super::{CertifiedLog, Checkpoint, Replay};

pub fn check_completeness(log: &CertifiedLog, statement: &StatementReport) -> Result<()> {
    let (account, closing) = (statement.account, statement.closing.header);
    ensure!(
        log.read_header(closing.number)? == closing,
        "the statement and the history have different certified checkpoints {}: the ledger has forked",
        closing.number
    );
    let list_entries = |Checkpoint { manifest, chunks }: &Checkpoint, outcomes: &[Outcome]| {
        let mut entries = Vec::new();
        for (update, &outcome) in chunks.iter().flat_map(Chunk::updates).zip(outcomes) {
            let update = update?;
            if update.is_in_history(outcome, |other| other == account) {
                entries.push((manifest.header.number, update.id));
            }
        }
        Ok(entries)
    };
    let mut listed_ids = statement.entry_ids.iter();
    let mut replay = Replay::load(log, statement.opening.header.number)?;
    replay.advance_through(closing.number, list_entries, |entries| {
        match entries.into_iter().find(|(_, id)| listed_ids.next() != Some(id)) {
            Some((number, id)) => bail!("the statement omits update {id} of checkpoint {number}"),
            None => Ok(()),
        }
    })
}
