//! Identifies the client of a request.

use std::net::IpAddr;

use axum::http::{HeaderMap, Request, header::AUTHORIZATION};
use quorumsync_authority::ClientId;
use quorumsync_client::api::ErrorCode;

use super::error::{HttpError, HttpResult};
use crate::access::{AccessPolicy, hash_token};

/// Load balancers call these without credentials.
const PUBLIC_PATHS: [&str; 2] = ["/livez", "/readyz"];

pub(super) fn authenticate_request<B>(
    policy: &AccessPolicy,
    address: IpAddr,
    request: &Request<B>,
) -> HttpResult<ClientId> {
    match &policy.token_digests {
        Some(digests) if !PUBLIC_PATHS.contains(&request.uri().path()) => {
            let digest = find_bearer_token(request.headers()).map(hash_token);
            digest.filter(|digest| digests.contains(digest)).map(ClientId::Token).ok_or_else(|| {
                HttpError::new(
                    ErrorCode::Unauthorized,
                    "the Authorization header has no bearer token that this node accepts",
                )
            })
        }
        _ => Ok(ClientId::Address(address)),
    }
}

fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
