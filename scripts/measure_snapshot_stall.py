#!/usr/bin/env python3
"""Print how long after its timestamp each node stores a checkpoint, with and without a snapshot.

The harness runs the scenario and checks every answer. A checkpoint counts for a snapshot if it is
stored from 1 s before any node starts to write one until 2 s after the last has finished.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from measure_mirror_cpu import fetch_json

POLL_INTERVAL_S = 0.01
WARM_UP_S = 10


@dataclass
class NodeRecord:
    # When each checkpoint was first seen, and its age in ms.
    delays: list[tuple[float, int]] = field(default_factory=list)
    snapshot_times_s: list[float] = field(default_factory=list)


def record_node(directory: Path, harness: subprocess.Popen[bytes]) -> NodeRecord:
    record, stored_through, load_start_s = NodeRecord(), 0, None
    while harness.poll() is None:
        time.sleep(POLL_INTERVAL_S)
        try:
            status = fetch_json(directory, "status")
        except (OSError, KeyError):
            continue  # The node does not listen yet, or has stopped.
        now_s = time.monotonic()
        if any(directory.glob("data/snapshots/*.tmp")):
            record.snapshot_times_s.append(now_s)
        if status["stored_through"] > stored_through:
            stored_through, load_start_s = status["stored_through"], load_start_s or now_s
            if now_s >= load_start_s + WARM_UP_S:
                record.delays.append((now_s, status["lag_ms"]))
    return record


def describe_delays(delays_ms: list[int]) -> str:
    median_ms = statistics.median(delays_ms)
    return f"{len(delays_ms)} checkpoints, median {median_ms:.0f} ms, max {max(delays_ms)} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="such as scenarios/cpu/large-state.toml")
    parser.add_argument("binary_directory", type=Path, help="holds both binaries of the build")
    parser.add_argument("--work-dir", type=Path, help="where to put 25 GB of temporary data")
    arguments = parser.parse_args()
    cluster = tomllib.loads(arguments.scenario.read_text())["cluster"]
    names = [f"authority-{index}" for index in range(cluster["authorities"])]
    names += [f"mirror-{index}" for index in range(cluster["mirrors"])]

    with tempfile.TemporaryDirectory(dir=arguments.work_dir) as directory_name:
        command = [arguments.binary_directory / "quorumsync-harness", "run", arguments.scenario]
        harness = subprocess.Popen([*command, "--work-dir", directory_name], stdout=sys.stderr)
        directories = [Path(directory_name) / "cluster" / name for name in names]
        with ThreadPoolExecutor(len(names)) as pool:
            records = list(pool.map(record_node, directories, [harness] * len(names)))
    if harness.returncode != 0:
        sys.exit(f"the harness exited with status {harness.returncode}, so there is no figure")
    snapshot_times_s = [time_s for record in records for time_s in record.snapshot_times_s]
    if not snapshot_times_s:
        sys.exit("no node wrote a snapshot, so there is no figure")
    for name, record in zip(names, records, strict=True):
        during: list[int] = []
        outside: list[int] = []
        for time_s, delay_ms in record.delays:
            is_during = any(-1 <= time_s - snapshot_s <= 2 for snapshot_s in snapshot_times_s)
            (during if is_during else outside).append(delay_ms)
        print(f"{name}: snapshot: {describe_delays(during)}; other: {describe_delays(outside)}")


if __name__ == "__main__":
    main()
