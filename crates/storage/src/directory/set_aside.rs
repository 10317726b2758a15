//! Preserves files that a node cannot use and is about to replace.

use quorumsync_types::Domain;

use super::DataDirectory;
use crate::error::Result;

impl DataDirectory {
    /// Durably copies the readable content of the subdirectory `name` to one that no node reads,
    /// and returns its location. Its name derives from the content, so a retry adds no second copy.
    pub fn set_aside_subdirectory(&self, name: &str) -> Result<String> {
        let (mut files, mut hasher) = (Vec::new(), Domain::new("rejected-files").create_hasher());
        for file_name in self.list_directory(name)? {
            let bytes = self.read_content(&format!("{name}/{file_name}"))?.bytes;
            hasher.update(&bytes);
            files.push((file_name, bytes));
        }
        let target = format!("{name}-rejected-{}", &hasher.finalize().to_hex()[..16]);
        self.open_subdirectory(&target)?;
        for (file_name, bytes) in files {
            self.replace_file(&format!("{target}/{file_name}"), &[&bytes])?;
        }
        Ok(self.describe_path(&target))
    }
}
