# f + 1 slow authorities kept a mirror from its fast sources

**Found by** an independent tester (a model). With a path of 16 kB/s to f + 1 authorities, a mirror ignored a fast peer that returned
for 101 to 109 s, where c4975ef took up to 3 s.

**Cause.** The [fix for slow links](bug-slow-link-discards-replies.md) took those authorities for proof that the mirror's own link was full.
It then requested nothing more, so nothing could correct that.

**Fix.** While a full link has more than 8 s of requests, one further request at a time goes to an idle source that has not been slow in the last
minute, and a second to a source that becomes available meanwhile. A fast reply raises the known capacity, which ends the limit. If every chunk is requested, the probe duplicates one.

**What failed.** At first the probe yielded to the feed like any download. A slow authority was the feed parent too, so none was sent.
And a single probe was spent on a slow authority that had not been asked for a chunk yet.

**Tests.** `slow_authorities_do_not_keep_a_mirror_from_a_fast_source`, `slow_authorities_that_were_not_asked_yet_do_not_delay_the_use_of_a_fast_source`
and `fast_source_takes_over_the_last_chunks_from_slow_authorities`.

**Cost.** Up to two more chunks in flight on a link that is really slow, and at the end of a catch-up some duplicates. If both probes meet
slow sources, the next waits until one of those replies ends.
