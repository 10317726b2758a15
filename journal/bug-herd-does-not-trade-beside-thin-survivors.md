# A herd did not trade chunks beside survivors on thin links

**Found by** the overload sweep, in seed 1080: 12 of 24 mirrors return on links of twice the ledger's rate. Eight were still behind after 75 s, for a floor of 18 s.

**Cause.** Current mirrors counted as plentiful if there was one for every two returning mirrors, so each of those fetched every chunk from them and had nothing to offer
its peers. But these survivors spent most of their uplinks on their feeds. The authorities made up exactly the required pace, while the herd's own uplinks were idle.

**Fix.** From its first deficit until the end of the catch-up, a mirror shards its imports from the survivors, as a larger herd does. All are current after 58 s.

**What failed.** Sharding only during a deficit took 74 s: trading removed the deficit, and then stopped.

**Test.** `herd_trades_chunks_when_the_survivors_have_little_uplink_to_spare`.

**Cost.** Such a mirror may wait for other importers of a survivor's chunks. Simulated herds in the tests changed by at most 0.5 s.
The documented counts of 400 sweep seeds precede this fix. Of 281 that ran again, 87 instead of 86 missed a target, and none left a mirror behind.
