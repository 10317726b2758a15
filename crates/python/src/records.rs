//! Creates the dataclasses of records.py.

use pyo3::{call::PyCallArgs, prelude::*, sync::PyOnceLock};
use quorumsync_client::api::{HistoryRecord, OperationRecord, ReadContext, UpdateRecord};
use serde::Serialize;

pub type Record<'py> = PyResult<Bound<'py, PyAny>>;

pub fn create_record<'py>(
    py: Python<'py>,
    class: &str,
    fields: impl PyCallArgs<'py>,
) -> Record<'py> {
    static MODULE: PyOnceLock<Py<PyModule>> = PyOnceLock::new();
    let module =
        MODULE.get_or_try_init(py, || py.import("quorumsync.records").map(Bound::unbind))?;
    module.bind(py).getattr(class)?.call1(fields)
}

/// Returns the name that a variant without fields has in the HTTP API.
pub fn format_name(variant: impl Serialize) -> String {
    let name = serde_json::to_value(variant).and_then(serde_json::from_value);
    name.expect("the variant is encoded as a string")
}

pub fn create_checkpoint<'py>(py: Python<'py>, context: &ReadContext) -> Record<'py> {
    let fields =
        (context.checkpoint.0, context.checkpoint_digest.to_string(), context.timestamp_ms);
    create_record(py, "Checkpoint", fields)
}

pub fn create_balance<'py>(py: Python<'py>, context: &ReadContext, balance: u64) -> Record<'py> {
    create_record(py, "Balance", (create_checkpoint(py, context)?, balance))
}

pub fn create_update<'py>(py: Python<'py>, update: &UpdateRecord) -> Record<'py> {
    let (operation, payee, amount, key) = match update.operation {
        OperationRecord::Transfer { payee, amount } => {
            ("transfer", Some(payee.0), Some(amount.0), None)
        }
        OperationRecord::OpenAccount { key } => ("open_account", None, None, Some(key.to_string())),
        OperationRecord::RotateKey { key } => ("rotate_key", None, None, Some(key.to_string())),
    };
    let fields = (
        update.id.to_string(),
        update.digest.to_string(),
        update.checkpoint.0,
        update.outcome.to_string(),
        update.payer.0,
        operation,
        payee,
        amount,
        key,
        &update.memo.0[..],
    );
    create_record(py, "Update", fields)
}

pub fn create_entries<'py>(
    py: Python<'py>,
    entries: &[HistoryRecord],
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let create_entry = |entry: &HistoryRecord| {
        let fields = (create_update(py, &entry.update)?, entry.timestamp_ms, entry.balance_after.0);
        create_record(py, "HistoryEntry", fields)
    };
    entries.iter().map(create_entry).collect()
}
