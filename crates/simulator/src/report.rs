//! The result of a simulation.

use std::{collections::BTreeMap, fmt, time::Duration};

use crate::Latencies;

/// What a simulation checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Property {
    /// P1: what a node stores is certified by a quorum, and its balances are the model's.
    Completeness,
    /// P2: a certified checkpoint is never replaced, and an intact disk never loses one.
    Durability,
    /// P3: a mirror's watermark never falls.
    Monotonicity,
    /// P4: a satisfied probe covers every checkpoint that was certified before it.
    Freshness,
    /// P4: a healed cluster converges.
    Liveness,
    /// P5: no proof names an honest node.
    Evidence,
    /// P6: only valid updates are saved, each once, with the model's outcomes.
    Validity,
    /// P7: no stream orders more than its rate.
    Fairness,
    /// An honest authority never contradicts its own vote.
    VoteConsistency,
    /// An era begins only as approved, with ready members, and only its members sign in it, after
    /// they have stored the previous one.
    Handover,
    /// A checkpoint that a quorum signed before `unfence` is kept, although no remaining store has its
    /// certificate and every signer has lost its cut. The product does not promise this.
    UnstoredCheckpoint,
    /// A node stops only on an injected disk error, never panics, and sends no oversized message.
    Robustness,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub property: Property,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.property, self.detail)
    }
}

/// Returns a [`Violation`] of `$property` from the enclosing function unless `$condition` holds.
macro_rules! ensure {
    ($property:ident, $condition:expr, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            let property = $crate::Property::$property;
            return Err($crate::Violation { property, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use ensure;

/// Counts by name of what happened, which show that a batch of runs reached the rare paths.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics(pub BTreeMap<&'static str, u64>);

impl Statistics {
    pub fn add_count(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }
}

/// Why all disks together cannot continue the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataLoss {
    /// A store's certificate or a signing state names a cut that no disk can build.
    KnownCut,
    /// A quorum signed a checkpoint whose cut no disk can build or names.
    SignedCut,
    /// A quorum signed a checkpoint, and only voters that cannot tell that it is final hold a cut of
    /// that number.
    Finality,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The first violation, which ends the run.
    pub violation: Option<Violation>,
    /// What the faults had destroyed before `unfence`, in a plan that allows such losses. It does not
    /// depend on what the nodes do afterwards.
    pub data_loss: Option<DataLoss>,
    /// Whether, in such a plan, the last loss left a checkpoint that only mirrors store.
    pub needs_mirror: bool,
    /// Whether, in such a plan, a consensus journal named a destroyed cut at the last `unfence`.
    pub has_journaled_lost_cut: bool,
    /// The virtual time at which the run ended.
    pub end_time: Duration,
    /// A hash of the time of every event and of the certified history, to compare replays.
    pub trace_hash: u64,
    pub statistics: Statistics,
    pub latencies: Latencies,
    /// For each era, the time from the previous one's last certificate to its own first.
    pub handover_pauses: Vec<Duration>,
}
