//! The ledger on which a scenario runs.

use std::ops::Range;

use quorumsync_types::testing::TestLedger;
use quorumsync_types::{InvalidData, NodeId, Parameters};
use serde::{Deserialize, Serialize};

use crate::scenario::Scenario;

const FLOOD_ACCOUNTS_PER_AUTHORITY: u64 = 16;

/// The update size for which the product's default byte rate is sized.
const TYPICAL_UPDATE_SIZE: f64 = 512.0;

/// Everything from which a process derives the genesis and its keys.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct LedgerSpec {
    pub seed: u64,
    pub authority_count: u16,
    pub genesis_authority_count: u16,
    /// The accounts of the load. Those reserved for `flood_updates` follow them.
    pub load_account_count: u64,
    pub parameters: Parameters,
}

impl LedgerSpec {
    pub fn new(scenario: &Scenario) -> Self {
        let mut parameters = Parameters::with_stream_rate(scenario.get_stream_rate().into());
        parameters.max_ttl_ms =
            scenario.cluster.max_ttl_ms.map_or(parameters.max_ttl_ms, u64::from);
        let size_ratio = (scenario.load.get_mean_size() / TYPICAL_UPDATE_SIZE).max(1.0);
        parameters.stream_byte_rate = (parameters.stream_byte_rate as f64 * size_ratio) as u64;
        Self {
            seed: scenario.seed,
            authority_count: scenario.cluster.authorities,
            genesis_authority_count: scenario.cluster.count_genesis_authorities(),
            load_account_count: scenario.load.accounts,
            parameters,
        }
    }

    pub fn create_ledger(&self) -> Result<TestLedger, InvalidData> {
        let account_count = self.get_first_flood_account(self.authority_count);
        let parameters = self.parameters.clone();
        TestLedger::with_parameters(
            self.seed,
            self.genesis_authority_count,
            account_count,
            parameters,
        )
    }

    pub fn get_flood_accounts(&self, node: NodeId) -> Range<u64> {
        node.as_authority().map_or(0..0, |index| {
            self.get_first_flood_account(index.0)..self.get_first_flood_account(index.0 + 1)
        })
    }

    fn get_first_flood_account(&self, authority_index: u16) -> u64 {
        self.load_account_count + u64::from(authority_index) * FLOOD_ACCOUNTS_PER_AUTHORITY
    }
}
