//! Compares every kind of read with the naive ledger.

use std::fmt::Debug;

use quorumsync_storage::{HistoryEntry, StorageError, StoreReader, UpdateLocation};
use quorumsync_types::{AccountId, CheckpointNumber, ProvenUpdate};

use crate::{Result, history::History, node::Node};

impl Node<'_> {
    /// Panics on a wrong answer, and returns the number of reads that were unavailable.
    pub fn count_unavailable_reads(&self) -> usize {
        let through = self.reader.get_stored_through();
        let account_count = self.history.balances.last().unwrap().len() as u64;
        let accounts: Vec<_> = (0..=account_count).chain([0, u64::MAX]).map(AccountId).collect();
        let base = self.reader.get_pruned_through();
        let mut oracle = Oracle {
            reader: &self.reader,
            history: self.history,
            base,
            through,
            unavailable_count: 0,
        };
        oracle.check_balances(&accounts);
        oracle.check_update_status();
        accounts.iter().for_each(|&account| oracle.check_account_history(account));
        (base.next().0..=through.0)
            .for_each(|number| oracle.check_checkpoint(CheckpointNumber(number)));
        (1..=base.0).for_each(|number| oracle.check_pruned(CheckpointNumber(number)));
        oracle.unavailable_count
    }

    #[track_caller]
    pub fn assert_all_reads_correct(&self) {
        assert_eq!(self.count_unavailable_reads(), 0, "damage: {:?}", self.reader.list_damage());
    }
}

struct Oracle<'a> {
    reader: &'a StoreReader,
    history: &'a History,
    base: CheckpointNumber,
    through: CheckpointNumber,
    unavailable_count: usize,
}

impl Oracle<'_> {
    #[track_caller]
    fn compare<T: PartialEq + Debug>(&mut self, actual: Result<T>, expected: T) {
        match actual {
            Err(StorageError::Unavailable { .. }) => self.unavailable_count += 1,
            actual => assert_eq!(actual.unwrap(), expected),
        }
    }

    #[track_caller]
    fn expect_pruned(&mut self, error: Option<StorageError>, subject: impl Debug) {
        match error {
            Some(StorageError::Pruned { through }) => assert_eq!(through, self.base),
            Some(StorageError::Unavailable { .. }) => self.unavailable_count += 1,
            other => panic!("a read of {subject:?} gave the error {other:?}, expected `Pruned`"),
        }
    }

    fn check_balances(&mut self, accounts: &[AccountId]) {
        let history = self.history;
        let get_expected = |number: u64| -> Vec<_> {
            accounts
                .iter()
                .map(|account| history.balances[number as usize].get(account.0 as usize).copied())
                .collect()
        };
        for number in self.base.0..=self.through.0 {
            let actual = self.reader.read_balances_as_of(CheckpointNumber(number), accounts);
            self.compare(
                actual.map(|actual| (actual.header.number.0, actual.balances)),
                (number, get_expected(number)),
            );
        }
        if self.through > self.base {
            let proof = self.reader.prove_balances(accounts);
            let proven =
                proof.map(|(_, proof)| proof.verify(&history.ledger.eras, accounts).unwrap().1);
            self.compare(proven, get_expected(self.through.0));
        }
    }

    /// No read answers, not even "not found", for a checkpoint that the store lacks.
    fn check_pruned(&mut self, number: CheckpointNumber) {
        let (reader, start) = (self.reader, UpdateLocation { checkpoint: number, index: 0 });
        let errors = [
            reader.read_balances_as_of(number.previous(), &[AccountId(0)]).err(),
            reader.read_history(AccountId(0), start, 1).err(),
            reader.read_updates(number, Some(&[AccountId(0)].into())).err(),
            reader.read_manifest(number).err(),
            reader.read_window(number).err(),
            reader.prove_checkpoint(number).err(),
            reader.prove_inclusion(number, &[]).err(),
        ];
        errors.into_iter().for_each(|error| self.expect_pruned(error, number));
        let mut positions = self.history.get_checkpoint(number).manifest.positions();
        assert!(!positions.any(|(position, _)| reader.has_chunk(position)));
    }

    fn check_update_status(&mut self) {
        let max_ttl_ms = self.history.ledger.genesis.parameters.max_ttl_ms;
        let max_pruned_expiry_ms = (self.base > CheckpointNumber::GENESIS).then(|| {
            self.history.get_checkpoint(self.base).manifest.header.timestamp_ms + max_ttl_ms
        });
        let (mut ids, mut expected) = (Vec::new(), Vec::new());
        for saved in &self.history.updates {
            let id = saved.update.id();
            let is_stored = (self.base.next()..=self.through).contains(&saved.checkpoint);
            if is_stored || Some(id.expires_at_ms) > max_pruned_expiry_ms {
                assert!(saved.checkpoint > self.base, "{id} exceeds the maximum TTL");
                ids.push(id);
                expected.push(is_stored.then(|| saved.clone()));
            } else {
                // A pruned checkpoint could have admitted this ID, so "not found" would be a guess.
                self.expect_pruned(self.reader.find_updates(&[id]).err(), id);
            }
        }
        self.compare(self.reader.find_updates(&ids).map(|search| search.updates), expected);
    }

    fn check_account_history(&mut self, account: AccountId) {
        let entries = self.history.entries.iter().filter(|(owner, entry)| {
            *owner == account && (self.base.next()..=self.through).contains(&entry.saved.checkpoint)
        });
        let expected: Vec<_> = entries.map(|(_, entry)| entry.clone()).collect();
        let (limit, reversed) = (1 + expected.len() / 4, expected.iter().rev().cloned().collect());
        self.compare(self.read_all_pages(account, limit), expected);
        self.compare(self.read_all_pages_backward(account, limit), reversed);
    }

    fn read_all_pages_backward(
        &self,
        account: AccountId,
        limit: usize,
    ) -> Result<Vec<HistoryEntry>> {
        let (mut entries, mut end) = (Vec::new(), None);
        let oldest = UpdateLocation { checkpoint: self.base.next(), index: 0 };
        loop {
            let page = self.reader.read_history_before(account, end, limit)?;
            assert!(page.entries.len() <= limit);
            entries.extend(page.entries);
            end = page.next;
            if end.is_none() {
                return Ok(entries);
            }
            if end == Some(oldest) {
                let result = self.reader.read_history_before(account, end, limit);
                assert!(matches!(result, Err(StorageError::Pruned { .. })), "{result:?}");
                return Ok(entries);
            }
        }
    }

    fn read_all_pages(&self, account: AccountId, limit: usize) -> Result<Vec<HistoryEntry>> {
        let (mut entries, mut next) =
            (Vec::new(), Some(UpdateLocation { checkpoint: self.base.next(), index: 0 }));
        while let Some(start) = next {
            let page = self.reader.read_history(account, start, limit)?;
            assert!(page.entries.len() <= limit);
            entries.extend(page.entries);
            next = page.next;
        }
        Ok(entries)
    }

    fn check_checkpoint(&mut self, number: CheckpointNumber) {
        let (history, eras) = (self.history, &self.history.ledger.eras);
        let manifest = &history.get_checkpoint(number).manifest;
        let window =
            self.reader.read_window(number).map(|window| window.unwrap().verify(eras).unwrap());
        self.compare(window.map(|window| window.manifests()[0].clone()), manifest.clone());
        for (position, _) in manifest.positions() {
            let chunk = history.get_chunk(position);
            let expected = quorumsync_storage::ServedChunk::from(chunk.clone());
            self.compare(self.reader.read_chunk_for_peer(position), Some(expected.clone()));
            self.compare(self.reader.read_chunk_for_fast_peer(position), Some(expected));
            self.compare(self.reader.read_chunk(position), Some(chunk));
        }
        let sample = history.updates.iter().filter(|saved| saved.checkpoint == number).step_by(5);
        let (indexes, expected): (Vec<_>, _) = sample
            .map(|saved| {
                (
                    saved.index,
                    ProvenUpdate {
                        index: saved.index,
                        update: saved.update.clone(),
                        outcome: saved.outcome,
                    },
                )
            })
            .unzip();
        let proven =
            self.reader.prove_inclusion(number, &indexes).map(|proof| proof.verify(eras).unwrap());
        self.compare(proven, (manifest.header, expected));
    }
}
