//! A ledger whose keys all derive from a public seed, for tests, test networks and benchmarks.

mod eras;
mod freshness;
mod model;

use std::sync::{Arc, OnceLock};

pub use self::model::LedgerModel;
pub use crate::signature_cache::SignatureCache;
use crate::{
    AccountId, AuthorityIndex, Certificate, CheckpointHeader, Commitment, Credential, Domain,
    EraTable, FeedBatch, Genesis, GenesisAccounts, Identity, InvalidData, Manifest, ManifestWindow,
    MirrorCertificate, NodeId, Operation, Parameters, SecretKey, Signable, Signed, Update,
    UpdateId, VerifiedWindow,
};

/// The genesis balance of every account.
pub const INITIAL_BALANCE: u64 = 1_000_000_000;
/// The genesis timestamp, 2026-01-01T00:00:00Z.
pub const GENESIS_TIMESTAMP_MS: u64 = 1_767_225_600_000;
/// Accounts share this many keys, since deriving ten million would take minutes.
pub const ACCOUNT_KEY_COUNT: u64 = 1021;

/// A genesis with all of its private keys. Account 0 is the registrar.
#[derive(Clone, Debug)]
pub struct TestLedger {
    pub genesis: Arc<Genesis>,
    pub eras: Arc<EraTable>,
    keys: Arc<Keys>,
}

#[derive(Debug)]
struct Keys {
    seed: u64,
    accounts: Vec<OnceLock<SecretKey>>,
}

impl Keys {
    fn new(seed: u64) -> Self {
        Self { seed, accounts: vec![OnceLock::new(); ACCOUNT_KEY_COUNT as usize] }
    }

    fn derive_key(&self, role: &str, index: u64) -> SecretKey {
        SecretKey::from_seed(Domain::new("test-key").hash_value(&(self.seed, role, index)))
    }

    fn get_account_key(&self, account: u64) -> &SecretKey {
        let index = account % ACCOUNT_KEY_COUNT;
        self.accounts[index as usize].get_or_init(|| self.derive_key("account", index))
    }

    fn create_accounts(&self, account_count: u64) -> GenesisAccounts {
        GenesisAccounts {
            balances: vec![INITIAL_BALANCE; account_count as usize],
            keys: (0..account_count)
                .map(|account| self.get_account_key(account).public_key())
                .collect(),
        }
    }
}

impl TestLedger {
    /// Uses the default parameters. Panics if a count is out of range.
    pub fn new(seed: u64, authority_count: u16, account_count: u64) -> Self {
        Self::with_parameters(seed, authority_count, account_count, Parameters::default())
            .expect("counts are in range")
    }

    pub fn with_parameters(
        seed: u64,
        authority_count: u16,
        account_count: u64,
        parameters: Parameters,
    ) -> Result<Self, InvalidData> {
        let keys = Keys::new(seed);
        let genesis = Genesis::new(
            GENESIS_TIMESTAMP_MS,
            (0..authority_count)
                .map(|index| keys.derive_key("authority", index.into()).public_key())
                .collect(),
            keys.derive_key("operator", 0).public_key(),
            AccountId(0),
            parameters,
            &keys.create_accounts(account_count),
        )?;
        Ok(Self {
            eras: Arc::new(genesis.to_era_table()),
            genesis: Arc::new(genesis),
            keys: Arc::new(keys),
        })
    }

    /// Recovers the keys of a `genesis` that was created from `seed`, without hashing its accounts.
    pub fn from_genesis(seed: u64, genesis: Arc<Genesis>) -> Self {
        Self { eras: Arc::new(genesis.to_era_table()), genesis, keys: Arc::new(Keys::new(seed)) }
    }

    pub fn create_accounts(&self) -> GenesisAccounts {
        self.keys.create_accounts(self.genesis.account_count)
    }

    pub fn get_account_key(&self, account: AccountId) -> &SecretKey {
        self.keys.get_account_key(account.0)
    }

    /// Returns the key of `account` after `rotation_count` rotations.
    pub fn derive_rotated_key(&self, account: AccountId, rotation_count: u64) -> SecretKey {
        match rotation_count {
            0 => self.get_account_key(account).clone(),
            _ => self.keys.derive_key(&format!("rotation {rotation_count}"), account.0),
        }
    }

    pub fn derive_operator_key(&self) -> SecretKey {
        self.keys.derive_key("operator", 0)
    }

    pub fn derive_authority_key(&self, index: AuthorityIndex) -> SecretKey {
        self.keys.derive_key("authority", index.0.into())
    }

    /// Panics if `node` is an authority that no era lists.
    pub fn derive_identity(&self, node: impl Into<NodeId>) -> Identity {
        let (key, credential) = match node.into() {
            NodeId::Authority(index) => {
                (self.derive_authority_key(index), Credential::Authority(index))
            }
            NodeId::Mirror(id) => {
                let (key, operator_key) =
                    (self.keys.derive_key("mirror", id.0.into()), self.derive_operator_key());
                let certificate = MirrorCertificate::issue(
                    id,
                    key.public_key(),
                    &operator_key,
                    self.eras.ledger_id(),
                );
                (key, Credential::Mirror(certificate))
            }
        };
        Identity::new(key, credential, &self.eras).expect("the node belongs to this ledger")
    }

    pub fn sign_as_authority<T: Signable>(&self, signer: AuthorityIndex, body: T) -> Signed<T> {
        Signed::new(body, signer, &self.derive_authority_key(signer), self.eras.ledger_id())
    }

    /// Signs with the payer's key. Panics if `memo` is too long.
    pub fn sign_update(&self, id: UpdateId, operation: Operation, memo: &[u8]) -> Update {
        Update::sign(id, operation, memo, self.get_account_key(id.payer), self.eras.ledger_id())
            .expect("the memo fits in an update")
    }

    /// Signs `header` with the first quorum of its era, which must be known.
    pub fn certify(&self, header: CheckpointHeader) -> Certificate {
        let committee = &self.eras.get_era(header.era).expect("the era is known").committee;
        let signers = committee.indexes().take(committee.quorum());
        let signatures = signers
            .map(|signer| (signer, self.sign_as_authority(signer, header.to_vote()).signature))
            .collect();
        Certificate { header, signatures }
    }

    /// Certifies the last of `manifests`. Panics unless they form one valid window.
    pub fn certify_window(&self, manifests: Vec<Manifest>) -> VerifiedWindow {
        let certificate = self.certify(manifests.last().expect("a window is not empty").header);
        let window = ManifestWindow { manifests, certificate };
        window.verify(&self.eras).expect("the manifests form a valid window")
    }
}

/// Returns the whole batch of a commitment of authority 0 to `updates`.
pub fn create_feed_batch(sequence: u64, updates: Vec<Update>) -> FeedBatch {
    create_owned_feed_batch(AuthorityIndex(0), sequence, updates)
}

/// Like [`create_feed_batch`], in the stripe of `owner`.
pub fn create_owned_feed_batch(
    owner: AuthorityIndex,
    sequence: u64,
    updates: Vec<Update>,
) -> FeedBatch {
    let update_digests = Vec::from_iter(updates.iter().map(Update::compute_digest));
    let commitment = Commitment {
        incarnation: 0,
        sequence,
        update_digests: update_digests.clone(),
        byte_count: updates.iter().map(|update| update.bytes().len() as u32).sum(),
        expires_at_ms: updates.iter().map(|update| update.id().expires_at_ms).max().unwrap_or(0),
    };
    FeedBatch::new(owner, &commitment, update_digests.into_iter().zip(updates))
}
