# A faulty node could exhaust the memory of Prometheus

**Found by** an independent tester (a model). New `kind` values at each scrape added 7 to 9 MiB a second, and delayed
alerts.

**Cause.** The sample configuration limited the series of one scrape, but not their total.

**Fix.** It keeps only listed names, labels and kinds. A pattern with a wildcard would leave the same attack.

**Test.** `test_faulty_node_cannot_invent_series` and `test_every_series_of_an_honest_node_is_kept`.

**Cost.** Each new metric must be added to that list.
