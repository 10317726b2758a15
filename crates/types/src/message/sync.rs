//! Messages of the sync protocol.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Lane};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncMessage {
    Certificate(Box<Certificate>),
}

impl SyncMessage {
    pub fn lane(&self) -> Lane {
        Lane::Control
    }
}
