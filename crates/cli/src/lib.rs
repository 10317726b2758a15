//! The `quorumsync` command. The library exposes the test network's layout to other tools.

pub mod testnet;
