//! Signed ledger updates and their outcomes.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Domain, InvalidData, LedgerId, PublicKey, SecretKey, Signature, SignatureCheck,
    SigningDigest, UpdateDigest, UpdateId, encode,
};

/// The largest encoded update.
pub const MAX_UPDATE_BYTES: usize = 4096;
/// The encoded size of a transfer with an empty memo, which is the smallest update.
pub const MIN_UPDATE_BYTES: usize = 141;

const SIGNATURE_DOMAIN: Domain = Domain::new("sign-update");

/// What an update does when it executes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Operation {
    Transfer {
        payee: AccountId,
        amount: u64,
    },
    /// Appends an account with a zero balance. Only the registrar may do so.
    OpenAccount {
        key: PublicKey,
    },
    /// Replaces the payer's key. No later update that an earlier key has signed is admitted.
    RotateKey {
        key: PublicKey,
    },
}

/// The result of executing a saved update. Only `Applied` changes state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    bytemuck::NoUninit,
    bytemuck::CheckedBitPattern,
    utoipa::ToSchema,
    strum::Display
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum Outcome {
    Applied,
    /// The payee exists, and the amount exceeds the payer's balance.
    InsufficientFunds,
    /// The payee does not exist when the transfer executes.
    UnknownPayee,
    /// An account other than the registrar tried to open an account.
    NotRegistrar,
}

impl UpdateDigest {
    /// Hashes `bytes`, which need not be a valid update.
    pub fn compute(bytes: &[u8]) -> Self {
        Self(Domain::UPDATE.hash_bytes(bytes))
    }

    /// Like [`Self::compute`] for each of `updates`, and several times faster from about 16 updates.
    pub fn compute_all<'a, T: AsRef<[u8]> + ?Sized + 'a>(
        updates: impl IntoIterator<Item = &'a T>,
    ) -> Vec<Self> {
        let messages = Vec::from_iter(updates.into_iter().map(T::as_ref));
        let hashes = quorumsync_batch_hash::hash_messages(Domain::UPDATE.key(), &messages);
        hashes.into_iter().map(Self).collect()
    }
}

/// The fields of an encoded update, parsed without allocation. The signature is not verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UpdateView<'a> {
    pub id: UpdateId,
    pub signer: &'a PublicKey,
    pub operation: Operation,
    pub memo: &'a [u8],
    bytes: &'a [u8],
}

impl<'a> UpdateView<'a> {
    /// Accepts exactly the canonical encodings of at most [`MAX_UPDATE_BYTES`].
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, InvalidData> {
        Self::parse_fields(bytes).ok_or_else(|| describe_malformed_update(bytes.len()))
    }

    /// Like [`Self::parse`], without the cost of an error message.
    #[inline]
    pub fn parse_fields(bytes: &'a [u8]) -> Option<Self> {
        let input = &mut { bytes };
        let id = UpdateId {
            expires_at_ms: take_u64(input)?,
            payer: AccountId(take_u64(input)?),
            nonce: take_u64(input)?,
        };
        let signer = bytemuck::cast_ref(take_array::<32>(input)?);
        let operation = match take_array(input)? {
            [0] => {
                Operation::Transfer { payee: AccountId(take_u64(input)?), amount: take_u64(input)? }
            }
            [1] => Operation::OpenAccount { key: PublicKey(*take_array(input)?) },
            [2] => Operation::RotateKey { key: PublicKey(*take_array(input)?) },
            _ => return None,
        };
        let memo_length = u32::from_le_bytes(*take_array(input)?) as usize;
        let (memo, _signature) = input.split_last_chunk::<64>()?;
        (memo.len() == memo_length && bytes.len() <= MAX_UPDATE_BYTES).then_some(Self {
            id,
            signer,
            operation,
            memo,
            bytes,
        })
    }

    pub fn as_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    #[inline]
    pub fn get_signature(&self) -> &'a [u8; 64] {
        self.bytes.last_chunk().expect("parse found the signature")
    }

    pub fn compute_digest(&self) -> UpdateDigest {
        UpdateDigest::compute(self.bytes)
    }

    /// Tells whether the update is in the history of an account that `is_selected` accepts. A failed
    /// transfer is in the payer's history alone, so no payee mistakes it for a deposit.
    pub fn is_in_history(&self, outcome: Outcome, is_selected: impl Fn(AccountId) -> bool) -> bool {
        is_selected(self.id.payer)
            || matches!((self.operation, outcome),
                (Operation::Transfer { payee, .. }, Outcome::Applied) if is_selected(payee))
    }

    pub fn to_update(&self) -> Update {
        Update(Bytes::copy_from_slice(self.bytes))
    }

    pub fn to_signature_check(&self, ledger_id: LedgerId) -> SignatureCheck {
        let (message, signature) = self.split_signature();
        let digest = SigningDigest::new(SIGNATURE_DOMAIN, ledger_id, message);
        SignatureCheck { key: *self.signer, digest, signature }
    }

    /// Like [`Self::to_signature_check`] for each of `views`, and faster.
    pub fn create_signature_checks(views: &[Self], ledger_id: LedgerId) -> Vec<SignatureCheck> {
        let messages = Vec::from_iter(views.iter().map(|view| view.split_signature().0));
        let digests = SigningDigest::compute_all(SIGNATURE_DOMAIN, ledger_id, &messages);
        let create_check = |(view, digest): (&Self, _)| SignatureCheck {
            key: *view.signer,
            digest,
            signature: view.split_signature().1,
        };
        views.iter().zip(digests).map(create_check).collect()
    }

    fn split_signature(&self) -> (&'a [u8], Signature) {
        let (message, signature) =
            self.bytes.split_last_chunk().expect("parse found the signature");
        (message, Signature(*signature))
    }
}

#[inline]
fn take_array<'a, const N: usize>(input: &mut &'a [u8]) -> Option<&'a [u8; N]> {
    let (array, rest) = input.split_first_chunk()?;
    *input = rest;
    Some(array)
}

#[inline]
fn take_u64(input: &mut &[u8]) -> Option<u64> {
    take_array(input).copied().map(u64::from_le_bytes)
}

#[cold]
pub(crate) fn describe_malformed_update(length: usize) -> InvalidData {
    let detail = if (MIN_UPDATE_BYTES..=MAX_UPDATE_BYTES).contains(&length) {
        format!(
            "the operation tag is unknown, or the memo length does not match the size of {length} bytes"
        )
    } else {
        format!("size is {length} bytes, expected {MIN_UPDATE_BYTES} to {MAX_UPDATE_BYTES}")
    };
    InvalidData::malformed("update", detail)
}

/// An owned update with a valid encoding. The signature is not verified. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Update(Bytes);

impl Update {
    pub fn parse(bytes: Bytes) -> Result<Self, InvalidData> {
        UpdateView::parse(&bytes)?;
        Ok(Self(bytes))
    }

    /// Encodes and signs an update. Fails if `memo` makes it exceed [`MAX_UPDATE_BYTES`].
    pub fn sign(
        id: UpdateId,
        operation: Operation,
        memo: &[u8],
        key: &SecretKey,
        ledger_id: LedgerId,
    ) -> Result<Self, InvalidData> {
        let message = encode(&(id, key.public_key(), operation, memo));
        let signature = key.sign(SigningDigest::new(SIGNATURE_DOMAIN, ledger_id, &message));
        Self::parse([&message, &signature.0[..]].concat().into())
    }

    #[inline]
    pub fn view(&self) -> UpdateView<'_> {
        UpdateView::parse_fields(&self.0).expect("the constructor validated the encoding")
    }

    pub fn id(&self) -> UpdateId {
        self.view().id
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    pub fn compute_digest(&self) -> UpdateDigest {
        UpdateDigest::compute(&self.0)
    }

    /// Reads a `Vec<Self>` into one allocation, which lives as long as any of its updates.
    pub(crate) fn deserialize_list(reader: &mut impl std::io::Read) -> std::io::Result<Vec<Self>> {
        const MAX_RESERVED_COUNT: usize = 256;
        let count = u32::deserialize_reader(reader)? as usize;
        let (mut buffer, mut lengths) = (Vec::new(), Vec::new());
        for index in 0..count {
            let (start, length) = (buffer.len(), u32::deserialize_reader(reader)? as usize);
            if !(MIN_UPDATE_BYTES..=MAX_UPDATE_BYTES).contains(&length) {
                return Err(std::io::Error::other(describe_malformed_update(length)));
            }
            if buffer.capacity() - start < length {
                buffer.reserve(length * (count - index).min(MAX_RESERVED_COUNT));
            }
            buffer.resize(start + length, 0);
            reader.read_exact(&mut buffer[start..])?;
            lengths.push(length);
        }
        let mut bytes = Bytes::from(buffer.into_boxed_slice());
        let updates = lengths.into_iter().map(|length| Self::parse(bytes.split_to(length)));
        updates.collect::<Result<_, _>>().map_err(std::io::Error::other)
    }
}

impl AsRef<[u8]> for Update {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl BorshDeserialize for Update {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::parse(Vec::deserialize_reader(reader)?.into()).map_err(std::io::Error::other)
    }
}
