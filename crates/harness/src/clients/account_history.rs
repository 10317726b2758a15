//! Reads account histories, in pages and from the checkpoint stream, for the checker alone.
//!
//! These reads cost far more than a balance, so their rate is limited for the cluster as a whole.

use std::sync::Arc;

use quorumsync_client::Subscription;
use quorumsync_client::api::{AccountList, HistoryCursor, StreamQuery};
use quorumsync_types::{AccountId, CheckpointNumber, NodeId};
use rand::prelude::*;
use tokio::task::JoinSet;

use super::Recorder;
use super::answers::{fetch_history_page, fetch_stream_line};
use super::distributions::{AccountDistribution, draw_arrival_times};
use crate::random::create_rng;
use crate::record::{Consistency, Subject, Value};
use crate::scenario::is_mirror;

const READS_PER_MIX_QUERY: f64 = 0.1;
const MAX_READS_PER_S: f64 = 5.0;
/// The share of reads that use the stream.
const STREAM_SHARE: f64 = 0.15;
const PAGES_PER_READ: usize = 2;
/// The two latest checkpoints and the next one: a first line, a line read ahead, and a live line.
const LINES_PER_READ: u64 = 3;

/// Returns once every read has ended or has timed out.
pub async fn run_history_reads(recorder: Arc<Recorder>) {
    let scenario = &recorder.scenario;
    let mirrors: Vec<_> = scenario.list_honest_nodes().filter(is_mirror).collect();
    let accounts = AccountDistribution::from_load(&scenario.load);
    let mix_rate = scenario.queries.rate_per_mirror * mirrors.len() as f64;
    let rate_steps = vec![(0.0, MAX_READS_PER_S.min(mix_rate * READS_PER_MIX_QUERY))];
    let mut rng = create_rng(scenario.seed, "history reads");
    let arrival_rng = create_rng(scenario.seed, "history read arrivals");
    let mut reads = JoinSet::new();
    for scheduled_s in draw_arrival_times(rate_steps, scenario.duration_s, arrival_rng) {
        recorder.timeline.sleep_until(scheduled_s).await;
        let mirror = *mirrors.choose(&mut rng).expect("the rate is zero without mirrors");
        let account = accounts.draw_account(scheduled_s, &mut rng);
        let latest = recorder.get_latest_checkpoint().0;
        if rng.random_bool(STREAM_SHARE) {
            reads.spawn(read_stream(recorder.clone(), mirror, account, latest.max(2) - 1));
        } else {
            let cursor = HistoryCursor((CheckpointNumber(rng.random_range(0..=latest)), 0));
            reads.spawn(read_pages(recorder.clone(), mirror, account, cursor));
        }
        while reads.try_join_next().is_some() {}
    }
    reads.join_all().await;
}

async fn read_pages(
    recorder: Arc<Recorder>,
    mirror: NodeId,
    account: AccountId,
    mut cursor: HistoryCursor,
) {
    for _ in 0..PAGES_PER_READ {
        let (subject, consistency) = (Subject::HistoryPage(account, cursor), Consistency::Current);
        let request = fetch_history_page(&recorder.nodes[&mirror], account, cursor, consistency);
        let answer = recorder.record_query(mirror, subject, consistency, None, request).await;
        match answer.map(|answer| answer.value) {
            Some(Value::HistoryPage { next, has_more: true, .. }) => cursor = next,
            _ => return,
        }
    }
}

async fn read_stream(recorder: Arc<Recorder>, mirror: NodeId, account: AccountId, from: u64) {
    let query = StreamQuery { from, accounts: Some(AccountList(vec![account])), proof: false };
    let (client, eras) = (recorder.nodes[&mirror].clone(), recorder.ledger.eras.clone());
    let mut subscription = Subscription::new(client, eras, query);
    for number in (from..from + LINES_PER_READ).map(CheckpointNumber) {
        let (subject, consistency) = (Subject::StreamLine(account), Consistency::AsOf(number));
        let request = fetch_stream_line(&mut subscription);
        if recorder.record_query(mirror, subject, consistency, None, request).await.is_none() {
            return;
        }
    }
}
