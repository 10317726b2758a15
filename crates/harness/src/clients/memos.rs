//! The memos of the load.

use std::fmt::Write;

use quorumsync_types::{AccountId, UpdateId};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::scenario::MemoKind;

#[rustfmt::skip]
const SYLLABLES: &[&str] = &[
    "al", "an", "ar", "ba", "be", "ber", "bo", "ca", "chen", "co", "da", "del", "di", "do", "el",
    "en", "er", "fa", "fer", "ga", "gon", "ha", "hol", "in", "ja", "ka", "ki", "ko", "la", "le",
    "lin", "lo", "ma", "mar", "mi", "mo", "na", "ne", "no", "ok", "pa", "per", "ra", "ri", "ro",
    "sa", "son", "ta", "ter", "to", "va", "wa", "ya", "zi",
];
#[rustfmt::skip]
const LEGAL_FORMS: &[&str] = &[
    "Ltd", "GmbH", "LLC", "Inc.", "S.A.", "B.V.", "AB", "Oy", "SRL", "Trading", "Logistics",
    "Holdings", "Services",
];
#[rustfmt::skip]
const COUNTRIES: &[&str] = &[
    "DE", "FR", "GB", "NL", "ES", "IT", "PL", "SE", "CH", "AT", "BE", "IE",
];
#[rustfmt::skip]
const ITEMS: &[&str] = &[
    "consulting", "rent", "freight", "licence", "hosting", "maintenance", "salary", "insurance",
    "repairs", "packaging", "catering", "fuel", "electricity", "water", "training", "advertising",
    "cleaning", "storage", "printing", "travel", "hardware", "software", "customs", "commission",
    "deposit", "refund", "dividend", "royalties", "tuition", "textiles", "timber",
];
#[rustfmt::skip]
const QUALIFIERS: &[&str] = &[
    "January", "February", "March", "April", "May", "June", "July", "August", "September",
    "October", "November", "December", "Q1", "Q2", "Q3", "Q4", "final", "partial", "advance",
    "monthly", "annual", "urgent", "corrected", "second", "north", "south",
];

/// Depends only on its arguments. `size` is in bytes.
pub fn create_memo(kind: MemoKind, id: UpdateId, payee: AccountId, size: usize) -> Vec<u8> {
    let mut rng = ChaCha8Rng::seed_from_u64(id.nonce);
    match kind {
        MemoKind::Random => {
            let mut memo = vec![0; size];
            rng.fill_bytes(&mut memo);
            memo
        }
        MemoKind::Text => {
            let mut memo = compose_remittance_text(id.payer, payee, size, &mut rng).into_bytes();
            memo.truncate(size);
            memo
        }
    }
}

/// A random reference and both parties, then invoice lines up to at least `min_size` bytes.
fn compose_remittance_text(
    payer: AccountId,
    payee: AccountId,
    min_size: usize,
    rng: &mut impl Rng,
) -> String {
    let (payer, payee) = (describe_party(payer), describe_party(payee));
    let mut text = format!("Ref {:032x}; from {payer}; to {payee}", rng.random::<u128>());
    while text.len() < min_size {
        let (number, cents) = (rng.random_range(0..1_000_000), rng.random_range(100..1_000_000));
        let (month, day) = (rng.random_range(1..=12), rng.random_range(1..=28));
        let (item, qualifier) = (choose_word(ITEMS, rng), choose_word(QUALIFIERS, rng));
        let (euros, cents) = (cents / 100, cents % 100);
        write!(
            text,
            "; invoice {number:06} of 2027-{month:02}-{day:02}, {item} {qualifier}, EUR {euros}.{cents:02}"
        )
        .expect("a string accepts every write");
    }
    text
}

/// The name, address and bank account, which are the same in each memo that names `account`.
fn describe_party(account: AccountId) -> String {
    let rng = &mut ChaCha8Rng::seed_from_u64(account.0);
    let [name, street, town] = [(); 3].map(|()| {
        let mut word: String =
            (0..rng.random_range(2..=4)).map(|_| choose_word(SYLLABLES, rng)).collect();
        word[..1].make_ascii_uppercase();
        word
    });
    let (legal_form, country) = (choose_word(LEGAL_FORMS, rng), choose_word(COUNTRIES, rng));
    let (house, postcode) = (rng.random_range(1..200), rng.random_range(10_000..100_000));
    let iban = rng.random_range(0..10_u64.pow(18));
    format!(
        "{name} {legal_form}, {house} {street} Street, {postcode} {town}, IBAN {country}{iban:018}"
    )
}

fn choose_word(words: &[&'static str], rng: &mut impl Rng) -> &'static str {
    words.choose(rng).expect("the list is not empty")
}
