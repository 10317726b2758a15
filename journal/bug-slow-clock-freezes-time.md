# One slow clock beside a stopped authority stopped all payments

**Found by.** An independent tester (a model).

**Symptom.** With three of four authorities running and one clock 10 minutes slow, certified time froze. All were ready, and sometimes none warned.

**Cause.** A cut takes the lowest reading of a majority, here all three. The stopped authority's last offset stayed in the median and hid the skew.

**Fix.** A slow authority signs certified time plus its own elapsed time, as far as f + 1 peers' wall clocks confirm it. Offsets expire after 2 s.

Rejected by argument: cuts with f + 1 readings, with which f liars and one fast clock could move time ahead for good; and confirmation by peers' *readings*,
because substituted readings would then sustain each other. Hence the message `WallClock`.

An authority that starts with a slow clock after a halt still holds time back by the length of that halt, if its reading is needed. It has the same
inputs as one with a correct clock that hears only a liar and a fast clock. Beyond 30 s of lag, the authorities report it and are not ready.

**Tests.** `authority/tests/authority/clocks.rs`.

**Cost.** One more message in the peer protocol, sent only while a reading differs from the wall clock.
