//! Verifies eight signatures at once, one in each lane of AVX-512 IFMA.
//!
//! Each lane evaluates the equation of ZIP 215 for its own signature, so there is no randomness, and
//! an invalid signature does not affect the others. All inputs are public.

mod field;
mod point;

use std::{arch::x86_64::*, array, sync::OnceLock};

use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use self::{
    field::{LaneMask, broadcast_word, load_words},
    point::{Addend, Point},
};
use crate::SignedMessage;

const LANE_COUNT: usize = 8;

fn is_supported() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}

/// Lazily yields the indexes of the invalid `items`, or returns `None` on a CPU without the lanes.
#[allow(unsafe_code)]
pub(crate) fn iter_rejected(items: &[SignedMessage]) -> Option<impl Iterator<Item = usize>> {
    if !is_supported() {
        return None;
    }
    let verdicts = items.chunks(LANE_COUNT).flat_map(|group| {
        let padded = array::from_fn(|lane| &group[lane % group.len()]);
        // SAFETY: the CPU has the function's target features, which is all that the call requires.
        let valid_lanes = unsafe { find_valid_lanes(padded) };
        (0..group.len()).map(move |lane| valid_lanes >> lane & 1 == 1)
    });
    Some(verdicts.enumerate().filter_map(|(index, is_valid)| (!is_valid).then_some(index)))
}

/// Returns the lanes in which \[8\](\[s\]B - \[k\]A - R) is the identity, and all encodings are valid.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn find_valid_lanes(items: [&SignedMessage; LANE_COUNT]) -> LaneMask {
    let get_half = |item: &SignedMessage, index: usize| item.signature.as_chunks::<32>().0[index];
    let (keys, valid_keys) = Point::decompress(items.map(|item| item.key));
    let (nonces, valid_nonces) = Point::decompress(items.map(|item| get_half(item, 0)));
    let responses = items.map(|item| Scalar::from_canonical_bytes(get_half(item, 1)).into_option());
    let valid_responses =
        (0..LANE_COUNT).fold(0, |mask, lane| mask | u8::from(responses[lane].is_some()) << lane);
    let challenges = items.map(|item| {
        let hasher = Sha512::new().chain_update(get_half(item, 0)).chain_update(item.key);
        Scalar::from_bytes_mod_order_wide(&hasher.chain_update(item.message).finalize().into())
    });
    let sum = compute_key_minus_base(challenges, keys, responses.map(Option::unwrap_or_default));
    sum.add(&nonces.to_addend()).find_small_order_lanes()
        & valid_keys
        & valid_nonces
        & valid_responses
}

/// Returns \[`key_factors`\]`keys` - \[`base_factors`\]B, with one run of doublings for both.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn compute_key_minus_base(
    key_factors: [Scalar; LANE_COUNT],
    keys: Point,
    base_factors: [Scalar; LANE_COUNT],
) -> Point {
    // Lane i holds [i + 1]B.
    static BASE_MULTIPLES: OnceLock<Addend> = OnceLock::new();
    let base_multiples = BASE_MULTIPLES.get_or_init(|| {
        let encode_multiple =
            |lane| EdwardsPoint::mul_base(&Scalar::from(lane as u64 + 1)).compress().0;
        Point::decompress(array::from_fn(encode_multiple)).0.to_addend()
    });
    // Entry i holds [i + 1]A of each lane.
    let (mut key_multiples, mut multiple) = ([keys.to_addend(); 8], keys);
    for index in 1..8 {
        multiple = multiple.add(&key_multiples[0]);
        key_multiples[index] = multiple.to_addend();
    }
    let (key_digits, base_digits) =
        (SignedDigits::new(key_factors), SignedDigits::new(base_factors));
    let mut sum = Point::create_identity();
    for position in (0..64).rev() {
        let (magnitudes, negative_lanes) = key_digits.get_digits(position);
        let mut addend = Addend::create_identity();
        for (magnitude, multiple) in (1..).zip(&key_multiples) {
            addend.replace_lanes(
                _mm512_cmpeq_epi64_mask(magnitudes, broadcast_word(magnitude)),
                multiple,
            );
        }
        sum = sum.multiply_by_16().add(&addend.negate_lanes(negative_lanes));

        let (magnitudes, negative_lanes) = base_digits.get_digits(position);
        let mut addend =
            base_multiples.permute_lanes(_mm512_sub_epi64(magnitudes, broadcast_word(1)));
        addend.replace_lanes(
            _mm512_testn_epi64_mask(magnitudes, magnitudes),
            &Addend::create_identity(),
        );
        sum = sum.add(&addend.negate_lanes(!negative_lanes));
    }
    sum
}

/// Scalars in base 16 with the digits -8 to 7. It holds scalar + 0x88...8, whose nibbles are those
/// digits + 8. A scalar is below 2^253, so that sum fits.
struct SignedDigits([__m512i; 4]);

impl SignedDigits {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn new(scalars: [Scalar; LANE_COUNT]) -> Self {
        Self(load_words(scalars.map(|scalar| {
            let (mut bytes, mut carry) = (scalar.to_bytes(), false);
            for word in bytes.as_chunks_mut().0 {
                let sum;
                (sum, carry) = u64::from_le_bytes(*word).carrying_add(0x8888_8888_8888_8888, carry);
                *word = sum.to_le_bytes();
            }
            bytes
        })))
    }

    /// Returns the magnitudes of the digits with the weight 16^`position`, and the negative lanes.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    fn get_digits(&self, position: usize) -> (__m512i, LaneMask) {
        let shifted =
            _mm512_srlv_epi64(self.0[position / 16], broadcast_word(position as u64 % 16 * 4));
        let digits =
            _mm512_sub_epi64(_mm512_and_si512(shifted, broadcast_word(15)), broadcast_word(8));
        (_mm512_abs_epi64(digits), _mm512_cmplt_epi64_mask(digits, _mm512_setzero_si512()))
    }
}
