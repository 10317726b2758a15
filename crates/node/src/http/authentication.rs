//! Identifies the client of a request.

use std::net::{IpAddr, Ipv6Addr};

use axum::http::{HeaderMap, Request, header::AUTHORIZATION};
use quorumsync_authority::ClientId;
use quorumsync_client::api::ErrorCode;

use super::error::{HttpError, HttpResult};
use crate::access::{AccessPolicy, hash_token};

/// Load balancers call these without credentials.
const PUBLIC_PATHS: [&str; 2] = ["/livez", "/readyz"];

/// One IPv6 host can use every address of its /64, so they are one client.
pub(super) fn identify_address(address: IpAddr) -> ClientId {
    ClientId::Address(match address.to_canonical() {
        IpAddr::V6(address) => (address & Ipv6Addr::from_bits(u128::MAX << 64)).into(),
        address => address,
    })
}

pub(super) fn authenticate_request<B>(
    policy: &AccessPolicy,
    address: ClientId,
    request: &Request<B>,
) -> HttpResult<ClientId> {
    match &policy.token_digests {
        Some(digests) if !PUBLIC_PATHS.contains(&request.uri().path()) => {
            let digest = find_bearer_token(request.headers()).map(hash_token);
            digest
                .filter(|digest| digests.contains(digest))
                .map(ClientId::Token)
                .ok_or_else(create_token_error)
        }
        _ => Ok(address),
    }
}

/// Fails if the token of `client` was removed, or one became required, after its request began.
pub(super) fn reauthenticate_client(policy: &AccessPolicy, client: ClientId) -> HttpResult<()> {
    match (client, &policy.token_digests) {
        (ClientId::Token(digest), Some(digests)) if !digests.contains(&digest) => {
            Err(create_token_error())
        }
        (ClientId::Address(_), Some(_)) => Err(create_token_error()),
        _ => Ok(()),
    }
}

fn create_token_error() -> HttpError {
    HttpError::new(
        ErrorCode::Unauthorized,
        "the Authorization header has no bearer token that this node accepts",
    )
}

fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_is_an_ipv4_address_or_an_ipv6_network() {
        let identify = |text: &str| identify_address(text.parse().unwrap());
        assert_eq!(identify("2001:db8::1"), identify("2001:db8::ffff:0:0:2"));
        assert_ne!(identify("2001:db8::1"), identify("2001:db8:0:1::1"));
        assert_eq!(identify("::ffff:192.0.2.1"), identify("192.0.2.1"));
        assert_ne!(identify("::ffff:192.0.2.1"), identify("::ffff:192.0.2.2"));
    }
}
