//! A value in a file of its own, replaced atomically.

use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{DataDirectory, envelope::FileKind, error::Result};

const KIND: FileKind = *b"QSST";

/// What [`StateFile::load`] found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stored<T> {
    Present(T),
    Missing,
    /// The file exists and fails its checksum. A power loss never causes this.
    Damaged,
}

/// A checksummed value. After a power loss it holds either the old value or the new one.
pub struct StateFile<T> {
    directory: DataDirectory,
    path: String,
    value_type: PhantomData<fn() -> T>,
}

impl<T: BorshSerialize + BorshDeserialize> StateFile<T> {
    pub fn new(directory: &DataDirectory, name: &str) -> Self {
        Self { directory: directory.clone(), path: name.into(), value_type: PhantomData }
    }

    pub fn load(&self) -> Result<Stored<T>> {
        let Some(bytes) = self.directory.read_file(&self.path)? else {
            return Ok(Stored::Missing);
        };
        let value = self.directory.decode_envelope(KIND, &self.path, &bytes)?;
        Ok(value.map_or(Stored::Damaged, Stored::Present))
    }

    /// Writes the file again unless it holds `expected`.
    pub(crate) fn scrub_value(&self, expected: &T) -> Result<()> {
        self.directory.scrub_file(&self.path, &self.directory.encode_envelope(KIND, expected))
    }

    /// Durably replaces the value, at the cost of two fsyncs.
    pub fn store(&self, value: &T) -> Result<()> {
        let bytes = self.directory.encode_envelope(KIND, value);
        self.directory.replace_file(&self.path, &[&bytes])
    }
}
