//! Eight independent integers modulo p = 2^255 - 19, one in each 64-bit lane.
//!
//! Hot functions use `for` loops, because `array::map` does not inline a closure with target features.

use std::{arch::x86_64::*, array};

/// Bit i refers to lane i.
pub type LaneMask = __mmask8;

const LIMB_MASK: u64 = (1 << 51) - 1;

/// The value is the sum of `limb[i] * 2^(51 i)`.
///
/// Invariant: every limb is below 2^51 + 2^18. The multiplier reads only the low 52 bits of its
/// operands, so each operation ends with [`Self::from_wide_limbs`], which restores that bound.
#[derive(Clone, Copy)]
pub struct Field([__m512i; 5]);

impl Field {
    /// Every limb must be below 2^51.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn from_limbs(limbs: [u64; 5]) -> Self {
        let mut field = Self([_mm512_setzero_si512(); 5]);
        for (vector, limb) in field.0.iter_mut().zip(limbs) {
            *vector = broadcast_word(limb);
        }
        field
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn from_integer(value: u32) -> Self {
        Self::from_limbs([value.into(), 0, 0, 0, 0])
    }

    /// Takes the low 255 bits of four little-endian words. The value may be p or more.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn from_words([first, second, third, fourth]: [__m512i; 4]) -> Self {
        let limbs = [
            first,
            _mm512_or_si512(_mm512_srli_epi64::<51>(first), _mm512_slli_epi64::<13>(second)),
            _mm512_or_si512(_mm512_srli_epi64::<38>(second), _mm512_slli_epi64::<26>(third)),
            _mm512_or_si512(_mm512_srli_epi64::<25>(third), _mm512_slli_epi64::<39>(fourth)),
            _mm512_srli_epi64::<12>(fourth),
        ];
        Self(limbs.map(|limb| truncate_limb(limb)))
    }

    /// Takes limbs of any size. Each carry is below 2^13, and the last wraps around as 2^255 = 19.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    fn from_wide_limbs(wide: [__m512i; 5]) -> Self {
        let mut limbs = wide;
        let last_carry = _mm512_srli_epi64::<51>(wide[4]);
        limbs[0] = _mm512_madd52lo_epu64(truncate_limb(wide[0]), last_carry, broadcast_word(19));
        for index in 1..5 {
            let carry = _mm512_srli_epi64::<51>(wide[index - 1]);
            limbs[index] = _mm512_add_epi64(truncate_limb(wide[index]), carry);
        }
        Self(limbs)
    }

    /// Takes the ten columns of a product. Each is below 15 * 2^52, so the sums stay below 2^61.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    fn from_columns(columns: [__m512i; 10]) -> Self {
        let mut wide = [_mm512_setzero_si512(); 5];
        for index in 0..5 {
            let wrapped = _mm512_mullo_epi64(columns[index + 5], broadcast_word(19));
            wide[index] = _mm512_add_epi64(columns[index], wrapped);
        }
        Self::from_wide_limbs(wide)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn add(mut self, other: Self) -> Self {
        for index in 0..5 {
            self.0[index] = _mm512_add_epi64(self.0[index], other.0[index]);
        }
        Self::from_wide_limbs(self.0)
    }

    /// Adds 2 p first, whose limbs exceed those of `other`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn subtract(mut self, other: Self) -> Self {
        for index in 0..5 {
            let modulus_limb = if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK };
            let negated = _mm512_sub_epi64(broadcast_word(2 * modulus_limb), other.0[index]);
            self.0[index] = _mm512_add_epi64(self.0[index], negated);
        }
        Self::from_wide_limbs(self.0)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn negate_lanes(self, mask: LaneMask) -> Self {
        self.replace_lanes(mask, Self::from_integer(0).subtract(self))
    }

    /// The high half of a partial product has the weight 2^52, which is twice the next column's.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn multiply(self, other: Self) -> Self {
        let mut columns = [_mm512_setzero_si512(); 10];
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j + 1] =
                    _mm512_madd52hi_epu64(columns[i + j + 1], self.0[i], other.0[j]);
            }
        }
        double_columns(&mut columns);
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], self.0[i], other.0[j]);
            }
        }
        Self::from_columns(columns)
    }

    /// Sums the halves of the partial products by their factor of 4, 2 or 1, doubling in between.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn square(self) -> Self {
        let (mut columns, limbs) = ([_mm512_setzero_si512(); 10], self.0);
        const PAIRS: [(usize, usize); 10] =
            [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];
        for (i, j) in PAIRS {
            columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], limbs[i], limbs[j]);
        }
        double_columns(&mut columns);
        for (i, j) in PAIRS {
            columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], limbs[i], limbs[j]);
        }
        for i in 0..5 {
            columns[2 * i + 1] = _mm512_madd52hi_epu64(columns[2 * i + 1], limbs[i], limbs[i]);
        }
        double_columns(&mut columns);
        for i in 0..5 {
            columns[2 * i] = _mm512_madd52lo_epu64(columns[2 * i], limbs[i], limbs[i]);
        }
        Self::from_columns(columns)
    }

    /// Raises to the power (p - 5) / 8 = 2^252 - 3.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn raise_to_root_exponent(self) -> Self {
        // `ones_k` is the power 2^k - 1.
        let append_ones = |mut high: Self, bit_count: u32, low: Self| {
            for _ in 0..bit_count {
                high = high.square();
            }
            high.multiply(low)
        };
        let ones_2 = append_ones(self, 1, self);
        let ones_5 = append_ones(append_ones(ones_2, 2, ones_2), 1, self);
        let ones_10 = append_ones(ones_5, 5, ones_5);
        let ones_25 = append_ones(append_ones(ones_10, 10, ones_10), 5, ones_5);
        let ones_50 = append_ones(ones_25, 25, ones_25);
        let ones_125 = append_ones(append_ones(ones_50, 50, ones_50), 25, ones_25);
        append_ones(append_ones(ones_125, 125, ones_125), 2, self)
    }

    /// Takes the lanes in `mask` from `other`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn replace_lanes(mut self, mask: LaneMask, other: Self) -> Self {
        for index in 0..5 {
            self.0[index] = _mm512_mask_blend_epi64(mask, self.0[index], other.0[index]);
        }
        self
    }

    /// Fills each lane from the lane that `sources` names there.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn permute_lanes(mut self, sources: __m512i) -> Self {
        for limb in &mut self.0 {
            *limb = _mm512_permutexvar_epi64(sources, *limb);
        }
        self
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_zero_lanes(self) -> LaneMask {
        let limbs = self.to_canonical_limbs();
        limbs.into_iter().fold(u8::MAX, |mask, limb| mask & _mm512_testn_epi64_mask(limb, limb))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_odd_lanes(self) -> LaneMask {
        _mm512_test_epi64_mask(self.to_canonical_limbs()[0], broadcast_word(1))
    }

    /// Returns the limbs of the residue below p.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn to_canonical_limbs(self) -> [__m512i; 5] {
        // The value is below 2 p, and it is at least p exactly if adding 19 carries into bit 255.
        let quotient = self.0.into_iter().fold(broadcast_word(19), |carry, limb| {
            _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, carry))
        });
        let mut carry = _mm512_mul_epu32(quotient, broadcast_word(19));
        self.0.map(|limb| {
            let sum = _mm512_add_epi64(limb, carry);
            carry = _mm512_srli_epi64::<51>(sum);
            truncate_limb(sum)
        })
    }
}

#[target_feature(enable = "avx512dq,avx512ifma")]
#[inline]
pub fn broadcast_word(word: u64) -> __m512i {
    _mm512_set1_epi64(word.cast_signed())
}

/// Transposes one little-endian 256-bit value per lane into four words.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn load_words(values: [[u8; 32]; 8]) -> [__m512i; 4] {
    array::from_fn(|index| {
        let [a, b, c, d, e, f, g, h] =
            values.map(|bytes| i64::from_le_bytes(bytes.as_chunks().0[index]));
        _mm512_setr_epi64(a, b, c, d, e, f, g, h)
    })
}

#[target_feature(enable = "avx512dq,avx512ifma")]
#[inline]
fn truncate_limb(limb: __m512i) -> __m512i {
    _mm512_and_si512(limb, broadcast_word(LIMB_MASK))
}

#[target_feature(enable = "avx512dq,avx512ifma")]
#[inline]
fn double_columns(columns: &mut [__m512i; 10]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::{RngExt, SeedableRng, seq::IndexedRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MAX_LIMB: u64 = (1 << 51) + (1 << 18) - 1;

    /// Reads the first lane.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn to_integer(limbs: [__m512i; 5], max_limb: u64) -> BigUint {
        limbs.into_iter().rev().fold(BigUint::ZERO, |value, vector| {
            let limb = _mm_cvtsi128_si64(_mm512_castsi512_si128(vector)).cast_unsigned();
            assert!(limb <= max_limb, "limb {limb} exceeds {max_limb}");
            (value << 51) + limb
        })
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn compare_with_integers() {
        let modulus = (BigUint::from(1_u8) << 255) - 19_u8;
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for _ in 0..50_000 {
            let [left, right] = array::from_fn(|_| {
                Field(array::from_fn(|_| {
                    let random = rng.random_range(0..=MAX_LIMB);
                    let limbs = [
                        0,
                        1,
                        LIMB_MASK - 19,
                        LIMB_MASK - 18,
                        LIMB_MASK,
                        LIMB_MASK,
                        MAX_LIMB,
                        random,
                    ];
                    broadcast_word(*limbs.choose(rng).unwrap())
                }))
            });
            let [a, b] = [left, right].map(|field| to_integer(field.0, MAX_LIMB));
            let results = [
                (left, a.clone()),
                (left.add(right), &a + &b),
                (left.subtract(right), &a + 2_u8 * &modulus - &b),
                (left.multiply(right), &a * &b),
                (left.square(), &a * &a),
            ];
            for (actual, expected) in results {
                let expected = expected % &modulus;
                assert_eq!(to_integer(actual.0, MAX_LIMB) % &modulus, expected, "{a}, {b}");
                assert_eq!(
                    to_integer(actual.to_canonical_limbs(), LIMB_MASK),
                    expected,
                    "{a}, {b}"
                );
                assert_eq!(actual.find_odd_lanes() != 0, expected.bit(0), "{a}, {b}");
            }
        }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn compare_single_bits_with_zero() {
        let modulus =
            Field::from_limbs([LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK]);
        for zero in [Field::from_integer(0), modulus] {
            for bit in 0..255 {
                let (mut limbs, lane_mask) = ([0; 5], 1 << (bit % 8));
                limbs[bit / 51] = 1 << (bit % 51);
                let field = zero.replace_lanes(lane_mask, zero.add(Field::from_limbs(limbs)));
                assert_eq!(field.find_zero_lanes(), !lane_mask, "bit {bit}");
            }
        }
    }

    #[test]
    #[allow(unsafe_code)]
    fn value_that_differs_from_zero_in_one_bit_is_not_zero() {
        if crate::lanes::detect_verifier().is_some() {
            // SAFETY: the CPU has the function's target features.
            unsafe { compare_single_bits_with_zero() }
        }
    }

    #[test]
    #[allow(unsafe_code)]
    fn operations_are_exact_and_keep_the_invariant_for_extreme_limbs() {
        if crate::lanes::detect_verifier().is_some() {
            // SAFETY: the CPU has the function's target features.
            unsafe { compare_with_integers() }
        }
    }
}
