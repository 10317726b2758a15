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

/// Parses `[NAME=]URL`.
#[derive(Clone)]
pub struct NamedUrlParser;

impl TypedValueParser for NamedUrlParser {
    type Value = (Option<String>, Url);

    fn parse_ref(
        &self,
        command: &Command,
        argument: Option<&Arg>,
        value: &OsStr,
    ) -> Result<Self::Value, Error> {
        let text = value.to_string_lossy();
        // A token can hold `=` too.
        let named = text.split_once('=').filter(|(name, _)| !name.contains([':', '@']));
        let (name, url) = named.map_or((None, &*text), |(name, url)| (Some(name.to_owned()), url));
        Ok((name, NodeUrlParser.parse_ref(command, argument, OsStr::new(url))?))
    }
}
