//! Saved proofs of misbehavior, and the incidents that prove nothing.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use parking_lot::Mutex;
use quorumsync_types::{
    EraTable, Evidence, ForkRecord, Incident, MAX_EVIDENCE_BYTES, NodeId, VerifiedEvidence,
    encoded_len,
};

use crate::{DataDirectory, StateFile, Stored, error::Result, incident_log::IncidentLog};

/// One proof suffices for a ban, so further ones only use disk space that an offender controls.
pub const MAX_PROOFS_PER_OFFENDER: usize = 4;

const DIRECTORY: &str = "evidence";
const FORK_FILE: &str = "fork";
const PROOFS_PER_SCRUB_STEP: usize = 8;

/// A durable proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredEvidence {
    /// The full location of the file, which can be verified offline.
    pub path: String,
    pub evidence: VerifiedEvidence,
}

/// Holds one file per proof, and a bounded log of incidents. Clones share one store.
#[derive(Clone)]
pub struct EvidenceStore {
    directory: DataDirectory,
    proofs: Arc<Mutex<BTreeMap<NodeId, Vec<StoredEvidence>>>>,
    /// Keeps requests from forcing repeated hashing of a large proof.
    proofs_for_peers: Arc<Mutex<BTreeMap<NodeId, Evidence>>>,
    incidents: Arc<Mutex<IncidentLog>>,
    recovered_fork: Option<Arc<ForkRecord>>,
    saved_fork: Arc<Mutex<Option<ForkRecord>>>,
    scrubbed_proof_count: Arc<AtomicUsize>,
}

impl EvidenceStore {
    /// Fails if [`Self::open`] would refuse `directory`. It writes nothing.
    pub fn check_directory(directory: &DataDirectory) -> Result<()> {
        [FORK_FILE, crate::incident_log::PATH]
            .into_iter()
            .try_for_each(|path| directory.check_envelope(path))
    }

    /// Loads and verifies every proof. A damaged file is skipped and left for the operator.
    pub fn open(directory: &DataDirectory, eras: &EraTable) -> Result<Self> {
        let mut proofs = BTreeMap::<_, Vec<_>>::new();
        for name in directory.open_subdirectory(DIRECTORY)? {
            let path = format!("{DIRECTORY}/{name}");
            let content = directory.read_file(&path)?.unwrap_or_default();
            let path = directory.describe_path(&path);
            match Evidence::verify_file(&content, eras) {
                Ok(evidence) => proofs
                    .entry(evidence.offender())
                    .or_default()
                    .push(StoredEvidence { path, evidence }),
                Err(error) => tracing::warn!(path, %error, "ignoring an invalid evidence file"),
            }
        }
        let recovered_fork = match StateFile::new(directory, FORK_FILE).load()? {
            Stored::Present(record) => Some(Arc::new(record)),
            // Only a node that met a fork has this file.
            Stored::Damaged => Some(Arc::default()),
            Stored::Missing => None,
        };
        Ok(Self {
            saved_fork: Arc::new(Mutex::new(recovered_fork.as_deref().cloned())),
            recovered_fork,
            directory: directory.clone(),
            proofs: Arc::new(Mutex::new(proofs)),
            proofs_for_peers: Arc::default(),
            incidents: Arc::new(Mutex::new(IncidentLog::open(directory)?)),
            scrubbed_proof_count: Arc::default(),
        })
    }

    /// Durably saves `evidence`. Returns `false` if it is already saved, or if its offender
    /// already has [`MAX_PROOFS_PER_OFFENDER`] proofs, one of them of this kind.
    pub fn save_evidence(&self, evidence: &VerifiedEvidence) -> Result<bool> {
        let mut proofs = self.proofs.lock();
        let offender = evidence.offender();
        let saved = proofs.entry(offender).or_default();
        let has_kind = saved.iter().any(|stored| stored.evidence.kind() == evidence.kind());
        if (has_kind && saved.len() >= MAX_PROOFS_PER_OFFENDER)
            || saved.iter().any(|stored| stored.evidence == *evidence)
        {
            return Ok(false);
        }
        let path = format!("{DIRECTORY}/{offender}-{:.16}.evidence", evidence.compute_digest());
        self.directory
            .replace_file(&path, &[&evidence.encode_file(self.directory.get_ledger_id())])?;
        saved.push(StoredEvidence {
            path: self.directory.describe_path(&path),
            evidence: evidence.clone(),
        });
        Ok(true)
    }

    /// Returns the record that [`Self::save_fork`] had saved when this store was opened.
    pub fn get_recovered_fork(&self) -> Option<&ForkRecord> {
        self.recovered_fork.as_deref()
    }

    pub fn save_fork(&self, record: &ForkRecord) -> Result<()> {
        let mut saved_fork = self.saved_fork.lock();
        StateFile::new(&self.directory, FORK_FILE).store(saved_fork.insert(record.clone()))
    }

    /// Verifies the fork record and the next few proofs, cyclically, and writes damaged ones again.
    pub fn scrub_proofs(&self) -> Result<()> {
        if let Some(record) = &*self.saved_fork.lock() {
            StateFile::new(&self.directory, FORK_FILE).scrub_value(record)?;
        }
        let selected: Vec<_> = {
            let proofs = self.proofs.lock();
            let proof_count = proofs.values().map(Vec::len).sum::<usize>();
            let step_count = proof_count.min(PROOFS_PER_SCRUB_STEP);
            let start = self.scrubbed_proof_count.fetch_add(step_count, Ordering::Relaxed);
            let cycle = proofs.values().flatten().cycle();
            cycle.skip(start % proof_count.max(1)).take(step_count).cloned().collect()
        };
        let root_length = self.directory.describe_path("").len();
        selected.iter().try_for_each(|StoredEvidence { path, evidence }| {
            let expected = evidence.encode_file(self.directory.get_ledger_id());
            self.directory.scrub_file(&path[root_length..], &expected)
        })
    }

    /// Returns a proof against `offender` that a peer accepts. Earlier releases saved larger ones.
    pub fn find_proof_for_peer(&self, offender: NodeId) -> Option<Evidence> {
        let mut cache = self.proofs_for_peers.lock();
        if let Some(evidence) = cache.get(&offender) {
            return Some(evidence.clone());
        }
        let proofs = self.proofs.lock();
        let mut saved = proofs
            .get(&offender)?
            .iter()
            .map(|stored| Evidence::clone(&stored.evidence).into_compact());
        let evidence = saved.find(|evidence| encoded_len(evidence) <= MAX_EVIDENCE_BYTES)?;
        Some(cache.entry(offender).or_insert(evidence).clone())
    }

    /// Returns every proof, ordered by offender.
    pub fn list_evidence(&self) -> Vec<StoredEvidence> {
        self.proofs.lock().values().flatten().cloned().collect()
    }

    /// Saves `incident` in place of the peer's previous one of the same kind. Peers control how
    /// often this happens, so it costs one small write and no fsync.
    pub fn save_incident(&self, incident: Incident) -> Result<()> {
        self.incidents.lock().save_incident(incident)
    }

    /// Returns the latest incident of each peer and kind, oldest first.
    pub fn list_incidents(&self) -> Vec<Incident> {
        self.incidents.lock().list_incidents()
    }
}
