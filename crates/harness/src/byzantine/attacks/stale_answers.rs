//! `stale_answers`: a mirror answers reads with a nonce from an earlier checkpoint, or with a false `expired`.

use std::sync::Arc;

use anyhow::Result;
use axum::Json;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::Request;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use quorumsync_client::api::{
    BalancesReply, ConsistencyLabel, FreshnessProof, ReadContext, UpdateReply, UpdateStatus,
};
use serde::de::DeserializeOwned;

use crate::byzantine::ActionKind;
use crate::byzantine::attack::Attack;
use crate::byzantine::context::Context;

/// Two seconds' worth.
const STALE_CHECKPOINT_COUNT: u64 = 8;

pub struct StaleAnswers;

impl Attack for StaleAnswers {
    fn intercept_read(&mut self, context: &mut Context) -> bool {
        context.count_actions(ActionKind::FalseAnswers, 1);
        true
    }
}

/// Builds each false reply from the node's true ones, so that every certificate in it is valid.
#[derive(Clone, Default)]
pub struct ReadForger {
    first_proof: Arc<Mutex<Option<FreshnessProof>>>,
}

impl ReadForger {
    /// Fails if the node does not answer.
    pub async fn forge_reply(&self, parts: &Parts, body: &Bytes, node: &Next) -> Result<Response> {
        if parts.uri.path().starts_with("/v1/updates/") {
            let mut reply: UpdateReply = fetch_reply(parts.clone(), body, node).await?;
            (reply.status, reply.update, reply.proof) = (UpdateStatus::Expired, None, None);
            return Ok(Json(reply).into_response());
        }
        let latest: BalancesReply = fetch_reply(parts.clone(), body, node).await?;
        let number = latest.context.checkpoint.0.saturating_sub(STALE_CHECKPOINT_COUNT);
        let mut old_parts = parts.clone();
        old_parts.uri = format!("{}?proof=true&as_of={number}", parts.uri.path()).parse()?;
        let old: BalancesReply = fetch_reply(old_parts, body, node).await?;
        // The true proof has too great a height, and the first one is for another nonce.
        let mut first_proof = self.first_proof.lock();
        *first_proof = first_proof.take().or(latest.freshness.clone());
        let freshness = if rand::random() { latest.freshness } else { first_proof.clone() };
        let context = ReadContext { consistency: ConsistencyLabel::Current, ..old.context };
        Ok(Json(BalancesReply { context, freshness, ..old }).into_response())
    }
}

async fn fetch_reply<T: DeserializeOwned>(parts: Parts, body: &Bytes, node: &Next) -> Result<T> {
    let response = node.clone().run(Request::from_parts(parts, Body::from(body.clone()))).await;
    Ok(serde_json::from_slice(&to_bytes(response.into_body(), usize::MAX).await?)?)
}
