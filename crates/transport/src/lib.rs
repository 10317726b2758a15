//! Mutually authenticated TLS connections and frames.
