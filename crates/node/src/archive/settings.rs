//! The `[archive]` and `[sync.archive]` tables of a node's settings.

use std::{
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use quorumsync_archive::{Location, Objects, S3Options};
use serde::{Deserialize, Serialize};

use crate::{
    NodeError, Settings,
    files::{access_file, read_credentials},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveSettings {
    /// An existing directory, or `s3://BUCKET/PREFIX`.
    pub url: String,
    /// The only server that the node contacts for a bucket.
    pub endpoint: Option<String>,
    pub region: Option<String>,
    /// A file with the bucket's `access_key_id` and `secret_access_key`.
    pub credentials: Option<PathBuf>,
    /// Permits an `http` endpoint beyond loopback.
    #[serde(default)]
    pub allow_insecure: bool,
    /// The most certified time that one segment spans.
    #[serde(default = "get_default_interval_s")]
    pub interval_s: NonZeroU32,
    /// The rate at which the whole archive is read again.
    #[serde(default = "get_default_scrub_mbit_s")]
    pub scrub_mbit_s: NonZeroU32,
    /// The rate at which segments that the store lacks are fetched from authorities.
    #[serde(default = "get_default_refill_mbit_s")]
    pub refill_mbit_s: NonZeroU32,
}

/// An archive of any node, which a mirror only reads. The fields equal those of [`ArchiveSettings`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveAddress {
    pub url: String,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub credentials: Option<PathBuf>,
    #[serde(default)]
    pub allow_insecure: bool,
}

fn get_default_interval_s() -> NonZeroU32 {
    const { NonZeroU32::new(60).unwrap() }
}

fn get_default_scrub_mbit_s() -> NonZeroU32 {
    const { NonZeroU32::new(20).unwrap() }
}

fn get_default_refill_mbit_s() -> NonZeroU32 {
    const { NonZeroU32::new(200).unwrap() }
}

impl ArchiveSettings {
    /// Returns the default settings for `url`.
    pub fn new(url: impl Into<String>) -> Self {
        Self {
            url: url.into(),
            endpoint: None,
            region: None,
            credentials: None,
            allow_insecure: false,
            interval_s: get_default_interval_s(),
            scrub_mbit_s: get_default_scrub_mbit_s(),
            refill_mbit_s: get_default_refill_mbit_s(),
        }
    }

    pub(crate) fn to_address(&self) -> ArchiveAddress {
        let Self { url, endpoint, region, credentials, allow_insecure, .. } = self.clone();
        ArchiveAddress { url, endpoint, region, credentials, allow_insecure }
    }
}

impl ArchiveAddress {
    /// Reads the credentials. Fails if the `table` of `settings` is invalid, but not if the archive is down.
    pub(crate) fn open_objects(
        &self,
        table: &str,
        settings: &Settings,
    ) -> Result<Objects, NodeError> {
        let options = S3Options {
            endpoint: self.endpoint.clone(),
            region: self.region.clone(),
            credentials: self.credentials.as_deref().map(read_credentials).transpose()?,
            allow_insecure: self.allow_insecure,
        };
        access_file(&settings.path, || {
            let base_directory = settings.path.parent().unwrap_or(Path::new(""));
            let location = Location::parse(&self.url, base_directory, options)
                .map_err(|error| format!("in [{table}]: {error}"))?;
            if location.is_within(&std::path::absolute(&settings.data_directory)?) {
                return Err(format!("{table}.url {:?} is within data_directory", self.url).into());
            }
            Ok(Objects::new(&location)?)
        })
    }
}
