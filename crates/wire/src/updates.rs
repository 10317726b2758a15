//! A list of updates as columns.
//!
//! | part | content |
//! |---|---|
//! | byte | flags |
//! | varint | the number of updates |
//! | columns | one for each of [`COLUMN_NAMES`] |
//! | varint, 32 bytes each | the key table |
//! | 63 bytes each | the signatures without their last byte, of which Ed25519 uses only 4 bits |
//! | the rest | the memos |
//!
//! A signer of 0 is the payer's genesis key, and any other is a 1-based index into the key table.
//! An update that opens an account or rotates a key has such an index as its payee.

use std::borrow::Cow;

use foldhash::HashMap;
use prefetch_index::prefetch_index;
use quorumsync_types::{
    InvalidData, MAX_UPDATE_BYTES, MIN_UPDATE_BYTES, Operation, PublicKey, UpdateView,
};

use crate::{
    input::{Input, check_limit, write_varint},
    integers::{read_column, write_column},
    memos::{compress_memos, decode_memos},
};

/// Always set. The first byte of a plain chunk is even.
const COLUMNS_FLAG: u8 = 1;
const GENESIS_KEYS_FLAG: u8 = 2;
const COMPRESSED_MEMOS_FLAG: u8 = 4;

const COLUMN_NAMES: [&str; 9] = [
    "expires_at_ms column",
    "payer column",
    "nonce column",
    "signer column",
    "operation column",
    "payee column",
    "amount column",
    "memo length column",
    "signature column",
];
const PAYER: usize = 1;
const SIGNER: usize = 3;
const OPERATION: usize = 4;
const PAYEE: usize = 5;
const MEMO_LENGTH: usize = 7;

const TRANSFER: u64 = 0;
const OPEN_ACCOUNT: u64 = 1;
const ROTATE_KEY: u64 = 2;
const KEY_BYTES: usize = size_of::<PublicKey>();
const SIGNATURE_PREFIX_BYTES: usize = 63;
/// The genesis key of a payer is rarely in the cache or the TLB. Only prefetches that directly follow
/// each other overlap their page walks, so this many are issued at once.
const PREFETCH_BATCH_LENGTH: usize = 128;
/// A key takes this much more than a payee and an amount.
const KEY_EXTRA_BYTES: usize = KEY_BYTES - 2 * size_of::<u64>();

pub(crate) fn is_column_encoded(encoded: &[u8]) -> bool {
    encoded.first().is_some_and(|flags| flags & COLUMNS_FLAG != 0)
}

pub(crate) fn needs_genesis_keys(encoded: &[u8]) -> bool {
    is_column_encoded(encoded) && encoded[0] & GENESIS_KEYS_FLAG != 0
}

/// The keys that a list of updates spells out, each once.
#[derive(Default)]
struct KeyTable {
    keys: Vec<PublicKey>,
    indexes: HashMap<PublicKey, u64>,
}

impl KeyTable {
    /// Returns the 1-based index of `key`.
    fn insert_key(&mut self, key: PublicKey) -> u64 {
        *self.indexes.entry(key).or_insert_with(|| {
            self.keys.push(key);
            self.keys.len() as u64
        })
    }
}

fn get_genesis_key(genesis_keys: &[PublicKey], payer: u64) -> Option<&PublicKey> {
    genesis_keys.get(usize::try_from(payer).ok()?)
}

/// `payers` are those of the update at `index` and of its successors.
#[inline]
fn prefetch_keys(genesis_keys: &[PublicKey], index: usize, payers: impl Iterator<Item = u64>) {
    if index.is_multiple_of(PREFETCH_BATCH_LENGTH) {
        let batch = payers.take(PREFETCH_BATCH_LENGTH);
        batch.for_each(|payer| prefetch_index(genesis_keys, payer as usize));
    }
}

/// Appends the encoding of `updates`, which must not be empty.
pub(crate) fn write_updates(
    output: &mut Vec<u8>,
    updates: &[UpdateView],
    genesis_keys: &[PublicKey],
) {
    let (mut columns, mut table) =
        (vec![0; COLUMN_NAMES.len() * updates.len()], KeyTable::default());
    let (mut flags, mut memo_byte_count) = (COLUMNS_FLAG, 0);
    for (index, update) in updates.iter().enumerate() {
        prefetch_keys(genesis_keys, index, updates[index..].iter().map(|next| next.id.payer.0));
        let signer = if get_genesis_key(genesis_keys, update.id.payer.0) == Some(update.signer) {
            flags |= GENESIS_KEYS_FLAG;
            0
        } else {
            table.insert_key(*update.signer)
        };
        let (operation, payee, amount) = match update.operation {
            Operation::Transfer { payee, amount } => (TRANSFER, payee.0, amount),
            Operation::OpenAccount { key } => (OPEN_ACCOUNT, table.insert_key(key), 0),
            Operation::RotateKey { key } => (ROTATE_KEY, table.insert_key(key), 0),
        };
        let row = [
            update.id.expires_at_ms,
            update.id.payer.0,
            update.id.nonce,
            signer,
            operation,
            payee,
            amount,
            update.memo.len() as u64,
            update.get_signature()[SIGNATURE_PREFIX_BYTES].into(),
        ];
        for (column, value) in row.into_iter().enumerate() {
            columns[column * updates.len() + index] = value;
        }
        memo_byte_count += update.memo.len();
    }
    let compressed_memos = compress_memos(updates, memo_byte_count);
    output.push(flags | compressed_memos.as_ref().map_or(0, |_| COMPRESSED_MEMOS_FLAG));
    write_varint(output, updates.len() as u64);
    columns.chunks_exact_mut(updates.len()).for_each(|column| write_column(output, column));
    write_varint(output, table.keys.len() as u64);
    output.reserve_exact(
        table.keys.len() * KEY_BYTES
            + updates.len() * SIGNATURE_PREFIX_BYTES
            + compressed_memos.as_ref().map_or(memo_byte_count, Vec::len),
    );
    output.extend_from_slice(bytemuck::cast_slice(&table.keys));
    for update in updates {
        output.extend_from_slice(&update.get_signature()[..SIGNATURE_PREFIX_BYTES]);
    }
    match compressed_memos {
        Some(frame) => output.extend_from_slice(&frame),
        None => updates.iter().for_each(|update| output.extend_from_slice(update.memo)),
    }
}

/// A list of updates whose columns are unpacked and checked.
pub(crate) struct UpdateColumns<'a> {
    /// The columns one after another.
    columns: Vec<u64>,
    genesis_keys: &'a [PublicKey],
    key_table: &'a [PublicKey],
    signatures: &'a [[u8; SIGNATURE_PREFIX_BYTES]],
    memos: Cow<'a, [u8]>,
    /// The size of each decoded update.
    pub sizes: Vec<u32>,
    /// The sum of `sizes`.
    pub byte_count: usize,
}

impl<'a> UpdateColumns<'a> {
    /// Reads all of `encoded`, and fails if the updates exceed `max_byte_count`.
    pub fn read(
        encoded: &'a [u8],
        genesis_keys: &'a [PublicKey],
        max_byte_count: usize,
    ) -> Result<Self, InvalidData> {
        let mut input = Input(encoded);
        let flags = input.read_byte("encoding flags")?;
        if flags & !(GENESIS_KEYS_FLAG | COMPRESSED_MEMOS_FLAG) != COLUMNS_FLAG {
            return Err(InvalidData::malformed("encoding flags", format!("{flags} is unknown")));
        }
        let max_count =
            (max_byte_count / MIN_UPDATE_BYTES).min(encoded.len() / SIGNATURE_PREFIX_BYTES);
        let count = input.read_count("update count", max_count)?;
        let mut columns = vec![0; COLUMN_NAMES.len() * count];
        for (index, field) in COLUMN_NAMES.into_iter().enumerate() {
            read_column(&mut input, field, &mut columns[index * count..][..count])?;
        }
        let key_count = input.read_count("key count", 2 * count)?;
        let key_table = bytemuck::cast_slice(input.read_bytes("key table", key_count * KEY_BYTES)?);
        let signatures = input.read_bytes("signatures", count * SIGNATURE_PREFIX_BYTES)?;

        // Senders rely on the flag to tell who can decode the bytes.
        let genesis_keys = if flags & GENESIS_KEYS_FLAG == 0 { &[] } else { genesis_keys };
        let (mut sizes, mut byte_count, mut memo_byte_count) = (Vec::with_capacity(count), 0, 0);
        for index in 0..count {
            let get_value = |column: usize| columns[column * count + index];
            if get_value(SIGNER) != 0 {
                find_key(key_table, get_value(SIGNER))?;
            } else if get_genesis_key(genesis_keys, get_value(PAYER)).is_none() {
                let detail = format!("payer {} has no known genesis key", get_value(PAYER));
                return Err(InvalidData::malformed("signer column", detail));
            }
            let mut fixed_size = MIN_UPDATE_BYTES;
            if get_value(OPERATION) != TRANSFER {
                check_limit("operation", get_value(OPERATION), ROTATE_KEY as usize)?;
                find_key(key_table, get_value(PAYEE))?;
                fixed_size += KEY_EXTRA_BYTES;
            }
            let memo_length =
                check_limit("memo length", get_value(MEMO_LENGTH), MAX_UPDATE_BYTES - fixed_size)?;
            sizes.push((fixed_size + memo_length) as u32);
            byte_count += fixed_size + memo_length;
            memo_byte_count += memo_length;
        }
        check_limit("size of the updates", byte_count as u64, max_byte_count)?;
        let memos = decode_memos(input.0, flags & COMPRESSED_MEMOS_FLAG != 0, memo_byte_count)?;
        let signatures = signatures.as_chunks().0;
        Ok(Self { columns, genesis_keys, key_table, signatures, memos, sizes, byte_count })
    }

    /// Appends each update to `output`, after a call of `write_prefix` with its index.
    pub fn write_rows(
        &self,
        output: &mut Vec<u8>,
        mut write_prefix: impl FnMut(&mut Vec<u8>, usize),
    ) {
        let (count, mut memos) = (self.sizes.len(), &*self.memos);
        let payers = &self.columns[PAYER * count..][..count];
        for (index, signature) in self.signatures.iter().enumerate() {
            prefetch_keys(self.genesis_keys, index, payers[index..].iter().copied());
            let [
                expires_at_ms,
                payer,
                nonce,
                signer,
                operation,
                payee,
                amount,
                memo_length,
                last_byte,
            ] = std::array::from_fn(|column| self.columns[column * count + index]);
            write_prefix(output, index);
            let id = [expires_at_ms, payer, nonce].map(u64::to_le_bytes);
            output.extend_from_slice(id.as_flattened());
            output.extend_from_slice(match signer {
                0 => &self.genesis_keys[payer as usize].0,
                _ => &self.key_table[signer as usize - 1].0,
            });
            output.push(operation as u8);
            if operation == TRANSFER {
                output.extend_from_slice([payee, amount].map(u64::to_le_bytes).as_flattened());
            } else {
                output.extend_from_slice(&self.key_table[payee as usize - 1].0);
            }
            output.extend_from_slice(&(memo_length as u32).to_le_bytes());
            let (memo, rest) = memos.split_at(memo_length as usize);
            memos = rest;
            output.extend_from_slice(memo);
            output.extend_from_slice(signature);
            output.push(last_byte as u8);
        }
    }
}

fn find_key(table: &[PublicKey], index: u64) -> Result<&PublicKey, InvalidData> {
    let key = usize::try_from(index.wrapping_sub(1)).ok().and_then(|index| table.get(index));
    key.ok_or_else(|| {
        InvalidData::malformed("key index", format!("{index} is not in 1 to {}", table.len()))
    })
}
