mod certificates;
mod encodings;
mod evidence;
mod fixture;
mod proofs;
mod scheduling;
