use std::time::Duration;

use quorumsync_types::{FairQueue, FairQueueLimits, TokenBucket};

#[test]
fn token_bucket_admits_its_burst_plus_its_rate() {
    let mut bucket = TokenBucket::new(100, 50);
    let admitted =
        (10_000..20_000).filter(|&ms| bucket.try_charge(Duration::from_millis(ms), 1)).count();
    assert_eq!(admitted, 50 + 1_000);
}

#[test]
fn charge_beyond_the_burst_delays_the_next() {
    let mut bucket = TokenBucket::new(100, 50);
    bucket.charge(Duration::from_secs(10), 250);
    assert_eq!(bucket.ready_at(), Duration::from_secs(12));
}

#[test]
fn fair_queue_serves_equal_cost_whatever_the_item_size() {
    let mut queue = FairQueue::new(FairQueueLimits { max_items: 10_000, max_cost: 10_000 });
    for (sender, cost) in [1, 7, 50].into_iter().enumerate() {
        while queue.push(sender, cost, cost).is_ok() {}
    }
    let mut served = [0_u64; 3];
    while served[0] < 5_000 {
        let (sender, cost) = queue.pop().unwrap();
        served[sender] += cost;
    }
    assert!(served.iter().all(|cost| cost.abs_diff(5_000) <= 60), "{served:?}");
}

#[test]
fn new_senders_do_not_starve_a_backlogged_one() {
    let mut queue = FairQueue::new(FairQueueLimits { max_items: 100, max_cost: 1000 });
    while queue.push(0, 10, ()).is_ok() {}
    for sender in 1..=100 {
        assert_eq!(queue.push(sender, 10, ()), Ok(()));
        while queue.pop().is_some_and(|(served, ())| served != sender) {}
    }
    assert_eq!(queue.count_items(&0), 0);
}

#[test]
fn full_or_ineligible_sender_does_not_block_another() {
    let mut queue = FairQueue::new(FairQueueLimits { max_items: 1, max_cost: 100 });
    assert_eq!(
        [
            queue.push('a', 1, 1),
            queue.push('a', 1, 2),
            queue.push('b', 101, 3),
            queue.push('b', 100, 4)
        ],
        [Ok(()), Err(2), Err(3), Ok(())]
    );
    assert_eq!(queue.pop_if(|&sender, _| sender != 'a'), Some(('b', 4)));
    assert_eq!(queue.pop_if(|&sender, _| sender != 'a'), None);
    assert_eq!(queue.pop(), Some(('a', 1)));
}

#[test]
fn draining_visits_a_skipped_sender_once_and_keeps_its_position() {
    let mut queue = FairQueue::new(FairQueueLimits { max_items: 100, max_cost: 100 });
    for sender in 0..3 {
        while queue.push(sender, 1, ()).is_ok() {}
    }
    let mut skip_count = 0;
    let drained = queue.drain_if(|&sender, ()| {
        skip_count += usize::from(sender == 0);
        sender != 0
    });
    assert_eq!(Vec::from_iter(drained.take(100).map(|(sender, ())| sender)), [1, 2].repeat(50));
    assert_eq!(skip_count, 1);
    assert_eq!(queue.pop(), Some((0, ())));
}
