# A late feed paused the downloads that reads waited for

**Found by** a developer (a model), once the simulator [counted all bytes](bug-simulator-undercounted-bytes.md). At 60,000 updates/s, a mirror lagged by 1.5 s after
the authorities of its zone had lost power.

**Cause.** It lacked 12 chunks of one checkpoint, and requested none for a second. Its parent was serving other mirrors, so the markers were late, and
downloads yielded to them completely. The mirror's own link was three quarters idle.

**Fix.** A live mirror that has measured 2.2 times the ledger's rate keeps one request open. Its feed then still gets half of the link. The longest lag fell to 0.8 s.

**Test.** `no_read_times_out_after_feed_parents_lose_power`.

**Cost.** None was measured. Thinner links still pause.
