//! Decides when a root may be signed.
//!
//! A memory image has an old height, and a faulty relay can continue its connection to one. So a root
//! waits until f old connections have echoed it. They were alive after the root existed, which an image's
//! connections to honest peers are not. Unlike a challenge, an echo takes no round trip of its own.

use std::{
    collections::{HashMap, VecDeque},
    mem,
    time::Duration,
};

use quorumsync_types::{AuthorityIndex, NonceDigest, RootTag};

use super::ROOT_LIFETIME;
use crate::continuity::ContinuityMonitor;

/// A relay and its root.
type Request = (AuthorityIndex, NonceDigest);

/// The ingress limits on batches and echoes bound its size.
#[derive(Default)]
pub(super) struct Signer {
    /// An echo can arrive before its request. Nothing iterates over it, so its order affects no output.
    roots: HashMap<RootTag, RootState>,
    /// Ascending.
    expiry_times: VecDeque<(Duration, RootTag)>,
    confirmed_requests: Vec<Request>,
}

#[derive(Default)]
struct RootState {
    /// Only those of old connections, and no more than are required.
    echo_senders: Vec<AuthorityIndex>,
    waiting_requests: Vec<Request>,
}

impl Signer {
    pub fn add_request(
        &mut self,
        now: Duration,
        continuity: &ContinuityMonitor,
        relay: AuthorityIndex,
        root: NonceDigest,
    ) {
        self.update_root(now, continuity, root.into(), |state| {
            state.waiting_requests.push((relay, root))
        });
    }

    pub fn record_echoes(
        &mut self,
        now: Duration,
        continuity: &ContinuityMonitor,
        sender: AuthorityIndex,
        tags: impl Iterator<Item = RootTag>,
    ) {
        if !continuity.get_surviving().contains(&sender) {
            return;
        }
        let required_count = continuity.get_required_reply_count();
        for tag in tags {
            self.update_root(now, continuity, tag, |RootState { echo_senders, .. }| {
                if echo_senders.len() < required_count && !echo_senders.contains(&sender) {
                    echo_senders.push(sender);
                }
            });
        }
    }

    pub fn take_confirmed_requests(&mut self) -> Vec<Request> {
        mem::take(&mut self.confirmed_requests)
    }

    pub fn remove_expired(&mut self, now: Duration) {
        while let Some((_, tag)) = self.expiry_times.pop_front_if(|(time, _)| *time <= now) {
            self.roots.remove(&tag);
        }
    }

    fn update_root(
        &mut self,
        now: Duration,
        continuity: &ContinuityMonitor,
        tag: RootTag,
        update: impl FnOnce(&mut RootState),
    ) {
        let state = self.roots.entry(tag).or_insert_with(|| {
            self.expiry_times.push_back((now + ROOT_LIFETIME, tag));
            RootState::default()
        });
        update(state);
        if state.echo_senders.len() >= continuity.get_required_reply_count() {
            self.confirmed_requests.append(&mut state.waiting_requests);
        }
    }
}
