//! The order in which authorities lead.

use quorumsync_types::{AuthorityIndex, Committee};

/// Returns a permutation of the committee; the leader of view `v` is at index `v % n`.
///
/// Consecutive leaders are at least f indexes apart. Authorities that fail together, such as those
/// of one zone, usually have adjacent indexes, and so their views do not time out in a row.
pub fn compute_leader_schedule(committee: &Committee) -> Vec<AuthorityIndex> {
    let size = committee.size();
    let is_permutation =
        |stride: &usize| (1..size).all(|step| !(step * stride).is_multiple_of(size));
    let stride = (committee.max_faulty().max(1)..).find(is_permutation).unwrap_or(1);
    (0..size).map(|step| AuthorityIndex((step * stride % size) as u16)).collect()
}
