//! Problems of the chain of eras.

use quorumsync_types::{MAX_RULES_VERSION, Problem, ProblemKind};

use super::HealthInputs;

pub(super) fn list_problems(inputs: &HealthInputs) -> impl Iterator<Item = Problem> {
    let era = inputs.context.eras.get_current();
    let upgrade = (!era.is_supported()).then(|| {
        let detail = format!(
            "from checkpoint {}, era {} has rules version {}, but this release implements up to \
             {MAX_RULES_VERSION}",
            era.first_checkpoint,
            era.number(),
            era.descriptor.rules_version
        );
        Problem::new(ProblemKind::UpgradeRequired, detail)
    });
    let conflict = inputs.sync.conflicting_era.map(|number| {
        let detail = format!("a quorum has certified two different starts of era {number}");
        Problem::new(ProblemKind::EraConflict, detail)
    });
    upgrade.into_iter().chain(conflict)
}
