//! Sums of multiples of points, with one run of doublings for all terms.

use std::{arch::x86_64::*, array, sync::OnceLock};

use curve25519_dalek::{EdwardsPoint, Scalar};

use super::{
    LANE_COUNT,
    field::{LaneMask, broadcast_word, load_words},
    point::{Addend, Point},
};

/// A factor and a point in each lane.
pub struct Term {
    digits: SignedDigits,
    /// Entry i holds i + 1 times the point.
    multiples: [Addend; 8],
}

impl Term {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn new(factors: [Scalar; LANE_COUNT], points: Point) -> Self {
        let (mut multiples, mut multiple) = ([points.to_addend(); 8], points);
        for index in 1..8 {
            multiple = multiple.add(&multiples[0]);
            multiples[index] = multiple.to_addend();
        }
        Self { digits: SignedDigits::new(factors), multiples }
    }

    /// Adds the points times their digits at `position` to `sum`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    fn add_to_sum(&self, sum: &mut Point, position: usize) {
        let (magnitudes, negative_lanes) = self.digits.get_digits(position);
        if _mm512_test_epi64_mask(magnitudes, magnitudes) == 0 {
            return;
        }
        let mut addend = Addend::create_identity();
        for (magnitude, multiple) in (1..).zip(&self.multiples) {
            addend.replace_lanes(
                _mm512_cmpeq_epi64_mask(magnitudes, broadcast_word(magnitude)),
                multiple,
            );
        }
        *sum = sum.add(&addend.negate_lanes(negative_lanes));
    }
}

/// Returns the sum of `terms`, less `base_factors` times the base point.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn subtract_base_from_sum(terms: &[Term], base_factors: [Scalar; LANE_COUNT]) -> Point {
    // Lane i holds i + 1 times the base point.
    static BASE_MULTIPLES: OnceLock<Addend> = OnceLock::new();
    let base_multiples = BASE_MULTIPLES.get_or_init(|| {
        let encode_multiple =
            |lane| EdwardsPoint::mul_base(&Scalar::from(lane as u64 + 1)).compress().0;
        Point::decompress(array::from_fn(encode_multiple)).0.to_addend()
    });
    let (mut sum, base_digits) = (Point::create_identity(), SignedDigits::new(base_factors));
    for position in (0..64).rev() {
        let (magnitudes, negative_lanes) = base_digits.get_digits(position);
        let mut addend =
            base_multiples.permute_lanes(_mm512_sub_epi64(magnitudes, broadcast_word(1)));
        addend.replace_lanes(
            _mm512_testn_epi64_mask(magnitudes, magnitudes),
            &Addend::create_identity(),
        );
        sum = sum.multiply_by_16().add(&addend.negate_lanes(!negative_lanes));
        for term in terms {
            term.add_to_sum(&mut sum, position);
        }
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
