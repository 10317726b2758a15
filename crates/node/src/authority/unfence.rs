//! The operator's override of a fence.

use quorumsync_authority::{FenceState, SigningState};
use quorumsync_storage::{
    DataDirectory, MaintenanceStatus, StorageError, StoreReader, StoreWriter,
};
use quorumsync_types::{
    AuthorityIndex, CheckpointDigest, CheckpointHeader, CheckpointNumber, Era, EraNumber, EraTable,
};

use super::{
    logged_cuts::LoggedCuts,
    logs::{PendingLog, SigningLog},
};

/// What the operator asserts about the halted ledger.
#[derive(Clone, Debug)]
pub struct UnfenceOptions {
    /// The newest checkpoint that any receipt or node shows.
    pub checkpoint: CheckpointNumber,
    pub digest: CheckpointDigest,
    /// The authorities whose replies the start check does not wait for.
    pub absent_authorities: Vec<AuthorityIndex>,
}

/// Why [`unfence`] left the fence as it was.
#[derive(Debug, thiserror::Error)]
pub enum UnfenceError {
    #[error(
        "--checkpoint is {checkpoint}, but this store is complete only through {stored_through}; \
         let the authority fetch the rest, or import a store that holds it"
    )]
    NotStored { checkpoint: CheckpointNumber, stored_through: CheckpointNumber },
    #[error(
        "--checkpoint is {checkpoint}, but this store holds the certificate of checkpoint \
         {certified_through}; the ledger cannot resume below that"
    )]
    LaterCertificate { checkpoint: CheckpointNumber, certified_through: CheckpointNumber },
    #[error("--digest is {expected}, but this store's checkpoint has the digest {stored}")]
    WrongDigest { expected: CheckpointDigest, stored: CheckpointDigest },
    #[error(
        "this store has a gap in its history, which `verify` names; let the authority fetch it from \
         another, or import a store that `verify` accepts"
    )]
    IncompleteHistory,
    #[error(
        "the checkpoint after --checkpoint belongs to era {named}, but the newest era known here is \
         {newest}; a closed era cannot resume, so let the authority fetch the later checkpoints"
    )]
    WrongEra { named: EraNumber, newest: EraNumber },
    #[error("this authority is not a member of era {0}")]
    NotMember(EraNumber),
    #[error("--absent names {0}, which is not the index of another authority")]
    UnknownAuthority(AuthorityIndex),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Lifts the fence of a stopped authority, so that the start check alone precedes its next vote.
///
/// It may then contradict votes that it has lost, so it counts among the f faulty authorities
/// until it is ready. An authority that has lost none keeps them.
pub fn unfence(
    directory: &DataDirectory,
    writer: &mut StoreWriter,
    store: &StoreReader,
    eras: &EraTable,
    index: AuthorityIndex,
    options: UnfenceOptions,
) -> Result<(), UnfenceError> {
    let era = eras.get_current();
    let is_unknown = |&&other: &&AuthorityIndex| {
        other == index || era.descriptor.find_authority(other).is_none()
    };
    if let Some(&unknown) = options.absent_authorities.iter().find(is_unknown) {
        return Err(UnfenceError::UnknownAuthority(unknown));
    }
    check_store(store, &options)?;
    check_era(era, &store.get_stored_header(), index)?;
    check_history(writer, store)?;
    let (mut log, state) = SigningLog::open(directory, index)?;
    let state = match (state, log.get_copied_state()) {
        (Some(state), _) => state,
        (None, Some(copy)) if holds_named_cuts(directory, store, copy)? => {
            SigningState { fence: FenceState::Fenced, ..copy.clone() }
        }
        (None, _) => SigningState::new(FenceState::Fenced),
    };
    (log.absent_authorities, log.unfenced_era) = (options.absent_authorities, era.number());
    Ok(log.store_state(&SigningState { fence: state.fence.to_overridden(), ..state })?)
}

/// The digest of `last` covers its era, so the operator has named the era of the next checkpoint.
fn check_era(
    era: &Era,
    last: &CheckpointHeader,
    index: AuthorityIndex,
) -> Result<(), UnfenceError> {
    let named = if last.next_era.is_some() { last.era.next() } else { last.era };
    if named != era.number() {
        return Err(UnfenceError::WrongEra { named, newest: era.number() });
    }
    if era.is_member(index) { Ok(()) } else { Err(UnfenceError::NotMember(named)) }
}

fn check_store(store: &StoreReader, options: &UnfenceOptions) -> Result<(), UnfenceError> {
    let (checkpoint, stored) = (options.checkpoint, store.get_stored_header().to_vote());
    let certified_through = store.get_manifests_through();
    if stored.number < checkpoint {
        Err(UnfenceError::NotStored { checkpoint, stored_through: stored.number })
    } else if certified_through > checkpoint {
        Err(UnfenceError::LaterCertificate { checkpoint, certified_through })
    } else if stored.digest != options.digest {
        Err(UnfenceError::WrongDigest { expected: options.digest, stored: stored.digest })
    } else {
        Ok(())
    }
}

/// A copy of a running node can end at the right checkpoint, and lack earlier ones.
fn check_history(writer: &mut StoreWriter, store: &StoreReader) -> Result<(), UnfenceError> {
    while !writer.is_history_complete()
        && store.list_damage().is_empty()
        && writer.run_maintenance()? == MaintenanceStatus::Unfinished
    {}
    if writer.is_history_complete() {
        return Ok(());
    }
    Err(UnfenceError::IncompleteHistory)
}

/// Whether the store and the pending log suffice to build every cut that `state` makes final. In
/// a copy of a running authority, `state` can be newer than both, and would halt every peer.
fn holds_named_cuts(
    directory: &DataDirectory,
    store: &StoreReader,
    state: &SigningState,
) -> Result<bool, StorageError> {
    let cuts = LoggedCuts::new(&PendingLog::open(directory)?.1, store);
    let stored = store.get_stored_header();
    let stored_round = store.read_manifest(stored.number)?.map(|manifest| manifest.cut.get_round());
    let unstored = state.finalization.as_ref().filter(|newest| Some(newest.round) > stored_round);
    Ok((state.signed_through <= stored.number || cuts.can_build(state.signed_cut))
        && unstored.is_none_or(|finalization| cuts.can_build(finalization.digest)))
}
