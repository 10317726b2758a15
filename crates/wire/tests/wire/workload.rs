//! Transfers with realistic fields. Every account has its own key, and no signature is valid.

use quorumsync_types::{AccountId, GenesisKeys, Operation, PublicKey, UpdateId, encode};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

/// Makes a transfer 512 bytes long.
const MEMO_BYTES: usize = 371;
const UPDATES_PER_MS: u64 = 20;
const WORD_COUNT: usize = 20_000;

#[derive(Clone, Copy, Debug)]
pub enum MemoKind {
    Random,
    /// A JSON remittance record with random references, and free text of Zipf-distributed words.
    Text,
    Empty,
}

pub struct Workload {
    pub genesis_keys: GenesisKeys,
    words: Vec<String>,
    rng: ChaCha8Rng,
    update_count: u64,
}

impl Workload {
    pub fn new(seed: u64, account_count: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let keys: Vec<_> = (0..account_count).map(|_| PublicKey(rng.random())).collect();
        let letters = b"eeeeetttaaaooiiinnnsssrrhhllddccuumfpgwybvk";
        let mut create_word = |rank: usize| {
            let length = 2 + rank.max(1).ilog(4) + rng.random_range(0..3);
            (0..length).map(|_| char::from(*letters.choose(&mut rng).unwrap())).collect()
        };
        let words = (0..WORD_COUNT).map(&mut create_word).collect();
        Self { genesis_keys: keys.into(), words, rng, update_count: 0 }
    }

    /// Returns the updates of one checkpoint, in the order of their IDs.
    pub fn create_updates(&mut self, count: usize, kind: MemoKind) -> Vec<Vec<u8>> {
        let mut ids = Vec::from_iter((0..count).map(|_| {
            self.update_count += 1;
            let expires_at_ms = 1_800_000_000_000 + self.update_count / UPDATES_PER_MS;
            UpdateId { expires_at_ms, payer: self.draw_account(), nonce: self.rng.random() }
        }));
        ids.sort();
        let create_update = |id: UpdateId| {
            let (payee, amount) = (self.draw_account(), self.rng.random_range(1..=10_000));
            let mut signature: [u8; 64] = self.rng.random();
            // The scalar of an Ed25519 signature is almost always below 2^252.
            signature[63] &= 0x0f;
            let signer = self.genesis_keys[id.payer.0 as usize];
            let operation = Operation::Transfer { payee, amount };
            encode(&(id, signer, operation, self.create_memo(kind), signature))
        };
        ids.into_iter().map(create_update).collect()
    }

    fn draw_rank(&mut self, count: usize) -> usize {
        self.rng.sample(Zipf::new(count as f64, 1.0).unwrap()) as usize - 1
    }

    /// Popular accounts are scattered over the whole range.
    fn draw_account(&mut self) -> AccountId {
        let count = self.genesis_keys.len();
        AccountId(self.draw_rank(count) as u64 * 2_654_435_761 % count as u64)
    }

    fn draw_words(&mut self, count: usize) -> String {
        let ranks = Vec::from_iter((0..count).map(|_| self.draw_rank(WORD_COUNT)));
        Vec::from_iter(ranks.into_iter().map(|rank| &*self.words[rank])).join(" ")
    }

    fn create_memo(&mut self, kind: MemoKind) -> Vec<u8> {
        match kind {
            MemoKind::Random => (0..MEMO_BYTES).map(|_| self.rng.random()).collect(),
            MemoKind::Empty => Vec::new(),
            MemoKind::Text => {
                let mut memo = format!(
                    r#"{{"type":"invoice_payment","end_to_end_id":"{:032x}","invoice":"INV-2027-{:06}","debtor":"{}","creditor":"{}","creditor_iban":"DE{:020}","currency":"EUR","remittance_information":"{}"#,
                    self.rng.random::<u128>(),
                    self.rng.random_range(0..1_000_000),
                    self.draw_words(2),
                    self.draw_words(2),
                    self.rng.random::<u64>(),
                    self.draw_words(60),
                );
                memo.truncate(MEMO_BYTES - 2);
                (memo + "\"}").into()
            }
        }
    }
}
