# A verified history page could repeat a deposit

**Found by** a code review (by a model).

**Symptom.** `get_verified_history`, and Python's `get_history`, accepted any true entries for any cursor. A mirror could send
one deposit on every page, and a program that credits each entry of successive pages would credit it each time.

**Cause.** The check covered the order within a page, but neither the request's `cursor` nor the reply's `next`.

**Fix.** An inclusion proof already fixes each update's index. Every entry must now lie between `cursor` and `next`, in both orders.

**Tests.** `page_lies_between_its_cursor_and_next` and `verified_history_refuses_a_page_that_repeats_a_deposit`.
