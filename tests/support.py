"""Processes and waiting, for tests that use the product as the docs describe it."""

import json
import os
import signal
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from typing import Any, TypeVar

import httpx

REPOSITORY = Path(__file__).resolve().parent.parent
TIMEOUT_S = 180
AUTHORITIES = [f"authority-{index}" for index in range(4)]
MIRROR = "mirror-0"

T = TypeVar("T")
Event = dict[str, Any]
Events = Iterator[Event]


def wait_until(condition: Callable[[], T | None], description: str) -> T:
    """Return the first true value of `condition`; a failed connection counts as false."""
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(httpx.TransportError):
            if value := condition():
                return value
        time.sleep(0.2)
    raise TimeoutError(f"waited {TIMEOUT_S} s until {description}")


@contextmanager
def start_process(*command: object, **options: Any) -> Iterator[subprocess.Popen[str]]:
    """Run `command` in its own process group, which is killed when the block ends."""
    arguments = [str(argument) for argument in command]
    with subprocess.Popen(
        arguments, stdin=subprocess.DEVNULL, process_group=0, text=True, **options
    ) as process:
        try:
            yield process
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def run_command(*command: object, **options: Any) -> None:
    with start_process(*command, **options) as process:
        assert process.wait(TIMEOUT_S) == 0, f"{command} failed"


@contextmanager
def start_server(handler: type[BaseHTTPRequestHandler]) -> Iterator[str]:
    """Yield the URL of a mock HTTP server."""

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

    with Server(("127.0.0.1", 0), handler) as server:
        Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def start_proxy(
    mirror_url: str,
    alter_stream: Callable[[Events], Events] = iter,
    alter_body: Callable[[bytes], bytes] = bytes,
) -> AbstractContextManager[str]:
    """Yield the URL of a mirror whose stream and other replies pass through these functions."""

    http = httpx.Client(base_url=mirror_url, limits=httpx.Limits(max_keepalive_connections=0))

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"] or 0))
            headers = {"Content-Type": "application/json"}
            request = http.stream(self.command, self.path, content=body, headers=headers)
            with request as reply, suppress(ConnectionError):
                self.send_response_only(reply.status_code)
                self.end_headers()
                if not (reply.is_success and "/stream" in self.path):
                    self.wfile.write(alter_body(reply.read()))
                    return
                for event in alter_stream(map(json.loads, reply.iter_lines())):
                    self.wfile.write(f"{json.dumps(event)}\n".encode())

        def do_POST(self) -> None:
            self.do_GET()

    return start_server(Handler)


class Cluster:
    """The nodes that `quorumsync testnet` sets up, run one by one so that tests can kill them."""

    def __init__(self, directory: Path, cleanup: ExitStack) -> None:
        self.genesis_path = directory / "genesis.json"
        self._directory = directory
        self._cleanup = cleanup
        self._processes: dict[str, subprocess.Popen[str]] = {}

        log_path = directory.with_suffix(".log")
        command = [
            *("quorumsync", "testnet", "--mirrors=1"),
            *("--host=127.0.0.2", f"--directory={directory}"),
        ]
        with log_path.open("w") as log, start_process(*command, stdout=log) as testnet:
            wait_until(lambda: "Ready" in log_path.read_text(), "the testnet is ready")
            testnet.terminate()
            testnet.wait(TIMEOUT_S)
        (directory / "archive").mkdir()
        with self.get_settings_path(AUTHORITIES[0]).open("a") as settings:
            settings.write('[archive]\nurl = "../archive"\n')
        self.start_nodes(*AUTHORITIES, MIRROR)

    def get_address(self, node: str) -> str:
        return str(tomllib.loads(self.get_settings_path(node).read_text())["http_address"])

    def get_url(self, node: str) -> str:
        return f"http://{self.get_address(node)}"

    def start_nodes(self, *nodes: str) -> None:
        for node in nodes:
            role = node.split("-")[0]
            process = start_process("quorumsync", role, "--settings", self.get_settings_path(node))
            self._processes[node] = self._cleanup.enter_context(process)
        wait_until(
            lambda: all(httpx.get(f"{self.get_url(node)}/readyz").is_success for node in nodes),
            f"{nodes} are ready",
        )

    @contextmanager
    def kill_nodes(self, *nodes: str) -> Iterator[None]:
        """Send SIGKILL to `nodes`, and restart them when the block ends."""
        for node in nodes:
            self._processes[node].kill()
            self._processes[node].wait()
        try:
            yield
        finally:
            self.start_nodes(*nodes)

    def submit_transfer(self, payer: int, payee: int, amount: int, memo: str = "") -> None:
        """Return when the transfer is saved, with any outcome."""
        command = [
            *("quorumsync", "submit", f"--genesis={self.genesis_path}"),
            *(f"--from={payer}", f"--to={payee}", f"--amount={amount}", f"--memo={memo}"),
            f"--key={self._directory}/account-{payer}.key",
            f"--authorities={','.join(map(self.get_url, AUTHORITIES))}",
        ]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_S)
        assert "saved in checkpoint" in result.stdout

    def remove_updates(self, event: Event) -> Event:
        """Return the checkpoint's stream line with no update, and with a valid proof of that."""
        if not event.get("updates"):
            return event
        query = f"from={event['checkpoint']}&accounts={2**60}&proof=true"
        with httpx.stream("GET", f"{self.get_url(MIRROR)}/v1/checkpoints/stream?{query}") as reply:
            return dict(json.loads(next(reply.iter_lines())))

    def get_settings_path(self, node: str) -> Path:
        return self._directory / node / "settings.toml"
