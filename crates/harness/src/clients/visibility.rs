//! Measures how long sampled updates take to appear on a mirror.

use std::collections::BTreeSet;
use std::sync::Arc;

use quorumsync_types::{NodeId, UpdateId};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;

use super::Recorder;
use super::workload::UpdatePlan;
use crate::metrics::list_visibility_groups;
use crate::random::create_rng;
use crate::record::{Answer, Consistency, SubmissionKind, Value, VisibilitySample};

/// Samples per second for each group of mirrors.
const SAMPLE_RATE: f64 = 10.0;

/// The pause between two requests is this share of the time waited so far, which bounds both
/// the measurement's error and the requests for an update that takes long.
const RETRY_DELAY_SHARE: f64 = 0.05;
const MIN_RETRY_DELAY_S: f64 = 0.02;
const MAX_RETRY_DELAY_S: f64 = 2.0;

pub struct VisibilitySampler {
    recorder: Arc<Recorder>,
    groups: Vec<BTreeSet<NodeId>>,
    rng: ChaCha8Rng,
    next_sample_s: f64,
    tasks: JoinSet<()>,
}

impl VisibilitySampler {
    pub fn new(recorder: Arc<Recorder>) -> Self {
        Self {
            groups: list_visibility_groups(&recorder.scenario),
            rng: create_rng(recorder.scenario.seed, "visibility"),
            next_sample_s: 0.0,
            tasks: JoinSet::new(),
            recorder,
        }
    }

    /// Starts to watch for the update of `plan` if a sample is due, and returns that sample's index.
    pub fn sample_update(&mut self, plan: &UpdatePlan, submission_index: usize) -> Option<usize> {
        let UpdatePlan { scheduled_s, kind, id, authority_index, .. } = *plan;
        if kind != SubmissionKind::Original || scheduled_s < self.next_sample_s {
            return None;
        }
        let group_index = self.rng.random_range(0..self.groups.len());
        let &mirror = self.groups[group_index].iter().choose(&mut self.rng)?;
        // A fixed gap could lock the samples to one phase of the batch interval.
        let mean_gap_s = 1.0 / (SAMPLE_RATE * self.groups.len() as f64);
        self.next_sample_s = scheduled_s + self.rng.random_range(0.0..2.0 * mean_gap_s);
        let sample_index = {
            let samples = &mut self.recorder.record.lock().visibility_samples;
            samples.push(VisibilitySample {
                group_index,
                mirror,
                authority_index,
                submission_index,
                scheduled_s,
                sent_s: f64::INFINITY,
                visible_s: f64::INFINITY,
            });
            samples.len() - 1
        };
        let recorder = self.recorder.clone();
        while self.tasks.try_join_next().is_some() {}
        self.tasks.spawn(async move {
            wait_until_visible(&recorder, mirror, id, scheduled_s).await;
            if let Some(sample) = recorder.record.lock().visibility_samples.get_mut(sample_index) {
                sample.visible_s = recorder.timeline.read_time_s();
            }
        });
        Some(sample_index)
    }

    pub async fn wait_for_samples(self) {
        self.tasks.join_all().await;
    }
}

/// A mirror holds an `at_least` read until it has that checkpoint, so asking for each next
/// checkpoint in turn learns of the update as soon as the mirror has it.
async fn wait_until_visible(recorder: &Recorder, mirror: NodeId, id: UpdateId, scheduled_s: f64) {
    let mut checkpoint = recorder.get_latest_checkpoint();
    loop {
        match recorder.query_update_status(mirror, id, Consistency::AtLeast(checkpoint), None).await
        {
            Some(Answer { value: Value::Saved(_), .. }) => return,
            Some(Answer { value: Value::Expired, .. }) => std::future::pending().await,
            Some(answer) => checkpoint = answer.checkpoint.next(),
            None => {}
        }
        let now_s = recorder.timeline.read_time_s();
        let delay_s = (now_s - scheduled_s) * RETRY_DELAY_SHARE;
        recorder
            .timeline
            .sleep_until(now_s + delay_s.clamp(MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S))
            .await;
    }
}
