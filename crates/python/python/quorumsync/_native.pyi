from collections.abc import Sequence
from datetime import datetime
from os import PathLike
from typing import Literal, Self, TypedDict, Unpack, final, type_check_only

from .errors import SubmitError
from .records import (
    AllBalances,
    Balance,
    Balances,
    CheckpointUpdates,
    HistoryPage,
    Receipt,
    Statement,
    UpdateStatus,
)

__all__ = ["Client", "Key", "Ledger", "MirrorClient", "SignedUpdate", "Signer", "Subscription"]

@type_check_only
class _Consistency(TypedDict, total=False):
    """At most one may be given. Without any, a read is `current`."""

    max_staleness_ms: int
    at_least: int
    as_of: int
    at: datetime | int
    nonce: bytes

@final
class Ledger:
    def __new__(
        cls, genesis_path: str | PathLike[str], *, trust_closed_eras: bool = False
    ) -> Self: ...
    @property
    def id(self) -> str: ...
    def verify_file(self, path: str | PathLike[str]) -> str: ...

@final
class Key:
    def __new__(cls, seed: bytes) -> Self: ...
    @staticmethod
    def read_file(path: str | PathLike[str]) -> Key: ...
    @property
    def public_key(self) -> str: ...

@final
class SignedUpdate:
    def __new__(cls, data: bytes) -> Self: ...
    def __bytes__(self) -> bytes: ...
    @property
    def id(self) -> str: ...

@final
class Signer:
    def __new__(cls, ledger: Ledger, payer: int, key: Key) -> Self: ...
    def sign_transfer(
        self,
        payee: int,
        amount: int,
        *,
        memo: bytes | str | None = None,
        ttl_s: float | None = None,
        expires_at: datetime | int | None = None,
    ) -> SignedUpdate: ...
    def sign_key_rotation(
        self,
        public_key: str,
        *,
        memo: bytes | str | None = None,
        ttl_s: float | None = None,
        expires_at: datetime | int | None = None,
    ) -> SignedUpdate: ...
    def sign_opening(
        self,
        public_key: str,
        *,
        memo: bytes | str | None = None,
        ttl_s: float | None = None,
        expires_at: datetime | int | None = None,
    ) -> SignedUpdate: ...

@final
class Client:
    def __new__(
        cls, ledger: Ledger, authorities: str | Sequence[str], *, timeout_s: float = 120.0
    ) -> Self: ...
    def submit_update(self, update: SignedUpdate) -> Receipt: ...
    def submit_updates(self, updates: Sequence[SignedUpdate]) -> list[Receipt | SubmitError]: ...

@final
class MirrorClient:
    def __new__(cls, ledger: Ledger, mirrors: str | Sequence[str]) -> Self: ...
    def get_balance(self, account: int, **consistency: Unpack[_Consistency]) -> Balance: ...
    def get_balances(
        self, accounts: Sequence[int], **consistency: Unpack[_Consistency]
    ) -> Balances: ...
    def get_all_balances(self, **consistency: Unpack[_Consistency]) -> AllBalances: ...
    def get_update(self, update_id: str, **consistency: Unpack[_Consistency]) -> UpdateStatus: ...
    def get_history(
        self,
        account: int,
        *,
        cursor: str | None = None,
        limit: int | None = None,
        order: Literal["asc", "desc"] = "asc",
        at_least: int | None = None,
    ) -> HistoryPage: ...
    def get_statement(
        self,
        account: int,
        *,
        first: int | datetime | None = None,
        last: int | datetime | None = None,
    ) -> Statement: ...
    def verify_file(self, path: str | PathLike[str]) -> str: ...
    def stream_checkpoints(
        self, first: int, *, accounts: Sequence[int] | None = None, complete: bool = True
    ) -> Subscription: ...

@final
class Subscription:
    def __iter__(self) -> Self: ...
    def __next__(self) -> CheckpointUpdates: ...
    def receive_checkpoint(self, timeout_s: float | None = None) -> CheckpointUpdates: ...
