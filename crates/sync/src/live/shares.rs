//! Each stripe's part of the ledger's bytes, and the mirrors that relay it.
//!
//! Authorities are unequally busy, so a relay counts its children by these shares.

use quorumsync_types::{Cut, NodeId, STRIPE_COUNT, Stripe};

use crate::{state::State, tuning::TUNING};

/// The share of the whole feed. Loads have the same unit.
pub(super) const FULL_LOAD: u16 = 100;
/// Shares are rounded, and differ a little between nodes.
pub(super) const LOAD_TOLERANCE: u16 = FULL_LOAD / 16;
/// What a mirror takes beyond its capacity, rather than leave a child to an authority or to another zone.
pub(super) const SPARE_LOAD: u16 = FULL_LOAD / 4 + LOAD_TOLERANCE;
/// The shares are means over about this many cuts.
const CUT_COUNT: f64 = 16.0;

#[derive(Debug, Default)]
pub(super) struct StripeShares {
    /// By how much each stripe's part of the recent cuts exceeds its part of the members.
    excess: [f64; STRIPE_COUNT],
    shares: [u16; STRIPE_COUNT],
}

impl StripeShares {
    /// Returns zero if no member of the committee owns `stripe`.
    pub fn get(&self, stripe: Stripe) -> u16 {
        self.shares[stripe.index()]
    }

    pub fn get_largest(&self) -> u16 {
        self.shares.into_iter().fold(0, u16::max)
    }

    /// Tells whether `node` is meant to relay `stripe`. An authority roots any stripe, and a mirror has one
    /// home stripe, so that each has relays in proportion to its share. The operator assigns IDs, so nobody chooses it.
    pub fn is_home(&self, node: NodeId, stripe: Stripe) -> bool {
        let NodeId::Mirror(id) = node else { return true };
        // Multiples of the golden ratio spread evenly, also over every second or third ID.
        let total: u16 = self.shares.iter().sum();
        let point = ((u64::from(id.0.wrapping_mul(0x9E37_79B9)) * u64::from(total)) >> 32) as u16;
        let start: u16 = self.shares[..stripe.index()].iter().sum();
        (start..start + self.get(stripe)).contains(&point)
    }

    /// Ranks `child` among the children of `parent`, so that the home relays of a stripe are nearest to its
    /// roots, and spend their capacity on that stripe first.
    pub fn classify_child(&self, parent: NodeId, child: NodeId, stripe: Stripe) -> usize {
        usize::from(self.is_home(parent, stripe)) * (1 + usize::from(self.is_home(child, stripe)))
    }

    pub fn record_cut(&mut self, state: &State, cut: &Cut) {
        let committee = state.config.eras.get_committee();
        let mut member_parts = [0.0; STRIPE_COUNT];
        for owner in committee.indexes() {
            member_parts[Stripe::from_owner(owner).index()] += 1.0 / committee.size() as f64;
        }
        let mut byte_counts = [0.0; STRIPE_COUNT];
        for entry in &cut.entries {
            byte_counts[Stripe::from_owner(entry.owner).index()] += f64::from(entry.byte_count);
        }
        let total_bytes: f64 = byte_counts.iter().sum();
        let manifest_bytes = TUNING.min_cost_bytes as f64 / 2.0;
        let manifest_part = (manifest_bytes / state.progress.estimate_checkpoint_bytes() as f64)
            .min(1.0 / STRIPE_COUNT as f64);
        for index in 0..STRIPE_COUNT {
            if total_bytes > 0.0 {
                let excess = byte_counts[index] / total_bytes - member_parts[index];
                self.excess[index] += (excess - self.excess[index]) / CUT_COUNT;
            }
            // The first stripe also carries the manifests.
            let is_first = index == Stripe::FIRST.index();
            let part =
                member_parts[index] + self.excess[index] + manifest_part * f64::from(is_first);
            let share = ((part * f64::from(FULL_LOAD)).round() as u16).clamp(2, FULL_LOAD);
            self.shares[index] = share * u16::from(is_first || member_parts[index] > 0.0);
        }
    }
}
