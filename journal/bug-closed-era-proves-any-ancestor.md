# The keys of a closed era could prove any header

**Found by** an independent review (a model), and reproduced against the Rust client.

**Cause.** Only a certificate's own header was compared with the era table. Its ancestors were checked by digest alone. A closed era's
quorum of keys could therefore certify a header of its own era whose parent was invented, with the newest era, any number and any state root.
A mirror could attach honest freshness statements, and a client that knew the later era accepted the balance as `current`.
A window of manifests passed the same way.

**Fix.** An ancestor must have the preceding number and the same era. An era's first checkpoint must follow the closing header in the table.
Refusing every chain that spans eras would be simpler, but a store serves windows that continue past a closing certificate.

**Tests.** `closed_era_cannot_prove_a_current_header_as_the_ancestor_of_its_own`, `ancestor_is_of_the_certifying_era_or_is_the_known_closing_header`
and `window_of_a_closed_era_cannot_hold_a_later_checkpoint`.
