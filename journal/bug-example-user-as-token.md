# The example sent the user name as its token

**Found by** an independent tester (a model). A URL of the form `USER:TOKEN@host` worked with the command line, and got
401 in the example.

**Cause and fix.** It read only the user name. It now prefers the password, as the library does.

**Test.** `test_token_goes_only_to_the_mirror` in `tests/test_bounded_http.py`.

**Cost.** None.
