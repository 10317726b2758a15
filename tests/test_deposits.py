"""The example credits each deposit once, whatever its mirror does."""

import signal
import sqlite3
import subprocess
import sys
import threading
import time
from base64 import b64decode, b64encode
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pytest

from support import (
    MIRROR,
    REPOSITORY,
    TIMEOUT_S,
    Cluster,
    Events,
    run_command,
    start_process,
    start_proxy,
    wait_until,
)

GENESIS_BALANCE = 1_000_000_000


@dataclass
class Exchange:
    """Each test uses its own account, since all share one ledger."""

    cluster: Cluster
    account: int
    database_path: Path

    def build_command(self, mirror_url: str | None = None) -> list[str]:
        return [
            sys.executable,
            f"{REPOSITORY}/examples/credit_deposits.py",
            f"--genesis={self.cluster.genesis_path}",
            f"--mirror={mirror_url or self.cluster.get_url(MIRROR)}",
            f"--account={self.account}",
            f"--opening-balance={GENESIS_BALANCE}",
            f"--database={self.database_path}",
        ]

    def send_deposit(self, amount: int) -> None:
        self.cluster.submit_transfer(0, self.account, amount, "alice")

    def read_amounts(self) -> list[int]:
        with closing(sqlite3.connect(self.database_path, timeout=TIMEOUT_S)) as database:
            if not database.execute("PRAGMA table_info(deposits)").fetchall():
                return []
            rows = database.execute("SELECT amount FROM deposits ORDER BY rowid")
            return [int(amount) for (amount,) in rows]

    def wait_for_credit(self, amount: int) -> None:
        wait_until(lambda: amount in self.read_amounts(), f"amount {amount} is credited")


def test_deposits_are_credited_once_through_restarts(cluster: Cluster, tmp_path: Path) -> None:
    exchange = Exchange(cluster, 1, tmp_path / "deposits.db")
    command = exchange.build_command()
    exchange.send_deposit(1)
    with start_process(*command):
        exchange.wait_for_credit(1)
        with cluster.kill_nodes(MIRROR):
            exchange.send_deposit(2)
        exchange.wait_for_credit(2)
        exchange.send_deposit(3)
    exchange.send_deposit(4)
    with start_process(*command), start_process(*command):
        exchange.send_deposit(5)
        exchange.wait_for_credit(5)
    assert exchange.read_amounts() == [1, 2, 3, 4, 5]


def test_only_applied_incoming_transfers_are_credited(cluster: Cluster, tmp_path: Path) -> None:
    exchange = Exchange(cluster, 2, tmp_path / "deposits.db")
    cluster.submit_transfer(0, 2, 2 * GENESIS_BALANCE)
    cluster.submit_transfer(2, 0, 10)
    cluster.submit_transfer(2, 2, 20)
    exchange.send_deposit(30)
    run_command(*exchange.build_command(), "--once")
    assert exchange.read_amounts() == [30]


def test_wrong_opening_balance_can_be_corrected(cluster: Cluster, tmp_path: Path) -> None:
    exchange = Exchange(cluster, 7, tmp_path / "deposits.db")
    exchange.send_deposit(1)
    command = [*exchange.build_command(), "--once"]
    assert subprocess.run([*command, "--opening-balance=0"], timeout=TIMEOUT_S).returncode == 1
    run_command(*command)
    assert exchange.read_amounts() == [1]


def test_stream_that_ends_after_a_deposit_is_repeated(cluster: Cluster, tmp_path: Path) -> None:
    exchange = Exchange(cluster, 3, tmp_path / "deposits.db")
    exchange.send_deposit(1)
    exchange.send_deposit(2)
    is_truncated = False

    def truncate_first_stream(events: Events) -> Events:
        nonlocal is_truncated
        for event in events:
            yield event
            if event.get("updates") and not is_truncated:
                is_truncated = True
                return

    with start_proxy(cluster.get_url(MIRROR), truncate_first_stream) as url:
        run_command(*exchange.build_command(url), "--once")
    assert is_truncated
    assert exchange.read_amounts() == [1, 2]


def forge_memos(_: Cluster, events: Events) -> Events:
    for event in events:
        proof = b64decode(event.get("proof", "")).replace(b"alice", b"oscar")
        yield event | {"proof": b64encode(proof).decode()}


def omit_first_deposit(cluster: Cluster, events: Events) -> Events:
    for event in events:
        yield cluster.remove_updates(event)
        if event.get("updates"):
            yield from events


def replay_first_deposit(_: Cluster, events: Events) -> Events:
    first = None
    for event in events:
        if event.get("updates"):
            first = first or event
            event |= {"updates": first["updates"], "proof": first["proof"]}
        yield event


@pytest.mark.parametrize(
    ("account", "alter_stream", "options", "message"),
    [
        (4, forge_memos, [], "does not hash to the certified root"),
        (5, omit_first_deposit, ["--trust-withdrawals"], "the mirror omitted one"),
        (6, replay_first_deposit, [], "the reply's checkpoint does not match"),
    ],
)
def test_byzantine_mirror_is_detected_and_nothing_is_lost(
    cluster: Cluster,
    tmp_path: Path,
    account: int,
    alter_stream: Callable[[Cluster, Events], Events],
    options: list[str],
    message: str,
) -> None:
    exchange = Exchange(cluster, account, tmp_path / "deposits.db")
    exchange.send_deposit(7)
    exchange.send_deposit(7)
    with start_proxy(cluster.get_url(MIRROR), partial(alter_stream, cluster)) as url:
        command = [*exchange.build_command(url), "--once", *options]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert message in result.stderr
    assert result.returncode == 1
    assert exchange.read_amounts() == []

    run_command(*exchange.build_command(), "--once")
    assert exchange.read_amounts() == [7, 7]


def test_omitted_deposit_and_withdrawal_do_not_cancel(cluster: Cluster, tmp_path: Path) -> None:
    exchange = Exchange(cluster, 8, tmp_path / "deposits.db")
    exchange.send_deposit(7)
    cluster.submit_transfer(8, 0, 7)

    def omit_all_transfers(events: Events) -> Events:
        return map(cluster.remove_updates, events)

    with start_proxy(cluster.get_url(MIRROR), omit_all_transfers) as url:
        command = [*exchange.build_command(url), "--once"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert "the mirror omitted update" in result.stderr
        assert exchange.read_amounts() == []
        run_command(*exchange.build_command(f"{url},{cluster.get_url(MIRROR)}"), "--once")
    assert exchange.read_amounts() == [7]


def test_database_is_unlocked_while_the_mirror_sends(cluster: Cluster, tmp_path: Path) -> None:
    exchange = Exchange(cluster, 9, tmp_path / "deposits.db")
    exchange.send_deposit(1)
    errors = []

    def run_second_process(events: Events) -> Events:
        try:
            with closing(sqlite3.connect(exchange.database_path, timeout=0)) as database:
                database.execute("BEGIN IMMEDIATE")
        except sqlite3.OperationalError as error:
            errors.append(error)
        run_command(*exchange.build_command(), "--once")
        return events

    with start_proxy(cluster.get_url(MIRROR), run_second_process) as url:
        run_command(*exchange.build_command(url), "--once")
    assert errors == []
    assert exchange.read_amounts() == [1]


def test_reader_of_the_database_only_delays_a_credit(cluster: Cluster, tmp_path: Path) -> None:
    exchange = Exchange(cluster, 0, tmp_path / "deposits.db")
    run_command(*exchange.build_command(), "--once")
    amounts = exchange.read_amounts()
    cluster.submit_transfer(9, 0, 17, "alice")
    with closing(sqlite3.connect(exchange.database_path)) as reader:
        reader.executescript("BEGIN; SELECT * FROM deposits")
        with start_process(*exchange.build_command(), "--once", stderr=subprocess.PIPE) as process:
            assert process.stderr
            assert "--database was locked for 1 s" in process.stderr.readline()
            # With a constant timeout, overlapping readers of this duration would block all commits.
            time.sleep(2)
            reader.rollback()
            assert process.wait(TIMEOUT_S) == 0
            assert "locked for 1 s" not in process.stderr.read()
    assert exchange.read_amounts() == [*amounts, 17]


def test_start_waits_for_a_locked_database(cluster: Cluster, tmp_path: Path) -> None:
    exchange = Exchange(cluster, 0, tmp_path / "deposits.db")
    with closing(sqlite3.connect(exchange.database_path)) as writer:
        writer.execute("BEGIN EXCLUSIVE")
        with start_process(*exchange.build_command(), "--once", stderr=subprocess.PIPE) as process:
            assert process.stderr
            assert "--database was locked for 1 s" in process.stderr.readline()
            writer.rollback()
            assert process.wait(TIMEOUT_S) == 0


def test_once_does_not_succeed_before_a_round_has(cluster: Cluster, tmp_path: Path) -> None:
    command = Exchange(cluster, 1, tmp_path / "deposits.db").build_command()
    options = ["--once", "--opening-checkpoint=1000000000"]
    # A shell makes its background jobs ignore SIGINT, and their children inherit that.
    launcher = ["env", "--default-signal=INT"]
    with start_process(*launcher, *command, *options, stderr=subprocess.PIPE) as process:
        assert process.stderr
        assert "is before --opening-checkpoint 1000000000" in process.stderr.readline()
        process.send_signal(signal.SIGINT)
        assert process.wait(TIMEOUT_S) == 130


def test_round_that_a_mirror_stalls_is_logged(cluster: Cluster, tmp_path: Path) -> None:
    is_finished = threading.Event()

    def withhold_events(events: Events) -> Events:
        is_finished.wait(TIMEOUT_S)
        return events

    with start_proxy(cluster.get_url(MIRROR), withhold_events) as url:
        command = Exchange(cluster, 1, tmp_path / "deposits.db").build_command(url)
        with start_process(*command, stderr=subprocess.PIPE) as process:
            assert process.stderr
            line = process.stderr.readline()
        is_finished.set()
    assert "the round has reached checkpoint 0 after 10 s" in line
