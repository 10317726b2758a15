# The Python package

## Problem

The deposit example had its own HTTP client and verifier, 650 lines beside the Rust ones. It had no failover, no freshness proof and no eras, and each
new format had to be written twice.

## Options

| Option | Why not |
|---|---|
| Extend the pure-Python client | The logic would exist twice, and Python hashes a proof's tree far too slowly for a busy account. |
| Run the command line from Python | A process and a handshake for each read, and no watermark between reads. |
| Native coroutines | A second event loop to bridge. `asyncio.to_thread` works, since calls release the GIL. |
| **Blocking pyo3 classes that return frozen dataclasses** | Chosen, and the only one built. |

Records and exceptions are Python source, so mypy reads their real definitions and they pickle. Only the seven native classes have a stub, which `stubtest`
compares with the built module. No read is unverified, so there is no flag to forget.

A blocked call attaches to the interpreter every 100 ms to run signal handlers. A forked child has none of its parent's runtime threads, so an inherited client
would hang. It raises instead, and a new client gets a new runtime.

The example used to count its withdrawals in the chunks, and relied on the balance for deposits. The Rust client now checks every update of the chunks, with
the checkpoint's outcomes for a transfer that may have failed. An omission so fails the line that has it, and the stream moves to the next mirror.

The pure-Python verifier stays in tests/verifier, because it shows that docs/formats.md suffices to write one.

## Measurement

A 32-core machine at a load average of 70 to 130, one run.

| Call | Time |
|---|---|
| `sign_transfer` | 13 us |
| `get_balance`, back to back: `at_least`; `current`, which waits for a paced probe | 0.75 ms; 27 ms |
| A verified history page of 1,000 entries | 7 ms |
| An unfiltered stream | 51,000 updates/s |
| A statement of 100,166 entries | 3.7 s |
| `submit_updates` of 100,000 updates to a committee of one | 3.6 and 3.3 s |
| `get_all_balances` of 10,000 and of 10 million accounts | 5 ms; 1.4 s |
| `pip install` from an empty target directory | 2 minutes, with 8.5 of CPU time; CI runs it beside its other builds |

## What remains

`verify_file` cannot be interrupted. The package returns no proof of a single read, so a supplied nonce cannot be shown to a third party; HTTP and `--json` have those.
