//! `Key`, `Signer` and `SignedUpdate`.

use std::path::PathBuf;

use pyo3::prelude::*;
use quorumsync_client::{DEFAULT_TTL, Expiry, files::read_key, parse_public_key};
use quorumsync_types::{AccountId, Operation, SecretKey, Update};

use crate::{
    arguments::{convert_bytes, convert_seconds, extract_time},
    errors::{convert_file_error, create_value_error},
    ledger::Ledger,
};

/// An Ed25519 private key from its 32-byte seed, such as `secrets.token_bytes(32)`.
#[pyclass(frozen, module = "quorumsync")]
pub struct Key(SecretKey);

#[pymethods]
impl Key {
    #[new]
    fn new(seed: &[u8]) -> PyResult<Self> {
        Ok(Self(SecretKey::from_seed(convert_bytes("seed", seed)?)))
    }

    /// Read a key file of the command line. Only its owner may have access to it.
    #[staticmethod]
    fn read_file(path: PathBuf) -> PyResult<Self> {
        read_key(&path).map(Self).map_err(|error| convert_file_error(&path, error))
    }

    /// The public key in hexadecimal.
    #[getter]
    fn get_public_key(&self) -> String {
        self.0.public_key().to_string()
    }
}

/// An update that is saved at most once, however often it is submitted. Store `bytes(update)` first.
#[pyclass(frozen, eq, from_py_object, module = "quorumsync")]
#[derive(Clone, PartialEq)]
pub struct SignedUpdate(pub Update);

#[pymethods]
impl SignedUpdate {
    #[new]
    fn new(data: &[u8]) -> PyResult<Self> {
        Update::parse(data.to_vec().into()).map(Self).map_err(create_value_error)
    }

    fn __bytes__(&self) -> &[u8] {
        self.0.bytes()
    }

    fn __repr__(&self) -> String {
        format!("<SignedUpdate {}>", self.0.id())
    }

    #[getter]
    fn get_id(&self) -> String {
        self.0.id().to_string()
    }
}

#[derive(FromPyObject)]
enum Memo {
    #[pyo3(annotation = "str")]
    Text(String),
    #[pyo3(annotation = "bytes")]
    Bytes(pyo3::pybacked::PyBackedBytes),
}

/// Signs the updates of one payer, without using the network. Each call gives a new payment.
///
/// An update expires after `ttl_s`, by default 120, or else at `expires_at`.
#[pyclass(frozen, module = "quorumsync")]
pub struct Signer(quorumsync_client::Signer);

#[pymethods]
impl Signer {
    #[new]
    fn new(ledger: &Ledger, payer: u64, key: &Key) -> Self {
        Self(quorumsync_client::Signer::new(&ledger.genesis, AccountId(payer), key.0.clone()))
    }

    /// Sign a payment of `amount` to the account `payee`.
    #[pyo3(signature = (payee, amount, *, memo = None, ttl_s = None, expires_at = None))]
    fn sign_transfer(
        &self,
        py: Python<'_>,
        payee: u64,
        amount: u64,
        memo: Option<Memo>,
        ttl_s: Option<f64>,
        expires_at: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<SignedUpdate> {
        let operation = Operation::Transfer { payee: AccountId(payee), amount };
        self.sign_update(py, operation, memo, extract_expiry(ttl_s, expires_at)?)
    }

    /// Sign the opening of an account for `public_key`. The payer must be the registrar.
    #[pyo3(signature = (public_key, *, memo = None, ttl_s = None, expires_at = None))]
    fn sign_opening(
        &self,
        py: Python<'_>,
        public_key: &str,
        memo: Option<Memo>,
        ttl_s: Option<f64>,
        expires_at: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<SignedUpdate> {
        let key = parse_public_key(public_key).map_err(create_value_error)?;
        self.sign_update(
            py,
            Operation::OpenAccount { key },
            memo,
            extract_expiry(ttl_s, expires_at)?,
        )
    }

    /// Sign the replacement of the payer's key by `public_key`. Once that is saved, only a new `Signer` works.
    #[pyo3(signature = (public_key, *, memo = None, ttl_s = None, expires_at = None))]
    fn sign_key_rotation(
        &self,
        py: Python<'_>,
        public_key: &str,
        memo: Option<Memo>,
        ttl_s: Option<f64>,
        expires_at: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<SignedUpdate> {
        let key = parse_public_key(public_key).map_err(create_value_error)?;
        self.sign_update(py, Operation::RotateKey { key }, memo, extract_expiry(ttl_s, expires_at)?)
    }
}

impl Signer {
    fn sign_update(
        &self,
        py: Python<'_>,
        operation: Operation,
        memo: Option<Memo>,
        expiry: Expiry,
    ) -> PyResult<SignedUpdate> {
        let memo: &[u8] = match &memo {
            Some(Memo::Text(text)) => text.as_bytes(),
            Some(Memo::Bytes(bytes)) => bytes,
            None => &[],
        };
        let update = py.detach(|| self.0.sign_update(operation, memo, expiry));
        update.map(SignedUpdate).map_err(create_value_error)
    }
}

fn extract_expiry(ttl_s: Option<f64>, expires_at: Option<&Bound<'_, PyAny>>) -> PyResult<Expiry> {
    match (ttl_s, expires_at) {
        (None, None) => Ok(Expiry::After(DEFAULT_TTL)),
        (Some(seconds), None) => convert_seconds("ttl_s", seconds).map(Expiry::After),
        (None, Some(time)) => extract_time("expires_at", time).map(Expiry::At),
        _ => Err(create_value_error("ttl_s and expires_at exclude each other")),
    }
}
