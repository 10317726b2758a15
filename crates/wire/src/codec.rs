//! What encoding and decoding need to know about the node.

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use quorumsync_types::{GenesisKeys, PublicKey};

/// Encodes and decodes updates. Clones share the genesis keys.
///
/// It works without those keys, but then neither omits them nor decodes bytes that omit them.
#[derive(Clone, Default)]
pub struct Codec {
    genesis_keys: Arc<OnceLock<GenesisKeys>>,
    pub(crate) is_plain: bool,
}

impl Codec {
    /// Returns a codec that decodes everything, but leaves what it encodes plain.
    pub fn new_plain() -> Self {
        Self { is_plain: true, ..Self::default() }
    }

    /// Returns the keys of the first call, to be shared. `keys` must be verified against genesis, since
    /// a wrong key would turn an honest peer's bytes into wrong ones.
    pub fn set_genesis_keys(&self, keys: GenesisKeys) -> GenesisKeys {
        self.genesis_keys.get_or_init(|| keys).clone()
    }

    /// Never changes back to `false`.
    pub fn has_genesis_keys(&self) -> bool {
        self.genesis_keys.get().is_some()
    }

    /// Returns a codec whose output any node can decode.
    pub fn without_genesis_keys(&self) -> Self {
        Self { is_plain: self.is_plain, ..Self::default() }
    }

    pub(crate) fn get_genesis_keys(&self) -> &[PublicKey] {
        self.genesis_keys.get().map_or(&[], |keys| keys)
    }
}

impl fmt::Debug for Codec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Codec({} genesis keys)", self.get_genesis_keys().len())
    }
}
