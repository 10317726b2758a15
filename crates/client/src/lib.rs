//! HTTP API types, and a client that retries and verifies proofs.
