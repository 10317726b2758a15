//! Finds the colluders' turn: their longest run of consecutive views in the leader schedule.

use quorumsync_authority::compute_leader_schedule;
use quorumsync_types::{Cut, NodeId};

use super::context::Context;

/// Returns one cycle of the schedule, from the leader of the view that follows `cut`.
fn list_next_leaders(context: &Context, cut: &Cut) -> Vec<NodeId> {
    let schedule = compute_leader_schedule(
        context.ledger.eras.get_committee(),
        cut.get_child_epoch(),
        &cut.penalties,
    );
    let next_view = if cut.ends_epoch { 1 } else { cut.view as usize + 1 };
    let views = next_view..next_view + schedule.len();
    views.map(|view| schedule[view % schedule.len()].into()).collect()
}

/// Whether the colluders' turn begins in the view that follows `cut`.
pub(super) fn is_turn_next(context: &Context, cut: &Cut) -> bool {
    let leaders = list_next_leaders(context, cut);
    let runs = leaders.split(|&leader| context.is_honest(leader));
    let run_lengths: Vec<_> = runs.map(<[_]>::len).collect();
    // The cycle ends with the leader that precedes the first run.
    run_lengths.last() == Some(&0) && run_lengths.first() == run_lengths.iter().max()
}
