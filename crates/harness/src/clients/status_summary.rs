//! Periodic summaries of the nodes' status and the hosts' counters, which show a run's bottleneck.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use serde_json::{Value, json};

use super::Recorder;
use crate::record::StatusSummary;

const MIN_INTERVAL_S: f64 = 5.0;
const MAX_SUMMARY_COUNT: f64 = 30.0;

/// Numbers by their path.
type Fields = BTreeMap<String, f64>;

/// By source, the first and the last sample of its counters since the previous summary, with their times.
#[derive(Default)]
pub struct CounterRates(BTreeMap<String, [(f64, Fields); 2]>);

impl CounterRates {
    pub fn record_counters(
        &mut self,
        source: String,
        path: &str,
        counters: impl Serialize,
        time_s: f64,
    ) {
        let sample = (time_s, collect_numbers(path, &json!(counters)));
        let [_, last] = self.0.entry(source).or_insert_with(|| [sample.clone(), sample.clone()]);
        *last = sample;
    }

    /// Returns each source's increases per second, apart from those of counters that have restarted.
    fn take_rates(&mut self) -> Vec<(String, f64)> {
        let mut rates = Vec::new();
        for [first, last] in self.0.values_mut() {
            let ((start_s, earlier), (end_s, later)) =
                (std::mem::replace(first, last.clone()), &*last);
            rates.extend(earlier.into_iter().filter_map(|(path, value)| {
                let rate = (later.get(&path)? - value) / (end_s - start_s);
                (rate >= 0.0).then_some((path, rate))
            }));
        }
        rates
    }
}

/// Returns at the end of the load.
pub async fn record_status_summaries(recorder: Arc<Recorder>) {
    let duration_s = recorder.scenario.duration_s;
    let interval_s = MIN_INTERVAL_S.max(duration_s / MAX_SUMMARY_COUNT);
    for number in 1..=(duration_s / interval_s) as u32 {
        let time_s = f64::from(number) * interval_s;
        recorder.timeline.sleep_until(time_s).await;
        let statuses = recorder.latest_statuses.lock().clone();
        let mut numbers = recorder.counter_rates.lock().take_rates();
        for (node, status) in statuses {
            let role = if node.is_authority() { "authorities" } else { "mirrors" };
            numbers.extend(collect_numbers(role, &json!(status)));
        }
        let mut fields: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (path, number) in numbers {
            fields.entry(path).or_default().push(number);
        }
        let summarize_field = |(path, mut values): (String, Vec<f64>)| {
            values.sort_by(f64::total_cmp);
            (path, [0, values.len() / 2, values.len() - 1].map(|index| values[index]))
        };
        let fields = fields.into_iter().map(summarize_field).collect();
        recorder.record.lock().status_summaries.push(StatusSummary { time_s, fields });
    }
}

fn collect_numbers(path: &str, value: &Value) -> Fields {
    let members = value.as_object().into_iter().flatten();
    let nested =
        members.flat_map(|(name, member)| collect_numbers(&format!("{path}.{name}"), member));
    nested.chain(value.as_f64().map(|number| (path.to_owned(), number))).collect()
}
