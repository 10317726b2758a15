# Rotating an account's key

**Problem.** An account's key was fixed for ever. After a leak its owner needed the registrar, a new account number, and every payer to learn that number.

## State

| Option | Verdict |
|---|---|
| Overwrite the key in a column of all keys | Mirrors would hold 32 bytes for every account, and past states and snapshots, which are built by reverting balances, would have to revert keys too |
| Further links in the chain of opened keys | An `OpenAccount` can hold any 32 bytes, so no marker is unambiguous in an existing ledger |
| The rotations after all opened keys, in one chain | Each opening would hash all rotations again |
| A second append-only column with its own chain | Chosen. An earlier state is a prefix. The header counts the rotations, and without any the state root is unchanged |

An append-only column would let one account add 40 bytes per update to every node's memory. Hence the limit of 100 rotations and one more per day.

## Rules

Every rule is one of admission, and execution only appends. Mirrors therefore need no current keys, no outcome is new, and a saved rotation is always applied.

| Case | Decision | Otherwise |
|---|---|---|
| Later updates of the payer in the rotation's checkpoint | Left out | A thief's and the owner's rotation would both get an `applied` receipt |
| A rotation back to an earlier key | Refused | Its refused, unexpired updates would become valid again |
| A resend of an update that was saved before the rotation | Answered from the store, also after its expiry | `wrong_key` would make its client pay twice |
| An update of the new key at a lagging authority | The client needs `wrong_key` from a quorum, not from f + 1 | One lagging authority and f liars would end the attempts for an update that others save |
| Proof of possession of the new key | Not required | The new key may be offline. Weak keys are refused. [Clients check more](bug-mistyped-key-locks-account.md) |

The builder takes the rules version as an argument. Tracking it from closing cuts would have needed a second source after each restart, and a default would fork silently.

The runbook's recipe for a new ledger derived the keys with `awk` and a fixed offset into a snapshot. It would have revived retired keys, and was already wrong for a
header of version 2. `export accounts` replaces it.
