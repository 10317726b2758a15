//! Raises the exceptions of errors.py.

use std::{error::Error, fmt::Display, io, path::Path};

use pyo3::{
    exceptions::{PyOSError, PyValueError},
    import_exception,
    prelude::*,
};
use quorumsync_client::{ClientError, SubmitError};
use quorumsync_types::UpdateId;

use crate::records::format_name;

import_exception!(quorumsync.errors, VerificationError);
import_exception!(quorumsync.errors, UnavailableError);
import_exception!(quorumsync.errors, RequestError);
import_exception!(quorumsync.errors, SubmitTimeoutError);
import_exception!(quorumsync.errors, ConflictError);
import_exception!(quorumsync.errors, RejectedError);

pub fn create_value_error(error: impl Display) -> PyErr {
    PyValueError::new_err(error.to_string())
}

/// Python picks the subclass, such as `FileNotFoundError`, from the error number.
pub fn convert_file_error(path: &Path, error: io::Error) -> PyErr {
    match error.raw_os_error() {
        Some(number) => {
            PyOSError::new_err((number, error.kind().to_string(), path.as_os_str().to_owned()))
        }
        None => create_value_error(format!("{}: {error}", path.display())),
    }
}

pub fn convert_client_error(error: ClientError) -> PyErr {
    let causes = std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
    let message = Vec::from_iter(causes.map(ToString::to_string)).join(": ");
    match error {
        ClientError::Verification(_) => VerificationError::new_err(message),
        error if error.is_transient() => UnavailableError::new_err(message),
        error => RequestError::new_err((message, error.code().map(format_name))),
    }
}

pub fn convert_submit_error(id: UpdateId, error: SubmitError) -> PyErr {
    let (message, id) = (error.to_string(), id.to_string());
    match error {
        SubmitError::Conflict(_) => ConflictError::new_err((message, id)),
        SubmitError::Rejected(error) => {
            RejectedError::new_err((message, id, format_name(error.code)))
        }
        SubmitError::TimedOut { .. } => SubmitTimeoutError::new_err((message, id)),
    }
}
