# Mirrors that served a herd made their neighbors' reads fail

**Found by** the test `flood_of_thin_zone_links_leaves_survivors_current`: survivors answered 99.0% of reads, and all at `c4975ef`.

**No change had caused it.** Of seeds 1 to 8, two fail at `c4975ef` (down to 97.2%) and four at `8266a7d` (down to 97.8%). The later
timing only moved the test's seed into an older fault.

**Cause.** A survivor below a flooding relay loses its feed, and asks its neighbors for the newest manifest and chunk. Their upload
windows are full of replies that wait at the congested link between zones. Weights only order the queue, so the request waited for the
minimum rate: 800 ms for each chunk before it, at one neighbor after another.

**Fix.** While its window is closed, a mirror still serves manifests and chunks of recent checkpoints, up to the ledger's rate for all peers together. Flooders
are excluded, and so is a relay with a narrow uplink. Earlier attempts had changed whom the requester asks; see
[bug-uploads-starve-feed.md](bug-uploads-starve-feed.md).

**Test.** The same, with its seed and limits. Seeds 2 to 8 answer every read too. A first version also exempted requests at an open
window, and seed 7 answered 99.93%. With that version `burst_after_a_stall_adds_no_downloads_on_mirrors_short_of_cpu`
failed by chance. All mirrors had recovered after 2 s, but one received no read for 4.5 s, and a mirror counts as current only at its next read.

**Cost.** A mirror may upload one ledger rate more than its window allows. Peers that use that up leave the others with the old behavior.
