#!/usr/bin/env python3
"""Times a mirror's routes and the reading commands on a test network under load.

The mirror runs on CPUs 0 to 3, and everything else on the others. Requests go one at a time, with
random arguments, and must get status 200. The commands verify their answers. It needs `wrk`.
"""

import argparse
import http.client
import json
import os
import random
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

MIRROR_CPUS = {0, 1, 2, 3}
MAX_REQUEST_COUNT = 300
MAX_ROUTE_SECONDS = 1.5

# A path, and the accounts of a POST.
Request = tuple[str, list[int] | None]


class Mirror:
    def __init__(self, url: str) -> None:
        self.url = url
        self.connection = http.client.HTTPConnection(url.removeprefix("http://"))

    def fetch_body(self, path: str, accounts: list[int] | None = None) -> bytes:
        body = None if accounts is None else json.dumps({"accounts": accounts}).encode()
        headers = {"Content-Type": "application/json"}
        self.connection.request("POST" if body else "GET", f"/v1/{path}", body, headers)
        reply = self.connection.getresponse()
        content = reply.read()
        if reply.status != 200:
            raise RuntimeError(f"{path} got status {reply.status}: {content!r}")
        return content

    def fetch_json(self, path: str) -> Any:
        return json.loads(self.fetch_body(path))


def time_route(mirror: Mirror, name: str, create_request: Callable[[], Request]) -> None:
    times_ms: list[float] = []
    byte_count, end_time = 0, time.monotonic() + MAX_ROUTE_SECONDS
    while len(times_ms) < MAX_REQUEST_COUNT and time.monotonic() < end_time:
        request, start_time = create_request(), time.monotonic()
        byte_count += len(mirror.fetch_body(*request))
        times_ms.append((time.monotonic() - start_time) * 1e3)
    times_ms.sort()
    median, p99 = (times_ms[int(share * len(times_ms))] for share in (0.5, 0.99))
    print(f"{name}: {median:.1f}, {p99:.1f} ms; {byte_count / len(times_ms) / 1e3:.0f} kB")


def time_routes(mirror: Mirror, account_count: int, last: int, saved_ids: list[str]) -> None:
    def draw_account() -> int:
        return random.randrange(account_count)

    def draw_checkpoint() -> int:
        return random.randint(last // 2, last)

    def draw_balance(query: str) -> Request:
        return f"accounts/{draw_account()}/balance?{query}", None

    def draw_balances(query: str) -> Request:
        return f"balances?{query}", [draw_account() for _ in range(1000)]

    def draw_history(query: str) -> Request:
        cursor = f"{draw_checkpoint()}-0"
        return f"accounts/{draw_account()}/history?at_least=1&cursor={cursor}&{query}", None

    time_ms = mirror.fetch_json(f"checkpoints/{last}")["header"]["timestamp_ms"]
    routes: dict[str, Callable[[], Request]] = {
        "bounded": lambda: draw_balance("max_staleness_ms=5000"),
        "current": lambda: draw_balance(""),
        "nonce": lambda: draw_balance(f"nonce={random.randbytes(32).hex()}"),
        "proof": lambda: draw_balance("at_least=1&proof=true"),
        "as_of": lambda: draw_balance(f"as_of={draw_checkpoint()}"),
        "at": lambda: draw_balance(f"at={time_ms - random.randrange(10_000)}"),
        "as_of proof, any checkpoint": lambda: draw_balance(
            f"as_of={draw_checkpoint()}&proof=true"
        ),
        "1,000 latest": lambda: draw_balances("at_least=1"),
        "1,000 as_of": lambda: draw_balances(f"as_of={draw_checkpoint()}"),
        "1,000 proof": lambda: draw_balances("at_least=1&proof=true"),
        "1,000 as_of proof": lambda: draw_balances(f"as_of={last}&proof=true"),
        "update proof": lambda: (f"updates/{random.choice(saved_ids)}?at_least=1&proof=true", None),
        "absence": lambda: (f"updates/{time_ms}-1-1/absence?through={draw_checkpoint()}", None),
        "history": lambda: draw_history("order=asc"),
        "history desc": lambda: draw_history("order=desc"),
        "history proof": lambda: draw_history("proof=true"),
        "checkpoint": lambda: (f"checkpoints/{draw_checkpoint()}", None),
        "chunk": lambda: (f"checkpoints/{last}/chunks/0", None),
        "outcomes": lambda: (f"checkpoints/{draw_checkpoint()}/outcomes", None),
        "window": lambda: (f"checkpoints/{draw_checkpoint()}/window", None),
        "headers": lambda: (f"checkpoints/1/headers?count={min(last, 256)}", None),
        "state part": lambda: (f"checkpoints/{last}/state/balances/0", None),
    }
    for name, create_request in routes.items():
        time_route(mirror, name, create_request)


def read_child_cpu_seconds() -> float:
    times = os.times()
    return times.children_user + times.children_system


def time_commands(binary: str, url: str, account_count: int, last: int, saved_id: str) -> None:
    expired_id = f"{int(time.time() * 1e3) - 2000}-1-1"
    commands = {
        "balance": "balance 1 --verify",
        "all balances": f"balance 0-{account_count - 1} --verify --as-of {last}",
        "saved update": f"update {saved_id} --verify",
        "expired update": f"update {expired_id} --verify",
        "history": "history 1 --verify",
        "balances.jsonl": f"export balances {url} --as-of {last - 1} --proof",
        "verify balances": "verify balances.jsonl",
        "statement.jsonl": f"export statement {url} --account 1 --through {last} --proof",
        "verify statement": "verify statement.jsonl",
        "export updates": f"export updates {url} --through {last}",
        "verify history": f"verify {url} --through {last}",
    }
    environment = os.environ | {"QUORUMSYNC_GENESIS": "genesis.json", "QUORUMSYNC_MIRROR": url}
    for name, command in commands.items():
        with Path(name if name.endswith(".jsonl") else os.devnull).open("wb") as output:
            start_time, start_cpu_s = time.monotonic(), read_child_cpu_seconds()
            subprocess.run([binary, *command.split()], env=environment, stdout=output, check=True)
            elapsed_s = time.monotonic() - start_time
        core_count = (read_child_cpu_seconds() - start_cpu_s) / elapsed_s
        print(f"{name}: {elapsed_s:.2f} s, {core_count:.0f} cores")


def measure_bounded_rate(url: str) -> None:
    target = f"{url}/v1/accounts/1/balance?max_staleness_ms=5000"
    command = ["wrk", "-t4", "-c64", "-d5s", "--latency", target]
    output = subprocess.check_output(command, text=True)
    lines = re.findall(r"(?:99%|Requests/sec|Non-2xx|Socket errors).*", output)
    print("wrk:", " ".join("; ".join(lines).split()))


def stop_mirror(testnet_id: int) -> None:
    for children in Path(f"/proc/{testnet_id}/task").glob("*/children"):
        for child in children.read_text().split():
            if b"\0mirror\0" in Path(f"/proc/{child}/cmdline").read_bytes():
                os.kill(int(child), signal.SIGKILL)
                while Path(f"/proc/{child}").exists():
                    time.sleep(0.05)


def measure_reads(arguments: argparse.Namespace, url: str) -> None:
    time.sleep(arguments.seconds)
    mirror = Mirror(url)
    last = mirror.fetch_json("accounts/1/balance")["checkpoint"]
    update_count = mirror.fetch_json(f"checkpoints/{last}")["header"]["cumulative_update_count"]
    print(f"{arguments.accounts} accounts, {update_count} updates; median, p99 and size of replies")
    measure_bounded_rate(url)
    command = [arguments.binary, "export", "updates", url, f"--from={last}", f"--through={last}"]
    rows = subprocess.check_output([*command, "--genesis=genesis.json"], text=True).splitlines()
    saved_ids = [row.split(",")[2] for row in rows[1:]]
    time_routes(mirror, arguments.accounts, last, saved_ids)
    time_commands(arguments.binary, url, arguments.accounts, last, saved_ids[0])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath, help="the quorumsync command")
    parser.add_argument("--accounts", type=int, default=10_000_000)
    parser.add_argument("--rate", type=int, default=20_000, help="updates per second")
    parser.add_argument("--seconds", type=int, default=50, help="of load before the first request")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - MIRROR_CPUS)
    with tempfile.TemporaryDirectory() as directory:
        options = f"--mirrors=1 --accounts={arguments.accounts} --load={arguments.rate}"
        command = [arguments.binary, "testnet", *options.split(), f"--directory={directory}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as testnet:
            try:
                assert testnet.stdout
                next(line for line in testnet.stdout if line.startswith("Ready"))
                os.chdir(directory)
                url = re.findall("MIRROR=(.*)", Path("environment.sh").read_text())[0]
                # The mirror sizes its threads at its start.
                stop_mirror(testnet.pid)
                command = [arguments.binary, "mirror", "--settings=mirror-0/settings.toml"]
                with subprocess.Popen(
                    command,
                    stderr=subprocess.DEVNULL,
                    preexec_fn=lambda: os.sched_setaffinity(0, MIRROR_CPUS),
                ) as mirror:
                    try:
                        measure_reads(arguments, url)
                    finally:
                        mirror.kill()
            finally:
                testnet.terminate()
