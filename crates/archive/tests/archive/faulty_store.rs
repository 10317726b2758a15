//! An object store in memory that fails on demand, and refuses every deletion.

use std::{fmt, sync::Arc};

use futures::{TryStreamExt, executor::block_on, stream::BoxStream};
use object_store::{memory::InMemory, path::Path, *};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fault {
    #[default]
    None,
    /// Every operation fails.
    Down,
    /// No operation returns.
    Hung,
    /// Writes fail.
    Full,
    /// Writes of segments succeed, with one wrong byte.
    CorruptWrites,
    /// This many more operations succeed. The next takes effect but fails, and then the store is down.
    DownAfter(usize),
}

#[derive(Debug, Default)]
pub struct FaultyStore {
    inner: Arc<InMemory>,
    fault: Mutex<Fault>,
}

impl FaultyStore {
    pub fn set_fault(&self, fault: Fault) {
        *self.fault.lock() = fault;
    }

    pub fn get_fault(&self) -> Fault {
        *self.fault.lock()
    }

    pub fn list_paths(&self, prefix: &str) -> Vec<String> {
        let objects = block_on(self.inner.list(None).try_collect::<Vec<_>>()).unwrap();
        let paths = objects.iter().map(|object| object.location.to_string());
        paths.filter(|path| path.starts_with(prefix)).collect()
    }

    pub fn read_bytes(&self, path: &str) -> Vec<u8> {
        block_on(async { self.inner.get(&path.into()).await?.bytes().await }).unwrap().into()
    }

    pub fn write_bytes(&self, path: &str, bytes: Vec<u8>) {
        block_on(self.inner.put(&path.into(), bytes.into())).unwrap();
    }

    pub fn remove_object(&self, path: &str) {
        block_on(self.inner.delete(&path.into())).unwrap();
    }

    pub fn flip_last_byte(&self, path: &str) {
        self.write_bytes(path, flip_last_byte(self.read_bytes(path)));
    }

    async fn run<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let fault = {
            let mut fault = self.fault.lock();
            let next = match *fault {
                Fault::DownAfter(count) => {
                    count.checked_sub(1).map_or(Fault::Down, Fault::DownAfter)
                }
                fault => fault,
            };
            std::mem::replace(&mut *fault, next)
        };
        match fault {
            Fault::Hung => std::future::pending().await,
            Fault::Down => Err(create_error("connection refused")),
            Fault::DownAfter(0) => operation.await.and(Err(create_error("connection reset"))),
            _ => operation.await,
        }
    }
}

fn flip_last_byte(mut bytes: Vec<u8>) -> Vec<u8> {
    *bytes.last_mut().unwrap() ^= 1;
    bytes
}

fn create_error(message: &str) -> Error {
    Error::Generic { store: "test", source: message.into() }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let payload = match self.get_fault() {
            Fault::Full => return Err(create_error("no space left")),
            Fault::CorruptWrites if path.as_ref().starts_with("segments/") => {
                flip_last_byte(bytes::Bytes::from(payload).into()).into()
            }
            _ => payload,
        };
        self.run(self.inner.put_opts(path, payload, options)).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.run(self.inner.get_opts(path, options)).await
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.run(self.inner.list_with_delimiter(prefix)).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        panic!("a multipart upload of {path} could need permission to abort it")
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        panic!("a node has no permission to delete")
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        panic!("a recursive listing of {prefix:?} grows with the history")
    }

    async fn copy_opts(&self, from: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        panic!("{from} is copied, but objects are written once")
    }
}
