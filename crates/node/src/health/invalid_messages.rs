//! Authorities that recently sent this one messages that break the protocol.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use quorumsync_types::{Incident, NodeId, Problem, ProblemKind};

/// Spans the intervals of a sender that attacks one authority after another.
const REPORT_DURATION: Duration = Duration::from_secs(60);

/// The monotonic time and the detail of each authority's last incident.
#[derive(Default)]
pub(crate) struct InvalidMessageMonitor(Mutex<BTreeMap<NodeId, (Duration, String)>>);

impl InvalidMessageMonitor {
    pub fn record_incident(&self, now: Duration, incident: &Incident) {
        self.0.lock().insert(incident.peer, (now, incident.detail.clone()));
    }

    pub(super) fn list_problems(&self, now: Duration) -> Vec<Problem> {
        let find_problem = |(peer, (time, detail)): (_, &(Duration, _))| {
            (now < *time + REPORT_DURATION)
                .then(|| Problem::new(ProblemKind::InvalidMessages, format!("{peer}: {detail}")))
        };
        self.0.lock().iter().filter_map(find_problem).collect()
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::{AuthorityIndex, IncidentKind};

    use super::*;

    #[test]
    fn sender_is_named_for_a_minute() {
        let (monitor, peer) = (InvalidMessageMonitor::default(), AuthorityIndex(3).into());
        let incident =
            Incident { peer, kind: IncidentKind::InvalidMessage, unix_ms: 0, detail: "cut".into() };
        monitor.record_incident(Duration::ZERO, &incident);
        let expected = Problem::new(ProblemKind::InvalidMessages, "authority-3: cut");
        assert_eq!(monitor.list_problems(Duration::from_secs(59)), [expected]);
        assert_eq!(monitor.list_problems(Duration::from_secs(60)), []);
    }
}
