//! The adapter for commonware's Simplex consensus.
