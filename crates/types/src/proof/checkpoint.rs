//! Proof that a header is certified.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certificate, CheckpointHeader, CheckpointNumber, EraTable, InvalidData, MAX_WINDOW_MANIFESTS,
    Manifest, require_match,
};

/// A certificate, and the headers that link an earlier checkpoint to it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointProof {
    /// From the proven header to the parent of the certified one; empty if those are the same header.
    pub ancestors: Vec<CheckpointHeader>,
    pub certificate: Certificate,
}

impl CheckpointProof {
    /// Proves checkpoint `number` from the manifests and the certificate of a window that holds it.
    pub fn build(
        number: CheckpointNumber,
        manifests: &[Manifest],
        certificate: &Certificate,
    ) -> Self {
        let headers = manifests.iter().map(|manifest| manifest.header);
        Self {
            ancestors: headers
                .filter(|header| (number..certificate.header.number).contains(&header.number))
                .collect(),
            certificate: certificate.clone(),
        }
    }

    /// Returns the proven header.
    pub fn verify(&self, eras: &EraTable) -> Result<CheckpointHeader, InvalidData> {
        if self.ancestors.len() >= MAX_WINDOW_MANIFESTS {
            return Err(InvalidData::malformed(
                "checkpoint proof",
                format!("{} ancestors exceed one window", self.ancestors.len()),
            ));
        }
        self.certificate.clone().verify(eras)?.verify_ancestors(self.ancestors.iter(), eras)?;
        // This keeps the leaked keys of a closed era from proving anything about a later time.
        let header = &self.certificate.header;
        let closing = eras.get_era(header.era.next()).and_then(|it| it.parent_certificate.as_ref());
        let is_in_era =
            closing.is_none_or(|it| self.get_header().timestamp_ms <= it.header.timestamp_ms);
        require_match(is_in_era, "the end of the era", header.number)?;
        Ok(*self.get_header())
    }

    /// Returns the header that this proof is for, unverified.
    pub fn get_header(&self) -> &CheckpointHeader {
        self.ancestors.first().unwrap_or(&self.certificate.header)
    }
}
