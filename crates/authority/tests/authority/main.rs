//! Tests of one authority, for which the test plays the peers, consensus, the disk and the clock.

mod certificate_wait;
mod certification;
mod clocks;
mod cut_rules;
mod eras;
mod evidence;
mod exclusions;
mod fan_out;
mod fixture;
mod fork;
mod freshness;
mod hung_disks;
mod inclusion;
mod intake;
mod late_streams;
mod leadership;
mod parallel_checks;
mod peers;
mod pulls;
mod rate_limits;
mod recovery;
mod voting;
mod withholding;
