//! The account keys that the state holds beyond those of genesis.

use crate::{AccountId, CheckpointHeader, Digest, Domain, Genesis, PublicKey, extend_keys_digest};

/// An applied [`crate::Operation::RotateKey`], as it is hashed and stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct KeyRotation {
    /// Little-endian. Bytes need no alignment, so any part of a column can be cast.
    account: [u8; 8],
    pub key: PublicKey,
}

impl KeyRotation {
    pub fn new(account: AccountId, key: PublicKey) -> Self {
        Self { account: account.0.to_le_bytes(), key }
    }

    pub fn get_account(&self) -> AccountId {
        AccountId(u64::from_le_bytes(self.account))
    }
}

/// Both columns are in execution order and only grow, so an earlier state has a prefix of each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyColumns {
    /// The first key of each account that was opened after genesis.
    pub opened: Vec<PublicKey>,
    pub rotations: Vec<KeyRotation>,
}

impl KeyColumns {
    /// Returns the columns at `header`, which must not be later than these.
    pub fn copy_prefix(&self, genesis: &Genesis, header: &CheckpointHeader) -> Self {
        let opened_count = (header.account_count - genesis.account_count) as usize;
        Self {
            opened: self.opened[..opened_count].to_vec(),
            rotations: self.rotations[..header.rotation_count as usize].to_vec(),
        }
    }

    /// Appends what `newer`, of a later state of the same chain, has beyond these columns.
    pub fn extend_to(&mut self, newer: &Self) {
        self.opened.extend_from_slice(&newer.opened[self.opened.len()..]);
        self.rotations.extend_from_slice(&newer.rotations[self.rotations.len()..]);
    }
}

/// The ends of the hash chains over the genesis keys and [`KeyColumns`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct KeyDigests {
    pub opened: Digest,
    /// Zero before the first rotation.
    pub rotations: Digest,
}

impl KeyDigests {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self { opened: genesis.keys_digest, rotations: Digest::default() }
    }

    pub fn add_opened_keys(&mut self, keys: &[PublicKey]) {
        self.opened = keys.chunks(1).fold(self.opened, extend_keys_digest);
    }

    pub fn add_rotations(&mut self, rotations: &[KeyRotation]) {
        for KeyRotation { account, key } in rotations {
            let link = (self.rotations, account, key);
            self.rotations = Digest(const { Domain::new("rotation") }.hash_value(&link));
        }
    }

    /// Returns the digest that enters the state root. Without rotations, it is that of earlier rules.
    pub fn compute_root(&self) -> Digest {
        if self.rotations == Digest::default() {
            return self.opened;
        }
        Digest(const { Domain::new("rotated-keys") }.hash_value(self))
    }
}
