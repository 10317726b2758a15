//! The chain of eras. Segments do not prove it, since a window may span a closing checkpoint.

use quorumsync_types::{EraNumber, EraTable, InvalidData};

use crate::{ArchiveError, Objects, error::Result, layout::format_era_path, marker::encode_json};

const MAX_ERA_BYTES: u64 = 16 << 20;

/// Writes the transitions of `eras` that follow `written`, and returns the last era.
pub(crate) fn write_eras(
    objects: &Objects,
    eras: &EraTable,
    mut written: EraNumber,
) -> Result<EraNumber> {
    for transition in eras.iter_transitions(written) {
        written = transition.next.number;
        objects.ensure_content(&format_era_path(written), &encode_json(&transition).into())?;
    }
    Ok(written)
}

/// Verifies the archived eras after the last of `eras`, and adds them.
pub(crate) fn load_eras(objects: &Objects, eras: &EraTable) -> Result<()> {
    loop {
        let path = format_era_path(eras.get_current().number().next());
        let bytes = match objects.read_object(&path, MAX_ERA_BYTES) {
            Err(ArchiveError::NotFound { .. }) => return Ok(()),
            result => result?,
        };
        let transition =
            serde_json::from_slice(&bytes).map_err(|error| InvalidData::malformed("era", error));
        match transition.and_then(|transition| eras.add_transition(transition)) {
            Ok(true) => {}
            Ok(false) => return Err(objects.describe_damage(&path, "it holds an earlier era")),
            Err(error) => return Err(objects.describe_damage(&path, error)),
        }
    }
}
