"""A client of a Quorumsync ledger that trusts only its genesis file.

`Signer` signs updates, `Client` submits them, and `MirrorClient` reads and streams with proofs and
failover. Calls block without holding the GIL, and threads may share every object.
"""

from ._native import Client, Key, Ledger, MirrorClient, SignedUpdate, Signer, Subscription
from .errors import (
    ConflictError,
    QuorumsyncError,
    RejectedError,
    RequestError,
    SubmitError,
    SubmitTimeoutError,
    UnavailableError,
    VerificationError,
)
from .records import (
    AllBalances,
    Balance,
    Balances,
    Checkpoint,
    CheckpointUpdates,
    HistoryEntry,
    HistoryPage,
    Outcome,
    Receipt,
    Statement,
    Update,
    UpdateStatus,
)

__all__ = [
    "AllBalances",
    "Balance",
    "Balances",
    "Checkpoint",
    "CheckpointUpdates",
    "Client",
    "ConflictError",
    "HistoryEntry",
    "HistoryPage",
    "Key",
    "Ledger",
    "MirrorClient",
    "Outcome",
    "QuorumsyncError",
    "Receipt",
    "RejectedError",
    "RequestError",
    "SignedUpdate",
    "Signer",
    "Statement",
    "SubmitError",
    "SubmitTimeoutError",
    "Subscription",
    "UnavailableError",
    "Update",
    "UpdateStatus",
    "VerificationError",
]
