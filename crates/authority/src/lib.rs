//! The authority's state machine: streams, rate limits, cuts and certification.
