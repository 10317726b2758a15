"""Credits each deposit to an account exactly once, without trusting the mirror.

Each round gets a proven balance, replays the account's proven transfers up to that checkpoint, and
commits only if they add up to that balance. The deposits and the cursor commit in one SQLite
transaction, so a round that fails for any reason can be repeated, with any mirror.
"""

import argparse
import json
import logging
import sqlite3
import sys
import time
from base64 import b64decode
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import httpx

from encoding import VerificationError, require
from proofs import Header, Transfer, Verifier

POLL_INTERVAL_S = 0.5
REQUEST_TIMEOUT_S = 10
MAX_CHECKPOINT_AGE_S = 60

# Amounts are text, because a u64 can exceed SQLite's integers.
SCHEMA = """
CREATE TABLE IF NOT EXISTS cursor (
    id INTEGER PRIMARY KEY CHECK (id = 0),
    ledger_id BLOB, account INTEGER, checkpoint INTEGER, balance TEXT
);
CREATE TABLE IF NOT EXISTS deposits (
    update_id TEXT PRIMARY KEY, checkpoint INTEGER, payer INTEGER, amount TEXT, memo BLOB
);
"""

logger = logging.getLogger("deposits")


class Cursor(NamedTuple):
    """An account's balance at the last credited checkpoint."""

    ledger_id: bytes
    account: int
    checkpoint: int
    balance: int


class Mirror:
    """Reads from a mirror, and returns only what its proofs show."""

    def __init__(self, url: httpx.URL, verifier: Verifier) -> None:
        self._verifier = verifier
        self._http = httpx.Client(
            base_url=url.copy_with(userinfo=b""),
            headers={"Authorization": f"Bearer {url.username}"} if url.username else {},
            params={"proof": True},
            timeout=REQUEST_TIMEOUT_S,
        )

    def get_balance(self, account: int) -> tuple[Header, int]:
        reply = check_status(self._http.get(f"/v1/accounts/{account}/balance")).json()
        return self._verifier.verify_balance(b64decode(reply["proof"]), account)

    def stream_transfers(self, account: int, checkpoints: range) -> Iterator[tuple[int, Transfer]]:
        """Yield the applied transfers of `account` in `checkpoints`, each with its checkpoint."""
        query = {"from": checkpoints.start, "accounts": account}
        with self._http.stream("GET", "/v1/checkpoints/stream", params=query) as response:
            events = map(json.loads, check_status(response).iter_lines())
            for checkpoint in checkpoints:
                event = next(events, None)
                if event is None or event["type"] == "error":
                    raise ConnectionError(f"the stream ended at checkpoint {checkpoint}: {event}")
                if event["updates"]:
                    header, transfers = self._verifier.verify_transfers(b64decode(event["proof"]))
                    require(
                        header.number == checkpoint,
                        f"expected a proof of checkpoint {checkpoint}, found {header.number}",
                    )
                    yield from ((checkpoint, item) for item in transfers if item.is_applied)


def check_status(response: httpx.Response) -> httpx.Response:
    """Raise ConnectionError for a failure that is worth a retry, and ValueError for any other."""
    if response.is_success:
        return response
    response.read()
    message = f"the mirror answered {response.status_code}: {response.text!r}"
    is_transient = response.is_server_error or response.status_code == 429
    raise ConnectionError(message) if is_transient else ValueError(message)


def credit_deposits(database: sqlite3.Connection, mirror: Mirror, opening: Cursor) -> None:
    """Credit all deposits from the cursor through the mirror's latest checkpoint, or none."""
    account = opening.account
    header, proven_balance = mirror.get_balance(account)
    age_s = time.time() - header.timestamp_ms / 1000
    if age_s > MAX_CHECKPOINT_AGE_S:
        raise ConnectionError(f"the mirror's checkpoint {header.number} is {age_s:.0f} s old")

    with database:
        # The write lock precedes the read, so that a second process cannot use the same cursor.
        database.execute("BEGIN IMMEDIATE")
        cursor = read_cursor(database, opening)
        checkpoints, balance = range(cursor.checkpoint + 1, header.number + 1), cursor.balance
        if not checkpoints:
            return
        deposit_count = 0
        for checkpoint, item in mirror.stream_transfers(account, checkpoints):
            if item.payer == account != item.payee:
                balance -= item.amount
            elif item.payee == account != item.payer:
                balance += item.amount
                deposit_count += 1
                database.execute(
                    "INSERT INTO deposits VALUES (?, ?, ?, ?, ?)",
                    (item.update_id, checkpoint, item.payer, str(item.amount), item.memo),
                )
        require(
            balance == proven_balance,
            f"the transfers through checkpoint {header.number} give balance {balance}, but "
            f"{proven_balance} is proven: the mirror omitted one, or --opening-balance is wrong",
        )
        database.execute(
            "REPLACE INTO cursor VALUES (0, ?, ?, ?, ?)",
            (opening.ledger_id, account, header.number, str(balance)),
        )
    if deposit_count:
        logger.info("credited %d deposit(s) through checkpoint %d", deposit_count, header.number)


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
    parser.add_argument("--mirror", type=httpx.URL, required=True, help="https://[TOKEN@]HOST:PORT")
    parser.add_argument("--account", type=int, required=True, help="the deposit account")
    parser.add_argument("--database", default="deposits.db", help="default: %(default)s")
    parser.add_argument("--once", action="store_true", help="exit after one successful round")
    opening = parser.add_argument_group("where to start; ignored once a round has succeeded")
    opening.add_argument("--opening-checkpoint", type=int, default=0, help="default: 0, genesis")
    opening.add_argument("--opening-balance", type=int, default=0, help="the balance at that point")
    return parser.parse_args()


def follow_account(arguments: argparse.Namespace) -> None:
    verifier = Verifier(json.loads(arguments.genesis.read_bytes()))
    mirror = Mirror(arguments.mirror, verifier)
    opening = Cursor(
        verifier.ledger_id,
        arguments.account,
        arguments.opening_checkpoint,
        arguments.opening_balance,
    )
    database = sqlite3.connect(arguments.database, timeout=60, isolation_level=None)
    database.executescript(SCHEMA)
    while True:
        try:
            credit_deposits(database, mirror, opening)
            if arguments.once:
                return
        except (httpx.TransportError, ConnectionError) as error:
            logger.warning("retrying: %s", error)
        time.sleep(POLL_INTERVAL_S)


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s")
    logger.setLevel(logging.INFO)
    try:
        with suppress(KeyboardInterrupt):
            follow_account(parse_arguments())
    except (VerificationError, ValueError, OSError, sqlite3.Error) as error:
        sys.exit(f"error: {error}")
