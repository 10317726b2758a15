//! Mock nodes and proofs. Each test binary uses only some of them.
#![allow(dead_code)]

use axum::{
    Json, Router,
    extract::Query,
    routing::{MethodRouter, get},
};
use quorumsync_client::{NodeClient, api::*};
use quorumsync_types::{testing::TestLedger, *};
use tokio::net::TcpListener;

pub async fn start_mirror(router: Router) -> NodeClient {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    NodeClient::new(url.parse().unwrap()).unwrap()
}

pub fn create_transfer(ledger: &TestLedger, nonce: u64, amount: u64) -> Update {
    let id = UpdateId { expires_at_ms: 1, payer: AccountId(1), nonce };
    ledger.sign_update(id, Operation::Transfer { payee: AccountId(0), amount }, b"")
}

pub fn prove_updates(ledger: &TestLedger, updates: &[Update]) -> InclusionProof {
    prove_updates_at(ledger, CheckpointNumber(7), updates, (0..updates.len() as u32).collect())
}

/// Certifies `updates` as checkpoint `number`, and reveals those at `indexes`.
pub fn prove_updates_at(
    ledger: &TestLedger,
    number: CheckpointNumber,
    updates: &[Update],
    indexes: Vec<u32>,
) -> InclusionProof {
    let chunks = pack_chunks(updates);
    let (descriptors, outcomes) = (describe_chunks(&chunks), vec![Outcome::Applied; updates.len()]);
    let header = CheckpointHeader {
        number,
        update_count: updates.len() as u32,
        chunk_list_root: compute_chunk_list_root(&descriptors),
        outcomes_root: compute_outcomes_root(&outcomes),
        ..ledger.genesis.to_header()
    };
    let position = ChunkPosition { checkpoint: header.number, index: 0 };
    let chunk = VerifiedChunk::new(position, &descriptors[0], chunks[0].clone()).unwrap();
    let slice = ChunkSlice::build(&chunk, indexes);
    let checkpoint = CheckpointProof { ancestors: Vec::new(), certificate: ledger.certify(header) };
    InclusionProof::build(checkpoint, &descriptors, &outcomes, vec![slice])
}

/// Certifies `header` with the roots of `chunks` and of an empty cut.
pub fn create_checkpoint_reply(
    ledger: &TestLedger,
    header: CheckpointHeader,
    chunks: Vec<ChunkDescriptor>,
) -> CheckpointReply {
    let cut = Cut::default();
    let header = CheckpointHeader {
        chunk_list_root: compute_chunk_list_root(&chunks),
        cut_digest: cut.compute_digest(),
        ..header
    };
    let proof = CheckpointProof { ancestors: Vec::new(), certificate: ledger.certify(header) };
    CheckpointReply {
        digest: header.compute_digest(),
        header,
        chunks,
        cut: Base64::from_value(&cut),
        proof: Base64::from_value(&proof),
    }
}

/// Returns the stream line of an empty checkpoint, with its proof.
pub fn encode_empty_line(ledger: &TestLedger, number: u64) -> String {
    encode_empty_line_at(ledger, number, ledger.genesis.timestamp_ms)
}

pub fn encode_empty_line_at(ledger: &TestLedger, number: u64, timestamp_ms: u64) -> String {
    let header = CheckpointHeader {
        timestamp_ms,
        number: CheckpointNumber(number),
        chunk_list_root: compute_chunk_list_root(&[]),
        outcomes_root: compute_outcomes_root(&[]),
        ..ledger.genesis.to_header()
    };
    let checkpoint = CheckpointProof { ancestors: Vec::new(), certificate: ledger.certify(header) };
    let event = StreamEvent::Checkpoint(CheckpointUpdates {
        context: ReadContext::new(&header, ConsistencyLabel::AsOf),
        updates: Vec::new(),
        proof: Some(Base64::from_value(&InclusionProof::build(checkpoint, &[], &[], Vec::new()))),
    });
    serde_json::to_string(&event).unwrap() + "\n"
}

/// Returns the absence proof of an ID that `checkpoint`, the first of its ledger, does not hold.
pub fn create_absence_reply(checkpoint: &CheckpointReply) -> AbsenceReply {
    let checkpoint = checkpoint.proof.decode_value().unwrap();
    let proof = AbsenceProof { checkpoint, ancestors: Vec::new(), gaps: Vec::new() };
    AbsenceReply { proof: Base64::from_value(&proof), next: None }
}

/// Proves that account 0 has the balance 5.
pub fn create_balances_reply(
    ledger: &TestLedger,
    number: CheckpointNumber,
    timestamp_ms: u64,
    consistency: Consistency,
) -> BalancesReply {
    create_balances_reply_with(ledger, number, timestamp_ms, consistency, 5)
}

pub fn create_balances_reply_with(
    ledger: &TestLedger,
    number: CheckpointNumber,
    timestamp_ms: u64,
    consistency: Consistency,
    balance: u64,
) -> BalancesReply {
    let (balances_root, keys_digest) = (compute_balances_root(&[balance]), Digest([0; 32]));
    let header = CheckpointHeader {
        number,
        timestamp_ms,
        state_root: compute_state_root(balances_root, keys_digest),
        ..ledger.genesis.to_header()
    };
    let proof = BalanceProof {
        checkpoint: CheckpointProof { ancestors: Vec::new(), certificate: ledger.certify(header) },
        balances_root,
        keys_digest,
        balances: SliceProof::build(Domain::BALANCES, &balance.to_le_bytes(), &[]),
    };
    BalancesReply {
        context: ReadContext::new(&header, consistency.label()),
        balances: vec![AccountBalance { account: AccountId(0), balance: Some(Amount(balance)) }],
        proof: Some(Base64::from_value(&proof)),
        freshness: prove_freshness(ledger, consistency.into(), number),
    }
}

/// Answers the nonce of `query`, if it has one, with statements of `height`.
pub fn prove_freshness(
    ledger: &TestLedger,
    query: ReadQuery,
    height: CheckpointNumber,
) -> Option<FreshnessProof> {
    let tree = NonceTree::new(vec![Nonce::generate().to_leaf(), query.nonce?.to_leaf()]);
    let statements = Base64::from_value(&ledger.sign_freshness(tree.get_root(), height.0));
    Some(FreshnessProof { path: Base64::from_value(&tree.create_path(1)), statements })
}

/// Serves `reply` as the mirror of a ledger whose latest checkpoint is `height`.
pub fn serve_update(
    ledger: &TestLedger,
    reply: UpdateReply,
    height: CheckpointNumber,
) -> MethodRouter {
    let ledger = ledger.clone();
    get(async move |Query(query)| {
        Json(UpdateReply { freshness: prove_freshness(&ledger, query, height), ..reply })
    })
}
