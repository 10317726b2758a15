//! An account's opening balance, updates and closing balance for a period.

use quorumsync_types::{
    AccountId, BalanceProof, CheckpointHeader, CheckpointNumber, CheckpointProof, EraNumber,
    EraTable, InvalidData, UpdateId, require_match,
};

use super::{
    ProofLine, ProvenCheckpoint, StateProof, StatementBalance, StatementEntry, StatementReport,
};
use crate::{
    ClientError, MirrorClient, NodeClient,
    api::{
        Amount, ApiError, Base64, Consistency, ErrorCode, HistoryCursor, HistoryQuery,
        HistoryRecord, MAX_HISTORY_LIMIT,
    },
    downloads::DOWNLOAD_HEDGE_DELAY,
};

/// A statement is compared with a proven balance after about this many bytes of proofs, which stay in
/// memory until then. For each comparison the mirror rebuilds a state.
const SEGMENT_BYTES: usize = 32 << 20;

/// A [`StatementBalance`] whose proofs are verified.
#[derive(Clone, Copy)]
pub(super) struct ProvenBalance {
    account: AccountId,
    balance: u64,
    checkpoint: ProvenCheckpoint,
    /// That of `checkpoint`, or of the next if the line proves its time.
    pub newest_header: CheckpointHeader,
}

impl StatementBalance {
    pub(super) fn verify(&self, eras: &EraTable) -> Result<ProvenBalance, InvalidData> {
        let proof = self.state.proof.decode_value::<BalanceProof>()?;
        let (header, balances) = proof.verify(eras, &[self.account])?;
        require_match(balances[0].unwrap_or(0) == self.balance.0, "the balance", header.number)?;
        let (checkpoint, newest_header) = self.state.verify_times(header, eras)?;
        Ok(ProvenBalance {
            account: self.account,
            balance: self.balance.0,
            checkpoint,
            newest_header,
        })
    }
}

/// Checks that proven entries lead from the opening balance to the closing one.
#[derive(Clone, Copy)]
pub(super) struct RunningBalance {
    opening: ProvenBalance,
    last_entry: Option<(CheckpointNumber, UpdateId)>,
    received: u128,
    paid: u128,
}

impl RunningBalance {
    pub fn new(opening: ProvenBalance) -> Self {
        Self { opening, last_entry: None, received: 0, paid: 0 }
    }

    pub fn add_entry(&mut self, entry: &HistoryRecord) -> Result<(), InvalidData> {
        let (update, account) = (&entry.update, self.opening.account);
        let position = Some((update.checkpoint, update.id));
        if update.checkpoint <= self.opening.checkpoint.header.number || position <= self.last_entry
        {
            let detail = format!("update {} is repeated, out of order or too early", update.id);
            return Err(InvalidData::malformed("statement", detail));
        }
        if !update.is_in_history(|other| other == account) {
            let detail = format!("update {} is not in the history of account {account}", update.id);
            return Err(InvalidData::malformed("statement", detail));
        }
        self.last_entry = position;
        match update.get_applied_transfer() {
            Some((payee, amount)) if payee != account => self.paid += u128::from(amount),
            Some((_, amount)) if update.payer != account => self.received += u128::from(amount),
            _ => {}
        }
        self.check_balance(entry.balance_after.0, update.checkpoint)
    }

    pub fn finish(
        self,
        closing: ProvenBalance,
        entries: Vec<StatementEntry>,
    ) -> Result<StatementReport, InvalidData> {
        let (opening, number) = (self.opening, closing.checkpoint.header.number);
        let last = self.last_entry.map_or(opening.checkpoint.header.number, |(number, _)| number);
        require_match(closing.account == opening.account, "the closing account", number)?;
        require_match(last <= number, "the statement's period", number)?;
        self.check_balance(closing.balance, number)?;
        Ok(StatementReport {
            account: opening.account,
            opening: opening.checkpoint,
            opening_balance: opening.balance,
            closing: closing.checkpoint,
            closing_balance: closing.balance,
            entries,
            received: self.received,
            paid: self.paid,
            is_complete: false,
        })
    }

    fn check_balance(&self, stated: u64, number: CheckpointNumber) -> Result<(), InvalidData> {
        let computed = i128::from(self.opening.balance) + self.received as i128 - self.paid as i128;
        if computed == i128::from(stated) {
            return Ok(());
        }
        let detail = format!(
            "the entries give balance {computed} in checkpoint {number}, not {stated}: \
             one is missing, or balance_after is false"
        );
        Err(InvalidData::malformed("statement", detail))
    }
}

impl MirrorClient {
    /// Passes the verified lines of a statement to `handle_line`. Its entries are those after the
    /// `opening` checkpoint through the `closing` one. The statement is valid only if this succeeds.
    ///
    /// No proof shows that the mirror omitted no entries whose amounts cancel.
    pub async fn read_statement<E: From<ClientError>>(
        &self,
        account: AccountId,
        [opening, closing]: [Consistency; 2],
        eras: &EraTable,
        mut handle_line: impl FnMut(ProofLine) -> Result<(), E>,
    ) -> Result<StatementReport, E> {
        let (closing_line, closing) = self.read_balance(account, closing, eras).await?;
        let (mut opening_line, opening) = self.read_opening(account, opening, eras).await?;
        let (first, last) = (opening_line.state.checkpoint, closing_line.state.checkpoint);
        if last < first {
            let detail = format!("it opens at checkpoint {first}, after it closes at {last}");
            return Err(ClientError::from(ApiError::invalid_field("period", detail)).into());
        }
        if account.0 >= closing.checkpoint.header.account_count {
            let detail = format!("{account} does not exist at checkpoint {last}");
            return Err(ClientError::from(ApiError::invalid_field("account", detail)).into());
        }
        opening_line.state.eras = eras.iter_transitions(EraNumber::GENESIS).collect();
        handle_line(ProofLine::Opening(opening_line))?;
        let (mut running, mut listed) = (RunningBalance::new(opening), Vec::new());
        let mut start = first;
        while start < last {
            let mut result = self.read_segment(running, start, closing, eras).await;
            // The pages came from any mirror, and the one that lied need not be the one that failed.
            if result.is_err() && self.list_mirrors().len() > 1 {
                let read_alone = |mirror: &NodeClient| {
                    let client = Self::from(mirror.clone());
                    async move { client.read_segment(running, start, closing, eras).await }
                };
                result = self.read_hedged(DOWNLOAD_HEDGE_DELAY, read_alone).await;
            }
            let groups;
            (groups, running, start) = result?;
            for (entries, proof) in groups {
                listed.extend(entries.iter().map(StatementEntry::from));
                handle_line(ProofLine::Entries { entries, proof })?;
            }
        }
        handle_line(ProofLine::Closing(closing_line))?;
        Ok(running.finish(closing, listed).map_err(ClientError::from)?)
    }

    /// Reads the entries after checkpoint `start`, through the returned one, whose proven balance they
    /// explain. Until then a page can hide an omission with a false `balance_after` or `next`.
    async fn read_segment(
        &self,
        mut running: RunningBalance,
        start: CheckpointNumber,
        closing: ProvenBalance,
        eras: &EraTable,
    ) -> Result<(Vec<EntryGroup>, RunningBalance, CheckpointNumber), ClientError> {
        let (mut groups, mut byte_count) = (Vec::new(), 0);
        let (mut cursor, mut unproven) = (HistoryCursor((start.next(), 0)), running);
        while byte_count < SEGMENT_BYTES || cursor.0.0 == start.next() {
            let (page, next);
            (page, unproven, next) = self.read_entries(unproven, cursor, closing, eras).await?;
            byte_count += page.iter().map(|(_, proof)| proof.0.len()).sum::<usize>();
            groups.extend(page);
            match next {
                Some(next) => cursor = next,
                None => return Ok((groups, unproven, closing.checkpoint.header.number)),
            }
        }
        let end = cursor.0.0.previous();
        groups.retain(|(entries, _)| entries[0].update.checkpoint <= end);
        let mut entries = groups.iter().flat_map(|(entries, _)| entries);
        entries.try_for_each(|entry| running.add_entry(entry))?;
        let accounts = [closing.account];
        let reply = self.read_with_retries(|mirror| {
            mirror.get_verified_balances(&accounts, Consistency::AsOf(end), eras)
        });
        running.check_balance(reply.await?.balances[0].balance.map_or(0, |it| it.0), end)?;
        Ok((groups, running, end))
    }

    /// Reads one page. The sums are checked within the read, so that an omission causes a failover.
    async fn read_entries(
        &self,
        running: RunningBalance,
        cursor: HistoryCursor,
        closing: ProvenBalance,
        eras: &EraTable,
    ) -> Result<(Vec<EntryGroup>, RunningBalance, Option<HistoryCursor>), ClientError> {
        let last = closing.checkpoint.header.number;
        let query = HistoryQuery {
            cursor: Some(cursor),
            limit: Some(MAX_HISTORY_LIMIT),
            at_least: Some(last.0),
            ..HistoryQuery::default()
        };
        self.read_with_retries(|mirror| async move {
            let page = mirror.get_verified_history(closing.account, query, eras).await?;
            let (mut running, mut groups) = (running, Vec::new());
            for (entries, proof) in page.list_groups().zip(&page.proofs) {
                if entries[0].update.checkpoint <= last {
                    entries.iter().try_for_each(|entry| running.add_entry(entry))?;
                    groups.push((entries.to_vec(), proof.clone()));
                }
            }
            let next = Some(page.next).filter(|next| page.has_more && next.0.0 <= last);
            match next {
                // Empty pages could otherwise step through 2^32 indexes of each checkpoint.
                Some(next) => {
                    let has_advanced = !groups.is_empty() || next.0.0 > cursor.0.0;
                    require_match(has_advanced, "the page's next cursor", cursor.0.0)?
                }
                None => drop(running.finish(closing, Vec::new())?),
            }
            Ok((groups, running, next))
        })
        .await
    }

    /// Genesis has no proof, but checkpoint 1 has the same balances if it has no update.
    async fn read_opening(
        &self,
        account: AccountId,
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<(StatementBalance, ProvenBalance), ClientError> {
        let read_first =
            || self.read_balance(account, Consistency::AsOf(CheckpointNumber(1)), eras);
        let (line, opening) = match consistency {
            Consistency::AsOf(CheckpointNumber::GENESIS) => read_first().await?,
            Consistency::At(time) if time.0 < eras.genesis_header().timestamp_ms => {
                read_first().await?
            }
            Consistency::At(time) => match self.read_balance(account, consistency, eras).await {
                // A mirror refuses a time between genesis and checkpoint 1.
                Err(error) if error.code() == Some(ErrorCode::InvalidRequest) => {
                    let first = read_first().await.ok();
                    first.filter(|(line, _)| time.0 < line.state.timestamp_ms).ok_or(error)?
                }
                result => return result,
            },
            _ => return self.read_balance(account, consistency, eras).await,
        };
        if opening.checkpoint.header.update_count > 0 {
            let detail = "genesis has no proof, and checkpoint 1 has updates; start after it";
            return Err(ApiError::invalid_field("period", detail).into());
        }
        Ok((line, opening))
    }

    async fn read_balance(
        &self,
        account: AccountId,
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<(StatementBalance, ProvenBalance), ClientError> {
        let reply = self.get_verified_balances(&[account], consistency, eras).await?;
        let (checkpoint, mut next_proof) = (reply.context.checkpoint, None);
        if let Consistency::At(_) = consistency {
            let window = self.read_any(|node| node.get_verified_window(checkpoint.next(), eras));
            let window = window.await?.to_window();
            let proof =
                CheckpointProof::build(checkpoint.next(), &window.manifests, &window.certificate);
            next_proof = Some(Base64::from_value(&proof));
        }
        let proof = reply.proof.expect("one verified request has a proof");
        let line = StatementBalance {
            account,
            balance: reply.balances[0].balance.unwrap_or(Amount(0)),
            state: StateProof {
                checkpoint,
                timestamp_ms: reply.context.timestamp_ms,
                proof,
                next_proof,
                eras: Vec::new(),
            },
        };
        let proven = line.verify(eras)?;
        Ok((line, proven))
    }
}

/// The entries of one checkpoint, with their proof.
type EntryGroup = (Vec<HistoryRecord>, Base64);
