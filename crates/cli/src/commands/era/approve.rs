//! `era approve`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use quorumsync_node::files::{edit_json, read_json, read_key, write_json};
use quorumsync_types::{ApprovedEraChange, EraApproval, EraChange, EraDigest, read_unix_ms};
use serde::{Deserialize, Serialize};

use super::{
    Ledger,
    describe::{describe_change, find_parent, format_time},
    merge_approvals,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The change file, to which the signature is added
    file: PathBuf,
    /// The private key file of a member, or of an authority that the change adds
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Sign although this key has approved another change of this era, which stays usable
    #[arg(long)]
    supersede: bool,
    #[command(flatten)]
    ledger: Ledger,
}

/// One signature of a key, in a file beside it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct SignedChange {
    parent_digest: EraDigest,
    approval: EraApproval,
    expires_at_ms: u64,
}

impl Arguments {
    pub fn run(self) -> Result<String> {
        let (eras, key) = (self.ledger.read_eras()?, read_key(&self.key)?);
        let mut approved: ApprovedEraChange = read_json(&self.file)?;
        let (parent, change) = (find_parent(&approved, &eras)?, approved.change.clone());
        let (number, newest) = (parent.number(), eras.get_current().number());
        ensure!(number == newest, "the change is for era {number}, but era {newest} has begun");
        change.check_time(read_unix_ms())?;
        let public_key = key.public_key();
        let joiners =
            change.next.iter_authorities().filter(|it| !parent.is_listed(it.index.into()));
        let mut signers = parent.descriptor.members.iter().chain(joiners);
        let signer = signers.find(|authority| authority.key == public_key).with_context(|| {
            format!("{public_key} is neither a member of era {number} nor added by the change")
        })?;
        self.record_signature(&change)?;
        approved.approvals = vec![change.sign(signer.index, &key, eras.ledger_id())];
        let mut result = Ok(());
        edit_json(&self.file, |saved: &mut ApprovedEraChange| {
            result = merge_approvals(saved, approved.clone());
            approved = saved.clone();
        })?;
        result.with_context(|| self.file.display().to_string())?;
        describe_change(&approved, &eras)
    }

    /// An approval cannot be withdrawn, and a leader may choose between two approved changes.
    fn record_signature(&self, change: &EraChange) -> Result<()> {
        let path = self.key.with_added_extension("approvals");
        let signed = SignedChange {
            parent_digest: change.next.parent_digest,
            approval: change.to_approval(),
            expires_at_ms: change.expires_at_ms,
        };
        if !path.exists() {
            return Ok(write_json(&path, &[signed])?);
        }
        let mut rival_expiry_ms = None;
        edit_json(&path, |records: &mut Vec<SignedChange>| {
            records.retain(|record| record.expires_at_ms > read_unix_ms());
            if records.contains(&signed) {
                return;
            }
            let rivals = records.iter().filter(|it| it.parent_digest == signed.parent_digest);
            rival_expiry_ms = rivals.map(|it| it.expires_at_ms).max().filter(|_| !self.supersede);
            records.extend(rival_expiry_ms.is_none().then_some(signed));
        })?;
        match rival_expiry_ms {
            None => Ok(()),
            Some(time_ms) => bail!(
                "this key has approved another change of the same era, which is valid until {}; \
                 with --supersede it approves both, and either may take effect",
                format_time(time_ms)
            ),
        }
    }
}
