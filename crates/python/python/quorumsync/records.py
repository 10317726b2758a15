"""What the clients return. Unless a field says otherwise, it is verified against genesis."""

from dataclasses import dataclass
from typing import Literal

Outcome = Literal["applied", "insufficient_funds", "unknown_payee", "not_registrar"]


@dataclass(frozen=True, slots=True)
class Checkpoint:
    number: int
    digest: str
    timestamp_ms: int


@dataclass(frozen=True, slots=True)
class Receipt:
    """Shows that an update is saved. Only the outcome "applied" changed balances."""

    id: str
    digest: str
    checkpoint: int
    outcome: Outcome


@dataclass(frozen=True, slots=True)
class Update:
    """A saved update. A transfer has `payee` and `amount`, and the other operations have `key`."""

    id: str
    digest: str
    checkpoint: int
    outcome: Outcome
    payer: int
    operation: Literal["transfer", "open_account", "rotate_key"]
    payee: int | None
    amount: int | None
    key: str | None
    memo: bytes


@dataclass(frozen=True, slots=True)
class Balance:
    checkpoint: Checkpoint
    balance: int


@dataclass(frozen=True, slots=True)
class Balances:
    """`balances` is in the order of the request, with None for an account that does not exist."""

    checkpoint: Checkpoint
    balances: list[int | None]


@dataclass(frozen=True, slots=True)
class AllBalances:
    """`balances` is indexed by account."""

    checkpoint: Checkpoint
    balances: list[int]


@dataclass(frozen=True, slots=True)
class UpdateStatus:
    """Only "expired" makes it safe to sign a payment again. "saved" comes with `update`."""

    checkpoint: Checkpoint
    status: Literal["saved", "not_found", "expired"]
    update: Update | None
    opened_account: int | None


@dataclass(frozen=True, slots=True)
class HistoryEntry:
    """No proof covers `balance_after`."""

    update: Update
    timestamp_ms: int
    balance_after: int


@dataclass(frozen=True, slots=True)
class HistoryPage:
    """Pass `next` as `cursor` while `has_more` is set. No proof shows that no entry is missing."""

    entries: list[HistoryEntry]
    has_more: bool
    next: str


@dataclass(frozen=True, slots=True)
class Statement:
    """The entries explain the difference, but no proof excludes others whose amounts cancel."""

    account: int
    opening: Balance
    entries: list[HistoryEntry]
    closing: Balance
    proof_file: bytes


@dataclass(frozen=True, slots=True)
class CheckpointUpdates:
    checkpoint: Checkpoint
    updates: list[Update]
