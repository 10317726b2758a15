//! Votes and finalizations outside a running engine, and conversions to the engine's types.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::{
    simplex::types::{self as simplex, Finalize, Notarize, Nullify, Proposal, Subject, Vote},
    types::{Epoch, Round as EngineRound, View},
};
use commonware_cryptography::{
    certificate::{Scheme, Signers, Verifier},
    ed25519::certificate::Certificate,
};
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use commonware_utils::iter::NonEmpty;
use quorumsync_types::{
    AuthorityIndex, Committee, ConsensusChannel, ConsensusMessage, ConsensusVerifier, CutDigest,
    Finalization, Round, SecretKey,
};

use crate::scheme::{VoteScheme, find_participant};

/// Carries a [`CutDigest`] through the engine, which never computes one.
pub(crate) type EngineDigest = commonware_cryptography::blake3::Digest;
pub(crate) type EngineFinalization = simplex::Finalization<VoteScheme, EngineDigest>;
type EngineVote = Vote<VoteScheme, EngineDigest>;

/// What a consensus vote states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum VoteBody {
    /// The proposal is valid. The leader's own notarize vote is its proposal.
    Notarize(VotedProposal),
    /// The round may be skipped.
    Nullify(Round),
    /// The proposal is notarized, and the signer never votes to skip its round.
    Finalize(VotedProposal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VotedProposal {
    pub round: Round,
    pub parent_view: u64,
    pub digest: CutDigest,
}

impl VoteBody {
    pub fn get_round(&self) -> Round {
        match self {
            Self::Notarize(proposal) | Self::Finalize(proposal) => proposal.round,
            Self::Nullify(round) => *round,
        }
    }

    /// Whether an honest authority can never sign both `self` and `other`.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        use VoteBody::{Finalize, Notarize, Nullify};
        self.get_round() == other.get_round()
            && match (self, other) {
                (Notarize(_), Notarize(_)) | (Finalize(_), Finalize(_)) => self != other,
                (Nullify(_), Finalize(_)) | (Finalize(_), Nullify(_)) => true,
                _ => false,
            }
    }

    fn from_engine(vote: &EngineVote) -> Self {
        match vote {
            Vote::Notarize(vote) => Self::Notarize(VotedProposal::from_engine(&vote.proposal)),
            Vote::Nullify(vote) => Self::Nullify(from_engine_round(vote.round)),
            Vote::Finalize(vote) => Self::Finalize(VotedProposal::from_engine(&vote.proposal)),
        }
    }

    pub(crate) fn from_payload(payload: &Bytes) -> Option<Self> {
        EngineVote::decode(payload.clone()).ok().as_ref().map(Self::from_engine)
    }
}

impl VotedProposal {
    fn from_engine(proposal: &Proposal<EngineDigest>) -> Self {
        Self {
            round: from_engine_round(proposal.round),
            parent_view: proposal.parent.get(),
            digest: CutDigest(proposal.payload.0),
        }
    }

    fn to_engine(self) -> Proposal<EngineDigest> {
        let parent = View::new(self.parent_view);
        Proposal::new(to_engine_round(self.round), parent, self.digest.0.into())
    }
}

/// Returns what `message` states if it is a vote. The signature is not verified.
pub fn decode_vote(message: &ConsensusMessage) -> Option<VoteBody> {
    let round = message.get_vote_round()?;
    VoteBody::from_payload(&message.payload).filter(|body| body.get_round() == round)
}

/// Signs `body` without consulting a journal, which only tests and fault injection may do.
/// Returns `None` if `key` is not in `committee`.
pub fn sign_vote(
    committee: &Arc<Committee>,
    key: &SecretKey,
    body: VoteBody,
) -> Option<ConsensusMessage> {
    sign_with_scheme(&VoteScheme::new_signer(committee.clone(), key)?, body)
}

/// Returns `None` if `scheme` has no key.
pub(crate) fn sign_with_scheme(scheme: &VoteScheme, body: VoteBody) -> Option<ConsensusMessage> {
    let vote = create_engine_vote(scheme, body)?;
    let Round { epoch, view } = body.get_round();
    let channel = ConsensusChannel::Vote { view };
    Some(ConsensusMessage { epoch, channel, payload: vote.encode() })
}

fn create_engine_vote(scheme: &VoteScheme, body: VoteBody) -> Option<EngineVote> {
    Some(match body {
        VoteBody::Notarize(proposal) => {
            Vote::Notarize(Notarize::sign(scheme, proposal.to_engine())?)
        }
        VoteBody::Nullify(round) => {
            Vote::Nullify(Nullify::sign::<EngineDigest>(scheme, to_engine_round(round))?)
        }
        VoteBody::Finalize(proposal) => {
            Vote::Finalize(Finalize::sign(scheme, proposal.to_engine())?)
        }
    })
}

/// Returns a well-formed certificate to skip `round` in which `key` has made the signatures of all
/// authorities, for tests and fault injection. Returns `None` if `key` is not in `committee`.
pub fn create_invalid_certificate(
    committee: &Arc<Committee>,
    key: &SecretKey,
    round: Round,
) -> Option<ConsensusMessage> {
    create_certificate(committee, &vec![key; committee.size()], VoteBody::Nullify(round))
}

/// Returns a certificate of `body` in which `keys` have made the signatures of the last authorities,
/// for tests and fault injection. Returns `None` if a key is not in `committee`.
pub fn create_certificate(
    committee: &Arc<Committee>,
    keys: &[&SecretKey],
    body: VoteBody,
) -> Option<ConsensusMessage> {
    let sign_body = |&key| {
        let vote = create_engine_vote(&VoteScheme::new_signer(committee.clone(), key)?, body)?;
        let (Vote::Notarize(Notarize { attestation, .. })
        | Vote::Nullify(Nullify { attestation, .. })
        | Vote::Finalize(Finalize { attestation, .. })) = vote;
        Some(attestation.signature)
    };
    let scheme = VoteScheme::new_signer(committee.clone(), keys.first()?)?;
    let positions = committee.size().checked_sub(keys.len())?..committee.size();
    let signers = positions.map(Participant::from_usize);
    let certificate = Certificate {
        signers: Signers::try_from((scheme.participants(), signers)).ok()?,
        signatures: keys.iter().map(sign_body).collect::<Option<_>>()?,
    };
    let certificate: simplex::Certificate<VoteScheme, EngineDigest> =
        match create_engine_vote(&scheme, body)? {
            Vote::Notarize(Notarize { proposal, .. }) => {
                simplex::Certificate::Notarization(simplex::Notarization { proposal, certificate })
            }
            Vote::Nullify(Nullify { round, .. }) => {
                simplex::Certificate::Nullification(simplex::Nullification { round, certificate })
            }
            Vote::Finalize(Finalize { proposal, .. }) => {
                simplex::Certificate::Finalization(simplex::Finalization { proposal, certificate })
            }
        };
    let (epoch, payload) = (body.get_round().epoch, certificate.encode());
    Some(ConsensusMessage { epoch, channel: ConsensusChannel::Certificate, payload })
}

/// Verifies the votes that [`crate::Consensus`] creates.
pub struct SimplexVerifier(VoteScheme);

impl SimplexVerifier {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self(VoteScheme::new_verifier(committee))
    }

    /// Returns the finalization of `proposal`, if a quorum of the senders of `messages` voted for it.
    pub(crate) fn assemble_finalization<'a>(
        &self,
        proposal: VotedProposal,
        messages: impl Iterator<Item = (AuthorityIndex, &'a ConsensusMessage)>,
    ) -> Option<Finalization> {
        let is_supporting = |message| decode_vote(message) == Some(VoteBody::Finalize(proposal));
        let votes: BTreeMap<_, _> =
            messages.filter(|&(_, message)| is_supporting(message)).collect();
        let mut finalizes = votes.into_iter().filter_map(|(sender, message)| {
            self.verify_vote(sender, message)?;
            match EngineVote::decode(message.payload.clone()) {
                Ok(Vote::Finalize(finalize)) => Some(finalize),
                _ => None,
            }
        });
        let finalizes = NonEmpty::new(finalizes.next()?, finalizes);
        let finalization =
            EngineFinalization::from_owned_finalizes(&self.0, finalizes, &Sequential);
        finalization.ok().as_ref().map(encode_finalization)
    }

    /// The round of `message`, if it is a vote that `signer` signed for this ledger.
    pub fn verify_vote(&self, signer: AuthorityIndex, message: &ConsensusMessage) -> Option<Round> {
        let vote = EngineVote::decode(message.payload.clone()).ok()?;
        let round = VoteBody::from_engine(&vote).get_round();
        let (subject, attestation) = match &vote {
            Vote::Notarize(Notarize { proposal, attestation }) => {
                (Subject::Notarize { proposal }, attestation)
            }
            Vote::Nullify(Nullify { round, attestation }) => {
                (Subject::Nullify { round: *round }, attestation)
            }
            Vote::Finalize(Finalize { proposal, attestation }) => {
                (Subject::Finalize { proposal }, attestation)
            }
        };
        let is_valid = message.get_vote_round() == Some(round)
            && Some(attestation.signer) == find_participant(self.0.get_committee(), signer)
            && self.0.verify_attestation(&mut rand::rng(), subject, attestation, &Sequential);
        is_valid.then_some(round)
    }
}

/// Verifies the finalizations of any committee.
pub struct FinalizationVerifier;

impl ConsensusVerifier for FinalizationVerifier {
    fn verify_finalization(&self, committee: &Arc<Committee>, finalization: &Finalization) -> bool {
        let scheme = VoteScheme::new_verifier(committee.clone());
        decode_verified_finalization(&scheme, finalization).is_some()
    }
}

pub(crate) fn encode_finalization(finalization: &EngineFinalization) -> Finalization {
    let VotedProposal { round, digest, .. } = VotedProposal::from_engine(&finalization.proposal);
    Finalization { round, digest, proof: finalization.encode() }
}

pub(crate) fn decode_verified_finalization(
    scheme: &VoteScheme,
    finalization: &Finalization,
) -> Option<EngineFinalization> {
    let proof = finalization.proof.clone();
    let decoded = EngineFinalization::decode_cfg(proof, &scheme.certificate_codec_config()).ok()?;
    let VotedProposal { round, digest, .. } = VotedProposal::from_engine(&decoded.proposal);
    let is_valid = (round, digest) == (finalization.round, finalization.digest)
        && decoded.verify(&mut rand::rng(), scheme, &Sequential);
    is_valid.then_some(decoded)
}

pub(crate) fn from_engine_round(round: EngineRound) -> Round {
    Round { epoch: round.epoch().get(), view: round.view().get() }
}

fn to_engine_round(round: Round) -> EngineRound {
    EngineRound::new(Epoch::new(round.epoch), View::new(round.view))
}
