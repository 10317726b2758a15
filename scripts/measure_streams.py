#!/usr/bin/env python3
"""Follows a test network's unfiltered stream on many connections, and prints how they kept up.

Each connection has its own loopback address, so that it is a client of its own.
"""

import argparse
import json
import os
import selectors
import socket
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

READER_PROCESS_COUNT = 12
MAX_LIVE_LAG = 4


class Result(NamedTuple):
    line_count: int
    byte_count: int
    error_code: str | None


def follow_streams(port: int, indexes: range, query: str, end_time: float) -> list[Result]:
    selector, buffer = selectors.DefaultSelector(), bytearray(1 << 20)
    counts, tails = {index: [0, 0] for index in indexes}, dict.fromkeys(indexes, b"")
    error_codes: dict[int, str] = {}
    for index in indexes:
        source = (f"127.1.{index // 200}.{index % 200 + 1}", 0)
        connection = socket.create_connection(("127.0.0.1", port), source_address=source)
        connection.sendall(f"GET /v1/checkpoints/stream?{query} HTTP/1.0\r\n\r\n".encode())
        selector.register(connection, selectors.EVENT_READ, (index, connection))
    while time.time() < end_time and selector.get_map():
        for key, _ in selector.select(0.1):
            index, connection = key.data
            length = connection.recv_into(buffer)
            start = 0 if counts[index][1] else buffer.find(b"\r\n\r\n") + 4
            while (start := buffer.find(b"\n", start, length) + 1) > 0:
                counts[index][0] += 1
            counts[index][1] += length
            tails[index] = (tails[index] + buffer[max(length - 1000, 0) : length])[-1000:]
            if length == 0:
                error_codes[index] = json.loads(tails[index].splitlines()[-1])["code"]
                selector.unregister(connection)
    return [Result(counts[key][0], counts[key][1], error_codes.get(key)) for key in indexes]


def fetch_json(port: int, path: str) -> Any:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/v1/{path}") as reply:
        return json.load(reply)


def read_cpu_seconds(testnet_id: int) -> float:
    """Return the CPU time of the test network's mirror."""
    for children in Path(f"/proc/{testnet_id}/task").glob("*/children"):
        for child in children.read_text().split():
            if b"\0mirror\0" in Path(f"/proc/{child}/cmdline").read_bytes():
                fields = Path(f"/proc/{child}/stat").read_text().rsplit(")")[-1].split()
                return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    raise RuntimeError("the test network has no mirror")


def measure_streams(arguments: argparse.Namespace, port: int, testnet_id: int) -> None:
    first, cpu_s = fetch_json(port, "status")["watermark"], read_cpu_seconds(testnet_id)
    query, end_time = (
        f"from={first}&proof={json.dumps(arguments.proof)}",
        time.time() + arguments.seconds,
    )
    with ProcessPoolExecutor(READER_PROCESS_COUNT) as pool:
        shares = [
            range(start, arguments.streams, READER_PROCESS_COUNT)
            for start in range(READER_PROCESS_COUNT)
        ]
        tasks = [pool.submit(follow_streams, port, share, query, end_time) for share in shares]
        time.sleep(max(end_time - time.time(), 0))
        last = fetch_json(port, "status")["watermark"]
        core_count = (read_cpu_seconds(testnet_id) - cpu_s) / arguments.seconds
        results = [result for task in tasks for result in task.result()]
    states = Counter(
        result.error_code
        or ("live" if first + result.line_count >= last - MAX_LIVE_LAG else "lagging")
        for result in results
    )
    update_counts = [
        fetch_json(port, f"checkpoints/{number}")["header"]["cumulative_update_count"]
        for number in (first, last)
    ]
    update_rate = (update_counts[1] - update_counts[0]) / arguments.seconds
    gigabytes = sum(result.byte_count for result in results) / 1e9
    print(
        f"{update_rate:.0f} updates/s; {dict(states)}; "
        f"{gigabytes / arguments.seconds:.2f} GB/s; mirror {core_count:.1f} cores"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the quorumsync command")
    parser.add_argument("--streams", type=int, default=256)
    parser.add_argument("--rate", type=int, default=20_000, help="updates per second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--proof", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        command = [
            arguments.binary,
            "testnet",
            "--mirrors=1",
            "--authorities=7",
            f"--load={arguments.rate}",
            f"--directory={directory}",
        ]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as testnet:
            try:
                assert testnet.stdout
                next(line for line in testnet.stdout if line.startswith("Ready"))
                time.sleep(3)
                settings = tomllib.loads(Path(directory, "mirror-0/settings.toml").read_text())
                measure_streams(arguments, int(settings["http_address"].split(":")[1]), testnet.pid)
            finally:
                testnet.terminate()
