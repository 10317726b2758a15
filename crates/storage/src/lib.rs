//! The checkpoint log, history index and snapshots.
