//! `status`.

use std::{io::Write, time::Duration};

use anyhow::{Context, Result, ensure};
use console::Term;
use futures::future::join_all;
use indicatif::HumanBytes;
use quorumsync_client::{NodeClient, Url, api::StatusReply, escape_node_text};
use quorumsync_types::{AuthorityPhase, BehindCause, SyncStatus};
use serde_json::json;

use super::{fleet_summary::summarize_fleet, print_json, run_until_signal};
use crate::node_url::NamedUrlParser;

/// A node that hangs must not hide the others.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const COLUMNS: [&str; 9] =
    ["NODE", "ZONE", "WATERMARK", "STORED", "LAG", "MISSING", "RATE", "TIME LEFT", "STATE"];

#[derive(clap::Args)]
pub struct Arguments {
    /// The nodes' URLs. One that does not answer is listed by its NAME
    #[arg(
        env = "QUORUMSYNC_NODES",
        hide_env_values = true,
        value_parser = NamedUrlParser,
        value_name = "[NAME=]URL",
        value_delimiter = ',',
        required = true
    )]
    nodes: Vec<(Option<String>, Url)>,
    /// Refresh every second until Ctrl-C
    #[arg(long)]
    watch: bool,
    /// Print the replies as a JSON array, in the order of the URLs
    #[arg(long, conflicts_with = "watch")]
    json: bool,
}

struct NamedNode {
    client: NodeClient,
    /// The user's, or else that of the first reply.
    name: Option<String>,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let (names, urls): (Vec<_>, Vec<_>) = self.nodes.into_iter().unzip();
        let nodes = NodeClient::from_urls(urls)?.into_iter().zip(names);
        let mut nodes = Vec::from_iter(nodes.map(|(client, name)| NamedNode { client, name }));
        if self.watch {
            return run_until_signal(watch_nodes(&mut nodes)).await;
        }
        let replies = join_all(nodes.iter_mut().map(fetch_status)).await;
        if self.json {
            let to_value = |reply: &Result<StatusReply>| match reply {
                Ok(status) => json!(status),
                Err(error) => json!({ "error": format!("{error:#}") }),
            };
            print_json(&replies.iter().map(to_value).collect::<Vec<_>>())?;
        } else {
            writeln!(Term::stdout(), "{}", format_table(&replies).join("\n"))?;
        }
        let failure_count = replies.iter().filter(|reply| reply.is_err()).count();
        ensure!(failure_count == 0, "{failure_count} of {} nodes did not answer", nodes.len());
        Ok(())
    }
}

async fn watch_nodes(nodes: &mut [NamedNode]) -> Result<()> {
    let mut terminal = Term::stdout();
    loop {
        let mut lines = format_table(&join_all(nodes.iter_mut().map(fetch_status)).await);
        if let Some((row_count, _)) = terminal.size_checked() {
            lines.truncate(usize::from(row_count).saturating_sub(1));
            terminal.clear_screen()?;
        }
        writeln!(terminal, "{}", lines.join("\n"))?;
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

async fn fetch_status(NamedNode { client, name }: &mut NamedNode) -> Result<StatusReply> {
    let reply =
        async { anyhow::Ok(tokio::time::timeout(STATUS_TIMEOUT, client.get_status()).await??) };
    let status = reply.await.with_context(|| match name {
        Some(name) => format!("{name} at {}", client.url()),
        None => client.url().to_string(),
    })?;
    name.get_or_insert_with(|| status.node.to_string());
    Ok(status)
}

/// Lists the nodes that need attention first, since a fleet does not fit on one screen.
fn format_table(replies: &[Result<StatusReply>]) -> Vec<String> {
    let errors: Vec<_> = replies.iter().filter_map(|reply| reply.as_ref().err()).collect();
    let mut statuses: Vec<_> = replies.iter().flatten().collect();
    statuses.sort_by_key(|status| {
        let unready_height = (!status.is_ready()).then_some(status.stored_through);
        (status.is_ready(), unready_height, status.problems.is_empty())
    });
    let (unready, ready) = statuses.split_at(statuses.partition_point(|status| !status.is_ready()));
    let summary = format!(
        "{} ready ({} with problems), {} not ready, {} without a reply",
        ready.len(),
        ready.iter().filter(|status| !status.problems.is_empty()).count(),
        unready.len(),
        errors.len()
    );
    let error_lines = errors
        .iter()
        .map(|error| format!("{error}: {}", escape_node_text(&error.root_cause().to_string())));
    let rows = statuses.iter().map(|status| align_cells(format_cells(status)));
    [summary]
        .into_iter()
        .chain(summarize_fleet(&statuses, errors.len()))
        .chain([align_cells(COLUMNS.map(str::to_owned))])
        .chain(error_lines)
        .chain(rows)
        .collect()
}

fn align_cells(
    [node, zone, watermark, stored, lag, missing, rate, time_left, state]: [String; COLUMNS.len()],
) -> String {
    format!(
        "{node:<13} {zone:<8} {watermark:>9} {stored:>9} {lag:>8} {missing:>11} {rate:>13} {time_left:>11}  {state}"
    )
}

fn format_cells(status: &StatusReply) -> [String; COLUMNS.len()] {
    [
        status.node.to_string(),
        escape_node_text(&status.zone),
        status.watermark.map_or("-".to_owned(), |number| number.to_string()),
        status.stored_through.to_string(),
        format!("{:.1}s", status.lag_ms as f64 / 1000.0),
        HumanBytes(status.sync.missing_bytes).to_string(),
        format!("{}/s", HumanBytes(status.sync.bytes_per_second)),
        format_time_left(&status.sync),
        describe_state(status),
    ]
}

fn format_time_left(sync: &SyncStatus) -> String {
    match (sync.behind, sync.time_left_s) {
        (Some(BehindCause::CatchingUp), Some(seconds)) => {
            humantime::format_duration(Duration::from_secs(seconds)).to_string()
        }
        (Some(BehindCause::CatchingUp) | None, _) => "-".to_owned(),
        (Some(_), _) => "not gaining".to_owned(),
    }
}

/// Shows the first problem of each kind, since a node can have one for every authority.
fn describe_state(status: &StatusReply) -> String {
    let ready_state = match status.authority.as_ref().map(|authority| authority.phase) {
        Some(AuthorityPhase::Standby) => "standby",
        Some(_) => "active",
        None => "current",
    };
    let mut problems: Vec<_> = status.problems.iter().collect();
    problems.sort_by_key(|problem| problem.kind);
    let groups = problems.chunk_by(|first, second| first.kind == second.kind);
    let problems = groups.map(|group| {
        let first = escape_node_text(&group[0].to_string());
        match group.len() - 1 {
            0 => first,
            other_count => format!("{first} and {other_count} more"),
        }
    });
    let ready_state = status.is_ready().then(|| ready_state.to_owned());
    let bottleneck = status.sync.bottleneck.map(|resource| format!("limited by {resource}"));
    ready_state.into_iter().chain(problems).chain(bottleneck).collect::<Vec<_>>().join("; ")
}
