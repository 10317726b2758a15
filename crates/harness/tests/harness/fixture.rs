//! The record of a correct run, which tests then alter.

use quorumsync_harness::checker::Checker;
use quorumsync_harness::ledger_spec::LedgerSpec;
use quorumsync_harness::record::*;
use quorumsync_harness::scenario::{Scenario, ScenarioError};
use quorumsync_types::testing::{INITIAL_BALANCE, LedgerModel, TestLedger};
use quorumsync_types::{
    AccountId, AuthorityIndex, CheckpointHeader, CheckpointNumber, MirrorId, NodeId, Operation,
    Outcome, UpdateDigest, UpdateId, compute_outcomes_root,
};

pub const AUTHORITY_0: NodeId = NodeId::Authority(AuthorityIndex(0));
pub const AUTHORITY_3: NodeId = NodeId::Authority(AuthorityIndex(3));
pub const MIRROR_0: NodeId = NodeId::Mirror(MirrorId(0));
pub const MIRROR_1: NodeId = NodeId::Mirror(MirrorId(1));

pub const BYZANTINE_AUTHORITY_3: &str =
    "byzantine = [{behavior = 'wrong_bytes', authorities = '3'}]";

/// One Mbit.
const CHECKPOINT_BYTE_COUNT: usize = 125_000;
pub const PAYEE: AccountId = AccountId(2);

/// A 40 s scenario with 4 authorities and 2 mirrors, and with `extra_lines` appended.
pub fn parse_scenario(extra_lines: &str) -> Result<Scenario, ScenarioError> {
    Scenario::parse(&format!(
        "name = 'test'\nduration_s = 40\ncluster = {{authorities = 4, mirrors = 2}}\n{extra_lines}"
    ))
}

pub struct Fixture {
    pub scenario: Scenario,
    pub ledger: TestLedger,
    pub record: Record,
}

impl Fixture {
    /// Checkpoint k is certified at second k, and pays 1 to one account. Half a second later,
    /// each mirror answers a `current` query for that account.
    pub fn new(extra_lines: &str) -> Self {
        Self::with_updates(extra_lines, |_| {})
    }

    /// `edit_updates` changes what each checkpoint saves, before the roots are computed.
    pub fn with_updates(extra_lines: &str, edit_updates: fn(&mut [Vec<SavedUpdate>])) -> Self {
        let scenario = parse_scenario(extra_lines).unwrap();
        let ledger = LedgerSpec::new(&scenario).create_ledger().unwrap();
        let record = Record { faults: scenario.schedule.clone(), ..Record::default() };
        let mut fixture = Self { scenario, ledger, record };
        let mut updates: Vec<_> =
            (1..=41).map(|number| vec![fixture.submit_update(number)]).collect();
        edit_updates(&mut updates);
        let mut model = LedgerModel::new(&fixture.ledger.genesis);
        for updates in updates {
            let header = fixture.append_checkpoint(&mut model, updates);
            for mirror in [MIRROR_0, MIRROR_1] {
                fixture.record.queries.push(create_query(mirror, &header));
                fixture.record.final_headers.insert(mirror, header);
            }
        }
        fixture
    }

    pub fn create_checker(&self) -> Checker<'_> {
        Checker::new(&self.scenario, &self.ledger.genesis, &self.record)
    }

    /// The query that mirror 0 answered at checkpoint `number`.
    pub fn get_query(&mut self, number: usize) -> &mut Query {
        &mut self.record.queries[(number - 1) * 2]
    }

    pub fn add_status(&mut self, time_s: f64, watermark: Option<u64>) -> &mut StatusSample {
        let watermark = watermark.map(CheckpointNumber);
        self.record.statuses.push(StatusSample {
            node: MIRROR_0,
            sent_s: time_s,
            replied_s: time_s,
            watermark,
            stored_through: watermark.unwrap_or_default(),
            received: ReceivedBytes::default(),
            bottleneck: None,
            largest_sketches_failed: 0,
            unordered_bytes: 0,
            signed_through: None,
            held_checkpoint_count: 0,
            archive_lag_ms: None,
        });
        let last_index = self.record.statuses.len() - 1;
        &mut self.record.statuses[last_index]
    }

    pub fn add_evidence(&mut self, offender: NodeId) -> &mut SavedEvidence {
        self.record.evidence.push_mut(SavedEvidence {
            holder: MIRROR_0,
            offender,
            kind: "wrong_chunk".into(),
            first_seen_s: 5.0,
            path: "proof.evidence".into(),
            verification_error: None,
        })
    }

    fn submit_update(&mut self, number: u64) -> SavedUpdate {
        let expires_at_ms = self.ledger.genesis.timestamp_ms + number * 1000 + 5000;
        let id = UpdateId { expires_at_ms, payer: AccountId(1), nonce: number };
        let digest = UpdateDigest::compute(&number.to_le_bytes());
        let inclusion =
            Inclusion { checkpoint: CheckpointNumber(number), outcome: Outcome::Applied };
        self.record.submissions.push(Submission {
            id,
            digest,
            kind: SubmissionKind::Original,
            scheduled_s: number as f64 - 0.5,
            receipt: Some(Receipt { received_s: number as f64, inclusion }),
        });
        let operation = Operation::Transfer { payee: PAYEE, amount: 1 };
        SavedUpdate { id, digest, operation, is_valid_flood: false, later_signer: None }
    }

    fn append_checkpoint(
        &mut self,
        model: &mut LedgerModel,
        updates: Vec<SavedUpdate>,
    ) -> CheckpointHeader {
        let parent =
            self.record.history.last().map_or(self.ledger.genesis.to_header(), |last| last.header);
        let outcomes: Vec<_> = updates
            .iter()
            .map(|update| model.execute_operation(update.id.payer, update.operation))
            .collect();
        let header = CheckpointHeader {
            number: parent.number.next(),
            parent_digest: parent.compute_digest(),
            timestamp_ms: parent.timestamp_ms + 1000,
            outcomes_root: compute_outcomes_root(&outcomes),
            state_root: model.compute_state_root(),
            ..parent
        };
        self.record.history.push(CertifiedCheckpoint {
            certifying_era: Default::default(),
            next_era: None,
            header,
            signer_count: 3,
            matches_roots: true,
            cut_entries: Vec::new(),
            updates,
            update_byte_count: CHECKPOINT_BYTE_COUNT,
        });
        header
    }
}

fn create_query(mirror: NodeId, header: &CheckpointHeader) -> Query {
    let sent_s = header.number.0 as f64 + 0.5;
    Query {
        mirror,
        subject: Subject::Balance(PAYEE),
        consistency: Consistency::Current,
        is_in_mix: true,
        scheduled_s: sent_s,
        sent_s,
        replied_s: sent_s + 0.25,
        answer: Some(Answer {
            checkpoint: header.number,
            checkpoint_digest: header.compute_digest(),
            label: Consistency::Current.label(),
            value: Value::Balance(INITIAL_BALANCE + header.number.0),
        }),
        error: None,
    }
}
