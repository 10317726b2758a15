# Leaders that hold time back were thought to escape the censorship rule

**Found by** a code review (by a model).

**Suspicion.** A leader may use old clock readings, so its cut refills no allowance. A cut may omit a stream that has less than one full commitment
of allowance.

**Result.** Time can stand still only while faulty leaders follow each other, about 0.6 s for each. An honest stream has f + 1 seconds of allowance,
less its largest backlog of 4 s if it has run at its full rate ever since a halt. With 40 authorities that leaves 10 s, of which 13 leaders can use
up 7.8, so none is excused. The expiry rule gives no excuse either, since a quorum acknowledges only expiries that the parent's time allows.

By the same calculation, a committee of under 28 can lose the protection for a stream that is at its limit after a halt. The omission then lasts
for the rest of one run of faulty leaders, and only for that stream.

**Fix.** None. A voter could credit the stream with the time that it has seen pass. That needs a margin of about 1 s and then 1 s of refill, so it
gains nothing up to 13 authorities, and it would let clocks decide refusals.

**Test.** `leaders_that_hold_time_back_gain_no_excuse_for_censorship_in_forty`.

**A larger burst** would close the gap without clocks: 5 s plus 0.6 s for each of f leaders, so 6 s instead of 2 s in a committee of 4. It was rejected by
calculation. The longest excused omission is 2.4 s, with 13 authorities, and it hits a stream that already has 4 s of backlog. In exchange, every faulty
stream of a small committee could order up to three times as much at once, at any time.
