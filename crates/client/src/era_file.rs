//! The file in which a client keeps the eras that it has verified, so that the keys of a closed era
//! cannot mislead it after a restart.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use quorumsync_types::{EraNumber, EraTable, EraTransition, Genesis};

use crate::anchor_file::{read_anchor_file, save_later_anchors};

/// Returns the path of the era file that belongs to a genesis file.
pub fn locate_era_file(genesis_path: &Path) -> PathBuf {
    genesis_path.with_file_name("eras.json")
}

/// Returns the eras of `genesis` and of the file at `path`, which may be missing. Each era that is
/// later appended to the table is saved there; a failure to do so is logged. A second file beside
/// it caches the anchors of closed eras.
pub fn open_era_file(genesis: &Genesis, path: &Path) -> io::Result<Arc<EraTable>> {
    let eras = Arc::new(genesis.to_era_table());
    read_era_file(path, &eras)?;
    save_later_anchors(path, &eras);
    let (table, path) = (Arc::downgrade(&eras), path.to_owned());
    eras.add_observer(move |_| {
        if let Some(Err(error)) = table.upgrade().map(|eras| write_era_file(&path, &eras)) {
            tracing::warn!("cannot save the newest era in {}: {error}", path.display());
        }
    });
    Ok(eras)
}

/// Verifies the eras in the file at `path`, which may be missing, and adds them to `eras`.
pub fn read_era_file(path: &Path, eras: &EraTable) -> io::Result<()> {
    eras.add_transitions(read_transitions(path)?).map_err(io::Error::other)?;
    read_anchor_file(path, eras);
    Ok(())
}

fn read_transitions(path: &Path) -> io::Result<Vec<EraTransition>> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        text => Ok(serde_json::from_str(text?.trim_start_matches('\u{feff}'))?),
    }
}

/// Durably replaces the file at `path`, unless another process has saved as many eras there.
pub fn write_era_file(path: &Path, eras: &EraTable) -> io::Result<()> {
    let directory = File::open(path.with_file_name("."))?;
    directory.lock()?;
    let transitions = Vec::from_iter(eras.iter_transitions(EraNumber::GENESIS));
    if read_transitions(path)?.len() >= transitions.len() {
        return Ok(());
    }
    let temporary_path = path.with_added_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    writeln!(file, "{}", serde_json::to_string_pretty(&transitions)?)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    directory.sync_all()
}
