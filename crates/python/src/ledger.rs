//! `Ledger`.

use std::{
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
    sync::Arc,
};

use pyo3::prelude::*;
use quorumsync_client::{
    files::read_genesis,
    locate_era_file, open_era_file,
    proof_file::{CertifiedFile, ProofFileError, describe_trusted_keys, verify_file_certificates},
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
    ///
    /// A file about a closed era needs `MirrorClient.verify_file`, or `trust_closed_eras`.
    fn verify_file(&self, py: Python<'_>, path: PathBuf) -> PyResult<String> {
        let assumption = describe_trusted_keys(&self.eras);
        let result = read_certified_file(py, &path, &self.eras)?.confirm_offline(&self.eras);
        let report = result.map_err(|error| convert_proof_error(&path, error))?;
        Ok(format!("{report}\n{assumption}"))
    }
}

pub fn read_certified_file(
    py: Python<'_>,
    path: &Path,
    eras: &EraTable,
) -> PyResult<CertifiedFile> {
    py.detach(|| verify_file_certificates(BufReader::new(File::open(path)?), eras))
        .map_err(|error| convert_proof_error(path, error))
}

fn convert_proof_error(path: &Path, error: ProofFileError) -> PyErr {
    let hint = match error {
        ProofFileError::Io(error) => return convert_file_error(path, error),
        ProofFileError::Unconfirmed { .. } => {
            "; call MirrorClient.verify_file, or set trust_closed_eras"
        }
        _ => "",
    };
    VerificationError::new_err(format!("{}: {error}{hint}", path.display()))
}
