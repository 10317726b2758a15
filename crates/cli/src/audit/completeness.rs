//! Proves that a statement omits nothing, from all updates of its period.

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
    compare_checkpoint(&statement.opening, replay.get_header())?;
    replay.advance_through(statement.closing.header.number, list_entries, |entries| {
        entries.into_iter().try_for_each(&mut compare_entry)
    })?;
    if let Some(StatementEntry { id, checkpoint, .. }) = listed.next() {
        bail!("the statement invents update {id} of checkpoint {checkpoint}");
    }
    compare_checkpoint(&statement.closing, replay.get_header())
}

fn compare_checkpoint(stated: &ProvenCheckpoint, replayed: &CheckpointHeader) -> Result<()> {
    ensure!(
        stated.header == *replayed,
        "the statement and the history have different certified checkpoints {}: the ledger has \
         forked, or retired keys have signed the statement",
        replayed.number
    );
    Ok(())
}
