//! Seeded whole-cluster simulation.

mod interceptor;

pub use interceptor::{Interceptor, InterceptorOutput};
