//! `MirrorClient`.

use std::{path::PathBuf, sync::Arc};

use pyo3::{
    prelude::*,
    types::{PyDict, PyInt},
};
use quorumsync_client::{
    ClientError,
    api::{
        AccountList, ApiError, Consistency, ConsistencyLabel, ErrorCode, HistoryQuery, ReadContext,
        StreamQuery, Timestamp,
    },
    proof_file::{ProofLine, ProvenCheckpoint, describe_trusted_keys},
};
use quorumsync_types::{AccountId, CheckpointNumber, EraTable};

use crate::{
    arguments::{extract_consistency, extract_time, extract_urls},
    errors::{convert_client_error, create_value_error},
    ledger::{Ledger, read_certified_file},
    records::{
        Record, create_balance, create_checkpoint, create_entries, create_record, create_update,
        format_name,
    },
    runtime::ProcessRuntime,
    subscription::Subscription,
};

/// Reads from mirrors, verifies each answer, and asks the next when one fails, lies or is slow.
///
/// A read is `current` unless it has one of the keywords `max_staleness_ms`, `at_least`, `as_of` and `at`.
/// It then carries a new nonce, which proves it current. `nonce` supplies those 32 bytes instead.
#[pyclass(frozen, module = "quorumsync")]
pub struct MirrorClient {
    mirrors: quorumsync_client::MirrorClient,
    eras: Arc<EraTable>,
    runtime: ProcessRuntime,
}

#[pymethods]
impl MirrorClient {
    #[new]
    fn new(ledger: &Ledger, mirrors: &Bound<'_, PyAny>) -> PyResult<Self> {
        let mirrors = quorumsync_client::MirrorClient::new(extract_urls(mirrors)?)
            .map_err(create_value_error)?;
        Ok(Self { mirrors, eras: ledger.eras.clone(), runtime: ProcessRuntime::get_or_create()? })
    }

    /// Return one balance. If the account does not exist, raise `RequestError` with code "not_found".
    #[pyo3(signature = (account, **consistency))]
    fn get_balance<'py>(
        &self,
        py: Python<'py>,
        account: u64,
        consistency: Option<&Bound<'_, PyDict>>,
    ) -> Record<'py> {
        let (accounts, consistency) = ([AccountId(account)], extract_consistency(consistency)?);
        let (context, balance) = self.run_read(py, async || {
            let reply =
                self.mirrors.get_verified_balances(&accounts, consistency, &self.eras).await?;
            let number = reply.context.checkpoint;
            let balance = reply.balances[0].balance.ok_or_else(|| {
                let message = format!("account {account} does not exist at checkpoint {number}");
                ApiError::new(ErrorCode::NotFound, message)
            })?;
            Ok((reply.context, balance))
        })?;
        create_balance(py, &context, balance.0)
    }

    /// Return the balances of any number of accounts at one checkpoint.
    #[pyo3(signature = (accounts, **consistency))]
    fn get_balances<'py>(
        &self,
        py: Python<'py>,
        accounts: Vec<u64>,
        consistency: Option<&Bound<'_, PyDict>>,
    ) -> Record<'py> {
        let (accounts, consistency) =
            (convert_accounts(accounts), extract_consistency(consistency)?);
        let reply = self.run_read(py, || {
            self.mirrors.get_verified_balances(&accounts, consistency, &self.eras)
        })?;
        let balances = reply.balances.iter().map(|entry| entry.balance.map(|amount| amount.0));
        create_record(
            py,
            "Balances",
            (create_checkpoint(py, &reply.context)?, Vec::from_iter(balances)),
        )
    }

    /// Return the balance of every account at one checkpoint.
    #[pyo3(signature = (**consistency))]
    fn get_all_balances<'py>(
        &self,
        py: Python<'py>,
        consistency: Option<&Bound<'_, PyDict>>,
    ) -> Record<'py> {
        let consistency = extract_consistency(consistency)?;
        let (context, balances) = self.run_read(py, async || {
            let context =
                self.mirrors.get_verified_balances(&[], consistency, &self.eras).await?.context;
            let state = self.mirrors.get_verified_state(context.checkpoint, &self.eras).await?;
            Ok((context, state.to_balances()))
        })?;
        create_record(py, "AllBalances", (create_checkpoint(py, &context)?, balances))
    }

    /// Return what became of an update.
    #[pyo3(signature = (update_id, **consistency))]
    fn get_update<'py>(
        &self,
        py: Python<'py>,
        update_id: &str,
        consistency: Option<&Bound<'_, PyDict>>,
    ) -> Record<'py> {
        let id = update_id.parse().map_err(create_value_error)?;
        let consistency = extract_consistency(consistency)?;
        let reply =
            self.run_read(py, || self.mirrors.get_verified_update(id, consistency, &self.eras))?;
        let fields = (
            create_checkpoint(py, &reply.context)?,
            format_name(reply.status),
            reply.update.map(|update| create_update(py, &update)).transpose()?,
            reply.opened_account.map(|account| account.0),
        );
        create_record(py, "UpdateStatus", fields)
    }

    /// Return one page of the updates that an account paid, and the applied transfers that it received.
    #[pyo3(signature = (account, *, cursor = None, limit = None, order = "asc", at_least = None))]
    fn get_history<'py>(
        &self,
        py: Python<'py>,
        account: u64,
        cursor: Option<&str>,
        limit: Option<usize>,
        order: &str,
        at_least: Option<u64>,
    ) -> Record<'py> {
        let order = Some(order.parse().map_err(create_value_error)?);
        let cursor = cursor.map(str::parse).transpose().map_err(create_value_error)?;
        let query = HistoryQuery { cursor, limit, order, at_least, ..HistoryQuery::default() };
        let page = self.run_read(py, || {
            self.mirrors.get_verified_history(AccountId(account), query, &self.eras)
        })?;
        let fields = (create_entries(py, &page.entries)?, page.has_more, page.next.to_string());
        create_record(py, "HistoryPage", fields)
    }

    /// Return an account's statement from `first` through `last`. Each is a checkpoint's number or a
    /// `datetime`; by default, the period is the whole history.
    #[pyo3(signature = (account, *, first = None, last = None))]
    fn get_statement<'py>(
        &self,
        py: Python<'py>,
        account: u64,
        first: Option<&Bound<'_, PyAny>>,
        last: Option<&Bound<'_, PyAny>>,
    ) -> Record<'py> {
        let genesis = Consistency::AsOf(CheckpointNumber::GENESIS);
        let period = [
            first.map_or(Ok(genesis), |value| extract_boundary("first", value, 1))?,
            last.map_or(Ok(Consistency::Current), |value| extract_boundary("last", value, 0))?,
        ];
        let (mut file, mut entries) = (Vec::new(), Vec::new());
        let add_line = |line| {
            serde_json::to_writer(&mut file, &line).expect("every map in a line has string keys");
            file.push(b'\n');
            if let ProofLine::Entries { entries: group, .. } = line {
                entries.extend(group);
            }
            Ok(())
        };
        let report = self.run_read(py, || {
            self.mirrors.read_statement(AccountId(account), period, &self.eras, add_line)
        })?;
        let convert_balance = |checkpoint: ProvenCheckpoint, balance| {
            create_balance(
                py,
                &ReadContext::new(&checkpoint.header, ConsistencyLabel::AsOf),
                balance,
            )
        };
        let fields = (
            account,
            convert_balance(report.opening, report.opening_balance)?,
            create_entries(py, &entries)?,
            convert_balance(report.closing, report.closing_balance)?,
            file,
        );
        create_record(py, "Statement", fields)
    }

    /// Like `Ledger.verify_file`, but download the headers that link a closed era's checkpoints to its end.
    fn verify_file(&self, py: Python<'_>, path: PathBuf) -> PyResult<String> {
        let assumption = describe_trusted_keys(&self.eras);
        self.run_read(py, || self.mirrors.update_eras(&self.eras))?;
        let file = read_certified_file(py, &path, &self.eras)?;
        let report = self.run_read(py, || self.mirrors.confirm_file(file, &self.eras))?;
        Ok(format!("{report}\n{assumption}"))
    }

    /// Follow the ledger from checkpoint `first`, with all updates or those of up to 1,000 `accounts`.
    ///
    /// Proving that no update of `accounts` is missing downloads every update of the ledger. With
    /// `complete=False`, that stays the mirror's word.
    #[pyo3(signature = (first, *, accounts = None, complete = true))]
    fn stream_checkpoints(
        &self,
        first: u64,
        accounts: Option<Vec<u64>>,
        complete: bool,
    ) -> Subscription {
        let accounts = accounts.map(convert_accounts).map(AccountList);
        let (mirrors, eras) = (self.mirrors.clone(), self.eras.clone());
        let subscription = match accounts {
            Some(accounts) if complete => quorumsync_client::Subscription::with_complete_histories(
                mirrors,
                eras,
                CheckpointNumber(first),
                accounts,
            ),
            accounts => {
                let query = StreamQuery { from: first, accounts, proof: true };
                quorumsync_client::Subscription::new(mirrors, eras, query)
            }
        };
        Subscription { subscription: subscription.into(), runtime: self.runtime }
    }
}

impl MirrorClient {
    fn run_read<T: Send, F: Future<Output = Result<T, ClientError>>>(
        &self,
        py: Python<'_>,
        start: impl FnOnce() -> F + Send,
    ) -> PyResult<T> {
        self.runtime.block_on(py, start)?.map_err(convert_client_error)
    }
}

fn convert_accounts(accounts: Vec<u64>) -> Vec<AccountId> {
    accounts.into_iter().map(AccountId).collect()
}

/// Returns the state `offset` checkpoints or milliseconds before `value`.
fn extract_boundary(name: &str, value: &Bound<'_, PyAny>, offset: u64) -> PyResult<Consistency> {
    let number = extract_time(name, value)?.0.saturating_sub(offset);
    Ok(match value.is_instance_of::<PyInt>() {
        true => Consistency::AsOf(CheckpointNumber(number)),
        false => Consistency::At(Timestamp(number)),
    })
}
