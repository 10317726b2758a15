# Three Python tests seemed to fail from load

**Symptom.** `test_every_series_of_an_honest_node_is_kept` and both schemathesis cases failed once on an overloaded machine, and passed later.

**Cause.** Not the load. The era series were missing from `deploy/prometheus.yml`, and the OpenAPI description of `/v1/eras` was wrong. Another commit
corrected both between the runs. The files and a binary from before it reproduce all three failures; current ones pass at five runnable processes for each core.

**Changed all the same.** Two parts did depend on speed. The first test now waits for a scrape that began after it read `/metrics`, and Hypothesis's
health check `too_slow` is off.
