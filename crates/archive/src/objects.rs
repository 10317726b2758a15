//! Blocking operations on the objects of one archive. None of them deletes.

use std::{
    error::Error,
    fs::File,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use object_store::{
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload, local::LocalFileSystem,
    prefix::PrefixStore,
};
use rustix::io::Errno;
use tokio::runtime::Runtime;

use crate::{
    ArchiveError, Location,
    directory::{sync_parents, write_file},
    error::Result,
    s3,
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// A timeout grows by the time that the operation's bytes take at this rate.
const MIN_BYTES_PER_SECOND: f64 = 256.0 * 1024.0;
/// A hung directory blocks at most this many threads.
const MAX_FILE_THREAD_COUNT: usize = 32;
const MAX_DETAIL_CHARACTERS: usize = 500;

/// Apart from a node's runtime, so that a hung archive takes none of its threads.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread()
        .thread_name("archive-io")
        .worker_threads(2)
        .max_blocking_threads(MAX_FILE_THREAD_COUNT)
        .enable_all()
        .build()
        .expect("cannot create the archive's threads")
});

/// Paths are relative to the archive. Cloning is cheap.
#[derive(Clone)]
pub struct Objects {
    store: Arc<dyn ObjectStore>,
    url: Arc<str>,
    /// `None` for a bucket.
    directory: Option<PathBuf>,
    timeout: Duration,
}

/// The content of one directory of an archive.
pub(crate) struct Listing {
    pub directory_names: Vec<String>,
    pub objects: Vec<ListedObject>,
}

pub(crate) struct ListedObject {
    pub name: String,
    pub byte_count: u64,
    /// In whole seconds, which is all that a bucket reports outside of listings.
    pub modified_at_s: i64,
}

impl From<&ObjectMeta> for ListedObject {
    fn from(object: &ObjectMeta) -> Self {
        Self {
            name: get_name(&object.location),
            byte_count: object.size,
            modified_at_s: object.last_modified.timestamp(),
        }
    }
}

fn get_name(path: &object_store::path::Path) -> String {
    path.filename().unwrap_or_default().to_owned()
}

impl Objects {
    /// Does no I/O on the archive, which may be down.
    pub fn new(location: &Location) -> Result<Self> {
        let url = location.to_string();
        let create = || -> object_store::Result<Self> {
            Ok(match location {
                Location::Directory(path) => {
                    let prefix = object_store::path::Path::from_absolute_path(path)?;
                    let store = PrefixStore::new(LocalFileSystem::new(), prefix);
                    Self {
                        directory: Some(path.clone()),
                        ..Self::from_store(Arc::new(store), &url)
                    }
                }
                Location::Bucket(bucket) => {
                    let store = PrefixStore::new(s3::create_client(bucket)?, bucket.prefix.clone());
                    Self::from_store(Arc::new(store), &url)
                }
            })
        };
        create().map_err(|error| convert_error("open", url.clone(), &error))
    }

    /// `url` names the archive in errors. A write to `store` must be durable when it returns.
    pub fn from_store(store: Arc<dyn ObjectStore>, url: &str) -> Self {
        let url = url.trim_end_matches('/').into();
        Self { store, url, directory: None, timeout: DEFAULT_TIMEOUT }
    }

    /// Sets the timeout of an operation that transfers nothing.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    pub(crate) fn format_url(&self, path: &str) -> String {
        format!("{}/{path}", self.url)
    }

    pub(crate) fn describe_damage(&self, path: &str, detail: impl ToString) -> ArchiveError {
        ArchiveError::Damaged { url: self.format_url(path), detail: detail.to_string() }
    }

    /// A missing directory lists as empty.
    pub(crate) fn list_directory(&self, path: &str) -> Result<Listing> {
        let prefix = path.into();
        let result = self.run("list", path, 0, self.store.list_with_delimiter(Some(&prefix)))?;
        Ok(Listing {
            directory_names: result.common_prefixes.iter().map(get_name).collect(),
            objects: result.objects.iter().map(ListedObject::from).collect(),
        })
    }

    /// Lists the names in the directory `path`, which exists, without examining any file.
    pub(crate) fn list_names(&self, path: &str) -> Result<Vec<String>> {
        let relative_path = PathBuf::from(path);
        let names = self.access_directory("list", path, move |directory| {
            let entries = directory.join(relative_path).read_dir()?;
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
        })?;
        let list_objects = || {
            Ok(self.list_directory(path)?.objects.into_iter().map(|object| object.name).collect())
        };
        names.map_or_else(list_objects, Ok)
    }

    pub(crate) fn read_metadata(&self, path: &str) -> Result<ListedObject> {
        Ok((&self.run("read", path, 0, self.store.head(&path.into()))?).into())
    }

    pub(crate) fn read_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let (location, length) = (path.into(), range.end - range.start);
        let bytes = self.run("read", path, length, self.store.get_range(&location, range))?;
        if bytes.len() as u64 != length {
            return Err(self.describe_damage(path, "it is truncated"));
        }
        Ok(bytes)
    }

    pub(crate) fn read_object(&self, path: &str, max_byte_count: u64) -> Result<Bytes> {
        let result = self.run("read", path, 0, self.store.get(&path.into()))?;
        let byte_count = result.meta.size;
        if byte_count > max_byte_count {
            let detail = format!("it has {byte_count} bytes, expected at most {max_byte_count}");
            return Err(self.describe_damage(path, detail));
        }
        self.run("read", path, byte_count, result.bytes())
    }

    /// Leaves an existing object unchanged.
    pub(crate) fn create_object(&self, path: &str, payload: PutPayload) -> Result<()> {
        self.put_object(path, payload, PutMode::Create)
    }

    /// Only for an object that is known to be damaged.
    pub(crate) fn replace_object(&self, path: &str, payload: PutPayload) -> Result<()> {
        self.put_object(path, payload, PutMode::Overwrite)
    }

    /// Makes the object at `path` hold `bytes`, and reads it back.
    pub(crate) fn ensure_content(&self, path: &str, bytes: &Bytes) -> Result<()> {
        let compare_content = || {
            self.flush_object(path)?;
            if self.read_object(path, bytes.len() as u64)? == bytes {
                return Ok(());
            }
            Err(self.describe_damage(path, "it differs from this node's copy"))
        };
        match compare_content() {
            Err(ArchiveError::NotFound { .. }) => self.create_object(path, bytes.clone().into())?,
            Err(ArchiveError::Damaged { .. }) => self.replace_object(path, bytes.clone().into())?,
            result => return result,
        }
        compare_content()
    }

    /// Makes a file durable, whoever wrote it, and makes the next read come from the device. An
    /// object in a bucket is durable once it is visible.
    pub(crate) fn flush_object(&self, path: &str) -> Result<()> {
        let relative_path = PathBuf::from(path);
        self.access_directory("sync", path, move |directory| {
            let file = File::open(directory.join(&relative_path))?;
            file.sync_all()?;
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
            sync_parents(directory, &relative_path)
        })
        .map(drop)
    }

    /// Fails if the directory is missing, as it is when its volume is not mounted.
    pub(crate) fn require_directory(&self) -> Result<()> {
        self.access_directory("open", "", |directory| directory.read_dir()).map(drop)
    }

    /// Returns `None` for a bucket.
    fn access_directory<T: Send + 'static>(
        &self,
        operation: &'static str,
        path: &str,
        access: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let Some(directory) = self.directory.clone() else { return Ok(None) };
        self.run(operation, path, 0, async {
            let result = tokio::task::spawn_blocking(move || access(&directory)).await?;
            result.map(Some).map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => {
                    object_store::Error::NotFound { path: path.into(), source: error.into() }
                }
                _ => object_store::Error::Generic { store: "directory", source: error.into() },
            })
        })
    }

    fn put_object(&self, path: &str, payload: PutPayload, mode: PutMode) -> Result<()> {
        self.run("write", path, payload.content_length() as u64, async {
            if let Some(root) = self.directory.clone() {
                let relative_path = PathBuf::from(path);
                let write = move || write_file(&root, &relative_path, &payload, &mode);
                return tokio::task::spawn_blocking(write).await?.map_err(|error| {
                    object_store::Error::Generic { store: "directory", source: error.into() }
                });
            }
            match self.store.put_opts(&path.into(), payload, mode.into()).await {
                Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                // The bucket is missing, not the object.
                Err(object_store::Error::NotFound { source, .. }) => {
                    Err(object_store::Error::Generic { store: "archive", source })
                }
                Err(error) => Err(error),
            }
        })
    }

    fn run<T>(
        &self,
        operation: &'static str,
        path: &str,
        byte_count: u64,
        future: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let timeout =
            self.timeout + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        match RUNTIME.block_on(async { tokio::time::timeout(timeout, future).await }) {
            Ok(result) => {
                result.map_err(|error| convert_error(operation, self.format_url(path), &error))
            }
            Err(_) => Err(ArchiveError::Unavailable {
                operation,
                url: self.format_url(path),
                detail: format!("no reply within {:.1} s", timeout.as_secs_f64()),
            }),
        }
    }
}

fn convert_error(
    operation: &'static str,
    url: String,
    error: &object_store::Error,
) -> ArchiveError {
    if let object_store::Error::NotFound { .. } = error {
        return ArchiveError::NotFound { url };
    }
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    let root_cause = causes.last().unwrap_or(error);
    // The text may come from the server.
    let detail = (root_cause.to_string().chars().take(MAX_DETAIL_CHARACTERS))
        .map(|character| if character.is_control() { ' ' } else { character })
        .collect();
    match root_cause.downcast_ref().and_then(Errno::from_io_error) {
        Some(Errno::IO) if operation == "read" => ArchiveError::Damaged { url, detail },
        _ => ArchiveError::Unavailable { operation, url, detail },
    }
}
