# One faulty leader halted the ledger through another authority's pulls

**Found by.** An independent tester (a model), with a mock leader among four real processes.

**Symptom.** The leader proposed to one authority cuts of 1,024 commitments that did not exist. The ledger halted for 11 to 32 s at a time.

**Cause.** The window of pulls counted bytes, which the leader set to zero. The victim sent thousands of requests per view, and its peers
charged them to the budget that also admits its votes.

**Fix.** A token bucket per recipient admits 125 pulls a second, an eighth of that budget. Cuts go first, then the commitments that builds
lack. A request without budget keeps its attempt number.

A code review (by a model) suspected two more of this kind, and tests confirmed both:

- The consensus library requests all missed certificates at once: 605 within 100 ms after 600 skipped views. Requests beyond a quarter
  of the budget are now dropped, and the library repeats them. Its own rate-limit hook was rejected on reading: it also drops replies, so two
  authorities that both catch up could starve each other.
- A valid cut could hold 1,024 commitments of one update each, while in a committee of four a peer serves about 200 at once and 50 a second. A cut now
  holds at most that burst. With 40 authorities the limit is still 1,024.

Dropping had a fault of its own. After many failed views the engine's timeouts are 32 times as long, so one burst of requests left every 19 s. An authority that had missed
3,000 skipped views needed 381 s of virtual time. Requests now wait for as long as that timeout, and it needs 112 s, including the stretched views that follow
(`authority_recovers_from_thousands_of_skipped_views`).

**Tests.** `authority/tests/authority/pulls.rs`, and `certificates_of_many_skipped_views_are_requested_at_a_bounded_rate` in `ordering`.

**Cost.** Small committees have a stricter validity rule. With 40 authorities, one fetches at most six missed certificates a second from each peer.
