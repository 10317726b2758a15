//! Certificates that an engine has missed, and ones that contradict each other.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_ordering::{VoteBody, VotedProposal, create_certificate, sign_vote};
use quorumsync_types::{
    AuthorityIndex, ConsensusChannel, ConsensusCommand, ConsensusMessage, CutDigest, Identity,
    Round,
};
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
    let senders = cluster.ledger.eras.get_committee().indexes().zip(cluster.nodes).skip(1);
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

fn derive_peer_identities(cluster: &Cluster) -> [Identity; 3] {
    [1, 2, 3].map(|index| cluster.ledger.derive_identity(AuthorityIndex(index)))
}

fn deliver_message(cluster: &mut Cluster, sender: u16, message: Option<ConsensusMessage>) {
    let (sender, message) = (AuthorityIndex(sender), message.unwrap());
    cluster.schedule_command(Duration::ZERO, 0, ConsensusCommand::Deliver { sender, message });
    cluster.run_due_commands();
}

/// Unlike the branches of honest engines, these break every rule of the protocol.
#[test]
fn arbitrary_certificates_of_a_faulty_quorum_do_not_stop_the_engine() {
    let mut finalization_count = 0;
    for seed in 0..200 {
        let (mut cluster, mut rng) = (Cluster::start(3), ChaCha8Rng::seed_from_u64(seed));
        cluster.nodes[1..].iter_mut().for_each(|node| node.consensus = None);
        let eras = cluster.ledger.eras.clone();
        let identities = derive_peer_identities(&cluster);
        let keys = identities.each_ref().map(Identity::key);
        for step in 0..40 {
            let view = step / 6 + rng.random_range(0..3_u64);
            let parent_view =
                if rng.random() { view.saturating_sub(1) } else { rng.random_range(0..view + 2) };
            let (round, digest) =
                (Round { epoch: 0, view }, CutDigest([rng.random_range(1..3); 32]));
            let proposal = VotedProposal { round, parent_view, digest };
            let body = match rng.random_range(0..7) {
                0 => VoteBody::Finalize(proposal),
                1..3 => VoteBody::Nullify(round),
                _ => VoteBody::Notarize(proposal),
            };
            match rng.random_range(0..20) {
                0 => cluster.run_for(Duration::from_secs(1)),
                1 => {
                    finalization_count += std::mem::take(&mut cluster.finalizations).len();
                    cluster.restart_node(0);
                }
                2..9 => (1..).zip(keys).take(rng.random_range(1..=3)).for_each(|(sender, key)| {
                    deliver_message(
                        &mut cluster,
                        sender,
                        sign_vote(eras.get_committee(), key, body),
                    )
                }),
                _ => deliver_message(
                    &mut cluster,
                    1,
                    create_certificate(eras.get_committee(), &keys, body),
                ),
            }
            // An engine ignores the certificates of a peer that it has reported.
            if !std::mem::take(&mut cluster.offenders).is_empty() {
                cluster.run_for(Duration::from_secs(5));
            }
        }
    }
    assert!(finalization_count > 100, "only {finalization_count} views were finalized");
}

/// After so many failures, every timeout is 32 times as long as usual.
#[test]
fn authority_recovers_from_thousands_of_skipped_views() {
    let mut cluster = Cluster::start(1);
    cluster.run_due_commands();
    [0, 3].into_iter().for_each(|index| cluster.nodes[index].consensus = None);
    cluster.processing_times.fill(Duration::from_secs(1));
    let identities = derive_peer_identities(&cluster);
    let keys = identities.each_ref().map(Identity::key);
    for view in 1..=3000 {
        let body = VoteBody::Nullify(Round { epoch: 0, view });
        let message = create_certificate(cluster.ledger.eras.get_committee(), &keys, body).unwrap();
        for index in [1, 2] {
            let (sender, message) = (AuthorityIndex(3), message.clone());
            let command = ConsensusCommand::Deliver { sender, message };
            cluster.schedule_command(Duration::ZERO, index, command);
        }
    }
    cluster.run_for(Duration::from_secs(2));
    cluster.processing_times.fill(Duration::ZERO);
    cluster.restart_node(0);
    let start_time = cluster.now;
    cluster.finalize_views(1);
    let duration = cluster.now - start_time;
    assert!(duration < Duration::from_secs(150), "the first finalization took {duration:?}");
}

#[test]
fn early_end_of_a_view_expires_no_request_for_a_certificate() {
    let mut cluster = Cluster::start_with_size(1, 7);
    cluster.finalize_views(12);
    cluster.nodes[1..].iter_mut().for_each(|node| node.consensus = None);
    let identities =
        [2, 3, 4, 5, 6].map(|index| cluster.ledger.derive_identity(AuthorityIndex(index)));
    let keys = identities.each_ref().map(Identity::key);
    let count_requests = |cluster: &Cluster| {
        let messages = cluster.nodes[0].sent_messages.iter();
        messages.filter(|message| message.channel == ConsensusChannel::Resolver).count()
    };
    // This shows that the certificates of the views before it are missing.
    let skipped = Round { epoch: 0, view: 18 };
    let committee = cluster.ledger.eras.get_committee().clone();
    deliver_message(
        &mut cluster,
        1,
        create_certificate(&committee, &keys, VoteBody::Nullify(skipped)),
    );
    let (start_time, request_count) = (cluster.now, count_requests(&cluster));
    assert!(request_count > 0);

    let vote = VoteBody::Nullify(Round { view: 19, ..skipped });
    cluster.run_until(|cluster| cluster.nodes[0].votes.contains(&vote));
    assert!(cluster.now - start_time < Duration::from_millis(400), "the view did not end early");
    cluster.run_until(|cluster| count_requests(cluster) > request_count);
    // The timeout of a request, and the delay before its repetition.
    assert_eq!(cluster.now - start_time, Duration::from_millis(600));
}
