//! The object that names an archive's format, ledger and owner. It keeps two nodes from sharing one
//! archive by mistake, which would count one copy of the history twice.

use quorumsync_types::{LedgerId, NodeId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{ARCHIVE_FORMAT_VERSION, ArchiveError, Objects, error::Result, layout::MARKER_PATH};

const MAX_MARKER_BYTES: u64 = 4096;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Marker {
    format_version: u16,
    ledger_id: LedgerId,
    owner: NodeId,
}

/// What the marker of every format version holds.
#[derive(Deserialize)]
struct Version {
    format_version: u16,
}

impl Marker {
    pub fn new(ledger_id: LedgerId, owner: NodeId) -> Self {
        Self { format_version: ARCHIVE_FORMAT_VERSION, ledger_id, owner }
    }

    /// Fails unless the archive has this release's format and the ledger `expected`.
    pub fn read(objects: &Objects, expected: LedgerId) -> Result<Self> {
        let bytes = objects.read_object(MARKER_PATH, MAX_MARKER_BYTES)?;
        let (Version { format_version }, url) = (parse(objects, &bytes)?, objects.get_url().into());
        if format_version != ARCHIVE_FORMAT_VERSION {
            return Err(ArchiveError::UnsupportedVersion { url, found: format_version });
        }
        let marker: Self = parse(objects, &bytes)?;
        if marker.ledger_id != expected {
            return Err(ArchiveError::WrongLedger { url, expected, found: marker.ledger_id });
        }
        Ok(marker)
    }

    /// Fails unless the archive has this marker.
    pub fn check_owner(self, objects: &Objects) -> Result<()> {
        let (expected, found) = (self.owner, Self::read(objects, self.ledger_id)?.owner);
        if found != expected {
            return Err(ArchiveError::WrongOwner {
                url: objects.get_url().into(),
                expected,
                found,
            });
        }
        Ok(())
    }

    /// Like [`Self::check_owner`], but first writes this marker if the archive has none.
    pub fn claim_archive(self, objects: &Objects) -> Result<()> {
        match self.check_owner(objects) {
            Err(ArchiveError::NotFound { .. }) => {
                objects.require_directory()?;
                objects.create_object(MARKER_PATH, encode_json(&self).into())?;
                self.check_owner(objects)
            }
            result => result,
        }
    }
}

fn parse<T: DeserializeOwned>(objects: &Objects, bytes: &[u8]) -> Result<T> {
    serde_json::from_slice(bytes).map_err(|error| objects.describe_damage(MARKER_PATH, error))
}

pub(crate) fn encode_json(value: &impl Serialize) -> Vec<u8> {
    (serde_json::to_string_pretty(value).expect("the value has a JSON form") + "\n").into()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use quorumsync_types::{AuthorityIndex, testing::TestLedger};

    use super::*;
    use crate::Location;

    #[test]
    fn write_to_a_detached_directory_does_not_create_a_new_archive() {
        let parent = tempfile::tempdir().unwrap();
        let [root, detached] = ["archive", "detached"].map(|name| parent.path().join(name));
        fs::create_dir(&root).unwrap();
        let objects = Objects::new(&Location::Directory(root.clone())).unwrap();
        let ledger = TestLedger::with_parameters(1, 1, 100, Default::default()).unwrap();
        let marker = Marker::new(ledger.eras.ledger_id(), AuthorityIndex(0).into());
        marker.claim_archive(&objects).unwrap();

        // The volume is detached between the check of the marker and the write.
        fs::rename(&root, &detached).unwrap();
        let paths = ["segments/00000000/object", "object"];
        let results = paths.map(|path| {
            [objects.create_object(path, "a".into()), objects.replace_object(path, "a".into())]
        });
        assert!(marker.claim_archive(&objects).is_err(), "a restart claims a new archive");
        assert!(!root.exists());
        for result in results.into_iter().flatten() {
            assert!(matches!(result, Err(ArchiveError::Unavailable { .. })), "{result:?}");
        }

        fs::rename(&detached, &root).unwrap();
        marker.claim_archive(&objects).unwrap();
        for path in paths {
            objects.create_object(path, "b".into()).unwrap();
            objects.create_object(path, "c".into()).unwrap();
            assert_eq!(objects.read_object(path, 1).unwrap(), "b");
            objects.replace_object(path, "d".into()).unwrap();
            assert_eq!(objects.read_object(path, 1).unwrap(), "d");
        }
        assert_eq!(objects.list_names("segments/00000000").unwrap(), ["object"]);
    }
}
