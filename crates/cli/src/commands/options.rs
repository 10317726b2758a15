//! Options that several commands share.

use anyhow::Result;
use quorumsync_client::{MirrorClient, NodeClient, Url};

use crate::node_url::NodeUrlParser;

#[derive(clap::Args)]
pub struct Authorities {
    /// The authorities' URLs, separated by commas
    #[arg(long = "authorities", env = "QUORUMSYNC_AUTHORITIES", value_parser = NodeUrlParser)]
    #[arg(value_name = "URLS", value_delimiter = ',', hide_env_values = true, required = true)]
    pub urls: Vec<Url>,
}

impl Authorities {
    pub fn connect(&self) -> Result<Vec<NodeClient>> {
        Ok(NodeClient::from_urls(self.urls.clone())?)
    }
}

#[derive(clap::Args)]
pub struct Mirrors {
    /// The mirrors' URLs, separated by commas; the next answers when one fails, lies or is slow
    #[arg(long = "mirror", env = "QUORUMSYNC_MIRROR", value_parser = NodeUrlParser)]
    #[arg(value_name = "URLS", value_delimiter = ',', hide_env_values = true, required = true)]
    urls: Vec<Url>,
}

impl Mirrors {
    pub fn connect(&self) -> Result<MirrorClient> {
        Ok(MirrorClient::new(self.urls.clone())?)
    }
}
