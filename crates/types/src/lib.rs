//! Identifiers, signed messages, certificates, proofs and evidence.
