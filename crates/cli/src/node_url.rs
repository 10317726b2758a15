//! A node's URL as a command-line argument.

use std::ffi::OsStr;

use clap::{Arg, Command, Error, builder::TypedValueParser, error::ErrorKind};
use quorumsync_client::{Url, parse_node_url};

/// Unlike clap's own parsers, it does not print an invalid value, which may hold a token.
#[derive(Clone)]
pub struct NodeUrlParser;

impl TypedValueParser for NodeUrlParser {
    type Value = Url;

    fn parse_ref(&self, command: &Command, _: Option<&Arg>, value: &OsStr) -> Result<Url, Error> {
        parse_node_url(&value.to_string_lossy())
            .map_err(|error| command.clone().error(ErrorKind::InvalidValue, error.message))
    }
}
