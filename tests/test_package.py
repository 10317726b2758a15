"""The Python package, as `pip install` builds it, on a running cluster."""

import multiprocessing
import pickle
import secrets
import signal
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime
from itertools import islice
from pathlib import Path
from typing import TypeVar

import pytest

import quorumsync as qs
from support import AUTHORITIES, MIRROR, TIMEOUT_S, Cluster, start_process, start_proxy, wait_until

GENESIS_BALANCE = 1_000_000_000
T = TypeVar("T")


@dataclass
class Session:
    """Each test pays into its own accounts, from 100 on, since all share one ledger."""

    cluster: Cluster
    ledger: qs.Ledger
    client: qs.Client
    mirrors: qs.MirrorClient

    def create_signer(self, payer: int, key_account: int | None = None) -> qs.Signer:
        name = f"account-{payer if key_account is None else key_account}.key"
        return qs.Signer(
            self.ledger, payer, qs.Key.read_file(self.cluster.genesis_path.parent / name)
        )

    def send_transfer(self, payee: int, amount: int) -> qs.Receipt:
        return self.client.submit_update(self.create_signer(0).sign_transfer(payee, amount))


@pytest.fixture
def session(cluster: Cluster) -> Session:
    ledger = qs.Ledger(cluster.genesis_path)
    client = qs.Client(ledger, [cluster.get_url(node) for node in AUTHORITIES])
    return Session(cluster, ledger, client, qs.MirrorClient(ledger, cluster.get_url(MIRROR)))


@pytest.fixture
def hung_listener() -> Iterator[socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_S)
        yield listener


def format_url(listener: socket.socket) -> str:
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def retry_read(read: Callable[[], T]) -> T:
    """A mirror on a busy machine may be behind."""

    def try_read() -> T | None:
        try:
            return read()
        except qs.UnavailableError:
            return None

    return wait_until(try_read, "the mirror answers")


def test_stored_update_is_saved_once_and_every_read_shows_it(session: Session) -> None:
    signed = session.create_signer(0).sign_transfer(100, 25, memo="é")
    receipt = session.client.submit_update(signed)
    assert session.client.submit_update(qs.SignedUpdate(bytes(signed))) == receipt
    assert (receipt.id, receipt.outcome) == (signed.id, "applied")
    mirrors, number = session.mirrors, receipt.checkpoint
    expected = qs.Update(
        signed.id, receipt.digest, number, "applied", 0, "transfer", 100, 25, None, "é".encode()
    )

    assert retry_read(lambda: mirrors.get_balance(100)).balance == GENESIS_BALANCE + 25
    status = retry_read(lambda: mirrors.get_update(signed.id))
    assert (status.status, status.update) == ("saved", expected)
    page = retry_read(lambda: mirrors.get_history(100, order="desc"))
    assert [entry.update for entry in page.entries] == [expected]
    time = datetime.fromtimestamp((page.entries[0].timestamp_ms + 0.5) / 1000, UTC)
    balances = retry_read(lambda: mirrors.get_balances([100, 2**64 - 1], at=time))
    assert (balances.checkpoint.number, balances.balances) == (number, [GENESIS_BALANCE + 25, None])
    earlier = retry_read(lambda: mirrors.get_all_balances(as_of=number - 1)).balances
    assert (earlier[100], sum(earlier)) == (GENESIS_BALANCE, 10_000 * GENESIS_BALANCE)
    lines = list(islice(mirrors.stream_checkpoints(number - 1), 2))
    assert (lines[1].checkpoint, lines[1].updates) == (balances.checkpoint, [expected])


def test_opened_account_can_pay_with_its_key(session: Session) -> None:
    key = qs.Key(bytes(range(32)))
    receipt = session.client.submit_update(session.create_signer(0).sign_opening(key.public_key))
    account = retry_read(lambda: session.mirrors.get_update(receipt.id)).opened_account
    assert account is not None
    signed = qs.Signer(session.ledger, account, key).sign_transfer(0, 1, memo=b"\xff")
    assert session.client.submit_update(signed).outcome == "insufficient_funds"


def test_statement_verifies_offline_until_it_is_altered(session: Session, tmp_path: Path) -> None:
    numbers = [session.send_transfer(101, amount).checkpoint for amount in (1, 20, 300)]
    statement = retry_read(
        lambda: session.mirrors.get_statement(101, first=numbers[1], last=numbers[1])
    )
    balances = statement.opening.balance, statement.closing.balance
    assert balances == (GENESIS_BALANCE + 1, GENESIS_BALANCE + 21)
    assert [entry.update.amount for entry in statement.entries] == [20]
    path = tmp_path / "statement.jsonl"
    path.write_bytes(statement.proof_file)
    assert "1 entries: received 20, paid 0" in session.ledger.verify_file(path)
    path.write_bytes(statement.proof_file.replace(b'"amount":"20"', b'"amount":"21"'))
    with pytest.raises(qs.VerificationError, match="line 2"):
        session.ledger.verify_file(path)


def test_reads_and_streams_pass_over_mirrors_that_hang_lie_or_omit(
    session: Session, hung_listener: socket.socket
) -> None:
    first = session.send_transfer(102, 2**63).checkpoint
    last = session.send_transfer(102, 7).checkpoint
    cluster, url = session.cluster, session.cluster.get_url(MIRROR)
    with start_proxy(
        url,
        alter_stream=lambda events: map(cluster.remove_updates, events),
        alter_body=lambda body: body.replace(b'"1000000007"', b'"1000000008"'),
    ) as liar_url:

        def list_amounts(mirrors: qs.MirrorClient, complete: bool = True) -> list[int | None]:
            stream = mirrors.stream_checkpoints(first, accounts=[102], complete=complete)
            return [
                item.amount for line in islice(stream, last - first + 1) for item in line.updates
            ]

        liar = qs.MirrorClient(session.ledger, liar_url)
        with pytest.raises(qs.VerificationError, match="balance does not match"):
            retry_read(lambda: liar.get_balance(102))
        with pytest.raises(qs.VerificationError, match="the mirror omitted update"):
            list_amounts(liar)
        assert list_amounts(liar, complete=False) == []

        mirrors = qs.MirrorClient(session.ledger, [format_url(hung_listener), liar_url, url])
        assert list_amounts(mirrors) == [7]
        assert retry_read(lambda: mirrors.get_balance(102)).balance == GENESIS_BALANCE + 7


def test_replayed_answer_passes_only_with_its_own_nonce(session: Session) -> None:
    recorded = list[bytes]()

    def replay_first_answer(body: bytes) -> bytes:
        if b'"balances"' in body:
            recorded.append(body)
        return recorded[0] if recorded else body

    with start_proxy(session.cluster.get_url(MIRROR), alter_body=replay_first_answer) as url:
        mirrors, nonce = qs.MirrorClient(session.ledger, url), secrets.token_bytes(32)
        balance = retry_read(lambda: mirrors.get_balance(105, nonce=nonce))
        session.send_transfer(105, 1)
        assert retry_read(lambda: mirrors.get_balance(105, nonce=nonce)) == balance
        with pytest.raises(qs.VerificationError):
            retry_read(lambda: mirrors.get_balance(105))


def test_each_failure_has_its_exception(session: Session, hung_listener: socket.socket) -> None:
    signer, mirrors = session.create_signer(0), session.mirrors
    updates = [session.create_signer(0, 1).sign_transfer(103, 1), signer.sign_transfer(103, 1)]
    error, receipt = session.client.submit_updates(updates)
    error = pickle.loads(pickle.dumps(error))
    assert isinstance(error, qs.RejectedError)
    assert (error.code, error.update_id) == ("wrong_key", updates[0].id)
    assert isinstance(receipt, qs.Receipt)

    unsent = signer.sign_transfer(103, 1, ttl_s=0.001)
    with pytest.raises(qs.SubmitTimeoutError, match=unsent.id):
        qs.Client(session.ledger, format_url(hung_listener), timeout_s=0.1).submit_update(unsent)
    wait_until(
        lambda: retry_read(lambda: mirrors.get_update(unsent.id)).status == "expired", "expiry"
    )
    with pytest.raises(qs.UnavailableError, match="behind"):
        mirrors.get_balance(0, at_least=10**8)
    with pytest.raises(qs.RequestError, match="account 99999 does not exist") as failure:
        retry_read(lambda: mirrors.get_balance(99_999))
    assert failure.value.code == "not_found"
    with pytest.raises(FileNotFoundError, match=r"absent\.json"):
        qs.Ledger("absent.json")

    invalid_calls: dict[str, Callable[[], object]] = {
        "exclude each other": lambda: mirrors.get_balance(0, as_of=1, at_least=1),
        "nonce has 2 bytes": lambda: mirrors.get_balance(0, nonce=b"ab"),
        "time zone": lambda: mirrors.get_balance(0, at=datetime(2027, 1, 1)),
        "exceeds the ledger's limit": lambda: signer.sign_transfer(1, 1, ttl_s=181),
        "ttl_s is -1": lambda: signer.sign_transfer(1, 1, ttl_s=-1),
        "size is 5141 bytes": lambda: signer.sign_transfer(1, 1, memo=bytes(5000)),
        "small order": lambda: signer.sign_opening("00" * 32),
        'URL of "host"': lambda: qs.MirrorClient(session.ledger, "secret@host"),
        "the list is empty": lambda: qs.Client(session.ledger, []),
    }
    for message, call in invalid_calls.items():
        with pytest.raises(ValueError, match=message):
            call()


def test_blocked_call_lets_other_threads_run(
    session: Session, hung_listener: socket.socket
) -> None:
    mirrors = qs.MirrorClient(session.ledger, format_url(hung_listener))
    with ThreadPoolExecutor() as pool:
        read = pool.submit(mirrors.get_balance, 0)
        with hung_listener.accept()[0] as connection:
            assert connection.recv(4) == b"POST"
            assert not read.done()
        assert isinstance(read.exception(), qs.UnavailableError)


def test_timeout_of_a_stream_loses_no_checkpoint(session: Session) -> None:
    stream, numbers, timeout_count = session.mirrors.stream_checkpoints(1), list[int](), 0
    while len(numbers) < 5 or timeout_count < 5:
        try:
            numbers.append(stream.receive_checkpoint(timeout_s=0.001).checkpoint.number)
        except TimeoutError:
            timeout_count += 1
    numbers.append(next(stream).checkpoint.number)
    assert numbers == list(range(1, len(numbers) + 1))


def test_interrupt_ends_a_blocked_stream(cluster: Cluster, hung_listener: socket.socket) -> None:
    program = (
        "import sys, quorumsync as qs\n"
        "next(qs.MirrorClient(qs.Ledger(sys.argv[1]), sys.argv[2]).stream_checkpoints(1))"
    )
    command = ["env", "--default-signal=INT", sys.executable, "-c", program]
    arguments = cluster.genesis_path, format_url(hung_listener)
    with (
        start_process(*command, *arguments, stderr=subprocess.PIPE) as process,
        hung_listener.accept()[0],
    ):
        process.send_signal(signal.SIGINT)
        assert "KeyboardInterrupt" in process.communicate(timeout=TIMEOUT_S)[1]


def test_forked_process_needs_and_can_use_a_new_client(session: Session) -> None:
    retry_read(lambda: session.mirrors.get_balance(104))

    def read_in_child() -> None:
        with pytest.raises(RuntimeError, match="before a fork"):
            session.mirrors.get_balance(104)
        mirrors = qs.MirrorClient(session.ledger, session.cluster.get_url(MIRROR))
        assert retry_read(lambda: mirrors.get_balance(104)).balance == GENESIS_BALANCE

    process = multiprocessing.get_context("fork").Process(target=read_in_child, daemon=True)
    process.start()
    process.join(TIMEOUT_S)
    assert process.exitcode == 0


def test_forked_process_repeats_no_update_id(session: Session) -> None:
    signer, expires_at = session.create_signer(0), datetime(2100, 1, 1, tzinfo=UTC)

    def create_id() -> str:
        return signer.sign_transfer(1, 1, expires_at=expires_at).id

    create_id()  # Seeds any generator in memory before the fork.
    receiver, sender = multiprocessing.Pipe(duplex=False)
    process = multiprocessing.get_context("fork").Process(target=lambda: sender.send(create_id()))
    process.start()
    assert receiver.poll(TIMEOUT_S)
    assert receiver.recv() != create_id()
    process.join(TIMEOUT_S)
