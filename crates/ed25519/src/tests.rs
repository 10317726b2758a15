//! Compares every method with the reference, on ordinary and on crafted signatures.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha512};

use super::*;

/// Returns how many of `items` are valid.
fn compare_with_reference(items: &[SignedMessage]) -> usize {
    let expected = Vec::from_iter((0..items.len()).filter(|&index| !items[index].is_valid()));
    // Unconfirmed, so that a wrong rejection shows too.
    #[cfg(target_arch = "x86_64")]
    if let Some(find_valid_lanes) = lanes::detect_verifier() {
        assert_eq!(Vec::from_iter(lanes::iter_rejected(items).unwrap()), expected);
        let valid = Vec::from_iter(items.iter().copied().filter(SignedMessage::is_valid));
        assert_eq!(find_valid_lanes(&valid), u8::MAX);
    }
    assert_eq!(find_invalid(items), expected);
    assert_eq!(find_invalid_by_reference(items), expected);
    assert_eq!(is_batch_valid(items), expected.is_empty());
    items.len() - expected.len()
}

/// Adds the points of small order `torsion_indexes` to the key and to R.
fn sign_message(rng: &mut ChaCha8Rng, torsion_indexes: [usize; 2]) -> SignedMessage {
    let [(secret, key), (nonce, nonce_point)] = torsion_indexes.map(|index| {
        let scalar = Scalar::from_bytes_mod_order(rng.random());
        (scalar, (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[index]).compress().0)
    });
    let message: [u8; 32] = rng.random();
    let hash = Sha512::digest([nonce_point, key, message].as_flattened());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
    SignedMessage { key, message, signature: join_halves(nonce_point, response.to_bytes()) }
}

fn join_halves(first: [u8; 32], second: [u8; 32]) -> [u8; 64] {
    [first, second].as_flattened().try_into().unwrap()
}

#[test]
fn invalid_signature_is_found_at_each_index_of_each_batch_size() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for count in 0..=17 {
        let items = Vec::from_iter((0..count).map(|_| sign_message(rng, [0, 0])));
        assert_eq!(compare_with_reference(&items), count);
        for index in 0..count {
            let mut items = items.clone();
            items[index].message[0] ^= 1;
            assert_eq!(compare_with_reference(&items), count - 1);
        }
    }
}

#[test]
fn invalid_signatures_cannot_cancel_each_other() {
    let rng = &mut ChaCha8Rng::seed_from_u64(4);
    let valid = Vec::from_iter((0..128).map(|_| sign_message(rng, [0, 0])));
    let pairs_in_one_lane =
        (0..128).step_by(8).flat_map(|last| (0..last).step_by(8).map(move |first| [first, last]));
    for indexes in pairs_in_one_lane.chain([[0, 1], [9, 10]]) {
        let mut items = valid.clone();
        for (index, error) in indexes.into_iter().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = &mut items[index].signature.as_chunks_mut().0[1];
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        assert_eq!(compare_with_reference(&items), 126);
    }
}

#[test]
fn each_invalid_encoding_fails_a_batch_of_valid_signatures() {
    let rng = &mut ChaCha8Rng::seed_from_u64(5);
    let valid = Vec::from_iter((0..130).map(|_| sign_message(rng, [0, 0])));
    // No point has y = 2.
    let (no_point, identity) = (Scalar::from(2_u8).to_bytes(), EIGHT_TORSION[0].compress().0);
    let mut order = (-Scalar::ONE).to_bytes();
    order[0] += 1;
    for [key, nonce_point, response] in
        [[no_point, identity, [0; 32]], [identity, no_point, [0; 32]], [identity, identity, order]]
    {
        for index in [0, 13, 127, 129] {
            let mut items = valid.clone();
            items[index] = SignedMessage {
                key,
                message: [0; 32],
                signature: join_halves(nonce_point, response),
            };
            assert_eq!(compare_with_reference(&items), 129);
        }
    }
}

#[test]
fn every_flipped_bit_invalidates_a_signature() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let items = (0..1024).flat_map(|bit| {
        let valid = sign_message(rng, [0, 0]);
        let mut altered = valid;
        let SignedMessage { key, message, signature } = &mut altered;
        *key.iter_mut().chain(message).chain(signature).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        [valid, altered]
    });
    assert_eq!(compare_with_reference(&Vec::from_iter(items)), 1024);
}

#[test]
fn points_of_mixed_order_are_valid() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let items = Vec::from_iter((0..64).map(|index| sign_message(rng, [index / 8, index % 8])));
    assert_eq!(compare_with_reference(&items), 64);
}

#[test]
fn all_14_encodings_of_small_order_are_valid_and_their_neighbors_are_not() {
    let near_zero = (0..20_u8).map(|y| Scalar::from(y).to_bytes());
    // From p - 2 through 2^255 - 1.
    let near_modulus = (0xeb..=0xff).map(|low_byte| {
        let mut encoding = [0xff; 32];
        encoding[0] = low_byte;
        encoding
    });
    let of_order_8 = [1, 3].map(|index| EIGHT_TORSION[index].compress().0);
    let encodings = Vec::from_iter(near_zero.chain(near_modulus).chain(of_order_8).flat_map(|y| {
        [0, 0x80].map(|sign| {
            let mut encoding = y;
            encoding[31] = y[31] & 0x7f | sign;
            encoding
        })
    }));
    let items = encodings.iter().flat_map(|&key| {
        encodings.iter().map(move |&nonce_point| SignedMessage {
            key,
            message: [0; 32],
            signature: join_halves(nonce_point, [0; 32]),
        })
    });
    assert_eq!(compare_with_reference(&Vec::from_iter(items)), 14 * 14);
}

#[test]
fn response_is_valid_exactly_below_the_group_order() {
    // With the identity as the key, R = [s]B is valid for any message.
    let create_item = |response: [u8; 32]| {
        let nonce_point = EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(response));
        SignedMessage {
            key: EIGHT_TORSION[0].compress().0,
            message: [0; 32],
            signature: join_halves(nonce_point.compress().0, response),
        }
    };
    let largest = (-Scalar::ONE).to_bytes();
    let mut order = largest;
    order[0] += 1;
    // These have the extreme digits and the longest carries.
    let patterns = [0x00, 0x77, 0x78, 0x88, 0xff].map(|byte| {
        let mut response = [byte; 32];
        response[31] &= 0x0f;
        response
    });
    let valid = Vec::from_iter(patterns.into_iter().chain([largest]).map(create_item));
    assert_eq!(compare_with_reference(&valid), 6);
    assert_eq!(compare_with_reference(&[order, [0xff; 32]].map(create_item)), 0);
}
