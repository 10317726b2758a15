//! Values that JSON carries as strings.

use std::{
    str::FromStr,
    time::{Duration, UNIX_EPOCH},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chrono::DateTime;
use quorumsync_types::{InvalidData, decode, encode};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An unsigned 64-bit amount as a decimal string, since many JSON parsers keep only 53 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9]+$")]
pub struct Amount(pub u64);

impl From<Amount> for String {
    fn from(amount: Amount) -> Self {
        amount.0.to_string()
    }
}

impl TryFrom<String> for Amount {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self)
    }
}

/// A time with its zone, such as `2027-03-31T23:59:59.999Z` or `2027-03-31T23:59:59-05:00`, or milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Panics after the year 9999, which no certified time reaches.
    pub fn to_rfc3339(self) -> String {
        humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(self.0)).to_string()
    }
}

impl FromStr for Timestamp {
    type Err = InvalidData;

    fn from_str(text: &str) -> Result<Self, InvalidData> {
        let parse_date =
            || DateTime::parse_from_rfc3339(text).ok()?.timestamp_millis().try_into().ok();
        text.parse().ok().or_else(parse_date).map(Self).ok_or_else(|| {
            let detail = format!(
                "{text:?} is neither a time with its zone, like 2027-03-31T23:59:59Z or 2027-03-31T23:59:59-05:00, nor milliseconds since 1970"
            );
            InvalidData::malformed("time", detail)
        })
    }
}

impl From<Timestamp> for String {
    fn from(time: Timestamp) -> Self {
        time.0.to_string()
    }
}

impl TryFrom<String> for Timestamp {
    type Error = InvalidData;

    fn try_from(text: String) -> Result<Self, InvalidData> {
        text.parse()
    }
}

/// Bytes in padded standard Base64.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, format = Byte)]
pub struct Base64(pub Bytes);

impl Base64 {
    /// Wraps the canonical encoding of `value`.
    pub fn from_value(value: &impl BorshSerialize) -> Self {
        Self(encode(value).into())
    }

    pub fn decode_value<T: BorshDeserialize>(&self) -> Result<T, InvalidData> {
        decode(&self.0)
    }
}

impl From<Base64> for String {
    fn from(bytes: Base64) -> Self {
        BASE64_STANDARD.encode(bytes.0)
    }
}

impl TryFrom<String> for Base64 {
    type Error = InvalidData;

    fn try_from(text: String) -> Result<Self, InvalidData> {
        let bytes = BASE64_STANDARD
            .decode(text)
            .map_err(|error| InvalidData::malformed("Base64", error))?;
        Ok(Self(bytes.into()))
    }
}

/// Decodes the `proof` field of a reply.
pub(super) fn decode_proof<T: BorshDeserialize>(proof: Option<&Base64>) -> Result<T, InvalidData> {
    proof.ok_or_else(|| InvalidData::malformed("proof", "the reply has none"))?.decode_value()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_needs_a_zone_and_may_have_any() {
        for text in [
            "1806537599999",
            "2027-03-31T23:59:59.999Z",
            "2027-03-31 23:59:59.999999+00:00",
            "2027-03-31t18:59:59.999-05:00",
            "2027-04-01T08:59:59.999+09:00",
        ] {
            assert_eq!(text.parse(), Ok(Timestamp(1_806_537_599_999)), "{text}");
        }
        for text in
            ["2027-03-31", "2027-03-31T23:59:59", "2027-02-30T00:00:00Z", "1969-12-31T23:59:59Z"]
        {
            assert!(text.parse::<Timestamp>().is_err(), "{text}");
        }
    }
}
