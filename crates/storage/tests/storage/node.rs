//! Drives a store as the sync task does, with a [`History`] in place of peers.

use std::sync::Arc;

use quorumsync_storage::{
    Damage, DataDirectory, MaintenanceStatus, MemoryFileSystem, OfflineStore, StoreOptions,
    StoreReader, StoreWriter, open_store,
};
use quorumsync_types::CheckpointNumber;
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{Result, history::History, open_directory};

pub struct Node<'a> {
    pub history: &'a History,
    pub writer: StoreWriter,
    pub reader: StoreReader,
}

impl<'a> Node<'a> {
    pub fn open(disk: &MemoryFileSystem, history: &'a History) -> Result<Self> {
        Self::open_in(&open_directory(disk, history.ledger.eras.ledger_id())?, history)
    }

    /// Sizes runs so that the whole history has three of them, and a rest in memory. Pruning
    /// needs about twice as many.
    pub fn open_in(directory: &DataDirectory, history: &'a History) -> Result<Self> {
        Self::open_store(directory, history, if history.retention_ms.is_some() { 13 } else { 26 })
    }

    /// Each run covers `run_percent` of the whole history.
    pub fn open_with_run_percent(
        disk: &MemoryFileSystem,
        history: &'a History,
        run_percent: u64,
    ) -> Result<Self> {
        Self::open_store(
            &open_directory(disk, history.ledger.eras.ledger_id())?,
            history,
            run_percent,
        )
    }

    fn open_store(
        directory: &DataDirectory,
        history: &'a History,
        run_percent: u64,
    ) -> Result<Self> {
        let header = history.get_checkpoint(history.get_last_number()).manifest.header;
        let run_byte_count =
            (header.cumulative_byte_count + (header.number.0 << 15)) * run_percent / 100;
        Self::open_with_run_bytes(directory, history, run_byte_count)
    }

    pub fn open_with_run_bytes(
        directory: &DataDirectory,
        history: &'a History,
        run_byte_count: u64,
    ) -> Result<Self> {
        let balances = history.balances[0].clone();
        let (writer, reader) = open_store(
            directory,
            &history.ledger.genesis,
            move || Ok(balances.clone()),
            StoreOptions {
                run_byte_count,
                retention_ms: history.retention_ms,
                ..StoreOptions::default()
            },
        )?;
        Ok(Self { history, writer, reader })
    }

    pub fn open_synced(disk: &MemoryFileSystem, history: &'a History) -> Self {
        let mut node = Self::open(disk, history).unwrap();
        node.sync_all().unwrap();
        node
    }

    pub fn open_offline(&self, disk: &MemoryFileSystem) -> OfflineStore {
        let genesis = &self.history.ledger.genesis;
        OfflineStore::open(Arc::new(disk.create_backup()), genesis, || Ok(Vec::new())).unwrap()
    }

    pub fn sync_all(&mut self) -> Result<()> {
        self.sync_through(self.history.get_last_number())?;
        assert_eq!(self.reader.get_stored_through(), self.history.get_last_number());
        Ok(())
    }

    /// Sends only what the store says it lacks: window by window, each with its chunks shuffled.
    pub fn sync_through(&mut self, last: CheckpointNumber) -> Result<()> {
        let mut positions = self.history.list_positions();
        positions.shuffle(&mut ChaCha8Rng::seed_from_u64(last.0));
        self.repair_reported_damage()?;
        for window in self.history.windows.iter().take_while(|window| window.first_number() <= last)
        {
            if window.last_number() > self.reader.get_manifests_through() {
                self.writer.append_window(window)?;
            }
            for &position in &positions {
                if (self.reader.get_pruned_through().next()..=window.last_number())
                    .contains(&position.checkpoint)
                    && !self.reader.has_chunk(position)
                {
                    self.writer.write_chunk(self.history.get_chunk(position))?;
                }
            }
            self.commit_all()?;
        }
        Ok(())
    }

    pub fn append_all_windows(&mut self) {
        self.history.windows.iter().for_each(|window| self.writer.append_window(window).unwrap());
    }

    pub fn commit_all(&mut self) -> Result<()> {
        while self.writer.has_uncommitted() {
            self.writer.commit()?;
        }
        Ok(())
    }

    /// Runs `step_count` idle steps of maintenance beyond a pause, and repairs what each finds.
    pub fn scrub_and_repair(&mut self, step_count: usize) -> Result<()> {
        for _ in 0..step_count {
            while self.writer.run_maintenance()? != MaintenanceStatus::Finished {}
            self.repair_reported_damage()?;
        }
        self.commit_all()
    }

    fn repair_reported_damage(&mut self) -> Result<()> {
        while let Some(&damage) = self.reader.list_damage().first() {
            self.repair_item(damage)?;
        }
        Ok(())
    }

    pub fn repair_item(&mut self, damage: Damage) -> Result<()> {
        match damage {
            Damage::Manifest(number) => {
                let window =
                    self.history.windows.iter().find(|window| window.last_number() >= number);
                self.writer.append_window(window.unwrap())
            }
            Damage::Chunk(position) => self.writer.write_chunk(self.history.get_chunk(position)),
            Damage::Outcomes(number) => {
                let updates =
                    self.history.updates.iter().filter(|saved| saved.checkpoint == number);
                self.writer.write_outcomes(number, updates.map(|saved| saved.outcome).collect());
                Ok(())
            }
        }
    }
}
