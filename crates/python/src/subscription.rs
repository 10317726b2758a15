//! `Subscription`.

use std::time::Duration;

use pyo3::{exceptions::PyTimeoutError, prelude::*};
use tokio::{sync::Mutex, time::timeout};

use crate::{
    arguments::convert_seconds,
    errors::convert_client_error,
    records::{Record, create_checkpoint, create_record, create_update},
    runtime::ProcessRuntime,
};

/// An endless iterator over verified checkpoints: each once and in order, across failures of mirrors.
#[pyclass(frozen, module = "quorumsync")]
pub struct Subscription {
    pub subscription: Mutex<quorumsync_client::Subscription>,
    pub runtime: ProcessRuntime,
}

#[pymethods]
impl Subscription {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&self, py: Python<'py>) -> Record<'py> {
        self.receive_checkpoint(py, None)
    }

    /// Wait for the next checkpoint, for as long as any mirror is merely unreachable or behind. After
    /// `timeout_s` it raises `TimeoutError`. No exception loses a checkpoint.
    #[pyo3(signature = (timeout_s = None))]
    fn receive_checkpoint<'py>(&self, py: Python<'py>, timeout_s: Option<f64>) -> Record<'py> {
        let duration =
            timeout_s.map_or(Ok(Duration::MAX), |value| convert_seconds("timeout_s", value))?;
        let receive = || {
            timeout(duration, async { self.subscription.lock().await.receive_checkpoint().await })
        };
        let line = (self.runtime.block_on(py, receive)?)
            .map_err(|_| {
                PyTimeoutError::new_err(format!("no checkpoint arrived within {duration:?}"))
            })?
            .map_err(convert_client_error)?;
        let updates = line.updates.iter().map(|update| create_update(py, update));
        let updates = updates.collect::<PyResult<Vec<_>>>()?;
        create_record(py, "CheckpointUpdates", (create_checkpoint(py, &line.context)?, updates))
    }
}
