//! A keyed invertible Bloom lookup table with bounded decoding.
