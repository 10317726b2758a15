mod certificates;
mod encodings;
mod evidence;
mod fixture;
mod list_limits;
mod proofs;
mod scheduling;
mod versions;
