//! The start check: the height that an authority must reach before it votes or answers probes.
//!
//! Replies that are merely recent do not suffice. Authorities that are restored one after another
//! could each give a low one, and together complete a quorum. So a reply counts only if its process
//! was already known when the request was sent. The processes of a quorum then ran at one instant,
//! at which at most f authorities were faulty.

use std::collections::{BTreeMap, VecDeque};

use quorumsync_types::{AuthorityIndex, CheckpointNumber, FenceNonce};

/// At two requests a second, an authority that lags by more than half a minute keeps catching up.
const MAX_REQUESTS: usize = 64;

/// Names one process of an authority.
pub(crate) type Incarnation = FenceNonce;

struct Request {
    nonce: u64,
    /// The processes that were known when it was sent.
    incarnations: BTreeMap<AuthorityIndex, Incarnation>,
    heights: BTreeMap<AuthorityIndex, CheckpointNumber>,
}

pub(crate) struct StartCheck {
    quorum: usize,
    incarnations: BTreeMap<AuthorityIndex, Incarnation>,
    requests: VecDeque<Request>,
}

impl StartCheck {
    /// `own_process` is `None` on a standby, which is no part of a quorum.
    pub fn new(quorum: usize, own_process: Option<(AuthorityIndex, Incarnation)>) -> Self {
        Self { quorum, incarnations: own_process.into_iter().collect(), requests: VecDeque::new() }
    }

    pub fn add_request(&mut self, nonce: u64) {
        self.requests.truncate(MAX_REQUESTS - 1);
        let incarnations = self.incarnations.clone();
        self.requests.push_front(Request { nonce, incarnations, heights: BTreeMap::new() });
    }

    pub fn record_reply(
        &mut self,
        sender: AuthorityIndex,
        nonce: u64,
        incarnation: Incarnation,
        height: CheckpointNumber,
    ) {
        let Some(request) = self.requests.iter_mut().find(|request| request.nonce == nonce) else {
            return;
        };
        self.incarnations.insert(sender, incarnation);
        if request.incarnations.get(&sender) == Some(&incarnation) {
            request.heights.entry(sender).or_insert(height);
        }
    }

    pub fn has_reply_from(&self, index: AuthorityIndex) -> bool {
        self.incarnations.contains_key(&index)
    }

    /// Whether a new request would be the first that a quorum can answer.
    pub fn is_request_due(&self) -> bool {
        self.incarnations.len() >= self.quorum
            && self.requests.front().is_none_or(|newest| newest.incarnations.len() < self.quorum)
    }

    /// Returns the lowest checkpoint that covers a quorum of the replies to one request.
    pub fn find_required_height(&self) -> Option<CheckpointNumber> {
        let answered = self.requests.iter().filter(|request| request.heights.len() >= self.quorum);
        let select_height = |request: &Request| {
            let mut heights: Vec<_> = request.heights.values().copied().collect();
            *heights.select_nth_unstable(self.quorum - 1).1
        };
        answered.map(select_height).min()
    }
}
