//! Fuzzes the decoder that the environment variable `DECODER` names.

#![no_main]

#[path = "../crates/storage/tests/formats/decoders.rs"]
mod decoders;
#[path = "../crates/storage/tests/formats/sample.rs"]
mod sample;

use std::{env, fs, path::Path, sync::LazyLock};

use decoders::{DECODERS, Decoder};

static DECODER: LazyLock<Decoder> = LazyLock::new(|| {
    let name = env::var("DECODER").unwrap_or_default();
    let decoder = DECODERS.into_iter().find(|decoder| decoder.name == name);
    decoder.unwrap_or_else(|| panic!("DECODER={name:?} is not the name of a decoder"))
});

/// Runs before libFuzzer reads the corpus.
fn write_seeds() {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(DECODER.name);
    for (index, seed) in (DECODER.create_seeds)().iter().enumerate() {
        fs::write(corpus.join(format!("seed-{index}")), seed).expect("the corpus is writable");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    (DECODER.check_input)(input);
});
