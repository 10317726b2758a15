//! A node's URL as a command-line argument.

use std::ffi::OsStr;

use clap::{Arg, Command, Error, builder::TypedValueParser, error::ErrorKind};
use quorumsync_client::Url;

/// Unlike clap's own parsers, it does not print an invalid value, which may hold a token.
#[derive(Clone)]
pub struct NodeUrlParser;

impl TypedValueParser for NodeUrlParser {
    type Value = Url;

    fn parse_ref(&self, command: &Command, _: Option<&Arg>, value: &OsStr) -> Result<Url, Error> {
        let text = value.to_string_lossy();
        let url = Url::parse(&text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        url.ok_or_else(|| {
            let address = text.rsplit('@').next().unwrap_or_default();
            let message = format!("the URL of {address:?} must be http[s]://[TOKEN@]HOST:PORT");
            command.clone().error(ErrorKind::InvalidValue, message)
        })
    }
}
