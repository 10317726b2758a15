//! Two clusters with one genesis and copied keys, whose nodes are then joined.

use std::{collections::BTreeSet, fs, time::Duration};

use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_client::Url;
use quorumsync_node::{Node, Settings};
use quorumsync_types::{Evidence, NodeId, testing::TestLedger};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Child;

use crate::fixture::{MIRROR, NEW_MIRROR, TIMEOUT, create_node_command};

/// Initializes `nodes` in both layouts, with the same addresses, and returns their URLs.
fn initialize_branches(
    layouts: &[Layout; 2],
    nodes: &[NodeId],
    ports: &mut ReservedPorts,
) -> Vec<Url> {
    let settings = Vec::from_iter(nodes.iter().map(|_| ports.create_settings().unwrap()));
    let addresses = Vec::from_iter(settings[..4].iter().map(Settings::get_advertised_address));
    for layout in layouts {
        for (&node, settings) in nodes.iter().zip(&settings) {
            let settings = Settings { authority_addresses: addresses.clone(), ..settings.clone() };
            Node::load(&layout.write_node(node, settings).unwrap())
                .unwrap()
                .initialize_in_new_ledger()
                .unwrap();
        }
    }
    let urls = settings.iter().map(|settings| format!("http://{}", settings.http_address));
    urls.map(|url| url.parse().unwrap()).collect()
}

async fn wait_for_reply(url: &Url, route: &str, condition: impl Fn(&Value) -> bool) -> Value {
    let poll_route = async {
        loop {
            if let Ok(reply) = reqwest::get(url.join(route).unwrap()).await
                && let Some(body) = reply.json().await.ok().filter(&condition)
            {
                return body;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let result = tokio::time::timeout(TIMEOUT, poll_route).await;
    result.unwrap_or_else(|_| panic!("{url}{route} did not give the expected reply"))
}

async fn kill_running_nodes(processes: impl IntoIterator<Item = Child>) {
    for mut process in processes {
        assert_eq!(process.try_wait().unwrap(), None, "a node has exited");
        process.kill().await.unwrap();
    }
}

async fn assert_halted_with_evidence(ledger: &TestLedger, node: NodeId, url: &Url) {
    wait_for_reply(url, "v1/status", |status| {
        status["problems"][0]["kind"] == "ledger_forked"
            && (!node.is_authority() || status["authority"]["phase"] == "halted")
    })
    .await;
    let (client, to_url) = (reqwest::Client::new(), |route| url.join(route).unwrap());
    let role_request = match node {
        NodeId::Authority(_) => client.post(to_url("v1/updates")).json(&json!({"updates": [""]})),
        NodeId::Mirror(_) => client.get(to_url("v1/accounts/1/balance?at_least=1")),
    };
    let requests = ["readyz", "v1/checkpoints/1"].map(|route| client.get(to_url(route)));
    for request in requests.into_iter().chain([role_request]) {
        let reply = request.send().await.unwrap();
        assert_eq!(reply.status(), 503, "{}", reply.url());
        assert!(reply.text().await.unwrap().contains("the ledger has forked"));
    }

    // Two quorums of three among four authorities share at least two.
    let list_records = |reply: &Value| reply["evidence"].as_array().cloned().unwrap_or_default();
    let reply = wait_for_reply(url, "v1/evidence", |reply| list_records(reply).len() >= 2).await;
    let offenders = BTreeSet::from_iter(list_records(&reply).iter().map(|record| {
        let content = fs::read(record["path"].as_str().unwrap()).unwrap();
        let evidence = Evidence::verify_file(&content, &ledger.eras).unwrap();
        assert_eq!(evidence.kind(), "conflicting_headers");
        evidence.offender()
    }));
    assert!(offenders.len() >= 2, "{node} accuses only {offenders:?}");
}

#[tokio::test]
async fn joined_branches_halt_every_node_with_evidence_also_after_a_restart() {
    let (root, ledger) = (TempDir::new().unwrap(), TestLedger::new(5, 4, 100));
    let layouts = ["first", "second"]
        .map(|name| Layout::create(&root.path().join(name), ledger.clone()).unwrap());
    let nodes = ledger.eras.get_committee().indexes().map(NodeId::from).chain([MIRROR, NEW_MIRROR]);
    let (nodes, mut ports) = (Vec::from_iter(nodes), ReservedPorts::default());
    let urls = initialize_branches(&layouts, &nodes, &mut ports);
    let start_node = |branch: usize, index: usize| {
        create_node_command(&layouts[branch], nodes[index]).spawn().unwrap()
    };
    for (branch, min_height) in [(0, 3), (1, 8)] {
        let processes = Vec::from_iter((0..5).map(|index| start_node(branch, index)));
        for url in &urls[..5] {
            let has_height = |status: &Value| status["stored_through"].as_u64() >= Some(min_height);
            wait_for_reply(url, "v1/status", has_height).await;
        }
        kill_running_nodes(processes).await;
    }

    // The first branch keeps a quorum, and the last mirror starts empty.
    let branches = [0, 0, 0, 1, 1, 0];
    let processes = Vec::from_iter((0..6).map(|index| start_node(branches[index], index)));
    for (index, url) in urls.iter().enumerate() {
        assert_halted_with_evidence(&ledger, nodes[index], url).await;
        let path = layouts[branches[index]].get_data_directory(nodes[index]).join("fork");
        wait_for_reply(url, "v1/status", |_| path.exists()).await;
    }
    kill_running_nodes(processes).await;

    for index in [0, 4] {
        let process = start_node(branches[index], index);
        assert_halted_with_evidence(&ledger, nodes[index], &urls[index]).await;
        kill_running_nodes([process]).await;
    }
}
