//! Tests of the harness, and scenarios that test the product with it.

mod adversary;
mod checker;
mod fixture;
mod metrics;
mod power_loss;
mod proxy;
mod scenario;
mod workload;
