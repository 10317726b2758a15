//! Proves that a statement omits nothing, from all updates of its period.
//!
//! The keys of a closed era can certify any line of a statement, so every proven field is compared.

use anyhow::{Result, bail, ensure};
use quorumsync_client::proof_file::{ProvenCheckpoint, StatementEntry, StatementReport};
use quorumsync_types::{CheckpointHeader, Chunk, Outcome};

use super::{CertifiedLog, Checkpoint, Replay};

pub fn check_completeness(log: &CertifiedLog, statement: &StatementReport) -> Result<()> {
    let list_entries = |Checkpoint { manifest, chunks }: &Checkpoint, outcomes: &[Outcome]| {
        let CheckpointHeader { number: checkpoint, timestamp_ms, .. } = manifest.header;
        let mut entries = Vec::new();
        for (update, &outcome) in chunks.iter().flat_map(Chunk::updates).zip(outcomes) {
            let update = update?;
            if update.is_in_history(outcome, |other| other == statement.account) {
                let (id, digest) = (update.id, update.compute_digest());
                entries.push(StatementEntry { id, digest, checkpoint, timestamp_ms, outcome });
            }
        }
        Ok(entries)
    };
    let mut listed = statement.entries.iter();
    let mut compare_entry = |entry: StatementEntry| {
        let StatementEntry { id, checkpoint, .. } = entry;
        let verb = match listed.next() {
            Some(other) if *other == entry => return Ok(()),
            Some(other) if other.id == id => "alters",
            _ => "omits",
        };
        bail!("the statement {verb} update {id} of checkpoint {checkpoint}")
    };
    let mut replay = Replay::load(log, statement.opening.header.number)?;
    compare_checkpoint(log, &statement.opening, replay.get_header())?;
    replay.advance_through(statement.closing.header.number, list_entries, |entries| {
        entries.into_iter().try_for_each(&mut compare_entry)
    })?;
    if let Some(StatementEntry { id, checkpoint, .. }) = listed.next() {
        bail!("the statement invents update {id} of checkpoint {checkpoint}");
    }
    compare_checkpoint(log, &statement.closing, replay.get_header())
}

/// `anchored` is the history's header of the same number.
fn compare_checkpoint(
    log: &CertifiedLog,
    stated: &ProvenCheckpoint,
    anchored: &CheckpointHeader,
) -> Result<()> {
    let (number, next_number) = (anchored.number, anchored.number.next());
    ensure!(
        stated.header == *anchored,
        "the statement and the history have different certified checkpoints {number}: the ledger has \
         forked, or retired keys have signed the statement"
    );
    let is_next_in_closed_era = next_number < log.eras.get_current().first_checkpoint;
    if let Some(stated_ms) = stated.next_timestamp_ms.filter(|_| is_next_in_closed_era) {
        let next = log.read_header(next_number)?;
        log.verify_anchor(&next)?;
        ensure!(
            stated_ms == next.timestamp_ms,
            "the statement has {stated_ms} ms as the time of checkpoint {next_number}, expected {}",
            next.timestamp_ms
        );
    }
    Ok(())
}
