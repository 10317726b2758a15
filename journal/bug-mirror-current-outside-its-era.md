# A mirror could be current without the start of its newest era

**Found by** an independent review (a model). Probe replies hold only a height, so two stores satisfied them wrongly.

| Store | Why the replies passed | Fix | Test |
|---|---|---|---|
| On a false branch of a closed era, at or beyond its closing number | The branch was as high as the new era. Only the later halt for the fork ended the reads | No reads while the table contradicts the stored header | `mirror_whose_store_continues_a_closed_era_is_not_current` |
| Below the closing checkpoint, with the era from a peer | The quorum of a much smaller committee can consist of members that have not seen the closing certificate | That certificate counts as known to each probe | `members_that_have_not_entered_the_era_satisfy_no_probe_below_its_start` |
