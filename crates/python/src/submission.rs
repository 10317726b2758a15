//! `Client`.

use pyo3::prelude::*;
use quorumsync_client::{Receipt, RetryPolicy};

use crate::{
    arguments::{convert_seconds, extract_urls},
    errors::{convert_submit_error, create_value_error},
    ledger::Ledger,
    records::{Record, create_record},
    runtime::ProcessRuntime,
    signing::SignedUpdate,
};

/// Submits updates to the authorities, retries with others for `timeout_s`, and verifies receipts.
#[pyclass(frozen, module = "quorumsync")]
pub struct Client {
    client: quorumsync_client::Client,
    runtime: ProcessRuntime,
}

#[pymethods]
impl Client {
    #[new]
    #[pyo3(signature = (ledger, authorities, *, timeout_s = 120.0))]
    fn new(ledger: &Ledger, authorities: &Bound<'_, PyAny>, timeout_s: f64) -> PyResult<Self> {
        let timeout = convert_seconds("timeout_s", timeout_s)?;
        let client = quorumsync_client::Client::new(&ledger.genesis, extract_urls(authorities)?)
            .map_err(create_value_error)?
            .with_eras(ledger.eras.clone())
            .with_retry_policy(RetryPolicy { timeout, ..RetryPolicy::default() });
        Ok(Self { client, runtime: ProcessRuntime::get_or_create()? })
    }

    /// Return the update's receipt, whatever its outcome, or raise a `SubmitError`.
    fn submit_update<'py>(&self, py: Python<'py>, update: SignedUpdate) -> Record<'py> {
        create_receipt(py, self.submit_all(py, vec![update])?.remove(0)?)
    }

    /// Submit any number of updates in batches, and return a receipt or an error for each, in order.
    fn submit_updates<'py>(
        &self,
        py: Python<'py>,
        updates: Vec<SignedUpdate>,
    ) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let convert_result = |result: PyResult<Receipt>| match result {
            Ok(receipt) => create_receipt(py, receipt),
            Err(error) => Ok(error.into_value(py).into_bound(py).into_any()),
        };
        self.submit_all(py, updates)?.into_iter().map(convert_result).collect()
    }
}

impl Client {
    fn submit_all(
        &self,
        py: Python<'_>,
        updates: Vec<SignedUpdate>,
    ) -> PyResult<Vec<PyResult<Receipt>>> {
        let updates = Vec::from_iter(updates.into_iter().map(|update| update.0));
        let results = self.runtime.block_on(py, || self.client.submit(&updates))?;
        Ok(Vec::from_iter(results.into_iter().zip(&updates).map(|(result, update)| {
            result.map_err(|error| convert_submit_error(update.id(), error))
        })))
    }
}

fn create_receipt(py: Python<'_>, receipt: Receipt) -> Record<'_> {
    let Receipt { id, digest, checkpoint, outcome, .. } = receipt;
    create_record(
        py,
        "Receipt",
        (id.to_string(), digest.to_string(), checkpoint.0, outcome.to_string()),
    )
}
