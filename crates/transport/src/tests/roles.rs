use quorumsync_types::{AuthorityMessage, ConsensusChannel, ConsensusMessage};

use super::*;

#[tokio::test]
async fn only_two_authorities_exchange_committee_messages() {
    let ledger = create_ledger();
    let channel = ConsensusChannel::Vote { view: 1 };
    let messages = [
        Message::Consensus(ConsensusMessage { epoch: 0, channel, payload: Default::default() }),
        Message::Authority(AuthorityMessage::Overdue(Vec::new())),
    ];
    let pairs =
        [(AUTHORITY, SERVER), (MIRROR, SERVER), (AUTHORITY, MIRROR), (MirrorId(1).into(), MIRROR)];
    for (sender, recipient) in pairs {
        for message in &messages {
            let (client, mut server) =
                (TestNode::start(&ledger, sender), TestNode::start(&ledger, recipient));
            client
                .transport
                .set_address(recipient, server.transport.get_local_address().to_string());
            client.transport.send(recipient, message.clone(), Lease::default());
            assert!(matches!(server.receive_event().await, NetworkEvent::Connected { .. }));
            let is_delivered = matches!(server.receive_event().await, NetworkEvent::Received(_));
            let expected = sender.is_authority() && recipient.is_authority();
            assert_eq!(is_delivered, expected, "{message:?} from {sender} to {recipient}");
        }
    }
}
