//! The eras that a process knows.

use std::{fmt, sync::Arc};

use append_only_vec::AppendOnlyVec;
use parking_lot::Mutex;

use super::anchors::Anchors;
use crate::{
    AuthorityIndex, CheckpointHeader, CheckpointNumber, Committee, Era, EraAuthority,
    EraDescriptor, EraDigest, EraNumber, EraTransition, FIRST_RULES_VERSION, Genesis, InvalidData,
    LedgerId, PublicKey, Signable, Signed, VerifiedCertificate, require_match,
};

type Observer = Box<dyn Fn(&Era) + Send>;

/// Everything that is needed to verify a ledger's signatures. Genesis defines the first era.
///
/// A process has one table, which all of its parts share, so the type is not `Clone`. Any thread may
/// append at any time: a computation with a threshold must take one [`Era`] at its start.
pub struct EraTable {
    genesis_header: CheckpointHeader,
    /// By number.
    eras: AppendOnlyVec<Era>,
    pub(super) anchors: Mutex<Anchors>,
    /// Its lock also serializes appends.
    observers: Mutex<Vec<Observer>>,
}

impl fmt::Debug for EraTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

/// A transition that passed [`EraTable::verify_transition`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedTransition {
    certificate: VerifiedCertificate,
    next: EraDescriptor,
}

impl VerifiedTransition {
    pub fn get_next(&self) -> &EraDescriptor {
        &self.next
    }

    pub fn to_transition(&self) -> EraTransition {
        EraTransition { certificate: self.certificate.to_certificate(), next: self.next.clone() }
    }
}

impl Genesis {
    pub fn to_era_table(&self) -> EraTable {
        let genesis_header = self.to_header();
        let to_member = |(index, &key)| EraAuthority {
            index: AuthorityIndex(index),
            key,
            address: String::new(),
        };
        let descriptor = EraDescriptor {
            number: EraNumber::GENESIS,
            parent_digest: EraDigest::default(),
            rules_version: FIRST_RULES_VERSION,
            members: (0..).zip(&self.authority_keys).map(to_member).collect(),
            standbys: Vec::new(),
            operator_keys: vec![self.operator_key],
            stream_rate: self.parameters.stream_rate,
            stream_byte_rate: self.parameters.stream_byte_rate,
        };
        let era = Era {
            digest: EraDigest(genesis_header.ledger_id.0),
            first_checkpoint: CheckpointNumber::GENESIS,
            committee: Arc::new(descriptor.to_committee(genesis_header.ledger_id)),
            parameters: self.parameters.clone(),
            parent_certificate: None,
            descriptor,
        };
        let (anchors, observers) = Default::default();
        EraTable { genesis_header, eras: vec![era].into(), anchors, observers }
    }
}

impl EraTable {
    pub fn ledger_id(&self) -> LedgerId {
        self.genesis_header.ledger_id
    }

    pub fn genesis_header(&self) -> &CheckpointHeader {
        &self.genesis_header
    }

    /// The same in every era, because the duplicate filter spans them.
    pub fn max_ttl_ms(&self) -> u64 {
        self.eras[0].parameters.max_ttl_ms
    }

    /// Fails with an error that names both IDs unless `actual` is this table's ledger.
    pub fn check_ledger_id(&self, actual: LedgerId) -> Result<(), InvalidData> {
        if actual == self.ledger_id() {
            return Ok(());
        }
        Err(InvalidData::WrongLedger { expected: self.ledger_id(), actual })
    }

    /// Iterates over the eras that are known now, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Era> + ExactSizeIterator {
        self.eras.iter()
    }

    /// Returns the newest era.
    pub fn get_current(&self) -> &Era {
        &self.eras[self.eras.len() - 1]
    }

    /// Returns the committee of the newest era.
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.get_current().committee
    }

    pub fn get_era(&self, number: EraNumber) -> Option<&Era> {
        let index = number.0 as usize;
        (index < self.eras.len()).then(|| &self.eras[index])
    }

    /// Returns the newest known era that begins at or before checkpoint `number`.
    pub fn find_era(&self, number: CheckpointNumber) -> &Era {
        self.iter().rfind(|era| era.first_checkpoint <= number).expect("genesis defines an era")
    }

    /// Returns the era whose committee certifies `header`.
    pub fn find_certifying_era(&self, header: &CheckpointHeader) -> Result<&Era, InvalidData> {
        self.check_ledger_id(header.ledger_id)?;
        self.get_era(header.era).ok_or(InvalidData::UnknownEra(header.era))?;
        let era = self.find_era(header.number);
        require_match(era.number() == header.era, "era", header.number).map(|()| era)
    }

    /// Returns the key that `index` names, as a member or a standby of any era.
    pub fn get_key(&self, index: AuthorityIndex) -> Result<PublicKey, InvalidData> {
        let mut listed = self.iter().rev().filter_map(|era| era.descriptor.find_authority(index));
        Ok(listed.next().ok_or(InvalidData::UnknownAuthority(index))?.key)
    }

    /// Returns the index of `key`, as a member or a standby of any era.
    pub fn find_index(&self, key: &PublicKey) -> Option<AuthorityIndex> {
        let mut listed = self.iter().rev().flat_map(|era| era.descriptor.iter_authorities());
        listed.find(|authority| authority.key == *key).map(|authority| authority.index)
    }

    /// Returns the index that the next new key gets, unless all are used.
    pub fn get_next_index(&self) -> Option<AuthorityIndex> {
        self.count_indexes(self.get_current().number()).try_into().ok().map(AuthorityIndex)
    }

    /// Verifies the signature of an authority of any era. That attributes `message` to its signer;
    /// what counts toward a threshold needs [`Signed::verify`] with one era's committee.
    pub fn verify_signature<T: Signable>(&self, message: &Signed<T>) -> Result<(), InvalidData> {
        let digest = message.body.compute_signing_digest(self.ledger_id());
        self.get_key(message.signer)?.verify(digest, &message.signature)
    }

    /// Checks that `next` may follow the era before its number, which need not be the newest.
    pub fn check_successor(&self, next: &EraDescriptor) -> Result<(), InvalidData> {
        let reject = |field, detail: String| Err(InvalidData::malformed(field, detail));
        let parent = self.get_parent(next)?;
        if next.parent_digest != parent.digest {
            let (actual, number, expected) = (next.parent_digest, parent.number(), parent.digest);
            return reject("parent_digest", format!("{actual}, but era {number} has {expected}"));
        }
        let (version, min_version) = (next.rules_version, parent.descriptor.rules_version);
        if version < min_version {
            return reject("rules_version", format!("{version} is below {min_version}"));
        }
        next.check_fields(self.max_ttl_ms())?;
        let is_kept = |key| parent.descriptor.operator_keys.contains(key);
        if let Some(key) = next.operator_keys.iter().find(|key| !is_kept(key) && key.is_weak()) {
            return reject("operator_keys", format!("{key} has small order or is no curve point"));
        }
        self.check_new_authorities(parent, next)
    }

    /// No signature covers its signer's index. So a key that returned under another index would
    /// shed its evidence, and all its earlier signatures would count for the new one.
    fn check_new_authorities(&self, parent: &Era, next: &EraDescriptor) -> Result<(), InvalidData> {
        let is_kept = |authority: &EraAuthority| {
            let listed = parent.descriptor.find_authority(authority.index);
            listed.is_some_and(|listed| listed.key == authority.key)
        };
        let mut joiners = Vec::from_iter(next.iter_authorities().filter(|new| !is_kept(new)));
        joiners.sort_by_key(|joiner| joiner.index);
        for (expected, EraAuthority { index, key, .. }) in
            (self.count_indexes(parent.number())..).zip(joiners)
        {
            let mut earlier = self.iter_authorities(parent.number());
            let (field, detail) = match earlier.find(|listed| listed.key == *key) {
                Some(listed) => ("key", format!("{key} was already authority {}", listed.index)),
                None if key.is_weak() => {
                    ("key", format!("{key} has small order or is no curve point"))
                }
                None if index.as_usize() != expected => {
                    ("index", format!("the new key {key} has {index}, expected {expected}"))
                }
                None => continue,
            };
            return Err(InvalidData::malformed(field, detail));
        }
        Ok(())
    }

    pub(super) fn get_parent(&self, next: &EraDescriptor) -> Result<&Era, InvalidData> {
        let number = (next.number.0.checked_sub(1).map(EraNumber))
            .ok_or_else(|| InvalidData::malformed("number", "era 0 is that of genesis"))?;
        self.get_era(number).ok_or(InvalidData::UnknownEra(number))
    }

    /// Counts the indexes that the eras through `last` have allocated. They are consecutive.
    pub(super) fn count_indexes(&self, last: EraNumber) -> usize {
        self.iter_authorities(last).map(|listed| listed.index.as_usize() + 1).max().unwrap_or(0)
    }

    fn iter_authorities(&self, last: EraNumber) -> impl Iterator<Item = &EraAuthority> {
        self.iter().take(last.0 as usize + 1).flat_map(|era| era.descriptor.iter_authorities())
    }

    /// Verifies a transition from any known era. One from an unknown era fails with
    /// [`InvalidData::UnknownEra`], and one that a quorum has signed against a known transition with
    /// [`InvalidData::ConflictingEra`].
    pub fn verify_transition(
        &self,
        EraTransition { certificate, next }: EraTransition,
    ) -> Result<VerifiedTransition, InvalidData> {
        let header = certificate.header;
        self.check_ledger_id(header.ledger_id)?;
        let parent = self.get_parent(&next)?;
        let is_closing = header.era == parent.number()
            && header.number >= parent.first_checkpoint.max(CheckpointNumber::GENESIS.next())
            && header.next_era == Some(next.compute_digest());
        require_match(is_closing, "next era", header.number)?;
        let certificate = certificate.verify_quorum(&parent.committee)?;
        self.check_successor(&next)?;
        let transition = VerifiedTransition { certificate, next };
        self.is_known(&transition).map(|_| transition)
    }

    /// Appends the next era and calls the observers. Returns `false` if the table already has it.
    /// `transition` must have been verified with this table.
    pub fn append(&self, transition: VerifiedTransition) -> Result<bool, InvalidData> {
        let observers = self.observers.lock();
        if self.is_known(&transition)? {
            return Ok(false);
        }
        let VerifiedTransition { certificate, next } = transition;
        assert_eq!(next.parent_digest, self.get_current().digest, "transition of another table");
        self.anchors.lock().add_closing_header(&certificate.header);
        self.eras.push(Era {
            digest: next.compute_digest(),
            first_checkpoint: certificate.header.number.next(),
            committee: Arc::new(next.to_committee(self.ledger_id())),
            parameters: next.to_parameters(self.max_ttl_ms()),
            parent_certificate: Some(certificate),
            descriptor: next,
        });
        observers.iter().for_each(|observe_era| observe_era(self.get_current()));
        Ok(true)
    }

    fn is_known(&self, transition: &VerifiedTransition) -> Result<bool, InvalidData> {
        let number = transition.next.number;
        match self.get_era(number).and_then(|era| era.parent_certificate.as_ref()) {
            Some(known) if known.header != transition.certificate.header => {
                Err(InvalidData::ConflictingEra(number))
            }
            known => Ok(known.is_some()),
        }
    }

    /// Calls `observe_era` with each era that is appended from now on, in order, on the appending
    /// thread. It must neither block nor append.
    pub fn add_observer(&self, observe_era: impl Fn(&Era) + Send + 'static) {
        self.observers.lock().push(Box::new(observe_era));
    }
}
