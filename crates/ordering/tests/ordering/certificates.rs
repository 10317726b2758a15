//! Certificates that an engine has missed, and ones that contradict each other.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_types::{AuthorityIndex, ConsensusChannel, ConsensusCommand, Round};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;

#[test]
fn certificates_of_many_skipped_views_are_requested_at_a_bounded_rate() {
    let mut cluster = Cluster::start(1);
    cluster.nodes[3].consensus = None;
    cluster.processing_times.fill(Duration::from_secs(100));
    while cluster.nodes[0].votes.len() < 600 {
        cluster.run_for(Duration::from_secs(500));
    }
    cluster.processing_times.fill(Duration::ZERO);
    cluster.nodes[2].consensus = None;
    cluster.restart_node(3);
    let count_requests = |cluster: &Cluster| {
        let messages = cluster.nodes[3].sent_messages.iter();
        messages.filter(|message| message.channel == ConsensusChannel::Resolver).count()
    };
    cluster.run_until(|cluster| count_requests(cluster) > 0);
    cluster.run_for(Duration::from_millis(100));
    // Each of three peers admits 250 certificates or requests a second.
    assert!(count_requests(&cluster) < 3 * 250 / 2, "{} requests", count_requests(&cluster));
    cluster.finalize_views(3);
}

/// Returns what authorities 1 to 3 send in the first views of one of many conflicting histories.
fn record_branch(branch_index: u64) -> Vec<ConsensusCommand> {
    let mut cluster = Cluster::start(2);
    // Proposals derive from the number of commands.
    (0..branch_index).for_each(|_| cluster.restart_node(3));
    cluster.invalid_leader = Some(AuthorityIndex(branch_index as u16));
    cluster.unfinalizable_views = 0..branch_index % 3 * 2;
    cluster.finalize_views(3);
    let senders = cluster.ledger.committee.indexes().zip(cluster.nodes).skip(1);
    senders
        .flat_map(|(sender, node)| {
            let messages = node.sent_messages.into_iter();
            messages.map(move |message| ConsensusCommand::Deliver { sender, message })
        })
        .collect()
}

/// The node has to outlive them, so that it can halt with the proofs.
#[test]
fn conflicting_votes_and_certificates_do_not_stop_the_engine() {
    let commands = Vec::from_iter((0..6).flat_map(record_branch));
    let mut first_digests = BTreeSet::new();
    for seed in 0..200 {
        let (mut cluster, mut rng) = (Cluster::start(2), ChaCha8Rng::seed_from_u64(seed));
        cluster.nodes[1..].iter_mut().for_each(|node| node.consensus = None);
        let (mut commands, loss_ratio) = (commands.clone(), rng.random_range(0.0..0.95));
        commands.retain(|_| !rng.random_bool(loss_ratio));
        let max_reordering = rng.random_range(1.0..5.0);
        commands.sort_by_cached_key(|command| {
            let ConsensusCommand::Deliver { message, .. } = command else { unreachable!() };
            // A tag and the epoch precede the view.
            ((f64::from(message.payload[2]) + rng.random_range(0.0..max_reordering)) * 1e6) as u64
        });
        for command in commands {
            cluster.schedule_command(Duration::ZERO, 0, command);
            cluster.run_due_commands();
            match rng.random_range(0..100) {
                0 => cluster.run_for(Duration::from_secs(1)),
                1..4 => {
                    // A restart from the genesis may finalize another branch.
                    let finalizations = std::mem::take(&mut cluster.finalizations);
                    let first = finalizations.get(&Round { epoch: 0, view: 1 });
                    first_digests.extend(first.map(|finalization| finalization.digest));
                    cluster.restart_node(0);
                }
                _ => {}
            }
        }
        cluster.run_for(Duration::from_secs(2));
    }
    assert!(first_digests.len() > 1, "the branches do not conflict");
}
