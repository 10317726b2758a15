//! Balance routes.

use std::ops::ControlFlow;

use quorumsync_client::api::{
    AccountBalance, Amount, ApiError, BalanceReply, BalancesReply, BalancesRequest, Base64,
    Consistency, ErrorCode, ReadContext, ReadQuery,
};
use quorumsync_client::repeat_after_handover;
use quorumsync_storage::{Balances, PastState, StoreReader};
use quorumsync_types::{AccountId, BalanceProof, CheckpointNumber};

use super::{
    caller::Caller,
    consistency::create_freshness_proof,
    encoded_json::EncodedJson,
    error::{HttpError, HttpResult},
    extract::{JsonBody, Path, Query},
};

/// A reply with more balances costs more on an event loop than handing it to a worker does.
const MAX_INLINE_BALANCES: usize = 64;

/// Read one balance.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/balance",
    params(("id" = u64, Path, description = "The account number"), ReadQuery),
    responses((status = 200, body = BalanceReply), (status = "default", body = ApiError)),
)]
pub(super) async fn get_balance(
    caller: Caller,
    Path(account): Path<AccountId>,
    Query(query): Query<ReadQuery>,
) -> HttpResult<EncodedJson> {
    let encode_reply = move |BalancesReply { context, balances, proof, freshness }| {
        let balance = balances[0]
            .balance
            .ok_or_else(|| HttpError::from_unknown_account(account, context.checkpoint))?;
        Ok(EncodedJson::new(&BalanceReply { context, account, balance, proof, freshness }))
    };
    let read = || read_balances(&caller, vec![account], query, encode_reply);
    repeat_after_handover(&caller.context.eras, read).await
}

/// Read many balances at one checkpoint.
#[utoipa::path(
    post,
    path = "/v1/balances",
    params(ReadQuery),
    request_body = BalancesRequest,
    responses((status = 200, body = BalancesReply), (status = "default", body = ApiError)),
)]
pub(super) async fn get_balances(
    caller: Caller,
    Query(query): Query<ReadQuery>,
    JsonBody(request): JsonBody<BalancesRequest>,
) -> HttpResult<EncodedJson> {
    let encode_reply = |reply| Ok(EncodedJson::new(&reply));
    let read = || read_balances(&caller, request.accounts.clone(), query, encode_reply);
    repeat_after_handover(&caller.context.eras, read).await
}

async fn read_balances(
    caller: &Caller,
    accounts: Vec<AccountId>,
    query: ReadQuery,
    encode_reply: impl FnOnce(BalancesReply) -> HttpResult<EncodedJson> + Send + 'static,
) -> HttpResult<EncodedJson> {
    let consistency = caller.resolve_consistency(query).await?;
    if query.proof {
        consistency.validate_provable(if query.at.is_some() { "at" } else { "as_of" })?;
    }
    let nonce_proof = caller.wait_for_proof(consistency).await?;
    let create_reply = move |store: &StoreReader, accounts: Vec<_>, read: Balances, proof| {
        let to_entry = |(account, balance): (AccountId, Option<u64>)| AccountBalance {
            account,
            balance: balance.map(Amount),
        };
        encode_reply(BalancesReply {
            context: ReadContext::new(&read.header, consistency.label())
                .with_pruned_through(store.get_pruned_through()),
            balances: accounts.into_iter().zip(read.balances).map(to_entry).collect(),
            proof: Option::<BalanceProof>::as_ref(&proof).map(Base64::from_value),
            freshness: create_freshness_proof(nonce_proof.as_ref(), &read.header)?,
        })
    };
    if query.needs_proof() {
        if let Consistency::AsOf(number) = consistency {
            let prove_balances = move |store: &StoreReader, state: &PastState| {
                let (read, proof) = state.prove_balances(&accounts);
                create_reply(store, accounts, read, Some(proof))
            };
            return caller.read_past_state(number, prove_balances).await?;
        }
        // The store has no certificate of genesis, or of the snapshot that it started from.
        let oldest = caller.context.store.get_pruned_through().next();
        caller.wait_for_consistency(Consistency::AtLeast(oldest)).await?;
        let prove_balances = move |store: &StoreReader| {
            let (read, proof) = store.prove_balances(&accounts)?;
            Ok(create_reply(store, accounts, read, Some(proof)))
        };
        return caller.read_store(prove_balances).await?;
    }
    let past = match consistency {
        Consistency::AsOf(number) => {
            Some(match read_balances_as_of(caller, number, accounts.clone()).await {
                Err(error) if error.0.code == ErrorCode::Pruned && caller.is_archived(number) => {
                    caller.lock_archived_state(number).await?.get_state().get_balances(&accounts)
                }
                result => result?,
            })
        }
        _ => None,
    };
    let is_inline = accounts.len() <= MAX_INLINE_BALANCES;
    let read_reply = move |store: &StoreReader| {
        let read = past.unwrap_or_else(|| store.get_balances(&accounts));
        create_reply(store, accounts, read, None)
    };
    if is_inline {
        return read_reply(&caller.context.store);
    }
    caller.read_store(|store| Ok(read_reply(store))).await?
}

/// Each step is a read of its own, so that other clients' reads run in between.
async fn read_balances_as_of(
    caller: &Caller,
    number: CheckpointNumber,
    accounts: Vec<AccountId>,
) -> HttpResult<Balances> {
    let mut step =
        caller.read_store(move |store| store.start_balance_search(number, &accounts)).await?;
    loop {
        match step {
            ControlFlow::Break(balances) => return Ok(balances),
            ControlFlow::Continue(search) => {
                step = caller.read_store(|store| store.continue_balance_search(search)).await?
            }
        }
    }
}
