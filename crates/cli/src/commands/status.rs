//! `status`.

use anyhow::{Result, ensure};
use futures::future::join_all;
use indicatif::HumanBytes;
use quorumsync_client::{NodeClient, Url, api::StatusReply, create_http_builder};
use quorumsync_types::AuthorityPhase;
use serde_json::json;

use super::print_json;

#[derive(clap::Args)]
pub struct Arguments {
    /// The nodes' URLs
    #[arg(env = "QUORUMSYNC_NODES", value_name = "URL", value_delimiter = ',', required = true)]
    nodes: Vec<Url>,
    /// Print the replies as a JSON array
    #[arg(long)]
    json: bool,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let http = create_http_builder().build()?;
        let nodes: Vec<_> = self
            .nodes
            .into_iter()
            .map(|url| NodeClient::with_http_client(url, http.clone()))
            .collect();
        let replies = join_all(nodes.iter().map(NodeClient::get_status)).await;
        let failure_count = replies.iter().filter(|reply| reply.is_err()).count();
        let replies = replies
            .into_iter()
            .map(|reply| reply.map_err(|error| format!("{:#}", anyhow::Error::from(error))));
        if self.json {
            let values: Vec<_> = replies
                .map(|reply| {
                    reply.map_or_else(|error| json!({ "error": error }), |status| json!(status))
                })
                .collect();
            print_json(&values)?;
        } else {
            println!("{:<14} {:<10} {:>10} {:>10}  STATE", "NODE", "ZONE", "WATERMARK", "STORED");
            replies.for_each(|reply| {
                println!("{}", reply.map_or_else(|error| error, |status| format_row(&status)))
            });
        }
        ensure!(failure_count == 0, "{failure_count} of {} nodes did not answer", nodes.len());
        Ok(())
    }
}

fn format_row(status: &StatusReply) -> String {
    let watermark = status.watermark.map_or("-".to_owned(), |number| number.to_string());
    let node = status.node.to_string();
    let zone = status.zone.escape_debug().to_string();
    format!(
        "{node:<14} {zone:<10} {watermark:>10} {:>10}  {}",
        status.stored_through,
        describe_state(status).join("; ")
    )
}

fn describe_state(status: &StatusReply) -> Vec<String> {
    let sync = &status.sync;
    let mut parts =
        vec![match (sync.behind, status.authority.as_ref().map(|authority| authority.phase)) {
            (_, Some(AuthorityPhase::Starting)) => "starting".to_owned(),
            (_, Some(AuthorityPhase::Fenced)) => "fenced".to_owned(),
            (Some(cause), _) => format!(
                "behind: {cause} ({} missing, {}/s)",
                HumanBytes(sync.missing_bytes),
                HumanBytes(sync.bytes_per_second)
            ),
            (None, Some(AuthorityPhase::Active)) => "active".to_owned(),
            (None, None) => "current".to_owned(),
        }];
    if let Some(authority) = status.authority.as_ref().filter(|authority| authority.is_clock_skewed)
    {
        parts.push(format!("clock is off by {} ms", authority.clock_offset_ms));
    }
    parts.extend(sync.banned_peers.iter().map(|peer| format!("evidence against {peer}")));
    parts.extend(status.warnings.first().map(|warning| warning.escape_debug().to_string()));
    parts
}
