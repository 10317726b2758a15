# Two failures raised their alerts late or never

**Found by** a code review (by a model). A crash loop never raised `NodeDown`, and with 3 of 4 authorities paused no
critical alert fired for 40 s.

**Cause.** Each successful scrape restarted the alert's minute. `LedgerStalled` needed more than f reports, and
`LedgerHalted` counted the last minute's progress of nodes that were down.

**Fix.** `NodeDown` also counts outages. One report of a stall suffices if more than f authorities are down, and their
earlier progress does not count.

**Test.** `test_node_in_a_crash_loop_is_down` and `test_stall_is_critical_if_too_few_authorities_remain_to_report_it`,
which failed before.

**Cost.** Frequent scrape timeouts raise `NodeDown` too.
