//! Verifies a proof file offline, on all cores.

use std::{
    io::{self, BufRead, Read},
    thread,
};

use pariter::IteratorExt;
use quorumsync_types::{
    BalanceProof, CheckpointHeader, CheckpointNumber, Digest, EraNumber, EraTable, InvalidData,
    compute_balances_root, require_match,
};
use serde::de::DeserializeOwned;

use super::{
    BalanceRow, CertifiedFile, ProofLine, ProofReport, ProvenCheckpoint, StatementBalance,
    StatementEntry, StreamReport,
    statement::{ProvenBalance, RunningBalance},
};
use crate::{
    api::{HistoryRecord, verify_entries},
    reply::ReplyLimits,
};

/// One core verifies the lines of about this many bytes at a time.
const BLOCK_BYTES: u64 = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum ProofFileError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("line {line_number}: {cause}")]
    InvalidLine { line_number: usize, cause: InvalidData },
    #[error(transparent)]
    InvalidFile(#[from] InvalidData),
    /// The file may be true. [`crate::MirrorClient::confirm_file`] decides that.
    #[error(
        "unconfirmed: checkpoint {checkpoint} is of the closed era {era}, whose retired keys could have \
         signed this file"
    )]
    Unconfirmed { checkpoint: CheckpointNumber, era: EraNumber },
}

/// What a [`ProofLine`] proves by itself.
enum ProvenLine {
    Balances {
        checkpoint: ProvenCheckpoint,
        balances_root: Digest,
        newest_header: CheckpointHeader,
    },
    Opening(ProvenBalance),
    Entries(CheckpointHeader, Vec<HistoryRecord>),
    Closing(ProvenBalance),
    Checkpoint {
        header: CheckpointHeader,
        listed_count: u64,
    },
}

/// Verifies all balances of a checkpoint, a statement, or the lines of a stream with proofs. It adds
/// the eras that the file proves to `eras`; a stream holds none.
///
/// A file about a closed era is [`ProofFileError::Unconfirmed`], unless `eras` has its anchors or trusts
/// closed eras.
pub fn verify_proof_file(
    input: impl BufRead,
    eras: &EraTable,
) -> Result<ProofReport, ProofFileError> {
    verify_file_certificates(input, eras)?.confirm_offline(eras)
}

/// Like [`verify_proof_file`], for a caller that can fetch the headers of closed eras.
pub fn verify_file_certificates(
    mut input: impl BufRead,
    eras: &EraTable,
) -> Result<CertifiedFile, ProofFileError> {
    let mut line = Vec::new();
    read_line(&mut input, &mut line)?;
    let first = verify_first_line(line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line), eras)
        .map_err(|cause| ProofFileError::InvalidLine { line_number: 1, cause })?;
    match first {
        ProvenLine::Balances { checkpoint, balances_root, newest_header } => {
            let report = verify_balances(input, checkpoint, balances_root)?;
            Ok(CertifiedFile::new(report, vec![newest_header]))
        }
        ProvenLine::Opening(opening) => verify_statement(input, opening, eras),
        ProvenLine::Checkpoint { header, listed_count } => {
            let report = verify_stream(input, header, listed_count, eras)?;
            // Each line is the parent of the next.
            let headers = vec![report.last.header];
            Ok(CertifiedFile::new(ProofReport::Stream(report), headers))
        }
        _ => Err(InvalidData::malformed("statement", "its opening line is missing").into()),
    }
}

fn verify_balances(
    input: impl BufRead,
    checkpoint: ProvenCheckpoint,
    balances_root: Digest,
) -> Result<ProofReport, ProofFileError> {
    let CheckpointHeader { number, account_count, .. } = checkpoint.header;
    let mut balances = Vec::new();
    process_lines(input, decode_line, |row: BalanceRow| {
        if (row.checkpoint, row.account.0) != (number, balances.len() as u64) {
            let detail = format!("expected account {} at checkpoint {number}", balances.len());
            return Err(InvalidData::malformed("row", detail));
        }
        require_match(row.account.0 < account_count, "the number of accounts", number)?;
        balances.push(row.balance.0);
        Ok(())
    })?;
    if balances.len() as u64 != account_count {
        let detail =
            format!("{} accounts, but checkpoint {number} has {account_count}", balances.len());
        return Err(InvalidData::malformed("balances", detail).into());
    }
    require_match(compute_balances_root(&balances) == balances_root, "a balance", number)?;
    Ok(ProofReport::Balances { checkpoint, supply: balances.into_iter().map(u128::from).sum() })
}

fn verify_statement(
    input: impl BufRead,
    opening: ProvenBalance,
    eras: &EraTable,
) -> Result<CertifiedFile, ProofFileError> {
    let (mut running, mut closing) = (RunningBalance::new(opening), None);
    let (mut listed, mut headers) = (Vec::new(), vec![opening.newest_header]);
    let add_line = |line| match (line, closing) {
        (ProvenLine::Entries(header, entries), None) => {
            headers.push(header);
            listed.extend(entries.iter().map(StatementEntry::from));
            entries.iter().try_for_each(|entry| running.add_entry(entry))
        }
        (ProvenLine::Closing(balance), None) => {
            headers.push(balance.newest_header);
            closing = Some(balance);
            Ok(())
        }
        _ => Err(InvalidData::malformed("type", "expected entries, and then one closing line")),
    };
    process_lines(input, |line| verify_line(line, eras), add_line)?;
    let closing = closing
        .ok_or_else(|| InvalidData::malformed("statement", "its closing line is missing"))?;
    Ok(CertifiedFile::new(ProofReport::Statement(running.finish(closing, listed)?), headers))
}

fn verify_stream(
    input: impl BufRead,
    header: CheckpointHeader,
    listed_count: u64,
    eras: &EraTable,
) -> Result<StreamReport, ProofFileError> {
    let first = ProvenCheckpoint { header, next_timestamp_ms: None };
    let unlisted_count = u64::from(header.update_count) - listed_count;
    let mut report = StreamReport { first, last: first, listed_count, unlisted_count };
    let add_line = |line| match line {
        ProvenLine::Checkpoint { header, listed_count }
            if header.parent_digest == report.last.header.compute_digest() =>
        {
            report.last.header = header;
            report.listed_count += listed_count;
            report.unlisted_count += u64::from(header.update_count) - listed_count;
            Ok(())
        }
        _ => {
            let detail = format!("expected checkpoint {}", report.last.header.number.next());
            Err(InvalidData::malformed("stream", detail))
        }
    };
    process_lines(input, |line| verify_line(line, eras), add_line)?;
    Ok(report)
}

fn verify_first_line(line: &[u8], eras: &EraTable) -> Result<ProvenLine, InvalidData> {
    let add_hint = |error| match error {
        InvalidData::Malformed { field, detail } => InvalidData::malformed(
            field,
            format!("{detail}; expected the output of `export --proof` or `stream --verify`"),
        ),
        error => error,
    };
    if let ProofLine::Balances(state) | ProofLine::Opening(StatementBalance { state, .. }) =
        decode_line(line).map_err(add_hint)?
    {
        eras.add_transitions(state.eras)?;
    }
    verify_line(line, eras)
}

fn verify_line(line: &[u8], eras: &EraTable) -> Result<ProvenLine, InvalidData> {
    Ok(match decode_line(line)? {
        ProofLine::Balances(state) => {
            let proof = state.proof.decode_value::<BalanceProof>()?;
            let (checkpoint, newest_header) =
                state.verify_times(proof.verify(eras, &[])?.0, eras)?;
            ProvenLine::Balances { checkpoint, balances_root: proof.balances_root, newest_header }
        }
        ProofLine::Opening(balance) => ProvenLine::Opening(balance.verify(eras)?),
        ProofLine::Entries { entries, proof } => {
            ProvenLine::Entries(verify_entries(entries.iter(), &proof, eras)?.0, entries)
        }
        ProofLine::Closing(balance) => ProvenLine::Closing(balance.verify(eras)?),
        ProofLine::Checkpoint(line) => ProvenLine::Checkpoint {
            header: line.verify_certificate(eras)?,
            listed_count: line.updates.len() as u64,
        },
    })
}

/// Appends the rest of the current line to `buffer`.
fn read_line(input: &mut impl BufRead, buffer: &mut Vec<u8>) -> io::Result<()> {
    let max_bytes = ReplyLimits::FILE_LINE.max_bytes;
    if input.take(max_bytes as u64).read_until(b'\n', buffer)? == max_bytes {
        return Err(io::Error::other(format!("a line is longer than {max_bytes} bytes")));
    }
    Ok(())
}

fn decode_line<T: DeserializeOwned>(line: &[u8]) -> Result<T, InvalidData> {
    ReplyLimits::FILE_LINE.decode_json(line).map_err(|error| match error {
        InvalidData::Malformed { detail, .. } => {
            InvalidData::malformed("line of a proof file", detail)
        }
        error => error,
    })
}

/// Passes each line after the first to `prepare`, on all cores, and the results to `consume`, in order.
fn process_lines<T: Send>(
    mut input: impl BufRead,
    prepare: impl Fn(&[u8]) -> Result<T, InvalidData> + Sync,
    mut consume: impl FnMut(T) -> Result<(), InvalidData>,
) -> Result<(), ProofFileError> {
    let mut read_block = || {
        let mut block = Vec::with_capacity(BLOCK_BYTES as usize + 1024);
        input.by_ref().take(BLOCK_BYTES).read_to_end(&mut block)?;
        read_line(&mut input, &mut block)?;
        Ok(Some(block).filter(|block| !block.is_empty()))
    };
    let prepare_block = |block: io::Result<Vec<u8>>| {
        let prepare_line = |line: &[u8]| (!line.trim_ascii().is_empty()).then(|| prepare(line));
        io::Result::Ok(Vec::from_iter(
            block?.split_inclusive(|&byte| byte == b'\n').map(prepare_line),
        ))
    };
    thread::scope(|scope| {
        let blocks = std::iter::from_fn(|| read_block().transpose());
        let mut line_number = 1;
        for results in blocks.parallel_map_scoped(scope, prepare_block) {
            for result in results? {
                line_number += 1;
                if let Some(Err(cause)) = result.map(|result| result.and_then(&mut consume)) {
                    return Err(ProofFileError::InvalidLine { line_number, cause });
                }
            }
        }
        Ok(())
    })
}
