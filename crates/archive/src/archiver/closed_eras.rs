//! Detects a segment that retired keys have certified, once the store cannot be compared with it.
//!
//! Each segment is linked to its successor, so a pass of the scrub links all to the end of their era.

use quorumsync_storage::StorageError;
use quorumsync_types::{CheckpointHeader, InvalidData, require_match};

use super::Context;
use crate::{error::Result, layout::get_group, reader::find_segment, segment::Segment};

impl Context {
    /// Fails as damage of the object at `path` if its last `header` contradicts its anchor, or else its child.
    pub(super) fn check_ancestry(&self, path: &str, header: &CheckpointHeader) -> Result<()> {
        let result = match self.options.eras.verify_anchor(header) {
            Err(InvalidData::MissingAnchor(_)) => match self.read_child(header)? {
                Some(child) => {
                    let is_parent = child.parent_digest == header.compute_digest();
                    require_match(is_parent, "parent header", child.number)
                }
                // Only anchored history closes the gap, and the next pass compares it.
                None => Ok(()),
            },
            result => result,
        };
        result.map_err(|error| self.objects.describe_damage(path, error))
    }

    /// Returns `None` if the child is lost.
    fn read_child(&self, parent: &CheckpointHeader) -> Result<Option<CheckpointHeader>> {
        let number = parent.number.next();
        match self.store.read_header(number) {
            Err(StorageError::Pruned { .. }) => {}
            result => return Ok(Some(result?)),
        }
        let listing = self.objects.list_segments(get_group(number))?;
        let Some(listed) = find_segment(&listing, number) else { return Ok(None) };
        match Segment::load(&self.objects, &self.options.eras, listed) {
            Err(error) if error.is_data_loss() => Ok(None),
            segment => Ok(Some(segment?.get_manifest(number).header)),
        }
    }
}
