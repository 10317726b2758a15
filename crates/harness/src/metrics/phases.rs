//! The phases and the limit of each mirror's catch-up after an outage.

use std::ops::Range;

use quorumsync_types::NodeId;
use serde::Serialize;

use super::{Gauge, Metrics, Scope};
use crate::scenario::BYTES_PER_MBIT;

/// The bulk is this share of the missing bytes. The rest is the newest checkpoints, still in flight.
const BULK_SHARE: f64 = 0.99;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[derive(strum::Display, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Phase {
    FirstBytes,
    BulkDone,
    FirstAnswer,
    Current,
}

/// One mirror's return from one outage.
pub struct CatchUp {
    pub mirror: NodeId,
    /// From the end of the outage to the next outage, or to the end of the load.
    pub uptime: Range<f64>,
    /// The seconds until the end of each [`Phase`]. Infinite if it does not end within `uptime`.
    pub phase_times_s: [f64; 4],
    pub limit: Limit,
}

/// The least time in which a link can deliver a backlog of whole updates, beside the live load.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Limit {
    pub missing_bytes: f64,
    pub live_mbit_s: f64,
    pub link_mbit_s: Option<f64>,
    /// Infinite if the link is no faster than the live rate.
    pub floor_s: Option<f64>,
}

impl CatchUp {
    pub fn get_time_s(&self, phase: Phase) -> f64 {
        self.phase_times_s[phase as usize]
    }

    /// Until the mirror is current. If it does not stay so, until its first answer or its next outage.
    pub fn get_period(&self) -> Range<f64> {
        let times_s = [Phase::Current, Phase::FirstAnswer].map(|phase| self.get_time_s(phase));
        let time_s = times_s.into_iter().find(|time_s| time_s.is_finite());
        self.truncate_uptime(time_s.unwrap_or(f64::INFINITY))
    }

    pub fn truncate_uptime(&self, max_duration_s: f64) -> Range<f64> {
        self.uptime.start..self.uptime.end.min(self.uptime.start + max_duration_s)
    }
}

impl Metrics<'_> {
    /// The catch-ups of `mirror` that start within the window, in time order.
    pub fn list_catch_ups(&self, mirror: NodeId, scope: &Scope) -> Vec<CatchUp> {
        let (mut catch_ups, mut is_down) = (Vec::new(), false);
        for event in self.checker.record.faults.iter().filter(|event| event.affects(mirror)) {
            if event.action.ends_outage() {
                // A `heal` also affects the mirrors that it does not reconnect.
                if (is_down || event.nodes.contains(&mirror)) && scope.contains_time(event.at_s) {
                    catch_ups.push(self.measure_catch_up(mirror, event.at_s, scope));
                }
                is_down = false;
            }
            is_down |= event.action.starts_outage();
        }
        catch_ups
    }

    fn measure_catch_up(&self, mirror: NodeId, start_s: f64, scope: &Scope) -> CatchUp {
        let next_start_s = (self.checker.record.faults.iter())
            .find(|event| {
                event.at_s > start_s && event.action.ends_outage() && event.affects(mirror)
            })
            .map_or(f64::INFINITY, |event| event.at_s);
        let end_s = self.find_next_outage(mirror, start_s).min(next_start_s).min(scope.until_s);
        let uptime = start_s..end_s;
        let scope = Scope { from_s: start_s, until_s: end_s, ..scope.clone() };
        let limit_to_uptime = |time_s: Option<f64>| {
            time_s.filter(|&time_s| time_s < end_s - start_s).unwrap_or(f64::INFINITY)
        };
        let current_s = limit_to_uptime(self.compute_time_to_current(mirror, &scope));
        let answer_s = limit_to_uptime(
            (self.list_current_answer_times(mirror, start_s))
                .and_then(|times_s| Some(times_s.first()? - start_s)),
        );

        let disk_height = self.find_disk_height(mirror, start_s);
        let find_download_time = |is_done: &dyn Fn(f64, f64) -> bool| {
            let times_s = self.list_statuses(mirror, &uptime).iter().map(|status| status.replied_s);
            let mut done_times_s = times_s.filter(|&time_s| {
                let received_mbit =
                    self.compute_total(mirror, Gauge::UpdateMbitS, &(start_s..time_s));
                let latest = self.checker.frontier.get_checkpoint_before(time_s);
                let missing_bytes = self.measure_history(disk_height, latest).byte_count;
                is_done(received_mbit.unwrap_or(0.0) * BYTES_PER_MBIT, missing_bytes)
            });
            limit_to_uptime(done_times_s.next().map(|time_s| time_s - start_s)).min(answer_s)
        };
        let first_bytes_s = find_download_time(&|received, _| received > 0.0);
        let bulk_s = find_download_time(&|received, missing| received > BULK_SHARE * missing);
        CatchUp {
            mirror,
            limit: self.compute_limit(mirror, &scope),
            phase_times_s: [first_bytes_s, bulk_s, answer_s, current_s],
            uptime,
        }
    }
}
