//! What an era fixes.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AuthorityIndex, Committee, Domain, EraDigest, EraNumber, InvalidData, LedgerId,
    MAX_AUTHORITIES, Parameters, PublicKey,
};

/// The rules of the era of genesis.
pub const FIRST_RULES_VERSION: u16 = 1;
/// The first rules that admit [`crate::Operation::RotateKey`].
pub const ROTATION_RULES_VERSION: u16 = 2;
/// The newest rules that this release implements.
pub const MAX_RULES_VERSION: u16 = 2;
/// The old and the new operator key overlap during a rotation.
pub const MAX_OPERATOR_KEYS: usize = 2;
pub const MAX_ADDRESS_BYTES: usize = 260;

/// A member or a standby.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EraAuthority {
    /// Names `key` in every era.
    pub index: AuthorityIndex,
    pub key: PublicKey,
    /// The peer `host:port`. It is empty in the era of genesis, for which the settings have it.
    pub address: String,
}

/// Defines an era. It omits `max_ttl_ms`, which cannot change because the duplicate filter spans eras.
///
/// Its encoding is the same under all rules, so a release can verify an era that it cannot follow.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EraDescriptor {
    pub number: EraNumber,
    pub parent_digest: EraDigest,
    /// Covers everything that is hashed, signed or voted on. It never decreases.
    pub rules_version: u16,
    /// The committee, ascending by index.
    pub members: Vec<EraAuthority>,
    /// Authorities that follow the ledger without a vote, so that a later era can make them members
    /// without waiting for them. Ascending by index.
    pub standbys: Vec<EraAuthority>,
    /// Each signs mirror certificates and revocations.
    pub operator_keys: Vec<PublicKey>,
    /// As in [`Parameters`].
    pub stream_rate: u64,
    pub stream_byte_rate: u64,
}

impl EraDescriptor {
    pub fn compute_digest(&self) -> EraDigest {
        EraDigest(const { Domain::new("era") }.hash_value(self))
    }

    /// Whether this release implements `rules_version`.
    pub fn is_supported(&self) -> bool {
        self.rules_version <= MAX_RULES_VERSION
    }

    /// Iterates over the members, and then the standbys.
    pub fn iter_authorities(&self) -> impl Iterator<Item = &EraAuthority> + Clone {
        self.members.iter().chain(&self.standbys)
    }

    pub fn find_authority(&self, index: AuthorityIndex) -> Option<&EraAuthority> {
        self.iter_authorities().find(|authority| authority.index == index)
    }

    pub fn to_committee(&self, ledger_id: LedgerId) -> Committee {
        Committee::new(ledger_id, self.members.iter().map(|member| (member.index, member.key)))
    }

    pub(super) fn to_parameters(&self, max_ttl_ms: u64) -> Parameters {
        let Self { stream_rate, stream_byte_rate, .. } = *self;
        Parameters { max_ttl_ms, stream_rate, stream_byte_rate }
    }

    /// Checks the rules that do not depend on earlier eras.
    pub(super) fn check_fields(&self, max_ttl_ms: u64) -> Result<(), InvalidData> {
        let reject = |field, detail: String| Err(InvalidData::malformed(field, detail));
        let (member_count, standby_count) = (self.members.len(), self.standbys.len());
        if member_count == 0 || member_count + standby_count > MAX_AUTHORITIES {
            let detail = format!(
                "{member_count} members and {standby_count} standbys, expected at least one member \
                 and at most {MAX_AUTHORITIES} in all"
            );
            return reject("members", detail);
        }
        for (field, authorities) in [("members", &self.members), ("standbys", &self.standbys)] {
            if let Some([left, right]) =
                authorities.array_windows().find(|[left, right]| left.index >= right.index)
            {
                return reject(field, format!("index {} follows {}", right.index, left.index));
            }
        }
        let (mut keys, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for EraAuthority { index, key, address } in self.iter_authorities() {
            if !keys.insert(key) {
                return reject("key", format!("{key} occurs twice"));
            }
            if !(1..=MAX_ADDRESS_BYTES).contains(&address.len()) {
                let detail = format!(
                    "that of authority {index} has {} bytes, expected 1 to {MAX_ADDRESS_BYTES}",
                    address.len()
                );
                return reject("address", detail);
            }
            if !addresses.insert(address) {
                return reject("address", format!("{address:?} occurs twice"));
            }
        }
        let key_count = self.operator_keys.len();
        if !(1..=MAX_OPERATOR_KEYS).contains(&key_count) {
            let detail = format!("{key_count} keys, expected 1 to {MAX_OPERATOR_KEYS}");
            return reject("operator_keys", detail);
        }
        self.to_parameters(max_ttl_ms).validate()
    }
}
