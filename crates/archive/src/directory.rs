//! Writes to a directory archive. `object_store` would also create a missing root directory, which
//! puts a second archive at the path of a detached volume.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use object_store::{PutMode, PutPayload};

/// Writes the file `relative_path` atomically and durably. Creates directories only below `root`.
/// With [`PutMode::Create`], it leaves an existing file unchanged.
pub(crate) fn write_file(
    root: &Path,
    relative_path: &Path,
    payload: &PutPayload,
    mode: &PutMode,
) -> io::Result<()> {
    let mut directory = root.to_owned();
    for component in relative_path.parent().into_iter().flatten() {
        directory.push(component);
        ignore_already_exists(fs::create_dir(&directory))?;
    }
    let path = root.join(relative_path);
    // Listings of `object_store` omit names that end in `#` and a number.
    let mut staging_path = path.clone().into_os_string();
    staging_path.push(format!("#{}", rand::random::<u64>()));
    let mut file = File::create_new(&staging_path)?;
    let result = payload.iter().try_for_each(|bytes| file.write_all(bytes)).and_then(|()| {
        file.sync_all()?;
        drop(file);
        match mode {
            PutMode::Create => ignore_already_exists(fs::hard_link(&staging_path, &path)),
            _ => fs::rename(&staging_path, &path),
        }
    });
    // This fails after a rename. A staging file that remains only occupies space.
    let _ = fs::remove_file(&staging_path);
    result.and_then(|()| sync_parents(root, relative_path))
}

/// Syncs each directory from the parent of `relative_path` through `root`.
pub(crate) fn sync_parents(root: &Path, relative_path: &Path) -> io::Result<()> {
    (relative_path.ancestors().skip(1))
        .try_for_each(|parent| File::open(root.join(parent))?.sync_all())
}

fn ignore_already_exists(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}
