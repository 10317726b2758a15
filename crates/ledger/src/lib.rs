//! Admission, execution and the state root.
