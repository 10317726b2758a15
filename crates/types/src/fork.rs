//! Proof that the ledger has forked, which takes more than f faulty authorities.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CheckpointNumber, CheckpointProof, EraTable, Evidence, InvalidData, Signed};

/// Two certified headers that no single chain can hold.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForkProof(pub [CheckpointProof; 2]);

impl ForkProof {
    /// Returns a number at which the two branches differ.
    pub fn verify(&self, eras: &EraTable) -> Result<CheckpointNumber, InvalidData> {
        let [first, second] = self.0.each_ref().map(CheckpointProof::get_header);
        let number = first.number.min(second.number);
        let digests = first.find_digest(number).zip(second.find_digest(number));
        if digests.is_none_or(|(first, second)| first == second) {
            let detail = format!("headers {} and {} do not conflict", first.number, second.number);
            return Err(InvalidData::malformed("fork proof", detail));
        }
        self.0.iter().try_for_each(|proof| proof.verify(eras).map(drop))?;
        Ok(number)
    }

    /// Yields unverified evidence against each signer of both certificates, if those have one number.
    pub fn list_evidence(&self) -> impl Iterator<Item = Evidence> {
        let [first, second] = self.0.each_ref().map(|proof| &proof.certificate);
        first.votes().filter_map(move |vote| {
            let index = second.signatures.binary_search_by_key(&vote.signer, |entry| entry.0);
            let signature = second.signatures[index.ok()?].1;
            let other = Signed { body: second.header.to_vote(), signature, ..vote };
            (other.body.number == vote.body.number)
                .then_some(Evidence::ConflictingHeaders([vote, other]))
        })
    }
}

/// What a node durably knows of a fork. A node that has one stays halted.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForkRecord {
    /// A checkpoint at which the branches differ. They may have diverged earlier.
    pub number: CheckpointNumber,
    /// `None` while the node has a contradiction that it cannot prove to others.
    pub proof: Option<Box<ForkProof>>,
}
