//! Runs the client's futures for Python threads.

use std::{pin::pin, process, time::Duration};

use parking_lot::Mutex;
use pyo3::{exceptions::PyRuntimeError, prelude::*};
use tokio::{runtime::Runtime, time::timeout};

/// How soon a blocked call notices Ctrl-C.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(100);

/// The runtime of one process. After a fork, the child has none of its threads.
#[derive(Clone, Copy)]
pub struct ProcessRuntime {
    process_id: u32,
    runtime: &'static Runtime,
}

impl ProcessRuntime {
    pub fn get_or_create() -> PyResult<Self> {
        static CURRENT: Mutex<Option<ProcessRuntime>> = Mutex::new(None);
        let (mut current, process_id) = (CURRENT.lock(), process::id());
        Ok(match *current {
            Some(runtime) if runtime.process_id == process_id => runtime,
            _ => *current.insert(Self { process_id, runtime: Box::leak(Runtime::new()?.into()) }),
        })
    }

    /// Runs the future that `start` returns, without the GIL. An exception from a signal handler
    /// cancels it.
    pub fn block_on<T: Send, F: Future<Output = T>>(
        self,
        py: Python<'_>,
        start: impl FnOnce() -> F + Send,
    ) -> PyResult<T> {
        if self.process_id != process::id() {
            let message = "this client was created before a fork; create one in each process";
            return Err(PyRuntimeError::new_err(message));
        }
        py.detach(|| {
            let _context = self.runtime.enter();
            let mut future = pin!(start());
            loop {
                if let Ok(output) = self.runtime.block_on(timeout(SIGNAL_INTERVAL, &mut future)) {
                    return Ok(output);
                }
                // There is no interpreter to attach to while it exits beside a daemon thread.
                Python::try_attach(|py| py.check_signals()).transpose()?;
            }
        })
    }
}
