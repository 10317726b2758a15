//! A refill from authorities that send wrong data.

use quorumsync_ledger::testing::TestChain;
use quorumsync_types::{testing::TestLedger, *};

use super::*;

const HONEST: NodeId = NodeId::Authority(AuthorityIndex(3));

/// Changes a correct reply, if it is of the attacked kind.
type Attack = fn(&mut SyncMessage);

const ATTACKS: [Attack; 7] = [
    |reply| edit_chunk(reply, |bytes| *bytes.last_mut().unwrap() ^= 1),
    |reply| edit_chunk(reply, |bytes| bytes.truncate(bytes.len() / 2)),
    |reply| edit_outcomes(reply, |outcomes| outcomes[0] = Outcome::InsufficientFunds),
    |reply| edit_outcomes(reply, Vec::clear),
    |reply| edit_window(reply, |window| window.manifests[0].header.timestamp_ms += 1),
    |reply| edit_window(reply, |window| window.manifests[1].chunks[0].byte_count += 1),
    |reply| edit_window(reply, |window| window.certificate.signatures.truncate(2)),
];

fn edit_chunk(reply: &mut SyncMessage, edit: fn(&mut Vec<u8>)) {
    if let SyncMessage::Chunk(chunk) = reply {
        let mut bytes = chunk.bytes.to_vec();
        edit(&mut bytes);
        chunk.bytes = bytes.into();
    }
}

fn edit_outcomes(reply: &mut SyncMessage, edit: fn(&mut Vec<Outcome>)) {
    if let SyncMessage::Outcomes { outcomes, .. } = reply {
        edit(outcomes);
    }
}

fn edit_window(reply: &mut SyncMessage, edit: fn(&mut ManifestWindow)) {
    if let SyncMessage::Window(window) = reply {
        edit(window);
    }
}

struct UnexpectedInbound;

impl Inbound for UnexpectedInbound {
    fn deliver(&self, _: NetworkEvent) {
        panic!("a reply to the refill reached the sync machine");
    }
}

/// Answers for every authority at once.
struct Committee {
    window: ManifestWindow,
    chunks: Vec<VerifiedChunk>,
    claim: SignedClaim,
    attack: Attack,
    honest_id: Option<NodeId>,
    wrong_reply_count: Mutex<usize>,
    inbound: Arc<dyn Inbound>,
}

impl Committee {
    fn create_reply(&self, request: &DataRequest) -> SyncMessage {
        match *request {
            DataRequest::Chunk(position) => {
                let chunk = self.chunks.iter().find(|chunk| chunk.position() == position).unwrap();
                let (claim, checksum) = (self.claim, chunk.checksum());
                let bytes = Codec::default().encode_chunk(chunk.bytes());
                SyncMessage::Chunk(Box::new(ChunkReply { position, claim, checksum, bytes }))
            }
            DataRequest::Outcomes { checkpoint } => {
                SyncMessage::Outcomes { checkpoint, outcomes: vec![Outcome::Applied] }
            }
            _ => SyncMessage::Window(Box::new(self.window.clone())),
        }
    }
}

impl Outbound for Committee {
    fn send(&self, sender: NodeId, message: Message, lease: Lease) {
        let Message::Sync(SyncMessage::Request(request)) = message else { unreachable!() };
        let mut reply = self.create_reply(&request);
        if Some(sender) != self.honest_id {
            let original = encode(&reply);
            (self.attack)(&mut reply);
            *self.wrong_reply_count.lock() += usize::from(encode(&reply) != original);
        }
        let message = Message::Sync(reply);
        let envelope = Envelope { sender, message, byte_count: 0, link_byte_count: 0, lease };
        self.inbound.deliver(NetworkEvent::Received(envelope));
    }

    fn multicast(&self, _: &[NodeId], _: Message) {}

    fn set_address(&self, _: NodeId, _: String) {}

    fn disconnect(&self, _: NodeId) {}
}

/// Returns the source of authority 0, which expects [`HONEST`] to be the slowest.
fn create_source(attack: Attack, honest_id: Option<NodeId>) -> (AuthoritySource, Arc<Committee>) {
    let ledger = TestLedger::new(1, 4, 100);
    let create_cut = |number| {
        let timestamp_ms = ledger.genesis.timestamp_ms + 250 * number;
        let id = UpdateId { expires_at_ms: timestamp_ms + 500, payer: AccountId(1), nonce: 0 };
        let transfer = Operation::Transfer { payee: AccountId(2), amount: 1 };
        let cut = Cut { number: CheckpointNumber(number), timestamp_ms, ..Cut::default() };
        (cut, vec![ledger.sign_update(id, transfer, b"memo")])
    };
    let (window, chunks) = TestChain::new(ledger.clone()).certify_cuts((1..=20).map(create_cut));
    let (manifests, certificate) = (window.manifests().to_vec(), window.certificate());
    let filter = Arc::new(ReplyFilter::default());
    let committee = Arc::new(Committee {
        window: ManifestWindow { manifests, certificate: certificate.to_certificate() },
        chunks,
        claim: SignedClaim::new(
            DataClaim::for_verified_updates(&[]),
            &ledger.derive_identity(HONEST),
        ),
        attack,
        honest_id,
        wrong_reply_count: Mutex::default(),
        inbound: filter.wrap_inbound(Arc::new(UnexpectedInbound)),
    });
    let source = AuthoritySource {
        own_id: AuthorityIndex(0).into(),
        eras: ledger.eras,
        codec: Codec::default(),
        outbound: committee.clone(),
        filter,
        latencies: vec![(HONEST, REQUEST_TIMEOUT / 10)],
    };
    (source, committee)
}

fn fetch_segment(source: &mut AuthoritySource) -> Option<(ManifestWindow, Vec<Bytes>)> {
    let window = source.fetch_window(CheckpointNumber(1))?;
    let payload = source.fetch_payload(&Vec::from_iter(&window.manifests))?;
    Some((window, payload))
}

#[test]
fn refill_replaces_wrong_data_by_that_of_the_honest_authority() {
    for (index, attack) in ATTACKS.into_iter().enumerate() {
        let (mut source, committee) = create_source(attack, Some(HONEST));
        let to_payload =
            |chunk: &VerifiedChunk| [chunk.bytes().clone(), encode(&Outcome::Applied).into()];
        let payload = Vec::from_iter(committee.chunks.iter().flat_map(to_payload));
        let expected = Some((committee.window.clone(), payload));
        assert!(fetch_segment(&mut source) == expected, "attack {index}");
        assert!(*committee.wrong_reply_count.lock() > 0, "attack {index} had no effect");
    }
}

#[test]
fn refill_fails_if_every_authority_sends_wrong_data() {
    for (index, attack) in ATTACKS.into_iter().enumerate() {
        assert!(fetch_segment(&mut create_source(attack, None).0).is_none(), "attack {index}");
    }
}
