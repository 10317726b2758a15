//! The root of trust of a ledger, and its first accounts.

use std::{
    collections::BTreeSet,
    io::{self, Read, Write},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::Pod;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, CheckpointDigest, CheckpointHeader, CheckpointNumber, CheckpointVersion, CutDigest,
    Digest, Domain, EraNumber, FORMAT_VERSION, InvalidData, LedgerId, Parameters, PublicKey,
    compute_balances_root, compute_chunk_list_root, compute_outcomes_root, compute_state_root,
    extend_keys_digest,
};

/// The largest supported committee.
pub const MAX_AUTHORITIES: usize = 256;

/// Defines a ledger. Its digest is the [`LedgerId`].
///
/// The first accounts enter only through their digests, so this value stays small enough to hand
/// to every client. Nodes read the accounts from a separate file, see [`GenesisAccounts`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub format_version: u16,
    /// The timestamp of checkpoint 0.
    pub timestamp_ms: u64,
    pub authority_keys: Vec<PublicKey>,
    /// Signs mirror certificates.
    pub operator_key: PublicKey,
    /// The only account that may open accounts.
    pub registrar: AccountId,
    pub parameters: Parameters,
    pub account_count: u64,
    /// The sum of all balances at every checkpoint.
    pub supply: u64,
    pub balances_root: Digest,
    pub keys_digest: Digest,
}

impl Genesis {
    pub fn new(
        timestamp_ms: u64,
        authority_keys: Vec<PublicKey>,
        operator_key: PublicKey,
        registrar: AccountId,
        parameters: Parameters,
        accounts: &GenesisAccounts,
    ) -> Result<Self, InvalidData> {
        let supply =
            accounts.balances.iter().try_fold(0_u64, |sum, &balance| sum.checked_add(balance));
        let genesis = Self {
            format_version: FORMAT_VERSION,
            timestamp_ms,
            authority_keys,
            operator_key,
            registrar,
            parameters,
            account_count: accounts.balances.len() as u64,
            supply: supply.ok_or_else(|| {
                InvalidData::malformed("supply", "the sum of balances exceeds 2^64 - 1")
            })?,
            balances_root: compute_balances_root(&accounts.balances),
            keys_digest: extend_keys_digest(Digest::default(), &accounts.keys),
        };
        genesis.validate()?;
        Ok(genesis)
    }

    pub fn validate(&self) -> Result<(), InvalidData> {
        let reject = |field, detail: String| Err(InvalidData::malformed(field, detail));
        let key_count = self.authority_keys.len();
        if self.format_version != FORMAT_VERSION {
            return reject(
                "format_version",
                format!("{} is not {FORMAT_VERSION}", self.format_version),
            );
        }
        if !(1..=MAX_AUTHORITIES).contains(&key_count) {
            return reject(
                "authority_keys",
                format!("{key_count} keys, expected 1 to {MAX_AUTHORITIES}"),
            );
        }
        let mut distinct_keys = BTreeSet::new();
        if let Some(key) = self.authority_keys.iter().find(|&key| !distinct_keys.insert(key)) {
            return reject("authority_keys", format!("{key} occurs twice"));
        }
        if self.registrar.0 >= self.account_count {
            return reject(
                "registrar",
                format!("{} is not below account_count {}", self.registrar, self.account_count),
            );
        }
        self.parameters.validate()
    }

    pub fn compute_ledger_id(&self) -> LedgerId {
        LedgerId(const { Domain::new("genesis") }.hash_value(self))
    }

    /// Returns the header of checkpoint 0, which needs no certificate. Its cut digest is the ledger ID.
    pub fn to_header(&self) -> CheckpointHeader {
        let ledger_id = self.compute_ledger_id();
        CheckpointHeader {
            format_version: CheckpointVersion::V1,
            ledger_id,
            number: CheckpointNumber::GENESIS,
            parent_digest: CheckpointDigest::default(),
            cut_digest: CutDigest(ledger_id.0),
            timestamp_ms: self.timestamp_ms,
            update_count: 0,
            cumulative_update_count: 0,
            cumulative_byte_count: 0,
            cumulative_chunk_count: 0,
            chunk_list_root: compute_chunk_list_root(&[]),
            outcomes_root: compute_outcomes_root(&[]),
            account_count: self.account_count,
            state_root: compute_state_root(self.balances_root, self.keys_digest),
            era: EraNumber::GENESIS,
            next_era: None,
            rotation_count: 0,
        }
    }
}

/// The first accounts, as two columns of equal length.
///
/// Their file is the ledger ID, the balances, then the keys. Genesis supplies its format version
/// and its checksums.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GenesisAccounts {
    pub balances: Vec<u64>,
    pub keys: Vec<PublicKey>,
}

impl GenesisAccounts {
    pub fn write(&self, genesis: &Genesis, mut writer: impl Write) -> io::Result<()> {
        writer.write_all(&genesis.compute_ledger_id().0)?;
        writer.write_all(bytemuck::cast_slice(&self.balances))?;
        writer.write_all(bytemuck::cast_slice(&self.keys))
    }

    /// Reads both columns and verifies them against `genesis`.
    pub fn read(genesis: &Genesis, mut reader: impl Read) -> io::Result<Self> {
        let balances = Self::read_balances(genesis, &mut reader)?;
        Ok(Self { balances, keys: Self::read_keys(genesis, reader)? })
    }

    /// Verifies what [`Self::read`] does, without holding a column in memory.
    pub fn check_file(genesis: &Genesis, mut reader: impl Read) -> io::Result<()> {
        check_ledger_id(genesis, &mut reader)?;
        let mut check_column = |field, mut hasher: blake3::Hasher, item_bytes, expected: Digest| {
            hasher.update_reader((&mut reader).take(genesis.account_count * item_bytes as u64))?;
            check_digest(field, Digest(hasher.finalize().into()), expected)
        };
        let (balances_hasher, mut keys_hasher) =
            (Domain::BALANCES.create_hasher(), Domain::KEYS.create_hasher());
        keys_hasher.update(&Digest::default().0);
        check_column("balance column", balances_hasher, size_of::<u64>(), genesis.balances_root)?;
        check_column("key column", keys_hasher, size_of::<PublicKey>(), genesis.keys_digest)
    }

    /// Returns the offset of the key column in the file.
    pub fn locate_keys(genesis: &Genesis) -> u64 {
        size_of::<LedgerId>() as u64 + genesis.account_count * size_of::<u64>() as u64
    }

    /// Reads the key column, at which `reader` must be, and verifies it against `genesis`.
    pub fn read_keys(genesis: &Genesis, reader: impl Read) -> io::Result<Vec<PublicKey>> {
        let keys = read_column(genesis, reader, "key column")?;
        Self::check_keys(genesis, &keys).map(|()| keys)
    }

    /// Fails unless `keys` is the key column of `genesis`.
    pub fn check_keys(genesis: &Genesis, keys: &[PublicKey]) -> io::Result<()> {
        check_digest("key column", extend_keys_digest(Digest::default(), keys), genesis.keys_digest)
    }

    /// Reads the balance column alone and verifies it against `genesis`.
    pub fn read_balances(genesis: &Genesis, mut reader: impl Read) -> io::Result<Vec<u64>> {
        check_ledger_id(genesis, &mut reader)?;
        let balances = read_column(genesis, reader, "balance column")?;
        check_digest("balance column", compute_balances_root(&balances), genesis.balances_root)?;
        Ok(balances)
    }
}

fn check_digest(field: &'static str, actual: Digest, expected: Digest) -> io::Result<()> {
    crate::require_match(actual == expected, field, CheckpointNumber::GENESIS)
        .map_err(io::Error::other)
}

fn check_ledger_id(genesis: &Genesis, reader: &mut impl Read) -> io::Result<()> {
    let mut ledger_id = LedgerId::default();
    read_field(reader, "ledger ID", &mut ledger_id.0)?;
    genesis.to_era_table().check_ledger_id(ledger_id).map_err(io::Error::other)
}

fn read_field(reader: &mut impl Read, field: &str, buffer: &mut [u8]) -> io::Result<()> {
    reader.read_exact(buffer).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => io::Error::other(format!("its {field} is truncated")),
        _ => error,
    })
}

fn read_column<T: Pod>(
    genesis: &Genesis,
    mut reader: impl Read,
    field: &'static str,
) -> io::Result<Vec<T>> {
    let mut column = crate::allocate_column(genesis.account_count as usize);
    read_field(&mut reader, field, bytemuck::cast_slice_mut(&mut column))?;
    Ok(column)
}
