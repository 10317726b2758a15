# `update --verify --json` omitted the opened account

**Found by** a code review (by a model). Only the text output had the number.

**Cause and fix.** The JSON branch returned before the lookup. It now adds `opened_account`, as `submit --json` does.

**Test.** `opened_accounts_are_reported_with_their_numbers`, whose new assertion failed before.

**Cost.** The download of that checkpoint.
