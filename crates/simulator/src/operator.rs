//! The operator, who has each planned era approved and submitted, and starts its new authorities.

use std::time::Duration;

use quorumsync_types::{
    ApprovedEraChange, AuthorityMessage, EraChange, EraDescriptor, EraNumber, Message, Parameters,
    testing::TestLedger,
};
use rand::seq::IteratorRandom;

use crate::{
    FaultAction, HostAction, HostIndex, Plan,
    checker::History,
    process::Input,
    scheduler::{Event, Scheduler},
};

/// The authority that gets the change may be faulty, or may restart.
const SUBMISSION_INTERVAL: Duration = Duration::from_secs(1);
/// After this long, a change that needs every member to be ready is replaced by one that needs a quorum.
const READINESS_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Operator {
    /// Its table has the certified eras.
    ledger: TestLedger,
    /// With the time of its first submission.
    pending: Option<(ApprovedEraChange, Duration)>,
    next_submission_time: Duration,
    /// The hosts of the eras through this one have been started.
    started_through: EraNumber,
    /// The newest era for which a leader has proposed a closing cut.
    proposed_through: EraNumber,
    /// The newest era whose handover faults are scheduled.
    faults_scheduled_through: EraNumber,
    /// The time of the last of those faults.
    last_fault_time: Duration,
}

impl Operator {
    pub fn new(ledger: TestLedger) -> Self {
        let [started_through, proposed_through, faults_scheduled_through] = [EraNumber::GENESIS; 3];
        let [next_submission_time, last_fault_time] = [Duration::ZERO; 2];
        Self {
            ledger,
            pending: None,
            next_submission_time,
            started_through,
            proposed_through,
            faults_scheduled_through,
            last_fault_time,
        }
    }

    /// Returns when the last fault ends, once every planned era has begun.
    pub fn find_end_time(&self, plan: &Plan) -> Option<Duration> {
        (self.started_through.0 as usize == plan.eras.len()).then_some(self.last_fault_time)
    }

    pub fn observe_message(&mut self, message: &Message) {
        if let Message::Authority(AuthorityMessage::Cut(cut)) = message
            && let Some(closure) = &cut.closure
        {
            self.proposed_through = self.proposed_through.max(closure.get_next().number);
        }
    }

    /// Schedules the faults of a handover that has just begun, and the starts of new authorities.
    pub fn schedule_actions(&mut self, plan: &Plan, scheduler: &mut Scheduler) {
        let now = scheduler.now;
        if self.faults_scheduled_through < self.proposed_through {
            let era = &plan.eras[self.faults_scheduled_through.0 as usize];
            self.faults_scheduled_through = self.faults_scheduled_through.next();
            for (delay, action) in &era.handover_faults {
                self.last_fault_time = self.last_fault_time.max(now + *delay);
                scheduler.schedule_at(now + *delay, Event::Fault(action.clone()));
            }
        }
        let Some(era) = self.ledger.eras.get_era(self.started_through.next()) else { return };
        let parent = self.ledger.eras.get_era(self.started_through).expect("eras are consecutive");
        self.started_through = era.number();
        for (host, host_plan) in plan.hosts.iter().enumerate() {
            let is_joiner = host_plan.node.as_authority().is_some_and(|index| {
                era.descriptor.find_authority(index).is_some()
                    && parent.descriptor.find_authority(index).is_none()
            });
            if is_joiner {
                scheduler
                    .schedule_at(now, Event::Fault(FaultAction::Host(host, HostAction::Start)));
            }
        }
    }

    /// Returns the request that submits the next change, if that is due.
    pub fn create_request(
        &mut self,
        plan: &Plan,
        scheduler: &mut Scheduler,
        history: &History,
    ) -> Option<(HostIndex, Input)> {
        let (now, current) = (scheduler.now, self.ledger.eras.get_current());
        let era = plan.eras.get(current.number().0 as usize)?;
        if now < era.start_time.max(self.next_submission_time) {
            return None;
        }
        self.next_submission_time = now + SUBMISSION_INTERVAL;
        let Parameters { stream_rate, stream_byte_rate, .. } =
            Parameters::with_stream_rate(era.stream_rate);
        let next = EraDescriptor {
            stream_rate,
            stream_byte_rate,
            rules_version: era.rules_version,
            ..self.ledger.describe_era(&era.members, &era.standbys)
        };
        let quorum = next.to_committee(self.ledger.eras.ledger_id()).quorum() as u16;
        let (approved, first_time) = match self.pending.take() {
            Some((approved, time)) if approved.change.next == next => (approved, time),
            _ => {
                let change =
                    TestLedger::create_change(next, history.get_newest_header().timestamp_ms);
                (self.ledger.approve_change(change), now)
            }
        };
        let approved = if now >= first_time + READINESS_TIMEOUT
            && approved.change.required_ready_count > quorum
        {
            let created_at_ms = approved.change.created_at_ms + 1;
            self.ledger.approve_change(EraChange {
                created_at_ms,
                required_ready_count: quorum,
                ..approved.change
            })
        } else {
            approved
        };
        self.pending = Some((approved.clone(), first_time));
        let members =
            (0..plan.hosts.len()).filter(|&host| self.ledger.eras.is_member(plan.hosts[host].node));
        Some((members.choose(&mut scheduler.rng)?, Input::EraChange(Box::new(approved))))
    }
}
