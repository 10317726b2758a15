//! Typed calls to the routes of one node.

use std::time::Duration;

use bytes::Bytes;
use quorumsync_types::{
    AccountId, CheckpointNumber, ChunkPosition, Committee, InvalidData, UpdateId, require_match,
};
use reqwest::{
    Method, RequestBuilder, Response, Url,
    header::{AUTHORIZATION, HeaderValue},
};
use serde::de::DeserializeOwned;

use crate::{
    ClientError,
    api::{
        ApiError, BalanceReply, BalancesReply, BalancesRequest, Base64, CheckpointReply,
        Consistency, EvidenceReply, HistoryQuery, HistoryReply, ReadContext, ReadQuery,
        StatusReply, StreamQuery, SubmitQuery, SubmitReply, SubmitRequest, UpdateReply,
        UpdateStatus,
    },
};

/// Longer than any wait of a healthy node.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the memory that a faulty node can make its client use.
const MAX_REPLY_BYTES: usize = 64 << 20;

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
}

/// Returns an HTTP client builder with this library's timeouts.
pub fn create_http_builder() -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .connect_timeout(CONNECT_TIMEOUT)
        .read_timeout(READ_TIMEOUT)
        .redirect(reqwest::redirect::Policy::none())
}

impl NodeClient {
    pub fn new(url: Url) -> Result<Self, ClientError> {
        Ok(Self::with_http_client(url, create_http_builder().build()?))
    }

    /// Uses `http`, which several nodes may share.
    pub fn with_http_client(mut url: Url, http: reqwest::Client) -> Self {
        Self { authorization: take_authorization(&mut url), http, url }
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
        let body = SubmitRequest { updates: updates.into_iter().map(Base64).collect() };
        fetch_json(
            self.build_request(Method::POST, "v1/updates").query(&SubmitQuery { wait }).json(&body),
        )
        .await
    }

    pub async fn get_balance(
        &self,
        account: AccountId,
        query: impl Into<ReadQuery>,
    ) -> Result<BalanceReply, ClientError> {
        fetch_json(
            self.build_request(Method::GET, &format!("v1/accounts/{account}/balance"))
                .query(&query.into()),
        )
        .await
    }

    pub async fn get_balances(
        &self,
        accounts: &[AccountId],
        query: impl Into<ReadQuery>,
    ) -> Result<BalancesReply, ClientError> {
        let body = BalancesRequest { accounts: accounts.to_vec() };
        fetch_json(self.build_request(Method::POST, "v1/balances").query(&query.into()).json(&body))
            .await
    }

    /// Like [`Self::get_balances`], but trusts the mirror only for freshness: it verifies the proof,
    /// and that the reply is for `accounts` at a checkpoint that `consistency` allows.
    pub async fn get_verified_balances(
        &self,
        accounts: &[AccountId],
        consistency: Consistency,
        committee: &Committee,
    ) -> Result<BalancesReply, ClientError> {
        let query = consistency.with_proof();
        let reply = self.get_balances(accounts, query).await?;
        reply.verify(committee)?;
        let ReadContext { checkpoint, .. } = reply.context;
        let answers_request = reply.balances.iter().map(|entry| &entry.account).eq(accounts)
            && query.at_least.is_none_or(|number| checkpoint.0 >= number)
            && query.as_of.is_none_or(|number| checkpoint.0 == number);
        require_match(answers_request, "the request", checkpoint)?;
        Ok(reply)
    }

    pub async fn get_update(
        &self,
        id: UpdateId,
        query: impl Into<ReadQuery>,
    ) -> Result<UpdateReply, ClientError> {
        fetch_json(
            self.build_request(Method::GET, &format!("v1/updates/{id}")).query(&query.into()),
        )
        .await
    }

    /// Like [`Self::get_update`], but verifies the proof of an update that is reported as saved.
    pub async fn get_verified_update(
        &self,
        id: UpdateId,
        consistency: Consistency,
        committee: &Committee,
    ) -> Result<UpdateReply, ClientError> {
        let reply = self.get_update(id, consistency.with_proof()).await?;
        // A mirror of another ledger truthfully reports a saved update of this one as expired.
        committee.check_ledger_id(reply.context.ledger_id)?;
        if reply.status == UpdateStatus::Saved || reply.update.is_some() {
            let saved = reply.verify(committee)?;
            let is_in_range =
                ReadQuery::from(consistency).as_of.is_none_or(|last| saved.checkpoint.0 <= last);
            require_match(saved.id == id && is_in_range, "the request", reply.context.checkpoint)?;
        }
        Ok(reply)
    }

    pub async fn get_history(
        &self,
        account: AccountId,
        query: HistoryQuery,
    ) -> Result<HistoryReply, ClientError> {
        fetch_json(
            self.build_request(Method::GET, &format!("v1/accounts/{account}/history"))
                .query(&query),
        )
        .await
    }

    pub(crate) async fn open_stream(&self, query: &StreamQuery) -> Result<Response, ClientError> {
        send_request(self.build_request(Method::GET, "v1/checkpoints/stream").query(query)).await
    }

    pub async fn get_checkpoint(
        &self,
        number: CheckpointNumber,
    ) -> Result<CheckpointReply, ClientError> {
        fetch_json(self.build_request(Method::GET, &format!("v1/checkpoints/{number}"))).await
    }

    /// Returns a chunk in its wire format.
    pub async fn get_chunk(&self, position: ChunkPosition) -> Result<Bytes, ClientError> {
        let path = format!("v1/checkpoints/{}/chunks/{}", position.checkpoint, position.index);
        read_body(send_request(self.build_request(Method::GET, &path)).await?)
            .await
            .map(Bytes::from)
    }

    pub async fn get_status(&self) -> Result<StatusReply, ClientError> {
        fetch_json(self.build_request(Method::GET, "v1/status")).await
    }

    pub async fn get_evidence(&self) -> Result<EvidenceReply, ClientError> {
        fetch_json(self.build_request(Method::GET, "v1/evidence")).await
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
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
            let error = serde_json::from_slice::<ApiError>(&read_body(response).await?);
            Err(error.map_err(|_| status_error)?.into())
        }
    }
}

async fn read_body(mut response: Response) -> Result<Vec<u8>, ClientError> {
    let mut body = Vec::new();
    while let Some(bytes) = response.chunk().await? {
        if body.len() + bytes.len() > MAX_REPLY_BYTES {
            return Err(InvalidData::malformed(
                "reply",
                format!("longer than {MAX_REPLY_BYTES} bytes"),
            )
            .into());
        }
        body.extend_from_slice(&bytes);
    }
    Ok(body)
}

async fn fetch_json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, ClientError> {
    let body = read_body(send_request(request).await?).await?;
    Ok(serde_json::from_slice(&body).map_err(|error| InvalidData::malformed("reply", error))?)
}
