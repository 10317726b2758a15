//! Submits the scenario's changes of era, and checks what a new client can verify afterwards.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use quorumsync_client::{NodeClient, Receipt};
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{ApprovedEraChange, EraNumber, NodeId, read_unix_ms};

use super::{Recorder, await_reply};
use crate::scenario::EraEntry;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub async fn submit_era_changes(recorder: Arc<Recorder>) {
    let (scenario, eras) = (&recorder.scenario, &recorder.ledger.eras);
    for entry in &scenario.eras {
        recorder.timeline.sleep_until(entry.at_s).await;
        let era = eras.get_current().number();
        let approved = create_change(&recorder, entry, era.next());
        // The history's reader extends the table.
        while eras.get_current().number() == era {
            let members =
                list_answering_nodes(&recorder).filter(|it| scenario.is_member(era, it.0));
            join_all(members.map(|(_, node)| await_reply(node.post_era_change(&approved)))).await;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn list_answering_nodes(recorder: &Recorder) -> impl Iterator<Item = (NodeId, &NodeClient)> {
    let nodes = Vec::from_iter(recorder.latest_statuses.lock().keys().copied());
    nodes.into_iter().map(|node| (node, &recorder.nodes[&node]))
}

fn create_change(recorder: &Recorder, entry: &EraEntry, era: EraNumber) -> ApprovedEraChange {
    let Recorder { scenario, ledger, peer_addresses, .. } = recorder;
    let mut next = ledger.describe_era(&scenario.list_members(era), &scenario.list_standbys(era));
    for authority in next.members.iter_mut().chain(&mut next.standbys) {
        authority.address.clone_from(&peer_addresses[&authority.index.into()]);
    }
    if let Some(rate) = entry.stream_rate.map(u64::from) {
        next.stream_byte_rate = next.stream_byte_rate * rate / next.stream_rate;
        next.stream_rate = rate;
    }
    next.rules_version = entry.rules_version.unwrap_or(next.rules_version);
    let mut change = TestLedger::create_change(next, read_unix_ms());
    change.required_ready_count = entry.ready_count.unwrap_or(change.required_ready_count);
    ledger.approve_change(change)
}

/// Verifies a receipt of each era, with only genesis and the chain that one current node serves.
pub async fn check_old_receipts(recorder: &Recorder) -> Vec<String> {
    let (eras, newest) =
        (recorder.ledger.genesis.to_era_table(), recorder.ledger.eras.get_current());
    for (_, node) in list_answering_nodes(recorder) {
        if eras.get_current().digest != newest.digest {
            await_reply(node.update_eras(&eras)).await;
        }
    }
    let receipts = recorder.receipts.lock();
    let check_receipt = |(era, receipt): (&EraNumber, &Receipt)| {
        let error = receipt.proof.verify(&eras).err()?;
        Some(format!("a new client rejects the receipt of {} from era {era}: {error}", receipt.id))
    };
    receipts.iter().filter_map(check_receipt).collect()
}
