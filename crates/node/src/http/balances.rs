//! Balance routes.

use std::ops::ControlFlow;

use axum::Json;
use quorumsync_client::api::{
    AccountBalance, Amount, ApiError, BalanceReply, BalancesReply, BalancesRequest, Base64,
    Consistency, ReadContext, ReadQuery,
};
use quorumsync_storage::Balances;
use quorumsync_types::{AccountId, CheckpointNumber};

use super::{
    caller::Caller,
    error::{HttpError, HttpResult},
    extract::{JsonBody, Path, Query},
};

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
) -> HttpResult<Json<BalanceReply>> {
    let BalancesReply { context, balances, proof } =
        read_balances(&caller, vec![account], query).await?;
    let balance = balances[0]
        .balance
        .ok_or_else(|| HttpError::from_unknown_account(account, context.checkpoint))?;
    Ok(Json(BalanceReply { context, account, balance, proof }))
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
) -> HttpResult<Json<BalancesReply>> {
    read_balances(&caller, request.accounts, query).await.map(Json)
}

async fn read_balances(
    caller: &Caller,
    accounts: Vec<AccountId>,
    query: ReadQuery,
) -> HttpResult<BalancesReply> {
    let consistency = query.to_consistency()?;
    if query.proof && query.as_of.is_some() {
        return Err(ApiError::invalid_field(
            "as_of",
            "a past balance has no proof, since a mirror keeps only the latest state tree",
        )
        .into());
    }
    caller.wait_for_consistency(consistency).await?;
    let requested = accounts.clone();
    let (read, proof) = match consistency {
        Consistency::AsOf(number) => (read_balances_as_of(caller, number, requested).await?, None),
        _ if query.proof => {
            // The store has no certificate of genesis, or of the snapshot that it started from.
            let oldest = caller.context.store.get_pruned_through().next();
            caller.wait_for_consistency(Consistency::AtLeast(oldest)).await?;
            let (read, proof) =
                caller.read_store(move |store| store.prove_balances(&requested)).await?;
            (read, Some(Base64::from_value(&proof)))
        }
        _ => (caller.context.store.get_balances(&requested), None),
    };
    let to_entry = |(account, balance): (AccountId, Option<u64>)| AccountBalance {
        account,
        balance: balance.map(Amount),
    };
    Ok(BalancesReply {
        context: ReadContext::new(&read.header, consistency.label())
            .with_pruned_through(caller.context.store.get_pruned_through()),
        balances: accounts.into_iter().zip(read.balances).map(to_entry).collect(),
        proof,
    })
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
