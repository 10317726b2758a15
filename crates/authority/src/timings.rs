//! How long this authority's own commitments spend in each stage, for the status.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{CommitmentDigest, Percentiles, Samples, StageLatencies};

const SAMPLE_COUNT: usize = 256;

/// The end of a stage; see [`StageLatencies`].
#[derive(Clone, Copy)]
pub(crate) enum Milestone {
    Published,
    Available,
    Proposed,
    Finalized,
    Signed,
    Certified,
    Stored,
}

const STAGE_COUNT: usize = Milestone::Stored as usize + 1;

struct Trace {
    start_time: Duration,
    milestone_times: [Option<Duration>; STAGE_COUNT],
}

#[derive(Default)]
pub(crate) struct StageTimings {
    /// One per own commitment in the pool.
    traces: BTreeMap<CommitmentDigest, Trace>,
    stages: [Samples<SAMPLE_COUNT>; STAGE_COUNT],
    total: Samples<SAMPLE_COUNT>,
}

impl StageTimings {
    pub fn start_trace(&mut self, start_time: Duration, digest: CommitmentDigest) {
        self.traces.insert(digest, Trace { start_time, milestone_times: Default::default() });
    }

    /// Ignores a commitment without a trace, and a repeated milestone.
    pub fn record_milestone(
        &mut self,
        now: Duration,
        digest: &CommitmentDigest,
        milestone: Milestone,
    ) {
        if let Some(trace) = self.traces.get_mut(digest) {
            trace.milestone_times[milestone as usize].get_or_insert(now);
        }
    }

    /// Samples the trace, unless its commitment expired. A stage that was skipped took no time.
    pub fn finish_trace(&mut self, digest: &CommitmentDigest) {
        let Some(Trace { start_time, milestone_times: times @ [.., Some(_)] }) =
            self.traces.remove(digest)
        else {
            return;
        };
        let mut stage_start = start_time;
        for (samples, time) in self.stages.iter_mut().zip(times) {
            let duration = time.unwrap_or_default().saturating_sub(stage_start);
            samples.add_sample(duration);
            stage_start += duration;
        }
        self.total.add_sample(stage_start - start_time);
    }

    pub fn compute_latencies(&self) -> StageLatencies {
        let [batching, replication, proposal, agreement, signing, certification, storage] =
            self.stages.each_ref().map(Percentiles::from);
        StageLatencies {
            batching,
            replication,
            proposal,
            agreement,
            signing,
            certification,
            storage,
            total: Percentiles::from(&self.total),
        }
    }
}
