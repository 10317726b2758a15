//! Extractors whose rejections have the API's error format.

use axum::{
    extract::rejection::{JsonRejection, PathRejection, QueryRejection},
    http::StatusCode,
};
use axum_macros::{FromRequest, FromRequestParts};
use quorumsync_client::api::{ApiError, ErrorCode};

use super::{MAX_BODY_BYTES, error::HttpError};

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(HttpError))]
pub(super) struct Path<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(HttpError))]
pub(super) struct Query<T>(pub T);

#[derive(FromRequest)]
#[from_request(via(axum::Json), rejection(HttpError))]
pub(super) struct JsonBody<T>(pub T);

impl From<PathRejection> for HttpError {
    fn from(rejection: PathRejection) -> Self {
        ApiError::invalid_field("path", rejection.body_text()).into()
    }
}

impl From<QueryRejection> for HttpError {
    fn from(rejection: QueryRejection) -> Self {
        ApiError::invalid_field("query", rejection.body_text()).into()
    }
}

impl From<JsonRejection> for HttpError {
    fn from(rejection: JsonRejection) -> Self {
        if rejection.status() == StatusCode::PAYLOAD_TOO_LARGE {
            return Self::new(
                ErrorCode::TooLarge,
                format!("the body exceeds {MAX_BODY_BYTES} bytes"),
            );
        }
        ApiError::invalid_field("body", rejection.body_text()).into()
    }
}
