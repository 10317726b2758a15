"""Credits each deposit to an account exactly once, without trusting the mirror.

Each round gets a proven balance, replays the account's proven transfers up to that checkpoint, and
commits only if they add up to that balance. The package also proves that no transfer is omitted.
The deposits and the cursor commit in one SQLite transaction, so a round that fails for any reason
can be repeated, with any mirror.
"""

import argparse
import logging
import sqlite3
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from quorumsync import (
    Ledger,
    MirrorClient,
    QuorumsyncError,
    Subscription,
    UnavailableError,
    Update,
    VerificationError,
)

POLL_INTERVAL_S = 0.5
PROGRESS_INTERVAL_S = 10
MAX_LOCK_TIMEOUT_S = 60

# Amounts are text, because a u64 can exceed SQLite's integers.
SCHEMA = """
CREATE TABLE IF NOT EXISTS cursor (
    id INTEGER PRIMARY KEY CHECK (id = 0),
    ledger_id BLOB, account INTEGER, checkpoint INTEGER, balance TEXT
);
CREATE TABLE IF NOT EXISTS deposits (
    update_id TEXT PRIMARY KEY, checkpoint INTEGER, payer INTEGER, amount TEXT, memo BLOB
);
CREATE TEMPORARY TABLE IF NOT EXISTS pending AS SELECT * FROM deposits LIMIT 0;
"""

logger = logging.getLogger("deposits")


class Cursor(NamedTuple):
    """An account's balance at the last credited checkpoint."""

    ledger_id: bytes
    account: int
    checkpoint: int
    balance: int


class Replay:
    """Collects deposits in the table `pending`, which takes no lock and outlives a round."""

    def __init__(self, database: sqlite3.Connection, opening: Cursor) -> None:
        self._database = database
        self._opening = opening
        self._start = self._position = read_cursor(database, opening)

    def credit_deposits(self, mirrors: MirrorClient, proves_completeness: bool) -> None:
        """Credit all deposits from the cursor through the latest checkpoint, or none."""
        account = self._opening.account
        proven = mirrors.get_balance(account)
        last = proven.checkpoint.number
        cursor = read_cursor(self._database, self._opening)
        if cursor != self._start:
            self._database.execute("DELETE FROM pending")
            self._start = self._position = cursor
        if cursor == self._opening and last < cursor.checkpoint:
            raise UnavailableError(
                f"the latest checkpoint {last} is before --opening-checkpoint {cursor.checkpoint}"
            )
        if last <= cursor.checkpoint:
            return

        first = self._position.checkpoint + 1
        stream = mirrors.stream_checkpoints(first, accounts=[account], complete=proves_completeness)
        self._replay_stream(stream, last)
        if self._position.balance != proven.balance:
            raise VerificationError(
                f"the transfers through checkpoint {last} give balance {self._position.balance}, "
                f"but {proven.balance} is proven: the mirror omitted one, or --opening-balance is "
                "wrong"
            )
        if deposit_count := self._commit_deposits():
            logger.info("credited %d deposit(s) through checkpoint %d", deposit_count, last)

    def _replay_stream(self, stream: Subscription, last: int) -> None:
        """A mirror that pads its lines is slow without an error, so this logs the progress."""
        started_at, log_after_s = time.monotonic(), PROGRESS_INTERVAL_S
        while self._position.checkpoint < last:
            with suppress(TimeoutError):
                self._apply_checkpoint(stream.receive_checkpoint(timeout_s=1).updates)
            if time.monotonic() - started_at >= log_after_s:
                logger.warning(
                    "the round has reached checkpoint %d after %d s, and ends at %d",
                    self._position.checkpoint,
                    log_after_s,
                    last,
                )
                log_after_s += PROGRESS_INTERVAL_S

    def _apply_checkpoint(self, updates: list[Update]) -> None:
        ledger_id, account, previous, balance = self._position
        for item in updates:
            if item.outcome != "applied" or item.amount is None:
                continue
            if item.payer == account != item.payee:
                balance -= item.amount
            elif item.payee == account != item.payer:
                balance += item.amount
                self._database.execute(
                    "INSERT INTO pending VALUES (?, ?, ?, ?, ?)",
                    (item.id, item.checkpoint, item.payer, str(item.amount), item.memo),
                )
        self._position = Cursor(ledger_id, account, previous + 1, balance)

    def _commit_deposits(self) -> int:
        """Return the number of deposits that no other process has credited meanwhile."""
        with self._database as database:
            # The write lock precedes the read, so that a second process cannot use the same cursor.
            database.execute("BEGIN IMMEDIATE")
            credited_through = read_cursor(database, self._opening).checkpoint
            if credited_through < self._start.checkpoint:
                raise ValueError(
                    "another process uses --database with an earlier --opening-checkpoint"
                )
            if credited_through >= self._position.checkpoint:
                return 0
            database.execute(
                "REPLACE INTO cursor VALUES (0, ?, ?, ?, ?)",
                (*self._position[:3], str(self._position.balance)),
            )
            return database.execute(
                "INSERT INTO deposits SELECT * FROM pending WHERE checkpoint > ? ORDER BY rowid",
                (credited_through,),
            ).rowcount


def read_cursor(database: sqlite3.Connection, opening: Cursor) -> Cursor:
    """Return `opening` until a round has succeeded, so that a wrong one is never stored."""
    row = database.execute("SELECT ledger_id, account, checkpoint, balance FROM cursor").fetchone()
    ledger_id, account, checkpoint, balance = row or opening
    if (ledger_id, account) != (opening.ledger_id, opening.account):
        raise ValueError(f"--database belongs to account {account} of ledger {ledger_id.hex()}")
    return Cursor(ledger_id, account, checkpoint, int(balance))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--genesis", type=Path, required=True, help="a trusted genesis.json")
    parser.add_argument("--mirror", required=True, help="https://[TOKEN@]HOST:PORT[,URL...]")
    parser.add_argument("--account", type=int, required=True, help="the deposit account")
    parser.add_argument("--database", default="deposits.db", help="default: %(default)s")
    parser.add_argument("--once", action="store_true", help="exit after one successful round")
    parser.add_argument(
        "--trust-withdrawals",
        action="store_true",
        help="trust the mirror to list every withdrawal, instead of downloading all updates",
    )
    opening = parser.add_argument_group("where to start; ignored once a round has succeeded")
    opening.add_argument("--opening-checkpoint", type=int, default=0, help="default: 0, genesis")
    opening.add_argument("--opening-balance", type=int, default=0, help="the balance at that point")
    return parser.parse_args()


def follow_account(arguments: argparse.Namespace) -> None:
    ledger = Ledger(arguments.genesis)
    mirrors = MirrorClient(ledger, arguments.mirror)
    opening = Cursor(
        bytes.fromhex(ledger.id),
        arguments.account,
        arguments.opening_checkpoint,
        arguments.opening_balance,
    )
    database = sqlite3.connect(arguments.database, isolation_level=None)
    replay: Replay | None = None
    # A commit blocks new readers while it waits, and must outlast those that have begun.
    lock_timeout_s = 1
    while True:
        database.execute(f"PRAGMA busy_timeout = {1000 * lock_timeout_s}")
        try:
            if replay is None:
                database.executescript(SCHEMA)
                replay = Replay(database, opening)
            replay.credit_deposits(mirrors, not arguments.trust_withdrawals)
            if arguments.once:
                return
        except UnavailableError as error:
            logger.warning("retrying: %s", error)
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_BUSY:
                raise
            logger.warning("retrying: --database was locked for %d s", lock_timeout_s)
            lock_timeout_s = min(2 * lock_timeout_s, MAX_LOCK_TIMEOUT_S)
        time.sleep(POLL_INTERVAL_S)


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s")
    logger.setLevel(logging.INFO)
    arguments = parse_arguments()
    try:
        follow_account(arguments)
    except KeyboardInterrupt:
        sys.exit(130 if arguments.once else 0)
    except (QuorumsyncError, ValueError, OSError, sqlite3.Error) as error:
        sys.exit(f"error: {error}")
