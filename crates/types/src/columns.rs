//! The memory of columns that have one entry per account.

use std::{fmt, ops::Deref, sync::Arc};

use bytemuck::Zeroable;

use crate::PublicKey;

/// The key column of genesis, in memory of any kind. Clones share it.
#[derive(Clone)]
pub struct GenesisKeys(Arc<dyn AsRef<[PublicKey]> + Send + Sync>);

impl GenesisKeys {
    pub fn new(owner: impl AsRef<[PublicKey]> + Send + Sync + 'static) -> Self {
        Self(Arc::new(owner))
    }
}

impl From<Vec<PublicKey>> for GenesisKeys {
    fn from(keys: Vec<PublicKey>) -> Self {
        Self::new(keys)
    }
}

impl Deref for GenesisKeys {
    type Target = [PublicKey];

    fn deref(&self) -> &[PublicKey] {
        (*self.0).as_ref()
    }
}

impl fmt::Debug for GenesisKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "GenesisKeys({} keys)", self.len())
    }
}

/// Returns `length` zeros without touching their pages, so that several threads can share that cost.
/// The column can grow by a sixteenth before a checkpoint has to wait for its reallocation.
pub fn allocate_column<T: Zeroable>(length: usize) -> Vec<T> {
    let mut column = bytemuck::zeroed_vec(length + length / 16);
    column.truncate(length);
    column
}
