//! Converts arguments.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pyo3::{
    exceptions::PyTypeError,
    prelude::*,
    types::{PyDict, PyInt, PyString},
};
use quorumsync_client::{
    Url,
    api::{Consistency, ReadQuery, Timestamp},
    parse_node_url,
};
use quorumsync_types::Nonce;

use crate::errors::create_value_error;

/// Takes a sequence, or one string with commas as in the environment variables.
pub fn extract_urls(value: &Bound<'_, PyAny>) -> PyResult<Vec<Url>> {
    let texts: Vec<String> = match value.cast::<PyString>() {
        Ok(text) => text.to_str()?.split(',').map(str::to_owned).collect(),
        Err(_) => value.extract()?,
    };
    texts.iter().map(|text| parse_node_url(text).map_err(create_value_error)).collect()
}

/// Takes milliseconds since 1970, or a `datetime` with a time zone.
pub fn extract_time(name: &str, value: &Bound<'_, PyAny>) -> PyResult<Timestamp> {
    if value.is_instance_of::<PyInt>() {
        return value.extract().map(Timestamp);
    }
    let elapsed =
        value.extract::<SystemTime>().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    elapsed.map(|elapsed| Timestamp(elapsed.as_millis() as u64)).ok_or_else(|| {
        create_value_error(format!(
            "{name} is {value:?}, expected an int or a datetime with a time zone from 1970 on"
        ))
    })
}

pub fn convert_seconds(name: &str, seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|_| create_value_error(format!("{name} is {seconds}, expected a finite duration")))
}

pub fn convert_bytes(name: &str, bytes: &[u8]) -> PyResult<[u8; 32]> {
    let create_error =
        |_| create_value_error(format!("{name} has {} bytes, expected 32", bytes.len()));
    bytes.try_into().map_err(create_error)
}

pub fn extract_consistency(keywords: Option<&Bound<'_, PyDict>>) -> PyResult<Consistency> {
    let mut query = ReadQuery::default();
    for (name, value) in keywords.into_iter().flatten() {
        match name.extract()? {
            "max_staleness_ms" => query.max_staleness_ms = Some(value.extract()?),
            "at_least" => query.at_least = Some(value.extract()?),
            "as_of" => query.as_of = Some(value.extract()?),
            "at" => query.at = Some(extract_time("at", &value)?),
            "nonce" => query.nonce = Some(Nonce(convert_bytes("nonce", value.extract()?)?)),
            name => {
                return Err(PyTypeError::new_err(format!("unexpected keyword argument {name:?}")));
            }
        }
    }
    query.to_consistency().map_err(create_value_error)
}
