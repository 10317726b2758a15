# Digests of omitted updates made a feed frame too large

**Found by** a code review (by a model), and then shown in the simulator.

**Cause.** A batch lists the digests of the updates that it omits, up to 36 KiB of them. An authority closed a frame by the bytes of its updates
alone. So 300 batches of one update each, within 50 ms, made a frame of 11 MB, which the transport drops. The queue of the sync task counted the same way.

**Fix.** Both count the omitted digests.

**Test.** `digests_of_omitted_updates_count_toward_the_size_of_a_frame`.

**Cost.** None.
