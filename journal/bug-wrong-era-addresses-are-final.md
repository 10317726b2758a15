# Wrong addresses in an era could end the ledger

**Found by** its author, as an untested step, and by an independent review (a model).

**Cause.** The first change lists every authority's address, and the era then replaced the settings. Open connections survive a handover, so a list
in the wrong order went unnoticed. After a restart of all nodes, no quorum could connect to approve a correction, and no setting helped.

| Option | Verdict |
|---|---|
| Readiness tests the new addresses | A moving authority is not at its new address yet |
| `era submit` dials them | The operator's machine need not reach the peer network |
| A failed dial is repeated at the configured address | Chosen. The handshake authenticates either. While a moved authority is down, each attempt can take one more timeout |

**Test.** `configured_address_is_dialed_if_the_era_has_a_wrong_one`.

**Remaining.** The settings have addresses only for the authorities of genesis. A joiner's address is used before its promotion, but a later `--move` of it is not.
