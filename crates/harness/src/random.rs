//! Independent random streams that derive from a scenario's seed.

use quorumsync_types::Domain;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// The same `seed` and `purpose` give the same stream on every host.
pub fn create_rng(seed: u64, purpose: &str) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(Domain::new("harness-rng").hash_value(&(seed, purpose)))
}
