//! Messages of the authority protocol.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Lane};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AuthorityMessage {
    Certificate(Box<Certificate>),
}

impl AuthorityMessage {
    pub fn lane(&self) -> Lane {
        Lane::Control
    }
}
