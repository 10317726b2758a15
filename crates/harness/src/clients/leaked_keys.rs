//! Certifies another branch with the retired keys of genesis, and sends it to every honest node.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use quorumsync_transport::{Inbound, Outbound, Transport, TransportConfig};
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{
    AuthorityIndex, CheckpointHeader, CheckpointProof, Digest, ForkProof, Message, NetworkEvent,
    SyncMessage,
};

use super::Recorder;

/// Above the interval at which a node checks one peer's proofs.
const SEND_INTERVAL: Duration = Duration::from_secs(1);

struct Discard;

impl Inbound for Discard {
    fn deliver(&self, _event: NetworkEvent) {}
}

pub async fn use_leaked_keys(recorder: Arc<Recorder>) {
    let Some(start_s) = recorder.scenario.leak_genesis_keys_at_s else { return };
    recorder.timeline.sleep_until(start_s).await;
    while recorder.ledger.eras.get_current().number() < recorder.scenario.get_last_era() {
        tokio::time::sleep(SEND_INTERVAL).await;
    }
    if let Err(error) = send_forgeries(&recorder).await {
        recorder.record.lock().era_failures.push(format!("cannot use the leaked keys: {error}"));
    }
}

async fn send_forgeries(recorder: &Recorder) -> Result<()> {
    let Recorder { scenario, ledger, peer_addresses, .. } = recorder;
    let config = TransportConfig {
        identity: ledger.derive_identity(AuthorityIndex(0)).into(),
        eras: ledger.eras.clone(),
        listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
        source_address: None,
        shared_descriptor_count: 16 * peer_addresses.len(),
        codec: Default::default(),
    };
    let transport = Transport::start(config, Arc::new(Discard))?;
    let victims =
        Vec::from_iter(scenario.list_honest_nodes().filter(|&it| !scenario.is_key_leaked(it)));
    victims.iter().for_each(|&node| transport.set_address(node, peer_addresses[&node].clone()));
    let header = recorder.history.lock().first().map(|checkpoint| checkpoint.header);
    let messages = header.map(|header| create_forgeries(ledger, header));
    loop {
        for message in messages.iter().flatten() {
            transport.multicast(&victims, Message::Sync(message.clone()));
        }
        tokio::time::sleep(SEND_INTERVAL).await;
    }
}

/// Returns a rival of the certified `header`, a proof of that fork, and a rival of era 1.
fn create_forgeries(ledger: &TestLedger, header: CheckpointHeader) -> [SyncMessage; 3] {
    let rival = CheckpointHeader { state_root: Digest::default(), ..header };
    let to_proof =
        |header| CheckpointProof { ancestors: Vec::new(), certificate: ledger.certify(header) };
    let old_ledger = ledger.with_own_table();
    let next = old_ledger.describe_era(&[0], &[]);
    [
        SyncMessage::Checkpoint(Box::new(to_proof(rival))),
        SyncMessage::Fork(Box::new(ForkProof([header, rival].map(to_proof)))),
        SyncMessage::Era(Box::new(old_ledger.create_transition(next, rival))),
    ]
}
