//! The engine's signature scheme, on the same Ed25519 rules and domain separation as every other
//! signature of a ledger.

use std::sync::Arc;

use commonware_codec::{DecodeExt, types::lazy::Lazy};
use commonware_consensus::simplex::{scheme::ed25519::Scheme as LibraryScheme, types::Subject};
use commonware_cryptography::{
    Digest,
    certificate::{
        AssemblyError, Attestation, Membership, Scheme, Signers, Subject as _, Verification,
        Verifier, optimistic_assemble,
    },
    ed25519::{self, certificate::Certificate},
};
use commonware_parallel::Strategy;
use commonware_utils::{N3f1, Participant, iter::NonEmpty, ordered::Set};
use quorumsync_types::{
    AuthorityIndex, Committee, Domain, SecretKey, Signature, SignatureCheck, SigningDigest,
    verify_batch,
};
use rand::CryptoRng;

use crate::peer::Peer;

const NOTARIZE_DOMAIN: Domain = Domain::new("simplex-notarize");
const NULLIFY_DOMAIN: Domain = Domain::new("simplex-nullify");
const FINALIZE_DOMAIN: Domain = Domain::new("simplex-finalize");

/// The engine numbers the members from 0, whereas their indexes may have gaps.
pub(crate) fn find_participant(
    committee: &Committee,
    index: AuthorityIndex,
) -> Option<Participant> {
    committee.find_position(index).map(Participant::from_usize)
}

#[derive(Clone, Debug)]
pub(crate) struct VoteScheme {
    committee: Arc<Committee>,
    participants: Set<Peer>,
    signer: Option<(Participant, SecretKey)>,
}

impl VoteScheme {
    pub fn new_verifier(committee: Arc<Committee>) -> Self {
        let participants = Set::from_iter_dedup(committee.indexes().map(Peer::from));
        Self { committee, participants, signer: None }
    }

    /// Returns `None` if `key` is not in `committee`.
    pub fn new_signer(committee: Arc<Committee>, key: &SecretKey) -> Option<Self> {
        let index = committee.find_index(&key.public_key())?;
        let signer = Some((find_participant(&committee, index)?, key.clone()));
        Some(Self { signer, ..Self::new_verifier(committee) })
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    fn compute_signing_digest<D: Digest>(&self, subject: Subject<'_, D>) -> SigningDigest {
        let domain = match subject {
            Subject::Notarize { .. } => NOTARIZE_DOMAIN,
            Subject::Nullify { .. } => NULLIFY_DOMAIN,
            Subject::Finalize { .. } => FINALIZE_DOMAIN,
        };
        SigningDigest::new(domain, self.committee.ledger_id(), &subject.message())
    }

    fn create_check(
        &self,
        digest: SigningDigest,
        signer: Participant,
        signature: &Lazy<ed25519::Signature>,
    ) -> Option<SignatureCheck> {
        let index = self.committee.get_index(signer.into())?;
        let key = self.committee.get_key(index).ok()?;
        let signature = Signature(signature.get()?.as_ref().try_into().ok()?);
        Some(SignatureCheck { key, digest, signature })
    }
}

impl Verifier for VoteScheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = Peer;
    type Certificate = Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        _rng: &mut R,
        subject: Subject<'_, D>,
        certificate: &Certificate,
        _strategy: &impl Strategy,
    ) -> bool {
        let digest = self.compute_signing_digest(subject);
        // `signers` is a bitmap, so no signer counts twice.
        let checks: Option<Vec<_>> = (certificate.signers.iter().zip(&certificate.signatures))
            .map(|(signer, signature)| self.create_check(digest, signer, signature))
            .collect();
        certificate.signers.len() == self.committee.size()
            && checks.is_some_and(|checks| {
                checks.len() >= self.committee.quorum() && verify_batch(&checks).is_ok()
            })
    }

    fn is_batchable() -> bool {
        true
    }

    fn max_certificate_size(participants: u32) -> usize {
        LibraryScheme::max_certificate_size(participants)
    }

    fn certificate_codec_config(&self) -> usize {
        self.committee.size()
    }

    fn certificate_codec_config_unbounded() -> usize {
        LibraryScheme::certificate_codec_config_unbounded()
    }
}

impl Scheme for VoteScheme {
    type Signature = ed25519::Signature;

    fn me(&self) -> Option<Membership> {
        self.signer.as_ref().map(|(signer, _)| Membership::Signer(*signer))
    }

    fn participants(&self) -> &Set<Peer> {
        &self.participants
    }

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let (signer, key) = self.signer.as_ref()?;
        let signature = key.sign(self.compute_signing_digest(subject));
        let signature = ed25519::Signature::decode(signature.0.to_vec()).ok()?;
        Some(Attestation { signer: *signer, signature: signature.into() })
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _rng: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        _strategy: &impl Strategy,
    ) -> bool {
        let digest = self.compute_signing_digest(subject);
        self.create_check(digest, attestation.signer, &attestation.signature)
            .is_some_and(|check| check.verify().is_ok())
    }

    /// Verifies a quorum of votes as one batch, and individually only if the batch fails.
    fn optimistic_assemble<'a, R: CryptoRng, D: Digest, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Certificate, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>>,
        I::IntoIter: ExactSizeIterator + Send,
        J: IntoIterator<Item = &'a Attestation<Self>>,
        J::IntoIter: Send,
    {
        optimistic_assemble::<_, _, D, _, _>(self, rng, subject, pending, verified, strategy)
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        attestations: NonEmpty<I>,
        _strategy: &impl Strategy,
    ) -> Result<Certificate, AssemblyError> {
        let mut votes: Vec<_> = attestations.into_iter().collect();
        let quorum = self.committee.quorum();
        if votes.len() < quorum {
            return Err(AssemblyError::InsufficientAttestations(quorum as u32, votes.len() as u32));
        }
        votes.sort_by_key(|vote| vote.signer);
        let signers = votes.iter().map(|vote| vote.signer);
        let signers = Signers::try_from((&self.participants, signers))?;
        let signatures = votes.into_iter().map(|vote| vote.signature).collect();
        Ok(Certificate { signers, signatures })
    }

    fn is_attributable() -> bool {
        true
    }
}
