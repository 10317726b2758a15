//! Periodic summaries of the nodes' status, from which a run's bottleneck can be read.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::Value;

use super::Recorder;
use crate::record::StatusSummary;

const MIN_INTERVAL_S: f64 = 5.0;
const MAX_SUMMARY_COUNT: f64 = 30.0;

/// Returns at the end of the load.
pub async fn record_status_summaries(recorder: Arc<Recorder>) {
    let duration_s = recorder.scenario.duration_s;
    let interval_s = MIN_INTERVAL_S.max(duration_s / MAX_SUMMARY_COUNT);
    for number in 1..=(duration_s / interval_s) as u32 {
        let time_s = f64::from(number) * interval_s;
        recorder.timeline.sleep_until(time_s).await;
        let statuses = recorder.latest_statuses.lock().clone();
        let mut fields = BTreeMap::new();
        for (node, status) in statuses {
            let role = if node.is_authority() { "authorities" } else { "mirrors" };
            let status = serde_json::to_value(status).expect("a status was parsed from JSON");
            collect_numbers(role.to_owned(), &status, &mut fields);
        }
        let summarize_field = |(path, mut values): (String, Vec<f64>)| {
            values.sort_by(f64::total_cmp);
            (path, [0, values.len() / 2, values.len() - 1].map(|index| values[index]))
        };
        let fields = fields.into_iter().map(summarize_field).collect();
        recorder.record.lock().status_summaries.push(StatusSummary { time_s, fields });
    }
}

fn collect_numbers(path: String, value: &Value, fields: &mut BTreeMap<String, Vec<f64>>) {
    for (name, member) in value.as_object().into_iter().flatten() {
        collect_numbers(format!("{path}.{name}"), member, fields);
    }
    if let Some(number) = value.as_f64() {
        fields.entry(path).or_default().push(number);
    }
}
