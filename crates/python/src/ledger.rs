//! `Ledger`.

use std::{fs::File, io::BufReader, path::PathBuf, sync::Arc};

use pyo3::prelude::*;
use quorumsync_client::{
    files::read_genesis,
    locate_era_file, open_era_file,
    proof_file::{ProofFileError, verify_proof_file},
};
use quorumsync_types::{EraTable, Genesis};

use crate::errors::{VerificationError, convert_file_error};

/// A ledger's genesis file, which is all that this package trusts. Changes of the committee are
/// verified as they are met, and saved in eras.json beside that file.
///
/// A read of a closed era downloads the headers up to that era's end, unless `trust_closed_eras` is set.
#[pyclass(frozen, module = "quorumsync")]
pub struct Ledger {
    pub genesis: Genesis,
    pub eras: Arc<EraTable>,
}

#[pymethods]
impl Ledger {
    #[new]
    #[pyo3(signature = (genesis_path, *, trust_closed_eras = false))]
    fn new(genesis_path: PathBuf, trust_closed_eras: bool) -> PyResult<Self> {
        let genesis = read_genesis(&genesis_path)
            .map_err(|error| convert_file_error(&genesis_path, error))?;
        let era_path = locate_era_file(&genesis_path);
        let eras = open_era_file(&genesis, &era_path)
            .map_err(|error| convert_file_error(&era_path, error))?;
        if trust_closed_eras {
            eras.trust_closed_eras();
        }
        Ok(Self { genesis, eras })
    }

    /// The ledger's ID in hexadecimal.
    #[getter]
    fn get_id(&self) -> String {
        self.eras.ledger_id().to_string()
    }

    /// Verify a proof file offline, and return a text that says what it does and does not prove.
    fn verify_file(&self, py: Python<'_>, path: PathBuf) -> PyResult<String> {
        let result =
            py.detach(|| verify_proof_file(BufReader::new(File::open(&path)?), &self.eras));
        result.map(|report| report.to_string()).map_err(|error| match error {
            ProofFileError::Io(error) => convert_file_error(&path, error),
            error => VerificationError::new_err(format!("{}: {error}", path.display())),
        })
    }
}
