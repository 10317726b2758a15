//! Repeats the authorities' work from genesis or a certified state.

use std::{sync::Arc, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use quorumsync_ledger::{CheckpointBuilder, RootBatch, list_decoded};
use quorumsync_storage::StorageError;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, DecodedUpdates, EraTable, LedgerId, Manifest, PublicKey,
    Update, describe_chunks, find_invalid_signatures, pack_chunks,
};

use super::{
    Replay,
    certified_log::{CertifiedLog, Checkpoint, describe_damage},
};

/// What the serial stage needs of a checkpoint whose signatures, order and packing are verified.
struct VerifiedPayload {
    manifest: Manifest,
    chunks: Vec<Arc<DecodedUpdates>>,
    signers: Vec<PublicKey>,
}

pub struct VerifiedRange {
    /// The checkpoint before the first verified one.
    pub parent: CheckpointHeader,
    pub last: CheckpointHeader,
    /// Set if a pruned checkpoint, up to this one, may hold an ID that had not expired at `parent`.
    pub unknown_ids_through: Option<CheckpointNumber>,
}

/// Verifies the checkpoints `first` through `last`.
///
/// Beyond what a mirror checks, it verifies client signatures and admission, for which a mirror
/// relies on the quorum. So it also detects a history that a faulty quorum certified.
pub fn verify_log(
    log: &CertifiedLog,
    [first, last]: [CheckpointNumber; 2],
) -> Result<VerifiedRange> {
    let (mut builder, unknown_ids_through) = create_builder(log, first.previous())?;
    let parent = *builder.get_header();
    let mut roots = RootBatch::default();
    let prepare = |checkpoint| verify_payload(checkpoint, log.eras.ledger_id());
    let result = thread::scope(|scope| {
        for payload in log.scan_checkpoints(scope, [first, last], prepare) {
            let number = builder.get_header().number.next();
            rebuild_checkpoint(&mut builder, &mut roots, &log.eras, payload?)
                .with_context(|| describe_damage(number))?;
            if roots.is_full() {
                check_roots(&builder, &mut roots)?;
            }
        }
        Ok(())
    });
    // A wrong root among the remaining ones precedes any other damage.
    check_roots(&builder, &mut roots).and(result)?;
    log.verify_anchor(builder.get_header())?;
    let supply: u128 = builder.get_state().get_balances().iter().copied().map(u128::from).sum();
    ensure!(
        supply == log.genesis.supply.into(),
        "balances sum to {supply}, but genesis states a supply of {}",
        log.genesis.supply
    );
    Ok(VerifiedRange { parent, last: *builder.get_header(), unknown_ids_through })
}

/// Returns a builder at checkpoint `number`, and [`VerifiedRange::unknown_ids_through`].
fn create_builder(
    log: &CertifiedLog,
    number: CheckpointNumber,
) -> Result<(CheckpointBuilder, Option<CheckpointNumber>)> {
    let (accounts, through) = (log.history.read_accounts()?, log.history.get_pruned_through());
    if number == CheckpointNumber::GENESIS {
        if through > number {
            let hint = "verification starts at genesis unless --from names a later checkpoint";
            return Err(StorageError::Pruned { through }).context(hint);
        }
        return Ok((CheckpointBuilder::from_genesis(&log.genesis, accounts)?, None));
    }
    let replay = Replay::load(log, number)?;
    replay.confirm_balances()?;
    let (header, state) = replay.into_state();
    let mut builder = CheckpointBuilder::from_state(&log.genesis, accounts.keys, header, state);
    let expired_ms = header.timestamp_ms.saturating_sub(log.eras.max_ttl_ms());
    let first = log.find_first_after(expired_ms, number.next())?;
    thread::scope(|scope| {
        let decode_chunks = |checkpoint: Checkpoint| Ok(list_decoded(&checkpoint.chunks)?);
        log.scan_checkpoints(scope, [first, number], decode_chunks).try_for_each(|chunks| {
            chunks?.iter().for_each(|chunk| builder.record_admitted_ids(&chunk.ids));
            anyhow::Ok(())
        })
    })?;
    // A mirror can claim any `through`, also one beyond `number`.
    let has_unknown_ids = through > CheckpointNumber::GENESIS && first <= through.next();
    Ok((builder, has_unknown_ids.then_some(through.min(number))))
}

/// Checks all that does not depend on earlier checkpoints.
fn verify_payload(checkpoint: Checkpoint, ledger_id: LedgerId) -> Result<VerifiedPayload> {
    let updates = (checkpoint.chunks.iter())
        .flat_map(|chunk| chunk.bodies().map(|body| Update::parse(chunk.bytes().slice_ref(body))))
        .collect::<Result<Vec<_>, _>>()?;
    let checks: Vec<_> =
        updates.iter().map(|update| update.view().to_signature_check(ledger_id)).collect();
    if let Some(&index) = find_invalid_signatures(&checks).first() {
        bail!("update {} has an invalid signature", updates[index].id());
    }
    ensure!(
        updates.is_sorted_by(|left, right| left.id() < right.id()),
        "its update IDs repeat or are not ascending"
    );
    ensure!(
        describe_chunks(&pack_chunks(&updates)) == checkpoint.manifest.chunks,
        "its chunks are not the canonical packing of its updates"
    );
    Ok(VerifiedPayload {
        manifest: checkpoint.manifest,
        chunks: list_decoded(&checkpoint.chunks)?,
        signers: checks.iter().map(|check| check.key).collect(),
    })
}

fn rebuild_checkpoint(
    builder: &mut CheckpointBuilder,
    roots: &mut RootBatch,
    eras: &EraTable,
    payload: VerifiedPayload,
) -> Result<()> {
    let VerifiedPayload { manifest: certified, chunks, signers } = payload;
    let (expected, parent_timestamp_ms) = (certified.header, builder.get_header().timestamp_ms);
    // The duplicate filter forgets expired IDs, which is sound only while timestamps rise.
    ensure!(
        expected.timestamp_ms > parent_timestamp_ms,
        "timestamp_ms {} is not after its parent's {parent_timestamp_ms}",
        expected.timestamp_ms
    );
    let rules_version = eras.find_era(expected.number).descriptor.rules_version;
    let admissible_count =
        builder.count_admissible(certified.cut.timestamp_ms, rules_version, &chunks, &signers);
    let update_count = signers.len();
    ensure!(
        admissible_count == update_count,
        "only {admissible_count} of its {update_count} updates are unique, unexpired and signed \
         with the payer's key, and rotate a key only as the rules allow"
    );
    builder.rebuild_checkpoint(&certified, &chunks, roots);
    let actual = *builder.get_header();
    ensure!(
        actual == expected,
        "executing its updates gives {actual:?}, not the certified {expected:?}"
    );
    Ok(())
}

fn check_roots(builder: &CheckpointBuilder, roots: &mut RootBatch) -> Result<()> {
    let Some(number) = roots.find_wrong_root(builder.get_state()) else { return Ok(()) };
    let error = anyhow!("executing its updates does not give the certified state root");
    Err(error.context(describe_damage(number)))
}
