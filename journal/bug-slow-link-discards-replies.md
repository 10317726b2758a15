# A mirror on a slow link never caught up

**Found by** two independent testers (models), with real processes behind a proxy of 0.5 and 1 Mbit/s.

**Symptom.** The mirror downloaded 98 MB for a backlog of 3.6 MB, and discarded it.

**Cause.** An overdue request left the pipeline, and a deficit asked every authority. The replies shared the link, so each took
longer than the expiry of its request, and a reply without a request was dropped. Nothing was ever measured, so no timeout grew.

**Fix.** A late window, chunk or snapshot part is kept. The transport reports the bytes of incomplete messages, counted below TLS.
A request whose bytes arrive does not expire. If the link is full it is not hedged either, and no more is requested than the link
carries in 8 s. One slow source proves nothing, so the link's capacity is learned only when f + 1 authorities are slow at once.

**Tests.** `slow_links.rs` in the simulator, `valid_replies_are_kept_however_late_they_arrive`, and
`incomplete_record_is_reported_by_one_event_at_a_time`.

**What failed.** With only that, a mirror at 16 kB/s stopped seven checkpoints from the head. There it began to audit, which
took four times its link. Audits now get a tenth of a slow link.

**Cost.** About 1 MB of duplicates until the capacity is known. On a link that has proved slow, a faulty source can hold a
request for up to 120 s, by sending at a quarter of an equal share.

`bench catch-up --updates 3000000 --accounts 1000000`, with one core per mirror on a 32-core AMD EPYC machine, fell from 1.13 million
updates/s (1.12 to 1.28) at c4975ef to 1.01 (0.96 to 1.04) at 0e6cead, in three alternating runs each. That covers all fixes between
those commits; the share of this one is not known.

**Later.** This fix caused [one regression](bug-slow-authorities-hide-fast-sources.md) in catch-up and
[one](bug-trickling-peer-suspends-audits.md) in audits, and left a [relapse](bug-overlapping-window-requests.md).
