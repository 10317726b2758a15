//! Prometheus metrics. They are the status reply in another format, so the two cannot differ.

use std::fmt;

use axum::{http::header::CONTENT_TYPE, response::IntoResponse};
use prometheus_client::{
    encoding::text,
    metrics::{
        counter::ConstCounter,
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use quorumsync_client::api::StatusReply;
use quorumsync_types::{BehindCause, ProblemKind};
use serde_json::{Value, json};

use super::{
    caller::Caller,
    error::{HttpError, HttpResult},
    status::collect_status,
};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Read the node's metrics in the OpenMetrics text format.
#[utoipa::path(
    get,
    path = "/metrics",
    responses((status = 200, content_type = "application/openmetrics-text", body = str)),
)]
pub(super) async fn get_metrics(caller: Caller) -> HttpResult<impl IntoResponse> {
    create_reply(encode_metrics(&collect_status(&caller)))
}

/// Returns the metrics of a node whose start waits for disk space, and which has no status yet.
pub(super) async fn get_waiting_metrics() -> HttpResult<impl IntoResponse> {
    let fields = json!({ "is_ready": false, "problems": 1, "sync": { "is_disk_full": true } });
    create_reply(encode_fields(&fields, |kind| kind == ProblemKind::DiskFull))
}

fn create_reply(body: Result<String, fmt::Error>) -> HttpResult<impl IntoResponse> {
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], body.map_err(HttpError::from_internal_error)?))
}

fn encode_metrics(status: &StatusReply) -> Result<String, fmt::Error> {
    let mut fields = json!(status);
    fields["sync"]["behind"] = status.sync.behind.is_some().into();
    fields["sync"]["is_disk_full"] = (status.sync.behind == Some(BehindCause::DiskFull)).into();
    fields["is_ready"] = status.is_ready().into();
    if status.authority.is_some() {
        fields["authority"]["is_active"] = status.is_ready().into();
        let mut members = status.era.iter().flat_map(|era| &era.members);
        fields["authority"]["is_member"] = members.any(|&index| status.node == index.into()).into();
    }
    encode_fields(&fields, |kind| status.has_problem(kind))
}

fn encode_fields(
    fields: &Value,
    has_problem: impl Fn(ProblemKind) -> bool,
) -> Result<String, fmt::Error> {
    let mut registry = Registry::with_prefix("quorumsync");
    register_fields(&mut registry, fields, false);
    let problems = Family::<[(&str, String); 1], Gauge>::default();
    for &kind in ProblemKind::ALL {
        problems.get_or_create(&[("kind", kind.to_string())]).set(has_problem(kind).into());
    }
    registry.register("problem", "Whether the node has a problem of this kind", problems);
    let mut body = String::new();
    text::encode(&mut body, &registry).map(|()| body)
}

/// Registers each number, flag and list length under its path in `object`.
fn register_fields(registry: &mut Registry, object: &Value, are_counters: bool) {
    for (name, value) in object.as_object().into_iter().flatten() {
        let sample = match value {
            Value::Object(_) if name == "counters" => {
                register_fields(registry, value, true);
                continue;
            }
            Value::Object(_) => {
                register_fields(registry.sub_registry_with_prefix(name), value, are_counters);
                continue;
            }
            // A disk that is not filling must not look like a node that reports nothing.
            Value::Null if name == "time_until_full_s" => f64::INFINITY,
            Value::Null | Value::String(_) => continue,
            Value::Bool(flag) => f64::from(*flag),
            Value::Number(number) => number.as_f64().unwrap_or(f64::NAN),
            Value::Array(items) => items.len() as f64,
        };
        let help = format!("The status field {name}");
        if are_counters {
            registry.register(name, help, ConstCounter::new(sample));
        } else {
            registry.register(name, help, ConstGauge::new(sample));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disk_that_is_not_filling_has_an_infinite_time_until_full() {
        let fields = json!({ "watermark": null, "disk": { "time_until_full_s": null } });
        let body = encode_fields(&fields, |_| false).unwrap();
        assert!(body.contains("\nquorumsync_disk_time_until_full_s inf\n"), "{body}");
        assert!(!body.contains("watermark"), "{body}");
    }
}
