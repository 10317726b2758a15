//! Typed calls to the routes of one node.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use quorumsync_types::{AccountId, CheckpointNumber, ChunkPosition, UpdateId};
use reqwest::{
    Method, RequestBuilder, Response, Url,
    header::{AUTHORIZATION, HeaderValue},
};
use serde::de::DeserializeOwned;

use crate::{
    ClientError,
    api::{
        AbsenceQuery, AbsenceReply, ApiError, BalanceReply, BalancesReply, BalancesRequest, Base64,
        CheckpointReply, ErrorCode, EvidenceReply, HistoryQuery, HistoryReply, ReadQuery,
        StatusReply, StreamQuery, SubmitQuery, SubmitReply, SubmitRequest, UpdateReply,
    },
    proof_cache::ProofCache,
    reply::ReplyLimits,
};

/// Longer than any wait of a healthy node.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A client of one node. It does not retry. Clones share their connections.
///
/// In a URL of the form `https://TOKEN@host` or `https://USER:TOKEN@host`, the token is sent as a
/// bearer token. Tokens are per node, so that a faulty authority never learns one that works
/// elsewhere.
#[derive(Clone, Debug)]
pub struct NodeClient {
    http: reqwest::Client,
    url: Url,
    authorization: Option<HeaderValue>,
    pub(crate) proof_cache: Arc<ProofCache>,
}

/// Returns an HTTP client builder with this library's timeouts. It uses no proxy, which would see
/// the token of an `http` URL.
pub fn create_http_builder() -> reqwest::ClientBuilder {
    create_proxy_aware_builder().no_proxy()
}

/// Like [`create_http_builder`], but with the environment's proxy. Use it only for `https` URLs.
pub fn create_proxy_aware_builder() -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .connect_timeout(CONNECT_TIMEOUT)
        .read_timeout(READ_TIMEOUT)
        .redirect(reqwest::redirect::Policy::none())
}

/// The error names an invalid URL without its token.
pub fn parse_node_url(text: &str) -> Result<Url, ApiError> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| {
        let address = text.rsplit('@').next().unwrap_or_default();
        let message = format!("the URL of {address:?} must be http[s]://[TOKEN@]HOST:PORT");
        ApiError::new(ErrorCode::InvalidRequest, message)
    })
}

impl NodeClient {
    /// Only an `https` URL uses the environment's proxy, which then relays encrypted bytes.
    pub fn new(url: Url) -> Result<Self, ClientError> {
        let builder = match url.scheme() {
            "https" => create_proxy_aware_builder(),
            // By default, building fails on a system without trusted certificates.
            _ => create_http_builder().tls_certs_only([]),
        };
        Ok(Self::with_http_client(url, builder.build()?))
    }

    /// Like [`Self::new`] for each of `urls`, but loads the trusted certificates only once.
    pub fn from_urls(urls: impl IntoIterator<Item = Url>) -> Result<Vec<Self>, ClientError> {
        let mut http_by_scheme = HashMap::<String, reqwest::Client>::new();
        let create_client = |url: Url| {
            if let Some(http) = http_by_scheme.get(url.scheme()) {
                return Ok(Self::with_http_client(url, http.clone()));
            }
            let node = Self::new(url)?;
            http_by_scheme.insert(node.url.scheme().to_owned(), node.http.clone());
            Ok(node)
        };
        urls.into_iter().map(create_client).collect()
    }

    /// Uses `http`, which several nodes may share.
    pub fn with_http_client(mut url: Url, http: reqwest::Client) -> Self {
        Self { authorization: take_authorization(&mut url), http, url, proof_cache: Arc::default() }
    }

    /// The node's URL, without its token.
    pub fn url(&self) -> &Url {
        &self.url
    }

    /// Sends encoded updates to this authority once. [`crate::Client::submit`] adds retries and
    /// verification.
    pub async fn post_updates(
        &self,
        updates: Vec<Bytes>,
        wait: bool,
    ) -> Result<SubmitReply, ClientError> {
        let limits = ReplyLimits::for_updates(updates.len());
        let body = SubmitRequest { updates: updates.into_iter().map(Base64).collect() };
        let request = self.build_request(Method::POST, "v1/updates");
        fetch_json(request.query(&SubmitQuery { wait }).json(&body), limits).await
    }

    pub async fn get_balance(
        &self,
        account: AccountId,
        query: impl Into<ReadQuery>,
    ) -> Result<BalanceReply, ClientError> {
        let request = self.build_request(Method::GET, &format!("v1/accounts/{account}/balance"));
        fetch_json(request.query(&query.into()), ReplyLimits::for_balances(1)).await
    }

    pub async fn get_balances(
        &self,
        accounts: &[AccountId],
        query: impl Into<ReadQuery>,
    ) -> Result<BalancesReply, ClientError> {
        let body = BalancesRequest { accounts: accounts.to_vec() };
        let request = self.build_request(Method::POST, "v1/balances").query(&query.into());
        fetch_json(request.json(&body), ReplyLimits::for_balances(accounts.len())).await
    }

    pub async fn get_update(
        &self,
        id: UpdateId,
        query: impl Into<ReadQuery>,
    ) -> Result<UpdateReply, ClientError> {
        let request = self.build_request(Method::GET, &format!("v1/updates/{id}"));
        fetch_json(request.query(&query.into()), ReplyLimits::for_updates(1)).await
    }

    pub async fn get_absence(
        &self,
        id: UpdateId,
        through: CheckpointNumber,
    ) -> Result<AbsenceReply, ClientError> {
        let request = self.build_request(Method::GET, &format!("v1/updates/{id}/absence"));
        fetch_json(request.query(&AbsenceQuery { through: through.0 }), ReplyLimits::PAGE).await
    }

    pub async fn get_history(
        &self,
        account: AccountId,
        query: HistoryQuery,
    ) -> Result<HistoryReply, ClientError> {
        let request = self.build_request(Method::GET, &format!("v1/accounts/{account}/history"));
        let limits = if query.needs_proof() { ReplyLimits::PROVEN_PAGE } else { ReplyLimits::PAGE };
        fetch_json(request.query(&query), limits).await
    }

    pub(crate) async fn open_stream(&self, query: &StreamQuery) -> Result<Response, ClientError> {
        // `RequestBuilder::query` would escape each comma, and exceed the request line of a proxy.
        let StreamQuery { from, accounts, proof } = query.clone();
        let mut path = format!("v1/checkpoints/stream?from={from}&proof={proof}");
        path.extend(accounts.map(|accounts| format!("&accounts={}", String::from(accounts))));
        send_request(self.build_request(Method::GET, &path)).await
    }

    pub async fn get_checkpoint(
        &self,
        number: CheckpointNumber,
    ) -> Result<CheckpointReply, ClientError> {
        let request = self.build_request(Method::GET, &format!("v1/checkpoints/{number}"));
        fetch_json(request, ReplyLimits::PAGE).await
    }

    /// Returns a chunk in its wire format.
    pub async fn get_chunk(&self, position: ChunkPosition) -> Result<Bytes, ClientError> {
        let path = format!("v1/checkpoints/{}/chunks/{}", position.checkpoint, position.index);
        self.fetch_bytes(&path, ReplyLimits::CHUNK).await
    }

    pub(crate) async fn fetch_bytes(
        &self,
        path: &str,
        limits: ReplyLimits,
    ) -> Result<Bytes, ClientError> {
        let response = send_request(self.build_request(Method::GET, path)).await?;
        limits.read_body(response).await.map(Bytes::from)
    }

    pub async fn get_status(&self) -> Result<StatusReply, ClientError> {
        let request = self.build_request(Method::GET, "v1/status");
        fetch_json(request, ReplyLimits::STATUS).await.map(StatusReply::with_implied_problems)
    }

    pub async fn check_liveness(&self) -> Result<(), ClientError> {
        send_request(self.build_request(Method::GET, "livez")).await.map(drop)
    }

    pub async fn get_evidence(&self) -> Result<EvidenceReply, ClientError> {
        fetch_json(self.build_request(Method::GET, "v1/evidence"), ReplyLimits::LARGEST).await
    }

    pub(crate) fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}/{path}", self.url.as_str().trim_end_matches('/'));
        let headers = self.authorization.iter().map(|value| (AUTHORIZATION, value.clone()));
        self.http.request(method, url).headers(headers.collect())
    }
}

fn take_authorization(url: &mut Url) -> Option<HeaderValue> {
    let token = url.password().or(Some(url.username())).filter(|token| !token.is_empty())?;
    let mut value = HeaderValue::try_from(format!("Bearer {token}")).ok()?;
    value.set_sensitive(true);
    url.set_password(None).and(url.set_username("")).ok().map(|()| value)
}

async fn send_request(request: RequestBuilder) -> Result<Response, ClientError> {
    let response = request.send().await?;
    match response.error_for_status_ref() {
        Ok(_) => Ok(response),
        Err(status_error) => {
            // A proxy's error page may have any size and content.
            let error = read_json::<ApiError>(response, ReplyLimits::ERROR).await;
            Err(match error {
                Ok(error) => error.into(),
                Err(ClientError::Verification(_)) => status_error.into(),
                Err(error) => error,
            })
        }
    }
}

async fn read_json<T: DeserializeOwned>(
    response: Response,
    limits: ReplyLimits,
) -> Result<T, ClientError> {
    Ok(limits.decode_json(&limits.read_body(response).await?)?)
}

pub(crate) async fn fetch_json<T: DeserializeOwned>(
    request: RequestBuilder,
    limits: ReplyLimits,
) -> Result<T, ClientError> {
    read_json(send_request(request).await?, limits).await
}
