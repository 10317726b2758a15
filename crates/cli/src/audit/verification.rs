//! Repeats the authorities' work from genesis.

use anyhow::{Context, Result, bail, ensure};
use quorumsync_ledger::CheckpointBuilder;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Chunk, GenesisAccounts, LedgerId, Manifest, Update,
    find_invalid_signatures,
};
use rayon::prelude::*;

use super::certified_log::{CertifiedLog, Checkpoint, describe_damage};

/// Verifies every checkpoint through `last`, and returns the header of `last`.
///
/// Beyond what a mirror checks, it verifies client signatures and admission, for which a mirror
/// relies on the quorum. So it also detects a history that a faulty quorum certified.
pub fn verify_log(
    log: &CertifiedLog,
    accounts: GenesisAccounts,
    last: CheckpointNumber,
) -> Result<CheckpointHeader> {
    log.archive.require_all_history().context("verification starts at genesis")?;
    let mut builder = CheckpointBuilder::from_genesis(&log.genesis, accounts)?;
    let verify_checkpoint = |Checkpoint { manifest, chunks }| {
        let verify_chunk = |chunk| verify_signatures(chunk, log.committee.ledger_id());
        Ok((manifest, chunks.par_iter().map(verify_chunk).collect::<Result<Vec<_>>>()?))
    };
    log.scan_checkpoints(CheckpointNumber(1), last, verify_checkpoint, |(manifest, updates)| {
        rebuild_checkpoint(&mut builder, &manifest, updates.into_iter().flatten())
            .with_context(|| describe_damage(manifest.header.number))
    })?;
    let supply: u128 = builder.get_state().get_balances().iter().copied().map(u128::from).sum();
    ensure!(
        supply == log.genesis.supply.into(),
        "balances sum to {supply}, but genesis states a supply of {}",
        log.genesis.supply
    );
    Ok(*builder.get_header())
}

fn verify_signatures(chunk: &Chunk, ledger_id: LedgerId) -> Result<Vec<Update>> {
    let updates = chunk
        .bodies()
        .map(|body| Update::parse(chunk.bytes().slice_ref(body)))
        .collect::<Result<Vec<_>, _>>()?;
    let checks: Vec<_> =
        updates.iter().map(|update| update.view().to_signature_check(ledger_id)).collect();
    if let Some(&index) = find_invalid_signatures(&checks).first() {
        bail!("update {} has an invalid signature", updates[index].id());
    }
    Ok(updates)
}

fn rebuild_checkpoint(
    builder: &mut CheckpointBuilder,
    certified: &Manifest,
    updates: impl Iterator<Item = Update>,
) -> Result<()> {
    let (expected, parent_timestamp_ms) = (certified.header, builder.get_header().timestamp_ms);
    // The duplicate filter forgets expired IDs, which is sound only while timestamps rise.
    ensure!(
        expected.timestamp_ms > parent_timestamp_ms,
        "timestamp_ms {} is not after its parent's {parent_timestamp_ms}",
        expected.timestamp_ms
    );
    let actual = builder.build(certified.cut.clone(), updates).manifest.header;
    ensure!(
        actual.update_count == expected.update_count,
        "only {} of its {} updates are unique, unexpired and signed with the payer's key",
        actual.update_count,
        expected.update_count
    );
    ensure!(
        actual == expected,
        "executing its updates gives {actual:?}, not the certified {expected:?}"
    );
    Ok(())
}
