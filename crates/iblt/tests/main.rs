use proptest::prelude::*;
use quorumsync_iblt::{CellCount, Difference, Element, HashKey, Sketch, SketchError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const KEY: HashKey = [9; 16];

fn generate_elements(rng: &mut ChaCha8Rng, count: usize) -> Vec<Element> {
    let mut elements: Vec<Element> = (0..count).map(|_| RngExt::random(rng)).collect();
    elements.sort_unstable();
    elements
}

/// Reconciles two seeded sets through the wire encoding. Returns whether the sketch decoded, and
/// panics if it decoded to a wrong difference.
fn reconcile_sets(seed: u64, missing_count: usize, extra_count: usize, size: CellCount) -> bool {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let shared = generate_elements(&mut rng, 100);
    let expected = Difference {
        inserted: generate_elements(&mut rng, missing_count),
        removed: generate_elements(&mut rng, extra_count),
    };
    let mut remote = Sketch::new(KEY, size);
    remote.extend(shared.iter().chain(&expected.inserted).copied());
    let mut sketch = Sketch::from_bytes(KEY, &remote.to_bytes()).unwrap();
    for element in shared.iter().chain(&expected.removed) {
        sketch.remove(element);
    }
    let Ok(mut actual) = sketch.decode() else {
        return false;
    };
    actual.inserted.sort_unstable();
    actual.removed.sort_unstable();
    assert_eq!(actual, expected, "seed {seed}");
    true
}

#[test]
fn largest_sketch_decodes_ten_thousand_differences() {
    assert_eq!(CellCount::for_differences(10_000), Some(CellCount::MAX));
    for seed in 0..10 {
        assert!(reconcile_sets(seed, 7_000, 3_000, CellCount::MAX), "seed {seed}");
    }
}

#[test]
fn recommended_size_decodes_at_least_97_percent_at_capacity() {
    for difference_count in [0, 1, 5, 25, 65, 145, 305, 625] {
        let size = CellCount::for_differences(difference_count).unwrap();
        let decoded_count =
            (0..300).filter(|&seed| reconcile_sets(seed, difference_count, 0, size)).count();
        assert!(decoded_count >= 291, "{decoded_count} of 300 at {difference_count} differences");
    }
}

#[test]
fn difference_over_capacity_is_an_error() {
    assert_eq!(CellCount::for_differences(11_000), None);
    assert_eq!(CellCount::for_differences(usize::MAX), None);
    assert!(!reconcile_sets(1, 14_000, 0, CellCount::MAX));
}

#[test]
fn sketch_that_refills_its_cells_does_not_loop() {
    let mut sketch = Sketch::new(KEY, CellCount::MIN);
    sketch.insert(&[1; 32]);
    // With the element in one subtable only, peeling it creates its negation in the other three.
    let mut bytes = sketch.to_bytes();
    bytes[CellCount::MIN.byte_count() / 4..].fill(0);
    let result = Sketch::from_bytes(KEY, &bytes).unwrap().decode();
    assert_eq!(result, Err(SketchError::Undecodable { cell_count: 32 }));
}

#[test]
fn invalid_sizes_are_rejected() {
    let read_error = |length| Sketch::from_bytes(KEY, &vec![0; length]).unwrap_err();
    assert_eq!(read_error(45), SketchError::InvalidLength(45));
    for cell_count in [0, 16, 33, 32_768] {
        assert_eq!(read_error(44 * cell_count), SketchError::InvalidCellCount(cell_count));
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn corrupted_sketch_yields_at_most_one_element_per_cell(
        elements in prop::collection::vec(any::<Element>(), 0..40),
        corruptions in prop::collection::vec((0..CellCount::MIN.byte_count(), any::<u8>()), 0..64),
    ) {
        let mut sketch = Sketch::new(KEY, CellCount::MIN);
        sketch.extend(elements);
        let mut bytes = sketch.to_bytes();
        for (offset, value) in corruptions {
            bytes[offset] = value;
        }
        if let Ok(difference) = Sketch::from_bytes(KEY, &bytes).unwrap().decode() {
            prop_assert!(difference.inserted.len() + difference.removed.len() <= 32);
        }
    }
}

#[test]
fn estimate_is_near_the_difference_count_beyond_the_capacity() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (missing_count, extra_count) in [(8000, 8000), (16_000, 0), (1000, 15_000)] {
        let mut sketch = Sketch::new(KEY, CellCount::new(1024).unwrap());
        assert_eq!(sketch.estimate_difference_count(), 0);
        sketch.extend(generate_elements(&mut rng, missing_count));
        generate_elements(&mut rng, extra_count).iter().for_each(|element| sketch.remove(element));
        let estimate = sketch.estimate_difference_count();
        assert!(estimate.abs_diff(16_000) < 2400, "{missing_count} missing: estimate {estimate}");
    }
}
