use quorumsync_client::api::{ApiError, Base64, ErrorCode, SubmitRequest};
use quorumsync_types::UpdateId;

use crate::fixture::{AUTHORITY, Cluster, TIMEOUT, create_transfer, create_update_id};

/// An authority cannot tell these requests from ones that are ahead of its own state.
#[tokio::test]
async fn an_authority_that_may_lag_gives_retryable_errors() {
    let (cluster, http) = (Cluster::start(), reqwest::Client::new());
    let url = cluster.get_url(AUTHORITY);
    let post_update = |id| {
        let update = cluster.ledger.sign_update(id, create_transfer(2, 1), b"");
        let request = SubmitRequest { updates: vec![Base64(update.bytes().clone())] };
        http.post(url.join("v1/updates").unwrap()).json(&request)
    };
    let late_id = UpdateId { expires_at_ms: u64::MAX, ..create_update_id(1, 0) };
    for (request, expected) in [
        (post_update(create_update_id(100, 0)), ErrorCode::UnknownPayer),
        (post_update(late_id), ErrorCode::ExpiryTooLate),
        (http.get(url.join("v1/checkpoints/1000000").unwrap()), ErrorCode::Unavailable),
    ] {
        // A busy authority may first give another retryable error.
        let receive_expected_error = async {
            loop {
                let reply = request.try_clone().unwrap().send().await.unwrap();
                assert!(reply.headers().contains_key("retry-after"), "{reply:?}");
                let status = reply.status();
                if reply.json::<ApiError>().await.unwrap().code == expected {
                    return status;
                }
            }
        };
        assert_eq!(tokio::time::timeout(TIMEOUT, receive_expected_error).await.unwrap(), 503);
    }
}
