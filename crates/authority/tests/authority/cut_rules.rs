//! The validity layer.

use proptest::{collection::vec, prelude::*};
use quorumsync_authority::*;
use quorumsync_types::*;

use crate::peers::*;

fn create_entry(id: u64, owner: u16, update_count: u32) -> CutEntry {
    CutEntry {
        digest: CommitmentDigest(Domain::new("test-entry").hash_value(&id)),
        owner: AuthorityIndex(owner),
        update_count,
        byte_count: update_count * 640,
        expires_at_ms: EXPIRY_MS,
    }
}

/// Validates a cut of entry 1, after `mutate`, whose parent holds entry 0.
fn validate_mutant(mutate: impl FnOnce(&mut Cut, &Peers)) -> Result<(), InvalidCut> {
    let mut peers = Peers::new(4);
    peers.finalize_cut(peers.create_cut(0, START_MS, Vec::new(), vec![create_entry(0, 0, 1)]));
    let mut cut = peers.create_cut(0, START_MS + 250, Vec::new(), vec![create_entry(1, 1, 1)]);
    mutate(&mut cut, &peers);
    peers.apply_rules(0, |rules| rules.validate_cut(&cut))
}

macro_rules! assert_rejected {
    ($pattern:pat, $mutate:expr) => {
        let result = validate_mutant($mutate);
        assert!(matches!(result, Err($pattern)), "{result:?}");
    };
}

#[test]
fn derived_fields_must_be_exact() {
    use InvalidCut::WrongField;
    assert_eq!(validate_mutant(|_, _| {}), Ok(()));
    assert_rejected!(WrongField("number"), |cut, _| cut.number.0 += 1);
    assert_rejected!(WrongField("epoch"), |cut, _| cut.epoch += 1);
    assert_rejected!(WrongField("view"), |cut, _| cut.view += 1);
    assert_rejected!(WrongField("parent_digest"), |cut, _| cut.parent_digest.0[0] ^= 1);
    assert_rejected!(WrongField("timestamp_ms"), |cut, _| cut.timestamp_ms += 1);
    assert_rejected!(WrongField("allowances"), |cut, _| cut.allowances[2].update_count = 0);
    assert_rejected!(WrongField("allowances"), |cut, _| cut.allowances[1].byte_count += 1);
    assert_rejected!(WrongField("allowances"), |cut, _| {
        cut.allowances.truncate(4);
        assert!(cut.is_legacy(4));
    });
    assert_rejected!(WrongField("ends_epoch"), |cut, _| cut.ends_epoch = true);
    assert_rejected!(WrongField("penalties"), |cut, _| {
        let (leader, penalized_at) = (AuthorityIndex(2), cut.number);
        cut.penalties.push(Penalty { leader, fault_count: 1, penalized_at, is_suspended: true });
    });
}

#[test]
fn entries_must_be_new_unexpired_and_within_the_limits() {
    use InvalidCut::*;
    assert_rejected!(RepeatedCommitment(_), |cut, _| cut.entries.push(cut.entries[0]));
    assert_rejected!(RepeatedCommitment(_), |cut, _| cut.entries.push(create_entry(0, 0, 1)));
    assert_rejected!(ExpiryOutOfRange { .. }, |cut, _| cut.entries[0].expires_at_ms =
        START_MS + 250);
    assert_rejected!(ExpiryOutOfRange { .. }, |cut, peers| {
        cut.entries[0].expires_at_ms = cut.timestamp_ms + peers.limits.max_ttl_ms + 1;
    });
    assert_rejected!(CommitmentSize(_), |cut, _| cut.entries[0].update_count = 0);
    assert_rejected!(CommitmentSize(_), |cut, _| cut.entries[0].byte_count = u32::MAX);
    assert_rejected!(Invalid(_), |cut, _| cut.entries[0].owner = AuthorityIndex(4));
    assert_rejected!(Overdrawn(AuthorityIndex(1)), |cut, _| {
        cut.entries.extend((2..4).map(|id| create_entry(id, 1, 50)));
    });
    assert_rejected!(TooManyEntries { max_stream_entries: 46, .. }, |cut, _| {
        cut.entries.extend((2..48).map(|id| create_entry(id, 1, 1)));
    });
    assert_rejected!(TooLarge { .. }, |cut, _| {
        cut.entries.extend((0..4).map(|owner| create_entry(u64::from(owner) + 2, owner, 50)));
    });
}

#[test]
fn minority_cannot_advance_time() {
    use InvalidCut::*;
    let future = ClockReading { unix_ms: START_MS + 10_000, number: CheckpointNumber(1) };
    assert_rejected!(WrongField("timestamp_ms"), |cut, peers| {
        cut.clock_readings.splice(..2, [peers.sign(0, future), peers.sign(1, future)]);
        cut.timestamp_ms = future.unix_ms;
    });
    assert_rejected!(ClockReadingCount { .. }, |cut, _| cut.clock_readings.truncate(2));
    assert_rejected!(UnsortedSigners(_), |cut, _| cut.clock_readings[1] = cut.clock_readings[0]);
    assert_rejected!(Invalid(_), |cut, _| cut.clock_readings[2].body = future);
}

#[test]
fn old_clock_readings_cannot_advance_time() {
    let (mut peers, future_ms) = (Peers::new(4), START_MS + 3_600_000);
    let readings = peers.create_cut(0, future_ms, Vec::new(), Vec::new()).clock_readings;
    for age in 0..10 {
        let cut = peers.create_cut(0, future_ms, Vec::new(), Vec::new());
        let cut = Cut { clock_readings: readings.clone(), ..cut };
        let expected = if age < 8 { Ok(()) } else { Err(InvalidCut::WrongField("timestamp_ms")) };
        assert_eq!(peers.apply_rules(0, |rules| rules.validate_cut(&cut)), expected, "{age}");
        peers.finalize_cut(peers.create_cut(0, START_MS, Vec::new(), Vec::new()));
    }
}

#[test]
fn fences_and_complaints_cannot_be_forged() {
    use InvalidCut::*;
    let signer = AuthorityIndex(2);
    let create_complaint =
        |number| Complaint { number: CheckpointNumber(number), leaders: Vec::new() };
    assert_rejected!(Invalid(_), |cut, peers| {
        cut.fences.push(Signed { signer, ..peers.sign(1, FenceNonce(7)) });
    });
    assert_rejected!(Invalid(_), |cut, peers| {
        cut.complaints.push(Signed { signer, ..peers.sign(1, create_complaint(1)) });
    });
    assert_rejected!(UnusableComplaint(_), |cut, peers| {
        cut.complaints.push(peers.sign(1, create_complaint(2)));
    });
    assert_rejected!(UnsortedSigners(_), |cut, peers| {
        cut.complaints = vec![peers.sign(1, create_complaint(1)); 3];
    });
}

#[test]
fn full_cut_may_omit_an_entry_only_if_its_stream_has_an_equal_share() {
    // At this rate, 13 streams can fill a cut.
    let peers = Peers::with_stream_rate(40, 5000);
    let create_entries = |owner_count: u16| {
        Vec::from_iter((0..2000_u16).map(|id| create_entry(id.into(), id % owner_count, 1)))
    };
    for (owner_count, expected) in [(40, true), (13, false)] {
        let cut = peers.create_cut(0, START_MS, Vec::new(), create_entries(owner_count));
        assert_eq!(cut.entries.len(), MAX_CUT_ENTRIES);
        let verdict = peers.apply_rules(0, |rules| rules.check_inclusion(&cut, create_entries(40)));
        assert_eq!(verdict.is_ok(), expected, "{owner_count}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn created_cuts_are_valid_cap_every_stream_and_serve_a_modest_one(
        steps in vec((0..1500_u64, vec((0..400_u64, 1..4_u16, 1..=50_u32), 0..30)), 1..20),
    ) {
        let mut peers = Peers::new(4);
        let (mut unix_ms, mut ordered_counts) = (START_MS, [0; 4]);
        for (step, (elapsed_ms, offers)) in (1000..).zip(steps) {
            unix_ms += elapsed_ms;
            let modest = create_entry(step, 0, 1);
            let flood = offers.into_iter().map(|(id, owner, count)| create_entry(id, owner, count));
            let entries: Vec<_> = flood.chain([modest]).collect();
            let cut = peers.create_cut(0, unix_ms, Vec::new(), entries.clone());
            let verdict = peers.apply_rules(0, |rules| rules.check_inclusion(&cut, entries));
            prop_assert_eq!(verdict, Ok(()));
            prop_assert_eq!(peers.apply_rules(0, |rules| rules.validate_cut(&cut)), Ok(()));
            prop_assert!(cut.entries.contains(&modest));
            prop_assert!(cut.timestamp_ms > peers.head.timestamp_ms);
            for entry in &cut.entries {
                ordered_counts[entry.owner.as_usize()] += u64::from(entry.update_count);
            }
            let earned = ((cut.timestamp_ms - START_MS) * STREAM_RATE).div_ceil(1000);
            let cap = peers.limits.stream_burst.update_count + earned;
            prop_assert!(ordered_counts.iter().all(|&count| count <= cap));
            peers.finalize_cut(cut);
        }
    }
}
