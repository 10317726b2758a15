# The scrub's pause left damage unnoticed for a minute

**Found by** an independent check of the promises (by a model).

**How it showed.** `verify` found bits that were flipped 13 s before a shutdown. The check passed only with a wait of 70
s.

**Cause.** By reading: caches served the reads, and the scrub paused for 60 s after every pass, however short.

**Fix.** The pause only extends a pass to four steps. Damage is found within one pass, whose length still grows with the
log.

**Tests.** `damage_to_a_short_log_is_found_within_four_steps_and_counts_until_its_repair_is_durable` in
`crates/storage/tests/storage/repairs.rs`.

**Cost.** A node with a short log reads up to 2 MiB/s without pause, as one with a long log always did.

**Rerun.** On real processes, a bit of a mirror's chunk file and one of its manifest file were flipped 13 s before a shutdown.
`verify` then passed, and failed with commit c4975ef. A second check flipped bits in a chunk, a manifest and an index file of both an authority and a mirror,
under load. All were repaired within 13 s in six of six attempts, and with commit c4975ef in none of three.
