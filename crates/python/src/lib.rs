//! `quorumsync._native`. It only converts: all logic is in `quorumsync-client`. The exceptions, the
//! records and the type stubs are in python/quorumsync.

mod arguments;
mod errors;
mod ledger;
mod mirrors;
mod records;
mod runtime;
mod signing;
mod submission;
mod subscription;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        ledger::Ledger,
        mirrors::MirrorClient,
        signing::{Key, SignedUpdate, Signer},
        submission::Client,
        subscription::Subscription,
    };
}
