//! `evidence`.

use std::{
    fs,
    io::{Write, stdout},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use quorumsync_client::{NodeClient, Url, escape_node_text};
use quorumsync_node::files::{access_file, read_ledger};
use quorumsync_types::{Digest, Domain, Evidence};
use walkdir::{DirEntry, WalkDir};

use crate::node_url::NodeUrlParser;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Verify evidence files offline, against genesis and the eras.json beside it
    Verify {
        /// A node's `evidence` directory, or files from it
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        /// The ledger's genesis file
        #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
        genesis: PathBuf,
    },
    /// List the evidence and incidents that a running node holds
    List {
        /// The node's URL
        #[arg(env = "QUORUMSYNC_MIRROR", hide_env_values = true, value_parser = NodeUrlParser)]
        url: Url,
        /// Also save each proof as a file in this directory
        #[arg(long, value_name = "DIRECTORY")]
        output_directory: Option<PathBuf>,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Verify { paths, genesis } => verify_files(&list_files(&paths)?, &genesis),
            Self::List { url, output_directory } => {
                list_evidence(url, output_directory.as_deref()).await
            }
        }
    }
}

fn list_files(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let entries = paths.iter().flat_map(|path| WalkDir::new(path).sort_by_file_name());
    let entries = entries.collect::<Result<Vec<_>, _>>().map_err(anyhow::Error::msg)?;
    Ok(entries.into_iter().map(DirEntry::into_path).filter(|path| !path.is_dir()).collect())
}

fn verify_files(paths: &[PathBuf], genesis_path: &Path) -> Result<()> {
    let (_, eras) = read_ledger(genesis_path)?;
    if paths.is_empty() {
        writeln!(stdout(), "no evidence files")?;
    }
    let mut invalid_count = 0;
    for path in paths {
        match access_file(path, || Ok(Evidence::verify_file(&fs::read(path)?, &eras)?)) {
            Ok(evidence) => writeln!(
                stdout(),
                "{}: valid proof of {} by {}",
                path.display(),
                evidence.kind(),
                evidence.offender()
            )?,
            Err(error) => {
                writeln!(stdout(), "{error}")?;
                invalid_count += 1;
            }
        }
    }
    ensure!(invalid_count == 0, "{invalid_count} of {} files prove nothing", paths.len());
    Ok(())
}

async fn list_evidence(url: Url, output_directory: Option<&Path>) -> Result<()> {
    let reply = NodeClient::new(url)?.get_evidence().await?;
    if let Some(directory) = output_directory {
        access_file(directory, || Ok(fs::create_dir_all(directory)?))?;
        for record in &reply.evidence {
            // The name follows from the content, so a faulty node cannot replace a saved proof.
            let digest =
                Digest(const { Domain::new("evidence-file") }.hash_bytes(&record.content.0));
            let path = directory.join(format!("{}-{digest:.32}.evidence", record.offender));
            access_file(&path, || Ok(fs::write(&path, &record.content.0)?))?;
        }
    }
    writeln!(stdout(), "{} proofs, {} incidents", reply.evidence.len(), reply.incidents.len())?;
    for record in reply.evidence {
        writeln!(
            stdout(),
            "proof     {}: {} in {}",
            record.offender,
            escape_node_text(&record.kind),
            escape_node_text(&record.path)
        )?;
    }
    for incident in reply.incidents {
        writeln!(
            stdout(),
            "incident  {}: {}: {}",
            incident.peer,
            incident.kind,
            escape_node_text(&incident.detail)
        )?;
    }
    Ok(())
}
