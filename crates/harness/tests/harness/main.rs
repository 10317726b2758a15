//! Tests of the harness, and scenarios that test the product with it.

mod activity;
mod adaptive;
mod adversary;
mod attacks;
mod catch_up;
mod checker;
mod fixture;
mod herd;
mod metrics;
mod missing_feed;
mod power_loss;
mod proxy;
mod reconciliation;
mod relays;
mod run;
mod sandbox;
mod scenario;
mod slowdown;
mod stripes;
mod unaided_herd;
mod workload;
