use quorumsync_types::{testing::TestLedger, *};

/// Returns a ledger whose eras close at `closing_numbers`, and its headers from genesis on.
fn create_ledger(closing_numbers: &[u64]) -> (TestLedger, Vec<CheckpointHeader>) {
    let ledger = TestLedger::new(1, 1, 2);
    let mut headers = vec![ledger.genesis.to_header()];
    for number in 1..=closing_numbers[closing_numbers.len() - 1] + 10 {
        let parent = headers[headers.len() - 1];
        let (parent_digest, era) = (parent.compute_digest(), ledger.eras.get_current().number());
        let mut header =
            CheckpointHeader { number: CheckpointNumber(number), parent_digest, ..parent }
                .with_era(era, None);
        if closing_numbers.contains(&number) {
            let transition = ledger.create_transition(ledger.describe_era(&[0], &[]), header);
            header = transition.certificate.header;
            ledger.append_transition(transition);
        }
        headers.push(header);
    }
    (ledger, headers)
}

fn slice_headers(headers: &[CheckpointHeader], range: HeaderRange) -> Vec<CheckpointHeader> {
    headers[range.first.0 as usize..=range.last.0 as usize].to_vec()
}

/// Returns the result, and the number of headers that it took.
fn verify_header(
    eras: &EraTable,
    headers: &[CheckpointHeader],
    header: &CheckpointHeader,
) -> (Result<(), InvalidData>, usize) {
    let mut header_count = 0;
    let result = eras.verify_anchor_with(header, |range| {
        assert!(range.is_valid(), "{range:?}");
        header_count += range.iter_numbers().count();
        Ok(slice_headers(headers, range))
    });
    (result, header_count)
}

#[test]
fn every_true_header_verifies_and_no_other_of_a_closed_era() {
    let (ledger, headers) = create_ledger(&[1, 2, 256, 700]);
    for index in (0..headers.len()).map(|index| index * 101 % headers.len()) {
        let header = headers[index];
        let forged = CheckpointHeader { state_root: Digest::default(), ..header };
        assert_eq!(
            verify_header(&ledger.eras, &headers, &forged).0.is_ok(),
            index > 700,
            "{index}"
        );
        assert_eq!(verify_header(&ledger.eras, &headers, &header), (Ok(()), 0), "{index}");
    }
}

#[test]
fn altered_or_omitted_header_anchors_nothing() {
    let (ledger, headers) = create_ledger(&[20]);
    let [range] =
        ledger.eras.list_missing_headers(CheckpointNumber(5)..=CheckpointNumber(5), 9)[..]
    else {
        panic!("one range suffices");
    };
    for index in 0..range.iter_numbers().count() {
        let [mut altered, mut shortened] = [(); 2].map(|()| slice_headers(&headers, range));
        altered[index].parent_digest = CheckpointDigest::default();
        shortened.remove(index);
        for reply in [altered, shortened] {
            assert!(ledger.eras.add_range(range, &reply).is_err(), "{index}");
        }
    }
    assert!(headers[1..19].iter().all(|header| ledger.eras.lacks_anchor(header)));
    ledger.eras.trust_closed_eras();
    assert_eq!(verify_header(&ledger.eras, &headers, &headers[5]), (Ok(()), 0));
}

#[test]
fn era_that_exceeds_the_cache_is_fetched_at_most_twice() {
    const LENGTH: usize = 70_000;
    let (ledger, headers) = create_ledger(&[LENGTH as u64]);
    let mut header_count = 0;
    for header in headers.iter().step_by(100) {
        let (result, count) = verify_header(&ledger.eras, &headers, header);
        assert_eq!(result, Ok(()));
        header_count += count;
    }
    assert!((LENGTH..2 * LENGTH).contains(&header_count), "{header_count}");
}
