//! A node's life cycle: load, initialize, run.

use std::{
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{FutureExt, future::pending};
use quorumsync_authority::{FenceState, Limits, SigningState};
use quorumsync_storage::{
    DataDirectory, DiskFileSystem, DiskMonitor, EraStore, EvidenceStore, HistoryFiles,
    StorageError, TimedFileSystem, inspect_store, open_inspected_store, open_store,
};
use quorumsync_transport::{Transport, TransportConfig};
use quorumsync_types::{
    CheckpointNumber, Credential, EraNumber, EraTable, Genesis, Identity, InvalidData, SecretKey,
};
use quorumsync_wire::Codec;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::watch,
};

use crate::{
    Middleware, NodeContext, NodeError, Settings,
    access::{AccessPolicy, PolicyReloader, read_revoked_mirrors},
    archive::{self, ArchivePeer, ArchiveSource, ReplyFilter},
    authority,
    descriptor_budget::DescriptorBudget,
    disk_space::DiskSpaceMonitor,
    event_queues::create_event_queues,
    files, genesis_keys,
    http::{self, HttpDrain, HttpServer, StorageMonitors, Throttle},
    known_eras::{fetch_missing_eras, load_stored_eras},
    memory_budget::MemoryBudget,
    preflight, process_limits,
    routing::EventRouter,
    sync,
    task::propagate_panic,
};

const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A node whose settings, genesis and key agree with each other. Its key decides its role.
#[derive(Clone, Debug)]
pub struct Node {
    pub settings: Settings,
    pub genesis: Arc<Genesis>,
    pub eras: Arc<EraTable>,
    pub identity: Arc<Identity>,
    /// Gets the genesis keys while the node runs.
    pub codec: Codec,
}

impl Node {
    /// Reads a settings file and the files that it names.
    pub fn load(settings_path: &Path) -> Result<Self, NodeError> {
        let (settings, genesis, eras) = load_ledger(settings_path)?;
        let key = files::read_key(&settings.key)?;
        Self::new(settings, genesis, eras, key)
    }

    /// Like [`Self::load`], but asks peers for later eras if the known ones do not have the node's
    /// key, or the operator key of its certificate or of a revocation.
    pub async fn load_with_peers(settings_path: &Path) -> Result<Self, NodeError> {
        let (settings, genesis, eras) = load_ledger(settings_path)?;
        let key = files::read_key(&settings.key)?;
        let is_sufficient = || {
            let mut revocations = settings.revocations.iter();
            load_identity(&settings, &eras, key.clone()).is_ok()
                && revocations.all(|path| read_revoked_mirrors(path, &eras).is_ok())
        };
        fetch_missing_eras(&settings, &key, &eras, is_sufficient).await;
        Self::new(settings, genesis, eras, key)
    }

    fn new(
        settings: Settings,
        genesis: Genesis,
        eras: Arc<EraTable>,
        key: SecretKey,
    ) -> Result<Self, NodeError> {
        let (address_count, authority_count) =
            (settings.authority_addresses.len(), genesis.authority_keys.len());
        // Each later era has its own addresses.
        if address_count != authority_count && eras.get_current().number() == EraNumber::GENESIS {
            let detail =
                format!("{address_count} entries, but genesis has {authority_count} authorities");
            return files::access_file(&settings.path, || {
                Err(InvalidData::malformed("authority_addresses", detail).into())
            });
        }
        if settings.certificate.is_none() {
            files::access_file(&settings.path, || {
                Ok(settings.storage.check_authority_retention(eras.max_ttl_ms())?)
            })?;
        }
        let identity = load_identity(&settings, &eras, key)?;
        Ok(Self {
            settings,
            genesis: genesis.into(),
            eras,
            identity: identity.into(),
            codec: Codec::default(),
        })
    }

    /// Creates the data directory of a node that has never run.
    ///
    /// For an authority this asserts that its key has signed nothing. One that lost its disk must
    /// start without it, and then recovers through a fence.
    pub fn initialize(&self) -> Result<(), NodeError> {
        self.initialize_with_state(&SigningState::new(FenceState::Clear))
    }

    /// Like [`Self::initialize`], for a caller that has just created the genesis. The first start
    /// then does not take an old genesis time for the sign of a repeated `init`.
    pub fn initialize_in_new_ledger(&self) -> Result<(), NodeError> {
        self.initialize_with_state(&SigningState::for_new_ledger(&self.eras))
    }

    fn initialize_with_state(&self, state: &SigningState) -> Result<(), NodeError> {
        let directory =
            DataDirectory::create(Arc::new(self.open_file_system()?), self.eras.ledger_id())?;
        if let Some(index) = self.identity.node_id().as_authority() {
            authority::initialize_with_state(&directory, index, state)?;
        }
        Ok(())
    }

    /// See [`authority::unfence`]. Panics on a mirror.
    pub fn unfence(&self, options: authority::UnfenceOptions) -> Result<(), NodeError> {
        let Self { settings, genesis, eras, identity, .. } = self;
        let index = identity.node_id().as_authority().expect("identity must be an authority's");
        let (directory, _) = self.open_monitored_directory(DiskMonitor::default())?;
        let load_balances = files::create_balance_loader(&settings.accounts, genesis);
        let (mut writer, store) =
            open_store(&directory, genesis, load_balances, settings.to_store_options())?;
        Ok(authority::unfence(&directory, &mut writer, &store, eras, index, options)?)
    }

    /// Locks the data directory, and refuses it before anything in it changes.
    fn open_monitored_directory(
        &self,
        monitor: DiskMonitor,
    ) -> Result<(DataDirectory, HistoryFiles), NodeError> {
        let file_system = TimedFileSystem { inner: self.open_file_system()?, monitor };
        let directory = DataDirectory::open(Arc::new(file_system), self.eras.ledger_id())?;
        let files = preflight::check_data_directory(self, &directory)?;
        Ok((directory, files))
    }

    fn open_file_system(&self) -> Result<DiskFileSystem, NodeError> {
        let path = &self.settings.data_directory;
        files::access_file(path, || Ok(DiskFileSystem::new(path)?))
    }

    /// Runs the node until a task fails. The process may end at any time without losing data.
    pub async fn run(self, middleware: impl Middleware) -> Result<(), NodeError> {
        self.run_with_drain(middleware, HttpDrain::default()).await
    }

    /// Like [`Self::run`], for a caller that uses `drain` before it ends the process.
    pub async fn run_with_drain(
        self,
        mut middleware: impl Middleware,
        drain: HttpDrain,
    ) -> Result<(), NodeError> {
        let thread_count = self.settings.http.count_threads();
        let reload_signals = signal(SignalKind::hangup()).map_err(NodeError::Runtime)?;
        let access_policy = AccessPolicy::load(&self.settings, &self.eras)?;
        let [archive_objects, source_objects] = archive::open_objects(&self.settings)?;
        let sync_source = source_objects.map(|objects| ArchiveSource::new(objects, &self));
        let archive_source =
            (archive_objects.clone()).map(|objects| Arc::new(ArchiveSource::new(objects, &self)));
        let max_open_files = process_limits::raise_open_file_limit();
        let authority_count = self.eras.get_current().descriptor.iter_authorities().count();
        let descriptors = DescriptorBudget::new(max_open_files, authority_count, thread_count)?;
        #[cfg(target_os = "linux")]
        process_limits::limit_huge_pages(self.genesis.account_count);
        let disk = DiskMonitor::default();
        let (directory, history_files) = self.open_monitored_directory(disk.clone())?;
        preflight::check_resources(&self)?;
        let memory = MemoryBudget::measure(self.genesis.account_count);
        let Self { settings, genesis, eras, identity, codec } = self;
        let mut options = settings.to_store_options();
        options.pipeline_byte_count = memory.fit_buffer(options.pipeline_byte_count);
        if identity.node_id().is_authority() {
            // The ledger's durability rests on the authorities' copies.
            options.is_scrub_by_digest = true;
            // The receipts of one request need most chunks of a checkpoint.
            let checkpoint_byte_count = Limits::new(eras.get_current()).max_cut_bytes as usize;
            options.chunk_cache_byte_count =
                options.chunk_cache_byte_count.max(checkpoint_byte_count);
        }
        let mut history_files = Some(history_files);
        let open_storage = || {
            // An attempt that failed has changed files.
            let files = history_files.take().map_or_else(|| inspect_store(&directory), Ok)?;
            let load_balances = files::create_balance_loader(&settings.accounts, &genesis);
            let (writer, store) =
                open_inspected_store(&directory, files, &genesis, load_balances, options)?;
            if let Some(index) = identity.node_id().as_authority() {
                authority::prepare_logs(&directory, index)?;
            }
            let era_store = EraStore::load(&directory, eras.clone())?;
            era_store.recover_eras(&store)?;
            Ok((writer, store, era_store, EvidenceStore::open(&directory, &eras)?))
        };
        let (policy_sender, access_policy) = watch::channel(access_policy);
        let server = HttpServer {
            address: settings.http_address,
            access_policy: access_policy.clone(),
            max_connections: descriptors.max_http_connections,
            thread_count,
            throttle: Throttle::default(),
            drain,
            request_meter: Arc::default(),
        };
        let serve_http = |router| server.clone().run(router);
        let (mut tasks, started_router) = (tokio::task::JoinSet::new(), Arc::new(OnceLock::new()));
        let report_full_disk = || {
            tasks.spawn(serve_http(http::create_waiting_router(started_router.clone())));
        };
        let mut reloader = PolicyReloader {
            signals: reload_signals,
            settings: settings.clone(),
            eras: eras.clone(),
            identity: identity.clone(),
            current: policy_sender,
        };
        let (store_writer, store, era_store, evidence) = tokio::select! {
            biased;
            result = retry_while_disk_full(open_storage, report_full_disk) => result?,
            // Signals end only with the runtime.
            () = reloader.handle_signals(None) => return Ok(()),
        };

        // The keys would compete with the state for the disk and for new pages, and no chunk needs them.
        if !identity.node_id().is_authority() {
            genesis_keys::start_loading(&settings.accounts, &genesis, &codec, memory);
        }
        let (sync_sender, sync_events) = create_event_queues();
        let (authority_sender, authority_events) = create_event_queues();
        let event_router = Arc::new(EventRouter { sync: sync_sender, authority: authority_sender });
        let reply_filter = Arc::new(ReplyFilter::default());
        let inbound = middleware.wrap_inbound(match archive_objects {
            Some(_) => reply_filter.wrap_inbound(event_router.clone()),
            None => event_router.clone(),
        });
        let config = TransportConfig {
            identity: identity.clone(),
            eras: eras.clone(),
            listen_address: settings.peer_address,
            source_address: settings.source_address,
            shared_descriptor_count: descriptors.shared_peer_descriptor_count,
            codec: codec.clone(),
        };
        let transport = Transport::start(config, inbound)?;
        transport.set_advertised_address(settings.get_advertised_address());
        access_policy.borrow().apply_revocations(&transport);
        let mut outbound = middleware.wrap_outbound(transport.clone());
        let source_archive = sync_source.map(|source| {
            ArchivePeer::new(source, codec.clone(), &identity, outbound.clone(), event_router)
        });
        if let Some(peer) = &source_archive {
            outbound = peer.clone();
        }
        let genesis_era = eras.find_era(CheckpointNumber::GENESIS);
        for (index, address) in genesis_era.committee.indexes().zip(&settings.authority_addresses) {
            transport.set_default_address(index.into(), address.clone());
        }

        // A fenced authority needs a running ledger anyway. Any other may be part of its first quorum.
        let starts_from_snapshot = settings.storage.start_from_snapshot
            && (identity.node_id().as_authority())
                .map_or(Ok(true), |index| authority::is_fenced(&directory, index))?;
        let context = Arc::new(NodeContext {
            settings,
            genesis,
            eras,
            identity,
            codec,
            directory,
            store,
            archive_source,
            starts_from_snapshot,
            evidence,
            era_store,
            outbound,
        });
        let (sync, sync_task) = sync::start(&context, store_writer, sync_events);
        let (authority, authority_task) = if context.identity.node_id().is_authority() {
            let (handle, task) = authority::start(context.clone(), sync.clone(), authority_events)?;
            (Some(handle), task.left_future())
        } else {
            drop(authority_events);
            (None, pending().right_future())
        };
        let (archive, archive_task) = archive_objects
            .map(|objects| archive::start(&context, objects, reply_filter, authority.clone()))
            .transpose()?
            .unzip();
        let listing_task = source_archive
            .as_ref()
            .map(|peer| peer.start_listing(context.store.clone()))
            .transpose()?;
        let (disk_space, disk_space_task) =
            DiskSpaceMonitor::start(context.settings.data_directory.clone())?;
        let reload_task = {
            let transport = transport.clone();
            async move { reloader.handle_signals(Some(&transport)).await }
        };
        let router = middleware.wrap_router(http::create_router(
            context.clone(),
            transport,
            StorageMonitors { disk, disk_space, archive, source_archive },
            sync.clone(),
            authority,
            &server,
        ));
        if tasks.is_empty() {
            tasks.spawn(serve_http(router));
        } else {
            started_router.get_or_init(|| router);
        }
        tracing::info!(
            node = %context.identity.node_id(),
            ledger_id = %context.eras.ledger_id(),
            stored_through = %context.store.get_stored_through(),
            http_address = %context.settings.http_address,
            "started"
        );
        if !context.identity.node_id().is_authority() {
            tasks.spawn(server.throttle.follow_lag(sync).map(Ok));
        }
        tasks.spawn(sync_task);
        tasks.spawn(authority_task);
        tasks.spawn(disk_space_task);
        if let Some(task) = archive_task {
            tasks.spawn(task);
        }
        if let Some(task) = listing_task {
            tasks.spawn(task);
        }
        tasks.spawn(reload_task.map(Ok));
        propagate_panic(tasks.join_next().await.expect("the set is not empty")).await
    }
}

/// A first start, and the migration of an earlier release's logs, cannot continue without space.
/// `report_full_disk` runs at the first failure.
async fn retry_while_disk_full<T>(
    mut operation: impl FnMut() -> Result<T, StorageError>,
    report_full_disk: impl FnOnce(),
) -> Result<T, StorageError> {
    let mut report_full_disk = Some(report_full_disk);
    loop {
        match operation() {
            Err(error) if error.is_disk_full() => {
                if let Some(report_full_disk) = report_full_disk.take() {
                    report_full_disk();
                    tracing::error!(%error, "the disk is full; the start resumes when there is space");
                }
            }
            result => return result,
        }
        tokio::time::sleep(DISK_FULL_RETRY_INTERVAL).await;
    }
}

fn load_ledger(settings_path: &Path) -> Result<(Settings, Genesis, Arc<EraTable>), NodeError> {
    let settings = Settings::load(settings_path)?;
    let (genesis, eras) = files::read_ledger(&settings.genesis)?;
    load_stored_eras(&settings.data_directory, &eras)?;
    Ok((settings, genesis, eras))
}

fn load_identity(
    settings: &Settings,
    eras: &EraTable,
    key: SecretKey,
) -> Result<Identity, NodeError> {
    match &settings.certificate {
        Some(path) => {
            let credential = Credential::Mirror(files::read_json(path)?);
            files::access_file(path, || Ok(Identity::new(key, credential, eras)?))
        }
        None => files::access_file(&settings.key, || {
            let public_key = key.public_key();
            let index = eras.find_index(&public_key).ok_or_else(|| {
                format!(
                    "public key {public_key} is not in genesis, nor in a later era that is known here; \
                     a mirror needs the `certificate` setting"
                )
            })?;
            Ok(Identity::new(key, Credential::Authority(index), eras)?)
        }),
    }
}
