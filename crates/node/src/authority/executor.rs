//! The disk and CPU work of the authority machine.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use quorumsync_authority::{
    Authority, AuthorityConfig, BuildJob, Completion, FenceState, Job, RecoveredState, WriteBatch,
};
use quorumsync_ledger::{AdmissionView, CheckpointBuilder};
use quorumsync_storage::{DataDirectory, StorageError, StoreReader};
use quorumsync_types::{EraTable, GenesisKeys, Now};

use super::{
    id_cache::IdCache,
    logged_cuts::find_buildable_finalization,
    logs::{PendingLog, SigningLog},
    replay::{advance_builder, read_recent_cuts},
};
use crate::newest_certificate::read_newest_certificate;

const PRECONDITION: &str = "checks and builds follow the first replay";

/// Runs an authority machine's jobs. It blocks, needs no runtime, and may be shared between threads.
pub struct AuthorityExecutor {
    eras: Arc<EraTable>,
    store: StoreReader,
    load_genesis_keys: Box<dyn Fn() -> io::Result<GenesisKeys> + Send + Sync>,
    pending_log: PendingLog,
    signing_log: Mutex<SigningLog>,
    id_cache: Mutex<IdCache>,
    /// Set, like `admission`, by the first replay that succeeds.
    builder: Mutex<Option<CheckpointBuilder>>,
    admission: Arc<OnceLock<AdmissionView>>,
    /// Whether a snapshot may replace an empty store, which a builder could not follow.
    pub(super) starts_from_snapshot: bool,
}

impl AuthorityExecutor {
    /// Creates an executor, and a machine that resumes from what `directory` and `store` hold.
    pub fn create_with_machine(
        config: AuthorityConfig,
        directory: &DataDirectory,
        store: StoreReader,
        load_genesis_keys: impl Fn() -> io::Result<GenesisKeys> + Send + Sync + 'static,
        now: Now,
    ) -> Result<(Self, Authority), StorageError> {
        let index = config.identity.node_id().as_authority().expect("identity is an authority's");
        let (signing_log, mut signing_state) = SigningLog::open(directory, index)?;
        if let Some(state) = &mut signing_state
            && state.fence.is_overridden()
            && signing_log.unfenced_era != config.eras.get_current().number()
        {
            state.fence = FenceState::Fenced;
        }
        let (pending_log, records) = PendingLog::open(directory)?;
        let eras = config.eras.clone();
        let recovered = RecoveredState {
            finalization: find_buildable_finalization(&records, &store, signing_state.as_ref()),
            signing_state,
            absent_authorities: signing_log.absent_authorities.clone(),
            records,
            stored_through: store.get_stored_through(),
            certificate: read_newest_certificate(&store, &eras),
        };
        let executor = Self {
            eras,
            store,
            load_genesis_keys: Box::new(load_genesis_keys),
            pending_log,
            signing_log: Mutex::new(signing_log),
            id_cache: Mutex::new(IdCache::open(directory, config.genesis.parameters.max_ttl_ms)?),
            builder: Mutex::new(None),
            admission: Arc::default(),
            starts_from_snapshot: false,
        };
        Ok((executor, Authority::new(config, recovered, now)))
    }

    /// The cell is empty until the first replay.
    pub(super) fn get_admission_view(&self) -> Arc<OnceLock<AdmissionView>> {
        self.admission.clone()
    }

    /// Fails only if the node must stop.
    pub fn execute(&self, job: Job) -> Result<Completion, StorageError> {
        let get_admission = || self.admission.get().expect(PRECONDITION);
        match job {
            Job::CheckSubmissions(check) => Ok(check.run(&self.eras, get_admission())),
            Job::CheckCommitments(check) => Ok(check.run(&self.eras, get_admission())),
            Job::Build(build) => self.build_checkpoint(build),
            Job::Replay => match self.replay_store() {
                Err(error) if !error.is_fatal() => Ok(Completion::ReplayUnavailable),
                result => result,
            },
            Job::Compact(records) => match self.pending_log.compact(&records) {
                Err(error) if !error.is_disk_full() => Err(error),
                _ => Ok(Completion::Compacted),
            },
            Job::Scrub => self.scrub_logs(),
            Job::Write(batch) => match self.write_batch(&batch) {
                Err(error) if error.is_disk_full() => Ok(Completion::DiskFull),
                result => result.map(|()| Completion::Written),
            },
        }
    }

    fn build_checkpoint(&self, job: BuildJob) -> Result<Completion, StorageError> {
        let checkpoint = job.run(self.builder.lock().as_mut().expect(PRECONDITION));
        match self.id_cache.lock().add_checkpoint(&checkpoint) {
            Err(error) if error.is_fatal() => Err(error),
            _ => Ok(Completion::Built(Box::new(checkpoint))),
        }
    }

    fn replay_store(&self) -> Result<Completion, StorageError> {
        let mut slot = self.builder.lock();
        if let Some(builder) = slot.as_mut() {
            return advance_builder(&self.store, builder);
        }
        if self.starts_from_snapshot && !self.store.has_unexpired_history() {
            return Ok(Completion::ReplayUnavailable);
        }
        let keys = (self.load_genesis_keys)().map_err(StorageError::Genesis)?;
        let mut id_cache = self.id_cache.lock();
        let builder =
            self.store.restore_builder(keys, |header| id_cache.find_recovered_ids(header))?;
        let completion = read_recent_cuts(&self.store, builder.get_header())?;
        id_cache.release_recovered_ids();
        self.admission.get_or_init(|| builder.get_admission_view());
        *slot = Some(builder);
        Ok(completion)
    }

    fn scrub_logs(&self) -> Result<Completion, StorageError> {
        if let Err(error) = self.signing_log.lock().scrub_records()
            && !error.is_disk_full()
        {
            return Err(error);
        }
        Ok(Completion::Scrubbed { has_damaged_records: self.pending_log.find_damage()? })
    }

    fn write_batch(&self, batch: &WriteBatch) -> Result<(), StorageError> {
        // The records hold the payload that the signing state allows this authority to sign.
        self.pending_log.write_records(batch)?;
        batch.signing_state.iter().try_for_each(|state| self.signing_log.lock().store_state(state))
    }
}
