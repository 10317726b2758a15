# A key of small order hid damage from a history page

**Found by** a code review (by a model).

**Symptom.** A page without proofs checks a scattered update by its signature alone. Under ZIP 215 a zero signature is valid for any message and
any key of small order, and only the all-zero key was excluded. Zeros that began one byte into a key starting with 1 formed the identity, and the page
listed a transfer of 0 to account 0. An account with such a key had no protection at all.

**Fix.** Any key of small order makes the page read and hash the whole chunk. That costs one point decompression for each scattered update.

**Test.** The case "the identity as key, then zeros" of `damage_fails_a_page_only_if_it_alters_the_entry`.
