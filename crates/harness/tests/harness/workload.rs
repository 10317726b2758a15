//! The generated load matches its scenario.

use std::collections::BTreeSet;

use quorumsync_harness::clients::LoadShare;
use quorumsync_harness::clients::workload::{UpdatePlan, Workload};
use quorumsync_harness::record::{Defect, SubmissionKind};
use quorumsync_types::UpdateView;

use crate::fixture::Fixture;

const START_UNIX_MS: u64 = 1_800_000_000_000;
const LOAD: &str = "[load]
    rate = [[0, 1000], [10, 0], [20, 200]]
    sizes = [[256, 0.5], [4096, 0.5]]
    duplicate_share = 0.1
    conflict_share = 0.1
    invalid_share = 0.1";

#[test]
fn arrivals_follow_the_rate_steps() {
    let mut workload = Workload::new(&Fixture::new(LOAD).scenario, START_UNIX_MS);
    let is_arrival = |plan: &&UpdatePlan| {
        matches!(plan.kind, SubmissionKind::Original | SubmissionKind::Invalid(_))
    };
    for (until_s, expected) in [(10.0, 9_600..10_400), (20.0, 0..1), (40.0, 3_750..4_250)] {
        let count = workload.draw_plans(until_s).iter().filter(is_arrival).count();
        assert!(expected.contains(&count), "{count} arrivals before {until_s} s");
    }
}

#[test]
fn updates_are_invalid_exactly_as_labelled() {
    let Fixture { scenario, ledger, .. } = Fixture::new(LOAD);
    for plan in Workload::new(&scenario, START_UNIX_MS).draw_plans(1.0) {
        let bytes = plan.sign_update(&ledger);
        let is_valid = UpdateView::parse(&bytes).is_ok_and(|view| {
            view.to_signature_check(ledger.eras.ledger_id()).verify().is_ok()
                && *view.signer == ledger.get_account_key(view.id.payer).public_key()
                && view.id.expires_at_ms > START_UNIX_MS
        });
        assert_ne!(is_valid, matches!(plan.kind, SubmissionKind::Invalid(_)), "{plan:?}");
        assert_eq!(
            bytes.len() != plan.size,
            plan.kind == SubmissionKind::Invalid(Defect::Truncated)
        );
    }
}

#[test]
fn duplicates_repeat_the_bytes_and_conflicts_only_the_id() {
    let Fixture { scenario, ledger, .. } = Fixture::new(LOAD);
    let plans = Workload::new(&scenario, START_UNIX_MS).draw_plans(5.0);
    for kind in [SubmissionKind::Duplicate, SubmissionKind::Conflict] {
        let second = plans.iter().find(|plan| plan.kind == kind).unwrap();
        let original = plans.iter().find(|plan| plan.id == second.id).unwrap();
        assert_eq!(original.kind, SubmissionKind::Original);
        let has_same_bytes = original.sign_update(&ledger) == second.sign_update(&ledger);
        assert_eq!(has_same_bytes, kind == SubmissionKind::Duplicate);
    }
}

#[test]
fn text_memos_fill_the_update_and_differ() {
    let Fixture { scenario, ledger, .. } = Fixture::new("load = {rate = 100, memos = 'text'}");
    let plans = Workload::new(&scenario, START_UNIX_MS).draw_plans(1.0);
    let memos: BTreeSet<_> = (plans.iter())
        .map(|plan| {
            let bytes = plan.sign_update(&ledger);
            assert_eq!(bytes.len(), 512);
            String::from_utf8(UpdateView::parse(&bytes).unwrap().memo.to_vec()).unwrap()
        })
        .collect();
    assert_eq!(memos.len(), plans.len());
    assert!(
        memos.iter().all(|memo| memo.contains("IBAN") && memo.contains("invoice")),
        "{memos:?}"
    );
}

#[test]
fn each_update_is_sent_by_exactly_one_host() {
    let scenario = Fixture::new(&format!("{LOAD}\nhosts = '2-3'")).scenario;
    let shares: Vec<_> =
        (0..5).filter_map(|host_index| LoadShare::new(&scenario.load, host_index, 5)).collect();
    assert_eq!(shares.len(), 3);
    for plan in Workload::new(&scenario, START_UNIX_MS).draw_plans(2.0) {
        assert_eq!(shares.iter().filter(|share| share.contains_update(&plan)).count(), 1);
    }
}
