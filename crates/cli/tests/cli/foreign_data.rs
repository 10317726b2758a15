//! An authority that starts on a copy of another node's files.

use quorumsync_types::{AuthorityIndex, NodeId};

use crate::{
    fixture::{AUTHORITY, MIRROR, TIMEOUT, create_node_command},
    processes::{FENCE_MESSAGE, NodeProcesses, replace_directory},
    released_data::{PRUNED_MIRROR, extract_released_data},
};

const SOURCE: NodeId = NodeId::Authority(AuthorityIndex(1));
const DESTINATION: NodeId = NodeId::Authority(AuthorityIndex(3));

/// An empty `subdirectory` names the whole data directory.
fn copy_data(processes: &NodeProcesses, source: NodeId, subdirectory: &str) {
    let get_path = |node| processes.layout.get_data_directory(node).join(subdirectory);
    replace_directory(&get_path(source), &get_path(DESTINATION));
}

async fn assert_fences_and_recovers(processes: &mut NodeProcesses) {
    let authorities = processes.list_authorities();
    processes.start_nodes(&authorities);
    processes.wait_until_active(&authorities).await;
    for &node in &authorities {
        let log = processes.read_log(node);
        assert_eq!(log.contains(FENCE_MESSAGE), node == DESTINATION, "{node}: {log}");
    }
    // The quorum now needs the recovered authority.
    processes.kill_nodes(&[AUTHORITY]).await;
    processes.save_transfer(1).await;
    processes.kill_nodes(&authorities).await;
}

#[tokio::test]
async fn a_copy_of_another_authoritys_files_fences_and_recovers() {
    let mut processes = extract_released_data();
    // The first copy is of version 0.1.0, and the later ones name their owner.
    for subdirectory in ["", "", "signing", "consensus"] {
        println!("subdirectory {subdirectory:?}");
        copy_data(&processes, SOURCE, subdirectory);
        assert_fences_and_recovers(&mut processes).await;
    }
    for subdirectory in ["signing", "consensus"] {
        println!("released subdirectory {subdirectory:?}");
        replace_directory(
            &extract_released_data().layout.get_data_directory(SOURCE).join(subdirectory),
            &processes.layout.get_data_directory(DESTINATION).join(subdirectory),
        );
        assert_fences_and_recovers(&mut processes).await;
    }
}

#[tokio::test]
async fn released_data_with_another_nodes_files_fences_and_recovers() {
    for (source, subdirectory) in [(SOURCE, "consensus"), (SOURCE, "retained"), (MIRROR, "")] {
        println!("{source}, subdirectory {subdirectory:?}");
        let mut processes = extract_released_data();
        copy_data(&processes, source, subdirectory);
        assert_fences_and_recovers(&mut processes).await;
    }
}

#[tokio::test]
async fn an_authority_refuses_a_pruned_mirrors_directory() {
    let processes = extract_released_data();
    copy_data(&processes, PRUNED_MIRROR, "");
    let output = create_node_command(&processes.layout, DESTINATION).output();
    let output = tokio::time::timeout(TIMEOUT, output).await.expect("the node started").unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && log.contains("holds no history before"), "{log}");
}
