//! Replies that are encoded before they reach an event loop.

use axum::{
    http::{HeaderValue, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use serde::Serialize;

/// Like [`axum::Json`], but encodes its value at once. A large reply takes milliseconds, for which
/// every connection of an event loop would wait, whatever its client's share.
pub(super) struct EncodedJson(Bytes);

impl EncodedJson {
    pub fn new(value: &impl Serialize) -> Self {
        let json = serde_json::to_vec(value).expect("every map in a reply has string keys");
        Self(json.into_boxed_slice().into())
    }
}

impl IntoResponse for EncodedJson {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], self.0).into_response()
    }
}
