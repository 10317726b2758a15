//! Verifies signatures in the eight lanes of AVX-512 IFMA.
//!
//! Item i of a batch takes lane i % 8. Each lane checks a random linear combination of its items'
//! ZIP 215 equations, which shares their doublings. All inputs are public.

mod field;
mod point;
mod sum;

use std::array;

use curve25519_dalek::Scalar;
use sha2::{Digest, Sha512};

use self::{
    field::LaneMask,
    point::Point,
    sum::{Term, subtract_base_from_sum},
};
use crate::SignedMessage;

const LANE_COUNT: usize = 8;
/// Each item needs 2.5 KiB of tables, which should stay in the L2 cache.
const MAX_BATCH_SIZE: usize = 128;

/// Returns [`find_valid_lanes`] if this CPU can run it.
#[allow(unsafe_code)]
pub(crate) fn detect_verifier() -> Option<fn(&[SignedMessage]) -> LaneMask> {
    (is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma"))
        // SAFETY: the CPU has the function's target features, which is all that the call requires.
        .then_some(|items| unsafe { find_valid_lanes(items) })
}

/// Lazily yields the indexes of the invalid `items` in ascending order, or returns `None` on a CPU
/// without the lanes.
pub(crate) fn iter_rejected(items: &[SignedMessage]) -> Option<impl Iterator<Item = usize>> {
    let find_valid_lanes = detect_verifier()?;
    let verdicts = items.chunks(MAX_BATCH_SIZE).flat_map(move |batch| {
        let is_valid = batch.len() > LANE_COUNT && find_valid_lanes(batch) == LaneMask::MAX;
        batch.chunks(LANE_COUNT).flat_map(move |group| {
            let valid_lanes = if is_valid { LaneMask::MAX } else { find_valid_lanes(group) };
            (0..group.len()).map(move |lane| valid_lanes >> lane & 1 == 1)
        })
    });
    Some(verdicts.enumerate().filter_map(|(index, is_valid)| (!is_valid).then_some(index)))
}

/// Returns the lanes in which all encodings are valid, and the sum of \[z\](\[k\]A + R - \[s\]B) has
/// small order.
///
/// The weight z is 1 for the first item of a lane, so the verdicts on up to eight items are exact.
/// The other weights are random, and hide an invalid item with a probability of at most 2^-128.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn find_valid_lanes(items: &[SignedMessage]) -> LaneMask {
    let mut terms = Vec::with_capacity(2 * items.len().div_ceil(LANE_COUNT));
    let (mut valid_lanes, mut base_factors) = (LaneMask::MAX, [Scalar::ZERO; LANE_COUNT]);
    for (group_index, group) in items.chunks(LANE_COUNT).enumerate() {
        let group: [_; LANE_COUNT] = array::from_fn(|lane| &group[lane % group.len()]);
        let weights = generate_weights(group_index);
        for (lane, item) in group.into_iter().enumerate() {
            match Scalar::from_canonical_bytes(get_half(item, 1)).into_option() {
                Some(response) => base_factors[lane] += weights[lane] * response,
                None => valid_lanes &= !(1 << lane),
            }
        }
        let (keys, valid_keys) = Point::decompress(group.map(|item| item.key));
        let (nonces, valid_nonces) = Point::decompress(group.map(|item| get_half(item, 0)));
        valid_lanes &= valid_keys & valid_nonces;
        let key_factors = array::from_fn(|lane| weights[lane] * compute_challenge(group[lane]));
        terms.push(Term::new(key_factors, keys));
        terms.push(Term::new(weights, nonces));
    }
    valid_lanes & subtract_base_from_sum(&terms, base_factors).find_small_order_lanes()
}

/// Returns z for the items of one group. A signer who could predict it could make errors cancel.
fn generate_weights(group_index: usize) -> [Scalar; LANE_COUNT] {
    array::from_fn(|_| match group_index {
        0 => Scalar::ONE,
        _ => Scalar::from(rand::random::<u128>()),
    })
}

/// Half 0 of a signature is R, and half 1 is s.
fn get_half(item: &SignedMessage, index: usize) -> [u8; 32] {
    item.signature.as_chunks().0[index]
}

/// Returns k.
fn compute_challenge(item: &SignedMessage) -> Scalar {
    let hash = Sha512::digest([get_half(item, 0), item.key, item.message].as_flattened());
    Scalar::from_bytes_mod_order_wide(&hash.into())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// Random weights fail this with a probability below 2^-100.
    #[test]
    fn weights_have_128_random_bits_and_never_repeat() {
        let group_indexes = (0..2).flat_map(|_| 1..MAX_BATCH_SIZE / LANE_COUNT);
        let weights = Vec::from_iter(group_indexes.flat_map(generate_weights));
        assert_eq!(HashSet::<_>::from_iter(&weights).len(), weights.len());
        for bit in 0..128 {
            let values = weights.iter().map(|weight| weight[bit / 8] >> (bit % 8) & 1);
            assert_eq!(HashSet::<_>::from_iter(values).len(), 2, "bit {bit}");
        }
    }
}
