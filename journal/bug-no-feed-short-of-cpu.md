# Mirrors without a feed answer `behind` on a machine short of CPU

**Found by** a developer (a model), in the simulator. At 20,000 updates/s, 12 mirrors without any feed answer every read, with a lag of
about 300 ms. If every process also waits up to 20 ms for a core, and each message up to 80 ms, they lag by about 3 s and answer none.

**Likely cause**, from a trace. Mirrors take turns to import each chunk, and each turn lasts one latency of the source, which is then
300 ms or more. The links and the authorities are mostly idle.

**Not fixed.** A limit on that wait near the head has not been tried. It would move load to the authorities.

**Tests.** `mirrors_without_any_feed_answer_every_read_at_full_load`, and the expected failure
`mirrors_without_any_feed_answer_reads_while_every_process_waits_for_a_core`.
