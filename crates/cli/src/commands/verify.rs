//! `verify`.

use std::{
    fs::File,
    io::{BufReader, Write, stdout},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use quorumsync_client::proof_file::{
    CertifiedFile, ProofFileError, ProofReport, describe_trusted_keys, verify_file_certificates,
};
use quorumsync_types::{CheckpointNumber, EraTable, Genesis};
use tokio::runtime::Handle;

use super::source::Source;
use crate::audit::{CertifiedLog, check_completeness, verify_log};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    source: Source,
    /// Start at this checkpoint, from the certified state before it, instead of at genesis
    #[arg(long, value_name = "CHECKPOINT")]
    from: Option<CheckpointNumber>,
    /// Require this checkpoint and stop there; without it, a history that was cut short passes
    #[arg(long, value_name = "CHECKPOINT")]
    through: Option<CheckpointNumber>,
    /// Verify this statement instead, and read every update of its period to prove that it is complete
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "through"])]
    statement: Option<PathBuf>,
    /// Verify this proof file instead, and read only the headers that link it to the end of a closed era
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "through", "statement"])]
    proof_file: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let file_path = self.source.get_file_path();
        let Some(path) = self.statement.as_deref().or(self.proof_file.as_deref()).or(file_path)
        else {
            return self.verify_history();
        };
        let (genesis, eras) = self.source.read_ledger()?;
        let assumption = describe_trusted_keys(&eras);
        let report = match (&self.statement, &self.proof_file) {
            (Some(_), _) => self.verify_statement(path, genesis, eras)?,
            (None, Some(_)) => self.verify_with_source(path, genesis, eras)?,
            (None, None) => self.verify_offline(path, &eras)?,
        };
        Ok(writeln!(stdout(), "verified {report}\n{assumption}")?)
    }

    fn verify_offline(&self, path: &Path, eras: &EraTable) -> Result<ProofReport> {
        let has_range = self.from.or(self.through).is_some();
        ensure!(!has_range, "--from and --through do not apply to a proof file");
        let add_hint = |error| match error {
            ProofFileError::Unconfirmed { .. } => anyhow!(
                "{error}; run `quorumsync verify SOURCE --proof-file FILE` with a mirror, a data \
                 directory or an archive, or pass --trust-closed-eras if those keys are destroyed"
            ),
            error => error.into(),
        };
        let result = read_certified_file(path, eras)?.confirm_offline(eras);
        result.map_err(add_hint).with_context(|| path.display().to_string())
    }

    /// Takes the source's eras first, because the file of a stream holds none.
    fn verify_with_source(
        &self,
        path: &Path,
        genesis: Genesis,
        eras: Arc<EraTable>,
    ) -> Result<ProofReport> {
        if !self.source.is_mirror() {
            let log = self.source.open_ledger_log(genesis, eras, None)?;
            return confirm_file(path, read_certified_file(path, &log.eras)?, &log);
        }
        let (nodes, runtime) = (self.source.connect_to_mirrors()?, Handle::current());
        runtime.block_on(nodes.update_eras(&eras))?;
        let result = runtime.block_on(nodes.confirm_file(read_certified_file(path, &eras)?, &eras));
        result
            .with_context(|| format!("cannot link {} to the end of its closed era", path.display()))
    }

    fn verify_statement(
        &self,
        path: &Path,
        genesis: Genesis,
        eras: Arc<EraTable>,
    ) -> Result<ProofReport> {
        let file = read_certified_file(path, &eras)?;
        let log = self.source.open_ledger_log(genesis, eras, Some(file.get_newest_checkpoint()))?;
        let ProofReport::Statement(mut statement) = confirm_file(path, file, &log)? else {
            bail!("--statement {} is not a statement", path.display());
        };
        self.source.require_manifests_through(&log, statement.closing.header.number)?;
        check_completeness(&log, &statement)?;
        statement.is_complete = true;
        Ok(ProofReport::Statement(statement))
    }

    fn verify_history(&self) -> Result<()> {
        let (log, last) = self.source.open_partial_log(self.through)?;
        let first = self.from.unwrap_or(CheckpointNumber(1));
        let is_in_range = self.from.is_none() || (1..=last.0).contains(&first.0);
        ensure!(is_in_range, "--from {first} is outside 1 to {last}");
        // Damage within the log precedes a missing end.
        let held_through = last.min(log.history.get_manifests_through());
        let verified = verify_log(&log, [first, held_through])?;
        self.source.require_manifests_through(&log, last)?;
        let (header, mut output) = (verified.last, stdout());
        let start = if first.0 > 1 { format!("from checkpoint {first} ") } else { String::new() };
        let digest = header.compute_digest();
        writeln!(output, "verified {start}through checkpoint {last} with digest {digest}")?;
        writeln!(
            output,
            "{} updates, {} accounts, supply {}",
            header.cumulative_update_count - verified.parent.cumulative_update_count,
            header.account_count,
            log.genesis.supply
        )?;
        if first.0 > 1 {
            let parent = first.previous();
            writeln!(output, "not verified: how the certified state of checkpoint {parent} arose")?;
        }
        if let Some(number) = verified.unknown_ids_through {
            writeln!(
                output,
                "not verified: that no update of the first {} ms repeats an ID of the pruned \
                 checkpoints through {number}",
                log.eras.max_ttl_ms()
            )?;
        }
        Ok(())
    }
}

fn confirm_file(path: &Path, file: CertifiedFile, log: &CertifiedLog) -> Result<ProofReport> {
    file.confirm_with(|header| log.verify_anchor(header))
        .with_context(|| path.display().to_string())
}

fn read_certified_file(path: &Path, eras: &EraTable) -> Result<CertifiedFile> {
    let read_file =
        || anyhow::Ok(verify_file_certificates(BufReader::new(File::open(path)?), eras)?);
    read_file().with_context(|| path.display().to_string())
}
