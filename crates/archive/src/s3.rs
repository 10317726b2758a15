//! An S3 client that contacts only its configured endpoint.
//!
//! `object_store` is built without its own HTTP client, which follows redirects and proxy variables,
//! and asks an instance metadata service for missing credentials.

use std::{fmt, time::Duration};

use http_body_util::{BodyExt, Limited};
use object_store::{
    ClientOptions, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpResponseBody, HttpService,
    },
};
use quorumsync_types::InvalidData;
use serde::Deserialize;

use crate::location::Bucket;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Exceeds the largest read, which is a block of a segment that ends with the largest checkpoint.
const MAX_RESPONSE_BYTES: usize = 320 << 20;
/// Callers retry without limit, so these only hide a single lost connection or 503.
const MAX_RETRY_COUNT: usize = 3;

/// The content of a credentials file.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    pub access_key_id: String,
    pub secret_access_key: String,
}

impl Credentials {
    /// The signer panics on a character that no HTTP header can hold.
    pub(crate) fn validate(self) -> Result<Self, InvalidData> {
        let is_valid =
            |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        if is_valid(&self.access_key_id) && is_valid(&self.secret_access_key) {
            return Ok(self);
        }
        let detail = "access_key_id and secret_access_key must be printable ASCII without spaces";
        Err(InvalidData::malformed("credentials", detail))
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Credentials({})", self.access_key_id)
    }
}

pub(crate) fn create_client(bucket: &Bucket) -> object_store::Result<AmazonS3> {
    AmazonS3Builder::new()
        .with_endpoint(bucket.endpoint.as_str())
        .with_bucket_name(&bucket.name)
        .with_region(&bucket.region)
        .with_access_key_id(&bucket.credentials.access_key_id)
        .with_secret_access_key(&bucket.credentials.secret_access_key)
        .with_retry(RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() })
        .with_http_connector(DirectConnector { uses_tls: bucket.endpoint.scheme() == "https" })
        .build()
}

#[derive(Debug)]
struct DirectConnector {
    uses_tls: bool,
}

impl HttpConnector for DirectConnector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        let builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT);
        // A machine without system certificates can still use an `http` endpoint.
        let builder = if self.uses_tls { builder } else { builder.tls_certs_only([]) };
        let client = builder.build();
        let client = client
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(DirectClient(client)))
    }
}

#[derive(Debug)]
struct DirectClient(reqwest::Client);

#[async_trait::async_trait]
impl HttpService for DirectClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let request = reqwest::Request::try_from(request.map(reqwest::Body::wrap))
            .map_err(|error| HttpError::new(HttpErrorKind::InvalidRequest, error))?;
        // Every request may be repeated, which this kind tells `object_store`.
        let response = (self.0.execute(request).await)
            .map_err(|error| HttpError::new(HttpErrorKind::Request, error.without_url()))?;
        Ok(http::Response::from(response).map(|body| {
            let body = Limited::new(body, MAX_RESPONSE_BYTES);
            HttpResponseBody::new(
                body.map_err(|error| HttpError::new_boxed(HttpErrorKind::Interrupted, error)),
            )
        }))
    }
}
