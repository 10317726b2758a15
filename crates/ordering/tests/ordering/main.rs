//! Tests of consensus among engines on virtual time and in-memory disks.

mod agreement;
mod certificates;
mod cluster;
mod journal;
mod signatures;
mod slowdown;
