//! P1, P2 and P3 on one honest host, across its restarts.

use quorumsync_storage::StoreReader;
use quorumsync_types::{AccountId, CheckpointNumber, NodeId};

use super::History;
use crate::{Violation, report::ensure};

/// Earlier balances are read at one in this many checkpoints.
const AS_OF_READ_PERIOD: u64 = 10;

#[derive(Default)]
pub(super) struct ReplicaChecker {
    stored_through: CheckpointNumber,
    watermark: CheckpointNumber,
}

impl ReplicaChecker {
    /// Lets the store fall back. The watermark still must not.
    pub fn allow_data_loss(&mut self) {
        self.stored_through = CheckpointNumber::GENESIS;
    }

    pub fn check_store(
        &mut self,
        node: NodeId,
        store: &StoreReader,
        history: &History,
    ) -> Result<(), Violation> {
        let number = store.get_stored_through();
        let previous = std::mem::replace(&mut self.stored_through, number);
        ensure!(
            Durability,
            number >= previous,
            "the intact disk of {node} fell from checkpoint {previous} to {number}"
        );
        if number == previous {
            return Ok(());
        }
        let accounts: Vec<_> =
            (0..=history.get_newest_header().account_count).map(AccountId).collect();
        // A read of history may meet damage, and then gives no answer.
        let earlier =
            number.0.is_multiple_of(AS_OF_READ_PERIOD).then_some(CheckpointNumber(number.0 / 2));
        let earlier = earlier
            .and_then(|number| Some((number, store.read_balances_as_of(number, &accounts).ok()?)));
        for (number, answer) in earlier.into_iter().chain([(number, store.get_balances(&accounts))])
        {
            let is_correct = history.get_checkpoint(number).is_some_and(|expected| {
                answer.header == expected.header
                    && (0..accounts.len())
                        .map(|index| expected.balances.get(index).copied())
                        .eq(answer.balances)
            });
            ensure!(
                Completeness,
                is_correct,
                "{node} differs from the certified checkpoint {number}"
            );
        }
        Ok(())
    }

    pub fn check_watermark(
        &mut self,
        node: NodeId,
        watermark: Option<CheckpointNumber>,
    ) -> Result<(), Violation> {
        if let Some(watermark) = watermark {
            let previous = std::mem::replace(&mut self.watermark, watermark);
            ensure!(
                Monotonicity,
                watermark >= previous,
                "the watermark of {node} fell from {previous} to {watermark}"
            );
        }
        Ok(())
    }
}
