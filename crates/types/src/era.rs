//! Eras: the ranges of checkpoints over which the committee and the parameters are constant.

use std::sync::Arc;

use crate::{
    AuthorityIndex, CheckpointHeader, CheckpointNumber, Committee, Genesis, InvalidData, LedgerId,
    Parameters, PublicKey, Signable, Signed,
};

/// What is fixed from `first_checkpoint` until the next era begins.
#[derive(Debug)]
pub struct Era {
    pub first_checkpoint: CheckpointNumber,
    pub committee: Arc<Committee>,
    /// Signs mirror certificates and revocations.
    pub operator_key: PublicKey,
    pub parameters: Parameters,
}

/// Everything that is needed to verify a ledger's signatures. Genesis defines its only era.
///
/// A process has one table, which all of its parts share, so the type is not `Clone`. Callers look
/// an era up at each use and keep no copy of its values. Only consensus and the authority's state
/// machine, which serve one era, hold on to a [`Committee`].
#[derive(Debug)]
pub struct EraTable {
    genesis_header: CheckpointHeader,
    /// Ascending by `first_checkpoint`, from [`CheckpointNumber::GENESIS`].
    eras: Vec<Era>,
}

impl Genesis {
    pub fn to_era_table(&self) -> EraTable {
        let genesis_header = self.to_header();
        let members = (0..).map(AuthorityIndex).zip(self.authority_keys.iter().copied());
        let era = Era {
            first_checkpoint: CheckpointNumber::GENESIS,
            committee: Arc::new(Committee::new(genesis_header.ledger_id, members)),
            operator_key: self.operator_key,
            parameters: self.parameters.clone(),
        };
        EraTable { genesis_header, eras: vec![era] }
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

    /// Returns the newest era.
    pub fn get_current(&self) -> &Era {
        self.eras.last().expect("genesis defines an era")
    }

    /// Returns the committee of the newest era.
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.get_current().committee
    }

    /// Returns the era whose committee certifies checkpoint `number`.
    pub fn find_era(&self, number: CheckpointNumber) -> &Era {
        &self.eras[self.eras.partition_point(|era| era.first_checkpoint <= number) - 1]
    }

    /// Returns the key that `index` names. It is the same in every era of which `index` is a member.
    pub fn get_key(&self, index: AuthorityIndex) -> Result<PublicKey, InvalidData> {
        let mut keys = self.eras.iter().rev().filter_map(|era| era.committee.get_key(index).ok());
        keys.next().ok_or(InvalidData::UnknownAuthority(index))
    }

    /// Verifies the signature of an authority of any era. That attributes `message` to its signer;
    /// what counts toward a threshold needs [`Signed::verify`] with one era's committee.
    pub fn verify_signature<T: Signable>(&self, message: &Signed<T>) -> Result<(), InvalidData> {
        let digest = message.body.compute_signing_digest(self.ledger_id());
        self.get_key(message.signer)?.verify(digest, &message.signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Certificate, FenceNonce, testing::TestLedger};

    const HANDOVER: u64 = 10;

    /// Returns eras of the authorities 0 to 3 of `ledger` and, from [`HANDOVER`], of 1 and 4 to 6.
    fn create_two_eras(ledger: &TestLedger) -> EraTable {
        let ledger_id = ledger.eras.ledger_id();
        let create_era = |first_checkpoint, indexes: [u16; 4]| {
            let to_member = |index| (index, ledger.eras.get_key(index).unwrap());
            let members = indexes.map(AuthorityIndex).map(to_member);
            Era {
                first_checkpoint: CheckpointNumber(first_checkpoint),
                committee: Arc::new(Committee::new(ledger_id, members)),
                operator_key: ledger.genesis.operator_key,
                parameters: Parameters::default(),
            }
        };
        let eras = vec![create_era(0, [0, 1, 2, 3]), create_era(HANDOVER, [1, 4, 5, 6])];
        EraTable { genesis_header: ledger.genesis.to_header(), eras }
    }

    #[test]
    fn certificate_needs_a_quorum_of_the_era_of_its_checkpoint() {
        let ledger = TestLedger::new(0, 7, 1);
        let eras = create_two_eras(&ledger);
        let verify_certificate = |number, signers: [u16; 3]| {
            let number = CheckpointNumber(number);
            let header = CheckpointHeader { number, ..ledger.genesis.to_header() };
            let sign_header =
                |signer| (signer, ledger.sign_as_authority(signer, header.to_vote()).signature);
            let signatures = signers.map(AuthorityIndex).map(sign_header).into();
            Certificate { header, signatures }.verify(&eras).map(drop)
        };
        let to_unknown = |index| Err(InvalidData::UnknownAuthority(AuthorityIndex(index)));
        assert_eq!(verify_certificate(HANDOVER - 1, [0, 1, 2]), Ok(()));
        assert_eq!(verify_certificate(HANDOVER, [0, 1, 2]), to_unknown(0));
        assert_eq!(verify_certificate(HANDOVER - 1, [1, 4, 6]), to_unknown(4));
        assert_eq!(verify_certificate(HANDOVER, [1, 4, 6]), Ok(()));
    }

    #[test]
    fn signature_of_a_retired_authority_is_attributed_but_not_counted() {
        let ledger = TestLedger::new(0, 7, 1);
        let eras = create_two_eras(&ledger);
        let retired = AuthorityIndex(0);
        let message = ledger.sign_as_authority(retired, FenceNonce(1));
        assert_eq!(eras.verify_signature(&message), Ok(()));
        let expected = Err(InvalidData::UnknownAuthority(retired));
        assert_eq!(message.verify(eras.get_committee()), expected);
    }
}
