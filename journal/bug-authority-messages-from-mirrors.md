# Mirrors could send authority messages

**Found by** an independent tester (a model), with mock mirrors beside real nodes.

**Symptom.** Each faulty mirror pinned 84 MiB on an authority, and a mirror read such messages at any rate.

**Cause.** The transport decoded every message before anything looked at its sender's role. An empty body has 4 bytes on the
wire and 32 in memory, and budgets count the former. A mirror dropped the messages of the task that it lacks, uncharged.

**Fix.** The transport checks the first byte against both roles, and closes the connection. A mirror passes all that remains,
which is probes, through the sync task's rate limit. Of the lists in peer messages, four expand by a factor above two:
commitment bodies, pulled updates, peer samples and feed paths. Each now has a length limit in its decoder.

**Tests.** `only_two_authorities_exchange_committee_messages`, `message_with_an_overlong_list_does_not_decode` and
`probe_to_a_mirror_reaches_the_rate_limit_of_its_sync_task`.

**Cost.** A message with an overlong list closes its connection and yields no proof, like an overlong frame. No attempt failed.
