//! Where an archive is.

use std::{
    fmt,
    net::IpAddr,
    path::{Path, PathBuf},
};

use quorumsync_types::InvalidData;
use reqwest::Url;

use crate::{Credentials, layout};

const DEFAULT_REGION: &str = "us-east-1";

/// What an `s3://` URL needs besides. Nothing comes from the environment or a metadata service.
#[derive(Debug, Default)]
pub struct S3Options {
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub credentials: Option<Credentials>,
    /// Permits an `http` endpoint beyond loopback.
    pub allow_insecure: bool,
}

#[derive(Debug)]
pub enum Location {
    /// An absolute path.
    Directory(PathBuf),
    Bucket(Bucket),
}

#[derive(Debug)]
pub struct Bucket {
    pub(crate) name: String,
    pub(crate) prefix: object_store::path::Path,
    pub(crate) endpoint: Url,
    pub(crate) region: String,
    pub(crate) credentials: Credentials,
}

impl Location {
    /// Parses a path, which may be relative to `base_directory`, a `file://` URL, or
    /// `s3://BUCKET/PREFIX`. It does no I/O.
    pub fn parse(
        url: &str,
        base_directory: &Path,
        options: S3Options,
    ) -> Result<Self, InvalidData> {
        let reject_url = |detail: &str| InvalidData::malformed("url", format!("{url:?} {detail}"));
        let path = match url.split_once("://") {
            None if url.is_empty() || url.starts_with('~') => {
                return Err(reject_url("is empty, or starts with a ~ that is not expanded"));
            }
            None => std::path::absolute(base_directory.join(url)).ok(),
            Some(("file", _)) => Url::parse(url).ok().and_then(|url| url.to_file_path().ok()),
            Some(("s3", rest)) => {
                let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
                if name.is_empty() || !name.bytes().all(is_allowed) {
                    return Err(reject_url("does not start with a bucket name"));
                }
                let prefix = object_store::path::Path::parse(prefix)
                    .map_err(|error| reject_url(&format!("has an invalid prefix: {error}")))?;
                return Bucket::new(name, prefix, options).map(Self::Bucket);
            }
            Some(_) => return Err(reject_url("is not a path, file:///PATH or s3://BUCKET/PREFIX")),
        };
        if options.endpoint.is_some() || options.region.is_some() || options.credentials.is_some() {
            return Err(reject_url("is a directory, which has no endpoint, region or credentials"));
        }
        let path = path.and_then(|path| remove_dot_components(&path));
        path.map(Self::Directory).ok_or_else(|| reject_url("is not a local path"))
    }

    /// Tells whether this is `directory`, which is absolute, or below it. It resolves no links.
    pub fn is_within(&self, directory: &Path) -> bool {
        let Self::Directory(path) = self else { return false };
        remove_dot_components(directory).is_some_and(|directory| path.starts_with(directory))
    }
}

impl Bucket {
    fn new(
        name: &str,
        prefix: object_store::path::Path,
        options: S3Options,
    ) -> Result<Self, InvalidData> {
        let require = |field| InvalidData::malformed(field, "it is required with an s3:// URL");
        let endpoint = options.endpoint.ok_or_else(|| require("endpoint"))?;
        let region = options.region.unwrap_or_else(|| DEFAULT_REGION.into());
        if region.is_empty() || !region.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(InvalidData::malformed("region", format!("{region:?} is not a name")));
        }
        Ok(Self {
            name: name.into(),
            prefix,
            endpoint: parse_endpoint(&endpoint, options.allow_insecure)?,
            region,
            credentials: options.credentials.ok_or_else(|| require("credentials"))?.validate()?,
        })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::Bucket(Bucket { name, prefix, .. }) => write!(formatter, "s3://{name}/{prefix}"),
        }
    }
}

/// Tells an archive from a data directory, also if the archive has lost its marker.
pub fn is_archive_directory(path: &Path) -> bool {
    [layout::MARKER_PATH, layout::SEGMENT_DIRECTORY].iter().any(|name| path.join(name).exists())
}

/// Object paths cannot contain `..`.
fn remove_dot_components(path: &Path) -> Option<PathBuf> {
    Url::parse(Url::from_file_path(path).ok()?.as_str()).ok()?.to_file_path().ok()
}

fn parse_endpoint(text: &str, allow_insecure: bool) -> Result<Url, InvalidData> {
    let reject = |detail| Err(InvalidData::malformed("endpoint", format!("{text:?} {detail}")));
    let is_origin = |url: &Url| {
        matches!(url.scheme(), "http" | "https")
            && url.as_str().strip_suffix('/') == Some(&url.origin().ascii_serialization())
    };
    let Some(url) = Url::parse(text).ok().filter(is_origin) else {
        return reject("is not https://HOST or https://HOST:PORT");
    };
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    if url.scheme() == "http" && !is_loopback && !allow_insecure {
        return reject("is beyond loopback: use https, or allow_insecure");
    }
    Ok(url)
}
