//! Signing, which needs no network.

use std::time::Duration;

use quorumsync_types::{
    AccountId, Genesis, InvalidData, LedgerId, Operation, SecretKey, Update, UpdateId, read_unix_ms,
};
use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};

use crate::{api::Timestamp, public_key::validate_generated_key};

/// When an update stops being admissible.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expiry {
    /// This long after the signature, by the local clock.
    After(Duration),
    /// At this time. The ledger admits the update only during the `max_ttl_ms` before it.
    At(Timestamp),
}

/// Signs the updates of one payer.
#[derive(Clone, Debug)]
pub struct Signer {
    payer: AccountId,
    key: SecretKey,
    ledger_id: LedgerId,
    max_ttl: Duration,
}

impl Signer {
    pub fn new(genesis: &Genesis, payer: AccountId, key: SecretKey) -> Self {
        let max_ttl = Duration::from_millis(genesis.parameters.max_ttl_ms);
        Self { payer, key, ledger_id: genesis.compute_ledger_id(), max_ttl }
    }

    /// Each call gives a new ID, and so a new payment. Store the result durably before submitting it.
    pub fn sign_update(
        &self,
        operation: Operation,
        memo: &[u8],
        expiry: Expiry,
    ) -> Result<Update, InvalidData> {
        if let Operation::RotateKey { key } = operation {
            validate_generated_key(key)?;
        }
        let expires_at_ms = match expiry {
            Expiry::After(ttl) if ttl > self.max_ttl => {
                let [ttl, max_ttl] = [ttl, self.max_ttl].map(humantime::format_duration);
                let detail = format!("{ttl} exceeds the ledger's limit of {max_ttl}");
                return Err(InvalidData::malformed("ttl", detail));
            }
            Expiry::After(ttl) => read_unix_ms() + ttl.as_millis() as u64,
            Expiry::At(time) if time.0 <= read_unix_ms() => {
                let detail = format!("{} ms is in the past by the local clock", time.0);
                return Err(InvalidData::malformed("expiry", detail));
            }
            Expiry::At(time) => time.0,
        };
        // A generator in memory repeats its values after a `fork`, so two payments would share an ID.
        let id = UpdateId { expires_at_ms, payer: self.payer, nonce: UnwrapErr(SysRng).random() };
        Update::sign(id, operation, memo, &self.key, self.ledger_id)
    }
}
