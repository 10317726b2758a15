//! Eight independent points of the curve -x^2 + y^2 = 1 + d x^2 y^2.
//!
//! The formulas are those of RFC 8032, section 5.1.4. They are complete: they hold for all points,
//! those of small order too, and never yield z = 0.

use std::arch::x86_64::*;

use super::field::{Field, LaneMask, broadcast_word, load_words};

/// -121665 / 121666.
const D: [u64; 5] =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
/// 2^((p - 1) / 4).
const SQRT_MINUS_ONE: [u64; 5] =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// The point (x / z, y / z), with x y = z t.
#[derive(Clone, Copy)]
pub struct Point {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

/// A point as the second operand of an addition: y + x, y - x, 2 z and 2 d t.
#[derive(Clone, Copy)]
pub struct Addend([Field; 4]);

impl Point {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn create_identity() -> Self {
        let (zero, one) = (Field::from_integer(0), Field::from_integer(1));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// Also returns the lanes whose encoding is of a point. As ZIP 215 requires, y may be p or more,
    /// and the sign bit of x = 0 may be set.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn decompress(encodings: [[u8; 32]; 8]) -> (Self, LaneMask) {
        let (words, one) = (load_words(encodings), Field::from_integer(1));
        let y = Field::from_words(words);
        let y_squared = y.square();
        // x^2 = u / v. If that is a square, the square of `root` is u / v or its negative.
        let (u, v) = (y_squared.subtract(one), y_squared.multiply(Field::from_limbs(D)).add(one));
        let root = u.multiply(u.multiply(v).raise_to_root_exponent());
        let actual_u = root.square().multiply(v);
        let is_root = actual_u.subtract(u).find_zero_lanes();
        let is_root_of_negative = actual_u.add(u).find_zero_lanes();
        let x = root
            .replace_lanes(is_root_of_negative, root.multiply(Field::from_limbs(SQRT_MINUS_ONE)));
        let sign_bits = _mm512_test_epi64_mask(words[3], broadcast_word(1 << 63));
        let x = x.negate_lanes(x.find_odd_lanes() ^ sign_bits);
        (Self { x, y, z: one, t: x.multiply(y) }, is_root | is_root_of_negative)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    fn from_factors(e: Field, f: Field, g: Field, h: Field) -> Self {
        Self { x: e.multiply(f), y: g.multiply(h), z: f.multiply(g), t: e.multiply(h) }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, Addend([sum, difference, z, t]): &Addend) -> Self {
        let a = self.y.subtract(self.x).multiply(*difference);
        let b = self.y.add(self.x).multiply(*sum);
        let (c, d) = (self.t.multiply(*t), self.z.multiply(*z));
        Self::from_factors(b.subtract(a), d.subtract(c), d.add(c), b.add(a))
    }

    /// Multiplies by 16. Doubling does not read t, so only the last step computes it.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply_by_16(&self) -> Self {
        let (mut x, mut y, mut z, mut remaining_count) = (self.x, self.y, self.z, 4);
        loop {
            let (a, b, z_squared) = (x.square(), y.square(), z.square());
            let (g, h) = (a.subtract(b), a.add(b));
            let (e, f) = (h.subtract(x.add(y).square()), z_squared.add(z_squared).add(g));
            (x, y, z) = (e.multiply(f), g.multiply(h), f.multiply(g));
            remaining_count -= 1;
            if remaining_count == 0 {
                return Self { x, y, z, t: e.multiply(h) };
            }
        }
    }

    /// Returns the lanes whose order divides the cofactor 8. No point has order 16.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_small_order_lanes(&self) -> LaneMask {
        let Self { x, y, z, .. } = self.multiply_by_16();
        x.find_zero_lanes() & y.subtract(z).find_zero_lanes() & !z.find_zero_lanes()
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_addend(self) -> Addend {
        let d_t = self.t.multiply(Field::from_limbs(D));
        Addend([self.y.add(self.x), self.y.subtract(self.x), self.z.add(self.z), d_t.add(d_t)])
    }
}

impl Addend {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn create_identity() -> Self {
        let one = Field::from_integer(1);
        Self([one, one, Field::from_integer(2), Field::from_integer(0)])
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn negate_lanes(self, mask: LaneMask) -> Self {
        let [sum, difference, z, t] = self.0;
        Self([
            sum.replace_lanes(mask, difference),
            difference.replace_lanes(mask, sum),
            z,
            t.negate_lanes(mask),
        ])
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn replace_lanes(&mut self, mask: LaneMask, other: &Self) {
        for (field, other) in self.0.iter_mut().zip(&other.0) {
            *field = field.replace_lanes(mask, *other);
        }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    #[inline]
    pub fn permute_lanes(mut self, sources: __m512i) -> Self {
        for field in &mut self.0 {
            *field = field.permute_lanes(sources);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::edwards::CompressedEdwardsY;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// A signature with an invalid encoding also fails its equation, which would hide a wrong mask.
    #[test]
    #[allow(unsafe_code)]
    fn decompression_accepts_exactly_the_encodings_of_points() {
        if crate::lanes::detect_verifier().is_none() {
            return;
        }
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        // These include 0 through 255, and p through 2^255 - 1, with both signs.
        let mut encodings = Vec::from_iter((0..=u8::MAX).flat_map(|low_byte| {
            [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)].map(|(middle_byte, high_byte)| {
                let mut encoding = [middle_byte; 32];
                (encoding[0], encoding[31]) = (low_byte, high_byte);
                encoding
            })
        }));
        encodings.extend((0..1024).map(|_| rng.random::<[u8; 32]>()));
        for &group in encodings.as_chunks().0 {
            // SAFETY: the CPU has the function's target features.
            let (_, valid_lanes) = unsafe { Point::decompress(group) };
            for (lane, encoding) in group.into_iter().enumerate() {
                let is_point = CompressedEdwardsY(encoding).decompress().is_some();
                assert_eq!(valid_lanes >> lane & 1 == 1, is_point, "{encoding:02x?}");
            }
        }
    }
}
