//! Which key may sign for each account.

use foldhash::{HashMap, HashSet};
use prefetch_index::prefetch_index;
use quorumsync_types::{AccountId, GenesisKeys, KeyColumns, PublicKey, UpdateId};

pub(crate) struct AccountKeys {
    genesis: GenesisKeys,
    opened: Vec<PublicKey>,
    /// The current key and the rotation count of each account that has rotated.
    rotated: HashMap<AccountId, (PublicKey, u64)>,
    retired: HashSet<(AccountId, PublicKey)>,
    rotation_count: usize,
}

impl AccountKeys {
    pub fn new(genesis: GenesisKeys) -> Self {
        let (opened, rotated, retired, rotation_count) = Default::default();
        Self { genesis, opened, rotated, retired, rotation_count }
    }

    /// Applies what `columns` have gained since the last call.
    pub fn extend_to(&mut self, columns: &KeyColumns) {
        self.opened.extend_from_slice(&columns.opened[self.opened.len()..]);
        for rotation in &columns.rotations[self.rotation_count..] {
            let account = rotation.get_account();
            self.retired.extend(self.get_key(account).map(|&key| (account, key)));
            self.rotated.insert(account, (rotation.key, self.count_rotations(account) + 1));
        }
        self.rotation_count = columns.rotations.len();
    }

    /// Returns `None` if `account` does not exist.
    #[inline]
    pub fn get_key(&self, account: AccountId) -> Option<&PublicKey> {
        if let Some((key, _)) = self.rotated.get(&account) {
            return Some(key);
        }
        let index = usize::try_from(account.0).ok()?;
        self.genesis.get(index).or_else(|| self.opened.get(index - self.genesis.len()))
    }

    pub fn is_retired(&self, account: AccountId, key: &PublicKey) -> bool {
        self.retired.contains(&(account, *key))
    }

    pub fn count_rotations(&self, account: AccountId) -> u64 {
        self.rotated.get(&account).map_or(0, |&(_, count)| count)
    }

    pub fn prefetch_keys(&self, ids: &[UpdateId]) {
        let keys = &*self.genesis;
        ids.iter().for_each(|id| prefetch_index(keys, id.payer.0 as usize));
    }
}
