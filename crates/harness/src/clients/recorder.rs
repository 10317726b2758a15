//! The state that all client tasks share, and the requests that write themselves to the record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quorumsync_client::api::StatusReply;
use quorumsync_client::{Client, ClientError, NodeClient, Receipt};
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{AccountId, CheckpointNumber, EraNumber, NodeId, UpdateId};

use super::answers::{AnswerResult, classify_error, fetch_balance, fetch_update_status};
use super::status_summary::CounterRates;
use crate::record::{
    Answer, CertifiedCheckpoint, Consistency, Query, ReceivedBytes, Record, StatusSample, Subject,
};
use crate::scenario::Scenario;
use crate::timeline::Timeline;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Recorder {
    pub scenario: Arc<Scenario>,
    pub ledger: TestLedger,
    pub timeline: Timeline,
    pub nodes: BTreeMap<NodeId, NodeClient>,
    /// Has only genesis at first, and a table of its own.
    pub client: Client,
    pub peer_addresses: BTreeMap<NodeId, String>,
    /// The first receipt of each era.
    pub(super) receipts: Mutex<BTreeMap<EraNumber, Receipt>>,
    pub record: Mutex<Record>,
    /// Moved into the record at the end: it must keep growing after the last recorded reply.
    pub history: Mutex<Vec<CertifiedCheckpoint>>,
    /// The status of each honest node that answered its last status request.
    pub latest_statuses: Mutex<BTreeMap<NodeId, StatusReply>>,
    pub(super) counter_rates: Mutex<CounterRates>,
    latest_checkpoint: AtomicU64,
}

/// `None` if `request` fails or times out.
pub async fn await_reply<T>(request: impl Future<Output = Result<T, ClientError>>) -> Option<T> {
    tokio::time::timeout(REQUEST_TIMEOUT, request).await.ok()?.ok()
}

impl Recorder {
    pub fn new(
        scenario: Arc<Scenario>,
        ledger: TestLedger,
        timeline: Timeline,
        nodes: BTreeMap<NodeId, NodeClient>,
        http: &reqwest::Client,
    ) -> Result<Self, ClientError> {
        let authorities = nodes.iter().filter(|(node, _)| node.is_authority());
        let authority_urls = authorities.map(|(_, client)| client.url().clone()).collect();
        Ok(Self {
            client: Client::with_http_client(&ledger.genesis, authority_urls, http)?,
            scenario,
            ledger,
            timeline,
            nodes,
            peer_addresses: BTreeMap::new(),
            receipts: Mutex::default(),
            record: Mutex::default(),
            history: Mutex::default(),
            latest_statuses: Mutex::default(),
            counter_rates: Mutex::default(),
            latest_checkpoint: AtomicU64::new(0),
        })
    }

    /// The highest checkpoint that any reply has named.
    pub fn get_latest_checkpoint(&self) -> CheckpointNumber {
        CheckpointNumber(self.latest_checkpoint.load(Ordering::Relaxed))
    }

    pub fn observe_checkpoint(&self, number: CheckpointNumber) {
        self.latest_checkpoint.fetch_max(number.0, Ordering::Relaxed);
    }

    pub async fn query_balance(
        &self,
        mirror: NodeId,
        account: AccountId,
        consistency: Consistency,
        scheduled_s: Option<f64>,
    ) -> Option<Answer> {
        let request = fetch_balance(&self.nodes[&mirror], account, consistency, &self.ledger.eras);
        self.record_query(mirror, Subject::Balance(account), consistency, scheduled_s, request)
            .await
    }

    pub async fn query_update_status(
        &self,
        mirror: NodeId,
        id: UpdateId,
        consistency: Consistency,
        scheduled_s: Option<f64>,
    ) -> Option<Answer> {
        let request = fetch_update_status(&self.nodes[&mirror], id, consistency, &self.ledger.eras);
        self.record_query(mirror, Subject::Update(id), consistency, scheduled_s, request).await
    }

    /// Sends `request`. `scheduled_s` is given for the queries of the scenario's mix. Of the
    /// others, only those with a reply are recorded.
    pub(super) async fn record_query(
        &self,
        mirror: NodeId,
        subject: Subject,
        consistency: Consistency,
        scheduled_s: Option<f64>,
        request: impl Future<Output = AnswerResult>,
    ) -> Option<Answer> {
        let sent_s = self.timeline.read_time_s();
        let (answer, error) = match tokio::time::timeout(REQUEST_TIMEOUT, request).await {
            Ok(Ok(answer)) => (Some(answer), None),
            Ok(Err(error)) => (None, classify_error(&error)),
            Err(_) => (None, None),
        };
        let replied_s = self.timeline.read_time_s();
        if let Some(answer) = answer {
            self.observe_checkpoint(answer.checkpoint);
        }
        let (is_in_mix, scheduled_s) = (scheduled_s.is_some(), scheduled_s.unwrap_or(sent_s));
        if is_in_mix || answer.is_some() || error.is_some() {
            let query = Query {
                mirror,
                subject,
                consistency,
                is_in_mix,
                scheduled_s,
                sent_s,
                replied_s,
                answer,
                error,
            };
            self.record.lock().queries.push(query);
        }
        answer
    }

    /// Calls for one node must not overlap, as the metrics subtract consecutive samples.
    pub async fn sample_status(&self, node: NodeId) {
        let sent_s = self.timeline.read_time_s();
        let Some(status) = await_reply(self.nodes[&node].get_status()).await else {
            self.latest_statuses.lock().remove(&node);
            return;
        };
        let replied_s = self.timeline.read_time_s();
        let StatusReply { watermark, stored_through, .. } = status;
        let counters = status.sync.counters;
        let received = ReceivedBytes {
            total: counters.update_bytes,
            from_authorities: counters.update_bytes_from_authorities,
            from_other_zones: counters.update_bytes_from_other_zones,
            from_archive: status.source_archive.as_ref().map_or(0, |it| it.counters.bytes_read),
            by_audit: counters.update_bytes_by_audit,
        };
        self.observe_checkpoint(stored_through.max(watermark.unwrap_or_default()));
        let sample = StatusSample {
            node,
            sent_s,
            replied_s,
            watermark,
            stored_through,
            received,
            bottleneck: status.sync.bottleneck,
            largest_sketches_failed: counters.largest_sketches_failed,
            unordered_bytes: status.authority.as_ref().map_or(0, |status| status.unordered_bytes),
            signed_through: status.authority.as_ref().map(|status| status.signed_through),
            held_checkpoint_count: (stored_through.0).saturating_sub(
                status.sync.oldest_checkpoint.map_or(0, |oldest| oldest.previous().0),
            ),
            archive_lag_ms: status.archive.as_ref().and_then(|archive| archive.lag_ms),
        };
        self.record.lock().statuses.push(sample);
        if let Some(authority) = &status.authority {
            self.counter_rates.lock().record_counters(
                node.to_string(),
                "authorities.busy_ms_per_s",
                authority.busy_ms,
                self.timeline.read_time_s(),
            );
        }
        self.latest_statuses.lock().insert(node, status);
    }
}
