# Mirrors among withholding peers relapse after their catch-up

**Found by** a review (by a model) of the `unaided_herd_*` tests, which required only that each mirror was near the head once. They now also require a lag of at most 2 s at the end.

**How it shows.** 16 mirrors catch up within 43 s, while every mirror peer withholds what it advertises and other mirrors hold the authorities' feed slots. In the remaining 73 s,
15 of them lag by 2.6 to 4.2 s at some time, and about one `current` read in ten is answered `behind`. None falls further behind, and no answer is wrong.

**Not traced.** By reading, there are two candidates. Once its deficit is gone a mirror prefers mirrors again, and asks authorities first only at the deficit's cap of 4 s.
And an authority whose children report delay serves only what its last burst has measured.

**Not fixed**, and no fix was tried.

**Test.** The expected failure `unaided_herd_stays_current_after_its_catch_up`.

**With 300 mirrors.** The ignored test `unaided_herd_of_300_mirrors_catches_up` ran once at fef7fb80, in 38 minutes on a busy machine. All 300 caught up within 34.6 s, against a bound of 116 s.
It failed all the same: two had relapsed at the end, by 2.25 and 3.5 s, and one of them had lagged by 5.0 s.
