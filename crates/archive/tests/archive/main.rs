mod backfill;
mod copying;
mod damage;
mod failures;
mod faulty_store;
mod fixture;
mod locations;
mod pruning;
