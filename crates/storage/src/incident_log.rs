//! A file of fixed-size slots, each with the latest incident of one peer and kind.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use quorumsync_types::{Incident, IncidentKind, NodeId, encode};

use crate::{
    DataDirectory,
    envelope::{ENVELOPE_OVERHEAD, FileKind},
    error::{Result, ignore_disk_full},
    file_system::OpenMode,
};

pub(crate) const PATH: &str = "incidents";
const KIND: FileKind = *b"QSIN";
const SLOT_COUNT: usize = 4096;
const SLOT_SIZE: usize = 512;
/// A slot is an envelope whose value is a length-prefixed, zero-padded incident.
const PADDED_INCIDENT_SIZE: usize = SLOT_SIZE - ENVELOPE_OVERHEAD - size_of::<u32>();
const MAX_DETAIL_BYTES: usize = 400;

pub(crate) struct IncidentLog {
    directory: DataDirectory,
    incidents: BTreeMap<usize, Incident>,
    slots: BTreeMap<(NodeId, IncidentKind), usize>,
    /// Slots are assigned cyclically, so a full log drops its oldest assignment.
    next_slot: usize,
}

impl IncidentLog {
    /// Loads the intact slots.
    pub(crate) fn open(directory: &DataDirectory) -> Result<Self> {
        let content = directory.read_content(PATH)?;
        ignore_disk_full(directory.replace_if_unreadable(PATH, &content))?;
        let mut log = Self {
            directory: directory.clone(),
            incidents: BTreeMap::new(),
            slots: BTreeMap::new(),
            next_slot: content.bytes.len() / SLOT_SIZE % SLOT_COUNT,
        };
        for (slot, bytes) in content.bytes.chunks(SLOT_SIZE).enumerate() {
            let padded: Vec<u8> = directory.decode_envelope(KIND, PATH, bytes)?.unwrap_or_default();
            if let Ok(incident) = Incident::deserialize(&mut &padded[..]) {
                log.fill_slot(slot, incident);
            }
        }
        Ok(log)
    }

    pub(crate) fn save_incident(&mut self, mut incident: Incident) -> Result<()> {
        incident.detail.truncate(incident.detail.floor_char_boundary(MAX_DETAIL_BYTES));
        let mut padded = encode(&incident);
        padded.resize(PADDED_INCIDENT_SIZE, 0);
        let slot =
            self.slots.get(&(incident.peer, incident.kind)).copied().unwrap_or(self.next_slot);
        if slot == self.next_slot {
            self.next_slot = (slot + 1) % SLOT_COUNT;
        }
        self.fill_slot(slot, incident);
        let bytes = self.directory.encode_envelope(KIND, &padded);
        let file = self.directory.open_writable(PATH, OpenMode::Write);
        ignore_disk_full(file.and_then(|file| file.write_at((slot * SLOT_SIZE) as u64, &bytes)))
    }

    pub(crate) fn list_incidents(&self) -> Vec<Incident> {
        let mut incidents: Vec<_> = self.incidents.values().cloned().collect();
        incidents.sort_by_key(|incident| incident.unix_ms);
        incidents
    }

    fn fill_slot(&mut self, slot: usize, incident: Incident) {
        let key = (incident.peer, incident.kind);
        if let Some(replaced) = self.incidents.insert(slot, incident) {
            self.slots.remove(&(replaced.peer, replaced.kind));
        }
        self.slots.insert(key, slot);
    }
}
