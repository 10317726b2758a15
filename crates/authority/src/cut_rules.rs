//! The third rate-limit layer: which cuts are valid, and how an honest leader fills one.
//!
//! Validity is a function of a cut and its ancestors alone, so all honest authorities agree on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use quorumsync_types::{
    Accusation, Allowance, AuthorityIndex, CheckpointNumber, ClockReading, CommitmentDigest,
    Committee, Complaint, Cut, CutEntry, EraClosure, EraTable, FenceNonce, InvalidData, Penalty,
    ProposalContext, Signable, SignatureCheck, Signed, verify_batch,
};

use crate::{
    Limits,
    leaders::{
        adapt_penalties, add_exclusion, can_exclude, collect_accused_leaders, compute_penalties,
    },
};

/// A statement stays usable for this many cuts more than f faulty leaders in a row can omit it.
const STATEMENT_LIFETIME_MARGIN: u64 = 7;

/// Whether the child of cut `parent` may use a complaint or clock reading that names cut `number`.
pub(crate) fn is_statement_recent(
    committee: &Committee,
    number: CheckpointNumber,
    parent: CheckpointNumber,
) -> bool {
    let lifetime = committee.max_faulty() as u64 + STATEMENT_LIFETIME_MARGIN;
    parent.0.checked_sub(number.0).is_some_and(|age| age < lifetime)
}

/// Returns the time that `reading` supports in the child of cut `parent`. An old reading supports none,
/// or a leader could collect a majority from clocks that were each wrong at another time.
pub(crate) fn compute_supported_time(
    committee: &Committee,
    reading: ClockReading,
    parent: CheckpointNumber,
) -> u64 {
    if is_statement_recent(committee, reading.number, parent) { reading.unix_ms } else { 0 }
}

/// The rule that a proposal breaks. Its leader is at fault.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidCut {
    #[error("{0} does not follow from the parent cut and the proposal's round")]
    WrongField(&'static str),
    #[error("cut has {actual} clock readings, expected {expected}")]
    ClockReadingCount { actual: usize, expected: usize },
    #[error("signers of {0} are not strictly ascending")]
    UnsortedSigners(&'static str),
    #[error("commitment {0} is already in this cut or an ancestor")]
    RepeatedCommitment(CommitmentDigest),
    #[error(
        "expires_at_ms {expires_at_ms} is not within max_ttl_ms after timestamp_ms {timestamp_ms}"
    )]
    ExpiryOutOfRange { expires_at_ms: u64, timestamp_ms: u64 },
    #[error("commitment {0} is empty or exceeds the size limits of a commitment")]
    CommitmentSize(CommitmentDigest),
    #[error("entries overdraw the allowance of authority {0}")]
    Overdrawn(AuthorityIndex),
    #[error("cut exceeds {max_cut_entries} entries or {max_cut_bytes} update bytes")]
    TooLarge { max_cut_entries: usize, max_cut_bytes: u64 },
    #[error("cut has more than {max_stream_entries} entries of authority {owner}")]
    TooManyEntries { owner: AuthorityIndex, max_stream_entries: usize },
    #[error("commitment {0} contradicts its entry")]
    WrongEntry(CommitmentDigest),
    #[error("the complaint of authority {0} is not recent or names too many leaders")]
    UnusableComplaint(AuthorityIndex),
    #[error("the accusations are not f + 1 against one member that can still be excluded")]
    UnusableAccusations,
    #[error("closure has {actual} statements of readiness, but the change requires {required}")]
    TooFewReady { actual: usize, required: usize },
    #[error("the readiness of authority {0} is not recent or is for another era")]
    UnusableReadiness(AuthorityIndex),
    /// The exception: an honest leader may have failed to pull the commitment in time.
    #[error("cut omits the overdue commitment {0}")]
    OmittedCommitment(CommitmentDigest),
    #[error("the parent ends the epoch, so only the parent may be proposed")]
    EpochEnded,
    #[error(transparent)]
    Invalid(#[from] InvalidData),
}

/// The rules for the child of `parent` in one round.
pub struct CutRules<'a> {
    pub eras: &'a EraTable,
    /// Of the round's era, like `limits`.
    pub committee: &'a Committee,
    pub limits: &'a Limits,
    pub context: ProposalContext,
    pub parent: &'a Cut,
    /// Whether `parent` or one of its ancestors names the commitment of an entry.
    pub is_in_ancestor: &'a dyn Fn(&CutEntry) -> bool,
}

/// What the entries of a cut have used so far.
struct Usage {
    timestamp_ms: u64,
    allowances: Vec<Allowance>,
    byte_count: u64,
    digests: BTreeSet<CommitmentDigest>,
    entry_counts: BTreeMap<AuthorityIndex, usize>,
}

impl Usage {
    fn into_cut_allowances(mut self) -> Vec<Allowance> {
        self.allowances.push(Cut::VERSION_MARKER);
        self.allowances
    }
}

impl CutRules<'_> {
    /// Builds a valid cut. It takes one entry from each of `streams` in turn, and stops taking from a
    /// stream at the first entry that does not fit, so that small commitments cannot starve large ones.
    ///
    /// `clock_readings`, `fences` and `complaints` must be verified and sorted by signer.
    pub fn create_cut(
        &self,
        clock_readings: Vec<Signed<ClockReading>>,
        fences: Vec<Signed<FenceNonce>>,
        mut complaints: Vec<Signed<Complaint>>,
        streams: impl IntoIterator<Item = impl Iterator<Item = CutEntry>>,
    ) -> Cut {
        let mut usage = self.create_usage(&clock_readings);
        let mut entries = Vec::new();
        let mut rotation: VecDeque<_> = streams.into_iter().collect();
        while let Some(mut stream) = rotation.pop_front() {
            let next_entry = stream.find(|entry| self.check_eligible(&usage, entry).is_ok());
            if let Some(entry) =
                next_entry.filter(|entry| self.charge_entry(&mut usage, entry).is_ok())
            {
                entries.push(entry);
                rotation.push_back(stream);
            }
        }
        complaints.retain(|complaint| self.is_usable(&complaint.body));
        if collect_accused_leaders(self.committee, &self.parent.penalties, &complaints).is_empty() {
            complaints.clear();
        }
        self.complete_cut(Cut {
            number: self.parent.number.next(),
            epoch: self.context.round.epoch,
            view: self.context.round.view,
            parent_digest: self.context.parent,
            timestamp_ms: usage.timestamp_ms,
            clock_readings,
            entries,
            allowances: usage.into_cut_allowances(),
            fences,
            complaints,
            ..Cut::default()
        })
    }

    /// Adds the verified `accusations` to a result of [`Self::create_cut`], and the verified `closure`
    /// if that is due.
    pub fn extend_cut(
        &self,
        cut: Cut,
        accusations: Vec<Signed<Accusation>>,
        closure: Option<EraClosure>,
    ) -> Cut {
        let closure = closure.and_then(|closure| self.trim_closure(&cut, closure)).map(Box::new);
        self.complete_cut(Cut { accusations, closure, ..cut })
    }

    fn complete_cut(&self, cut: Cut) -> Cut {
        let (penalties, ends_epoch) = self.compute_next_epoch(&cut);
        Cut { penalties, ends_epoch, ..cut }
    }

    /// Returns `penalties` and `ends_epoch` for the other fields of `cut`.
    fn compute_next_epoch(&self, cut: &Cut) -> (Vec<Penalty>, bool) {
        let Self { committee, parent, context, .. } = *self;
        let mut penalties =
            compute_penalties(committee, parent, context, cut.timestamp_ms, &cut.complaints);
        if let Some(accusation) = cut.accusations.first() {
            add_exclusion(committee, &mut penalties, accusation.body.offender, cut.number);
        }
        if let Some(closure) = &cut.closure {
            adapt_penalties(&self.to_next_committee(closure), &mut penalties);
        }
        let ends_epoch = penalties != parent.penalties || cut.closure.is_some();
        (penalties, ends_epoch)
    }

    /// Checks every rule that needs no commitment. Each entry must still match its commitment.
    pub fn validate_cut(&self, cut: &Cut) -> Result<(), InvalidCut> {
        let require =
            |is_right, field| if is_right { Ok(()) } else { Err(InvalidCut::WrongField(field)) };
        require(cut.number == self.parent.number.next(), "number")?;
        require(cut.epoch == self.context.round.epoch, "epoch")?;
        require(cut.view == self.context.round.view, "view")?;
        require(cut.parent_digest == self.context.parent, "parent_digest")?;
        let (actual, expected) = (cut.clock_readings.len(), self.committee.majority());
        if actual != expected {
            return Err(InvalidCut::ClockReadingCount { actual, expected });
        }
        let mut usage = self.create_usage(&cut.clock_readings);
        require(cut.timestamp_ms == usage.timestamp_ms, "timestamp_ms")?;
        for entry in &cut.entries {
            self.check_eligible(&usage, entry)?;
            self.charge_entry(&mut usage, entry)?;
        }
        require(cut.allowances == usage.into_cut_allowances(), "allowances")?;
        if let Some(stale) = cut.complaints.iter().find(|signed| !self.is_usable(&signed.body)) {
            return Err(InvalidCut::UnusableComplaint(stale.signer));
        }
        self.check_accusations(&cut.accusations)?;
        let mut checks = match &cut.closure {
            Some(closure) => self.validate_closure(cut, closure)?,
            None => Vec::new(),
        };
        let (penalties, ends_epoch) = self.compute_next_epoch(cut);
        require(cut.penalties == penalties, "penalties")?;
        require(cut.ends_epoch == ends_epoch, "ends_epoch")?;
        let committee = self.committee;
        checks.extend(collect_signature_checks(committee, &cut.clock_readings, "clock_readings")?);
        checks.extend(collect_signature_checks(committee, &cut.accusations, "accusations")?);
        checks.extend(collect_signature_checks(committee, &cut.fences, "fences")?);
        checks.extend(collect_signature_checks(committee, &cut.complaints, "complaints")?);
        Ok(verify_batch(&checks)?)
    }

    /// Checks that the valid `cut` omits none of `required`, unless [`Self::create_cut`] could
    /// have stopped taking from its stream for lack of bytes, entries or allowance.
    pub fn check_inclusion(
        &self,
        cut: &Cut,
        required: impl IntoIterator<Item = CutEntry>,
    ) -> Result<(), InvalidCut> {
        let usage = Usage {
            timestamp_ms: cut.timestamp_ms,
            allowances: Vec::new(),
            byte_count: cut.entries.iter().map(|entry| u64::from(entry.byte_count)).sum(),
            digests: cut.entries.iter().map(|entry| entry.digest).collect(),
            entry_counts: BTreeMap::new(),
        };
        let max_cut_entries = self.limits.compute_max_cut_entries(self.committee.size());
        let has_capacity = |owner: AuthorityIndex| {
            let entry_count = cut.entries.iter().filter(|entry| entry.owner == owner).count();
            usage.byte_count + self.limits.max_commitment_bytes <= self.limits.max_cut_bytes
                && entry_count < max_cut_entries / self.committee.size()
                && (cut.find_allowance(self.eras, owner))
                    .is_some_and(|allowance| self.limits.covers_any_commitment(&allowance))
        };
        let is_omitted = |entry: &CutEntry| {
            self.check_eligible(&usage, entry).is_ok() && has_capacity(entry.owner)
        };
        match required.into_iter().find(is_omitted) {
            Some(entry) => Err(InvalidCut::OmittedCommitment(entry.digest)),
            None => Ok(()),
        }
    }

    fn check_accusations(&self, accusations: &[Signed<Accusation>]) -> Result<(), InvalidCut> {
        let Some(first) = accusations.first().map(|first| first.body) else { return Ok(()) };
        let is_usable = accusations.len() == self.committee.max_faulty() + 1
            && accusations.iter().all(|accusation| accusation.body == first)
            && can_exclude(self.committee, &self.parent.penalties, first.offender);
        if is_usable { Ok(()) } else { Err(InvalidCut::UnusableAccusations) }
    }

    fn is_usable(&self, complaint: &Complaint) -> bool {
        is_statement_recent(self.committee, complaint.number, self.parent.number)
            && complaint.leaders.len() <= self.committee.size()
    }

    fn create_usage(&self, clock_readings: &[Signed<ClockReading>]) -> Usage {
        let parent_ms = self.parent.timestamp_ms;
        // The lowest of a majority, so that only a majority can move time forward.
        let lowest_reading = clock_readings
            .iter()
            .map(|reading| compute_supported_time(self.committee, reading.body, self.parent.number))
            .min();
        let timestamp_ms = lowest_reading.unwrap_or(0).max(parent_ms.saturating_add(1));
        // A difference of totals, so that rounding loses nothing over a run of short intervals.
        let refill = |remaining: u64, rate: u64, burst: u64| {
            let compute_total = |time_ms| u128::from(time_ms) * u128::from(rate) / 1000;
            let earned = compute_total(timestamp_ms) - compute_total(parent_ms);
            (u128::from(remaining) + earned).min(burst.into()) as u64
        };
        let Limits { stream_rate: rate, stream_burst: burst, .. } = self.limits;
        let allowances = (self.committee.indexes())
            .map(|owner| self.parent.find_allowance(self.eras, owner).unwrap_or_default())
            .map(|remaining| Allowance {
                update_count: refill(remaining.update_count, rate.update_count, burst.update_count),
                byte_count: refill(remaining.byte_count, rate.byte_count, burst.byte_count),
            })
            .collect();
        let (digests, entry_counts) = Default::default();
        Usage { timestamp_ms, allowances, byte_count: 0, digests, entry_counts }
    }

    fn check_eligible(&self, usage: &Usage, entry: &CutEntry) -> Result<(), InvalidCut> {
        let (expires_at_ms, timestamp_ms) = (entry.expires_at_ms, usage.timestamp_ms);
        if expires_at_ms <= timestamp_ms
            || expires_at_ms > self.limits.compute_max_expiry(timestamp_ms)
        {
            return Err(InvalidCut::ExpiryOutOfRange { expires_at_ms, timestamp_ms });
        }
        if !self.limits.allows_commitment(entry) {
            return Err(InvalidCut::CommitmentSize(entry.digest));
        }
        if usage.digests.contains(&entry.digest) || (self.is_in_ancestor)(entry) {
            return Err(InvalidCut::RepeatedCommitment(entry.digest));
        }
        Ok(())
    }

    /// Leaves `usage` unchanged on failure.
    fn charge_entry(&self, usage: &mut Usage, entry: &CutEntry) -> Result<(), InvalidCut> {
        let max_cut_bytes = self.limits.max_cut_bytes;
        let max_cut_entries = self.limits.compute_max_cut_entries(self.committee.size());
        let cut_byte_count = usage.byte_count + u64::from(entry.byte_count);
        if usage.digests.len() == max_cut_entries || cut_byte_count > max_cut_bytes {
            return Err(InvalidCut::TooLarge { max_cut_entries, max_cut_bytes });
        }
        let max_stream_entries = self.limits.compute_max_stream_entries();
        if usage.entry_counts.get(&entry.owner) == Some(&max_stream_entries) {
            return Err(InvalidCut::TooManyEntries { owner: entry.owner, max_stream_entries });
        }
        let position = self.committee.find_position(entry.owner);
        let allowance =
            &mut usage.allowances[position.ok_or(InvalidData::UnknownAuthority(entry.owner))?];
        let update_count = allowance.update_count.checked_sub(entry.update_count.into());
        let byte_count = allowance.byte_count.checked_sub(entry.byte_count.into());
        let (update_count, byte_count) =
            update_count.zip(byte_count).ok_or(InvalidCut::Overdrawn(entry.owner))?;
        *allowance = Allowance { update_count, byte_count };
        usage.byte_count = cut_byte_count;
        usage.digests.insert(entry.digest);
        *usage.entry_counts.entry(entry.owner).or_default() += 1;
        Ok(())
    }
}

pub(crate) fn collect_signature_checks<T: Signable>(
    committee: &Committee,
    messages: &[Signed<T>],
    field: &'static str,
) -> Result<Vec<SignatureCheck>, InvalidCut> {
    if !messages.is_sorted_by(|left, right| left.signer < right.signer) {
        return Err(InvalidCut::UnsortedSigners(field));
    }
    messages.iter().map(|message| Ok(message.to_signature_check(committee)?)).collect()
}
