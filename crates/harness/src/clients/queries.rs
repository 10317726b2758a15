//! The open-loop queries to one mirror.

use std::sync::Arc;
use std::time::Duration;

use quorumsync_types::{CheckpointNumber, NodeId, Nonce, UpdateId};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use strum::VariantArray;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::Recorder;
use super::catch_up::poll_while_behind;
use super::distributions::{AccountDistribution, draw_arrival_times};
use crate::random::create_rng;
use crate::record::Consistency;
use crate::scenario::QueryKind;

const MAX_STALENESS: Duration = Duration::from_secs(1);

/// Returns once every query has a reply or has timed out. Each query to a Byzantine mirror is verified
/// with a nonce, so its accepted answers are checked like any others.
pub async fn run_queries(recorder: Arc<Recorder>, mirror: NodeId) {
    let scenario = &recorder.scenario;
    let accounts = AccountDistribution::from_load(&scenario.load);
    let kinds =
        WeightedIndex::new(scenario.queries.mix.to_weights()).expect("the scenario is validated");
    let mut rng = create_rng(scenario.seed, &format!("queries to {mirror}"));
    let arrival_rng = create_rng(scenario.seed, &format!("query arrivals at {mirror}"));
    let rate_steps = vec![(0.0, scenario.queries.rate_per_mirror)];
    let (mut requests, failure) = (JoinSet::new(), Arc::new(Notify::new()));
    let is_honest = scenario.is_honest(mirror);
    if is_honest && scenario.queries.rate_per_mirror > 0.0 {
        requests.spawn(poll_while_behind(recorder.clone(), mirror, failure.clone()));
    }
    for scheduled_s in draw_arrival_times(rate_steps, scenario.duration_s, arrival_rng) {
        recorder.timeline.sleep_until(scheduled_s).await;
        let account = accounts.draw_account(scheduled_s, &mut rng);
        let latest = recorder.get_latest_checkpoint();
        let (update_id, mut consistency) = match QueryKind::VARIANTS[kinds.sample(&mut rng)] {
            QueryKind::Current => (None, Consistency::Current),
            QueryKind::Proved => (None, Consistency::Fresh(Nonce::generate())),
            QueryKind::Bounded => (None, Consistency::Bounded(MAX_STALENESS)),
            QueryKind::AtLeast => (None, Consistency::AtLeast(latest)),
            QueryKind::AsOf => {
                (None, Consistency::AsOf(CheckpointNumber(rng.random_range(0..=latest.0))))
            }
            QueryKind::UpdateStatus => {
                (Some(draw_update_id(&recorder, &mut rng)), Consistency::Current)
            }
        };
        if !is_honest {
            consistency = Consistency::Fresh(Nonce::generate());
        }
        let (recorder, scheduled_s, failure) =
            (recorder.clone(), Some(scheduled_s), failure.clone());
        requests.spawn(async move {
            let answer = match update_id {
                Some(id) => {
                    recorder.query_update_status(mirror, id, consistency, scheduled_s).await
                }
                None => recorder.query_balance(mirror, account, consistency, scheduled_s).await,
            };
            if answer.is_none() {
                failure.notify_one();
            }
        });
        while requests.try_join_next().is_some() {}
    }
    requests.join_all().await;
}

/// Draws a submitted ID with a log-uniform age, so that both updates in flight and old ones are
/// queried. Before the first submission it draws an ID that nobody submitted.
fn draw_update_id(recorder: &Recorder, rng: &mut impl Rng) -> UpdateId {
    let submissions = &recorder.record.lock().submissions;
    let age = (submissions.len() as f64).powf(rng.random()) as usize;
    let unused_id = UpdateId {
        expires_at_ms: recorder.timeline.start_unix_ms,
        payer: Default::default(),
        nonce: rng.random(),
    };
    submissions.len().checked_sub(age.max(1)).map_or(unused_id, |index| submissions[index].id)
}
