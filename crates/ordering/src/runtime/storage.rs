//! The engine's storage interface, over the journal.
//!
//! A sync returns at once. [`crate::Consensus::take_events`] commits the journal before any vote
//! leaves the process, so the engine, which panics on an I/O error, never sees one.

use std::ops::RangeInclusive;

use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions,
};

use super::Context;
use crate::journal::{BlobName, Record};

pub(crate) struct JournalBlob {
    context: Context,
    name: BlobName,
}

impl Context {
    fn append_record(&self, record: Record) {
        self.shared.journal.lock().append_record(record);
    }
}

/// An engine uses one partition and one blob version, so neither is stored.
impl Storage for Context {
    type Blob = JournalBlob;

    async fn open_versioned(
        &self,
        _partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(JournalBlob, u64, BlobVersion), Error> {
        let length = self.shared.journal.lock().get_blobs().get(name).map(Vec::len);
        if length.is_none() {
            self.append_record(Record::Resize { name: name.into(), length: 0 });
        }
        let blob = JournalBlob { context: self.clone(), name: name.into() };
        Ok((blob, length.unwrap_or(0) as u64, *versions.end()))
    }

    async fn remove(&self, _partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.append_record(Record::Remove { name: name.map(Vec::from) });
        Ok(())
    }

    async fn scan(&self, _partition: &str) -> Result<Vec<BlobName>, Error> {
        Ok(self.shared.journal.lock().get_blobs().keys().cloned().collect())
    }
}

impl Blob for JournalBlob {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        _buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, length, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        _options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let journal = self.context.shared.journal.lock();
        let blob = journal.get_blobs().get(&self.name);
        let bytes = blob.and_then(|blob| blob.get(offset as usize..)?.get(..length));
        bytes.map(|bytes| bytes.to_vec().into()).ok_or(Error::BlobInsufficientLength)
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        _options: WriteOptions,
    ) -> Result<(), Error> {
        let (name, bytes) = (self.name.clone(), buffers.into().coalesce().as_ref().to_vec());
        self.context.append_record(Record::Write { name, offset: offset as usize, bytes });
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        let name = self.name.clone();
        self.context.append_record(Record::Resize { name, length: length as usize });
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(Ok(()))
    }
}
