//! Creates what clients, the other authorities and consensus would send.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use quorumsync_authority::*;
use quorumsync_types::{testing::*, *};

/// Late enough after genesis that every allowance is full.
pub const START_MS: u64 = GENESIS_TIMESTAMP_MS + 60_000;
pub const EXPIRY_MS: u64 = START_MS + 120_000;
pub const STREAM_RATE: u64 = 50;
pub const VALID_PROOF: Bytes = Bytes::from_static(b"valid");

/// Accepts exactly the finalizations whose proof is [`VALID_PROOF`].
pub struct FakeVerifier;

impl ConsensusVerifier for FakeVerifier {
    fn verify_finalization(&self, _: &Arc<Committee>, finalization: &Finalization) -> bool {
        finalization.proof == VALID_PROOF
    }
}

pub struct Peers {
    pub ledger: TestLedger,
    pub limits: Limits,
    /// The newest finalized cut.
    pub head: Cut,
    head_digest: CutDigest,
    ordered: BTreeSet<CommitmentDigest>,
    /// The source of update nonces and commitment sequence numbers.
    counter: u64,
}

impl Peers {
    pub fn new(authority_count: u16) -> Self {
        Self::with_stream_rate(authority_count, STREAM_RATE)
    }

    pub fn with_stream_rate(authority_count: u16, stream_rate: u64) -> Self {
        let parameters = Parameters::with_stream_rate(stream_rate);
        let ledger = TestLedger::with_parameters(1, authority_count, 4, parameters).unwrap();
        Self {
            limits: Limits::new(ledger.eras.get_current()),
            head: Cut { timestamp_ms: GENESIS_TIMESTAMP_MS, ..Cut::default() },
            head_digest: ledger.genesis.to_header().cut_digest,
            ordered: BTreeSet::new(),
            counter: 0,
            ledger,
        }
    }

    pub fn sign<T: Signable>(&self, signer: u16, body: T) -> Signed<T> {
        self.ledger.sign_as_authority(AuthorityIndex(signer), body)
    }

    pub fn create_update(&mut self, payer: u64, expires_at_ms: u64) -> Update {
        self.counter += 1;
        let id = UpdateId { expires_at_ms, payer: AccountId(payer), nonce: self.counter };
        self.ledger.sign_update(id, Operation::Transfer { payee: AccountId(2), amount: 1 }, b"")
    }

    pub fn create_updates(&mut self, update_count: u64) -> Vec<Update> {
        (0..update_count).map(|_| self.create_update(1, EXPIRY_MS)).collect()
    }

    pub fn create_forged_update(&mut self) -> Update {
        let mut bytes = self.create_update(1, EXPIRY_MS).bytes().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        Update::parse(bytes.into()).unwrap()
    }

    pub fn commit_updates(&mut self, owner: u16, updates: &[Update]) -> Arc<CommitmentBatch> {
        self.counter += 1;
        let commitment = Commitment {
            incarnation: 1,
            sequence: self.counter,
            update_digests: updates.iter().map(Update::compute_digest).collect(),
            byte_count: updates.iter().map(|update| update.bytes().len() as u32).sum(),
            expires_at_ms: updates.iter().map(|update| update.id().expires_at_ms).max().unwrap(),
        };
        let bodies = updates.iter().map(|update| update.bytes().clone()).collect();
        Arc::new(CommitmentBatch { commitment: self.sign(owner, commitment), bodies })
    }

    pub fn create_commitment(&mut self, owner: u16, update_count: u64) -> Arc<CommitmentBatch> {
        let updates = self.create_updates(update_count);
        self.commit_updates(owner, &updates)
    }

    /// Returns the reply in which `server` signs that the bodies of `batch` are the committed ones.
    pub fn create_pull_reply(&self, server: u16, batch: Arc<CommitmentBatch>) -> AuthorityMessage {
        let claim =
            DataClaim::for_received_updates(&batch.commitment.body.update_digests, &batch.bodies);
        let claim = SignedClaim::new(claim, &self.ledger.derive_identity(AuthorityIndex(server)));
        AuthorityMessage::PulledCommitment { batch, claim: claim.into() }
    }

    /// Returns the position of the head's child after `failed_view_count` views without a cut.
    pub fn create_context(&self, failed_view_count: u64) -> ProposalContext {
        let parent_view = if self.head.ends_epoch { 0 } else { self.head.view };
        ProposalContext {
            round: Round {
                epoch: self.head.get_child_epoch(),
                view: parent_view + failed_view_count + 1,
            },
            leader: AuthorityIndex(1),
            parent_view,
            parent: self.head_digest,
        }
    }

    pub fn compute_schedule(&self) -> Vec<AuthorityIndex> {
        compute_leader_schedule(
            self.ledger.eras.get_committee(),
            self.head.get_child_epoch(),
            &self.head.penalties,
        )
    }

    pub fn compute_leader(&self, failed_view_count: u64) -> AuthorityIndex {
        let schedule = self.compute_schedule();
        schedule[self.create_context(failed_view_count).round.view as usize % schedule.len()]
    }

    pub fn apply_rules<T>(&self, failed_view_count: u64, apply: impl FnOnce(CutRules) -> T) -> T {
        apply(CutRules {
            eras: &self.ledger.eras,
            committee: self.ledger.eras.get_committee(),
            limits: &self.limits,
            context: self.create_context(failed_view_count),
            parent: &self.head,
            is_in_ancestor: &|entry| self.ordered.contains(&entry.digest),
        })
    }

    /// Returns the cut that an honest leader would make of `entries`.
    pub fn create_cut(
        &self,
        failed_view_count: u64,
        unix_ms: u64,
        complaints: Vec<Signed<Complaint>>,
        entries: Vec<CutEntry>,
    ) -> Cut {
        let eras = &self.ledger.eras;
        let signers = 0..=eras.get_committee().size() as u16 / 2;
        let readings = signers
            .map(|signer| self.sign(signer, ClockReading { unix_ms, number: self.head.number }))
            .collect();
        let streams = eras
            .get_committee()
            .indexes()
            .map(|owner| entries.iter().copied().filter(move |entry| entry.owner == owner));
        self.apply_rules(failed_view_count, |rules| {
            rules.create_cut(readings, Vec::new(), complaints, streams)
        })
    }

    pub fn finalize_cut(&mut self, cut: Cut) -> Finalization {
        self.ordered.extend(cut.entries.iter().map(|entry| entry.digest));
        (self.head_digest, self.head) = (cut.compute_digest(), cut);
        Finalization { round: self.head.get_round(), digest: self.head_digest, proof: VALID_PROOF }
    }
}
