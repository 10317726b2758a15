#!/usr/bin/env python3
"""Print the CPU time per update of the mirrors of one build, in a scenario of scenarios/cpu.

The build's own harness runs the scenario and checks every answer. This script reads only /proc and
the public API, so it can compare builds whose harnesses and formats differ. Each measured mirror
is confined to three cores. A mirror that restarts is measured from its first status reply until it
is current; any other, from the fifth second of the load to the last.
"""

import argparse
import json
import os
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CORES_PER_MIRROR = 3
POLL_INTERVAL_S = 0.1
WARM_UP_S = 5
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_json(node_directory: Path, path: str) -> Any:
    address = tomllib.loads((node_directory / "settings.toml").read_text())["http_address"]
    return json.load(HTTP.open(f"http://{address}/v1/{path}", timeout=5))


@dataclass
class Sample:
    time_s: float
    user_s: float
    system_s: float
    peak_rss_mib: float
    update_count: int


@dataclass
class Mirror:
    directory: Path
    harness: subprocess.Popen[bytes]

    def list_process_ids(self) -> list[str]:
        return (self.directory / "process-ids").read_text().split()

    def sample_when(self, start_count: int, condition: Callable[[Any], bool]) -> Sample:
        """Wait until the status of process number `start_count` satisfies `condition`."""
        while self.harness.poll() is None:
            try:
                process_ids = self.list_process_ids()
                if len(process_ids) == start_count and condition(
                    status := fetch_json(self.directory, "status")
                ):
                    return self.read_sample(process_ids[-1], status["stored_through"])
            except OSError:
                pass  # The mirror does not listen yet.
            time.sleep(POLL_INTERVAL_S)
        sys.exit(f"the harness exited before {self.directory.name} was measured")

    def read_sample(self, process_id: str, checkpoint: int) -> Sample:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        user_s, system_s = (int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields[11:13])
        peak_kib = Path(f"/proc/{process_id}/status").read_text().split("VmHWM:")[1].split()[0]
        time_s = time.monotonic()
        update_count = 0
        if checkpoint > 0:
            # A mirror that is behind refuses this request.
            authority_directory = self.directory.with_name("authority-0")
            header = fetch_json(authority_directory, f"checkpoints/{checkpoint}")["header"]
            update_count = int(header["cumulative_update_count"])
        return Sample(time_s, user_s, system_s, int(peak_kib) / 1024, update_count)


def install_binaries(source: Path, target: Path, mirror_indexes: range) -> None:
    """Copy the harness beside a wrapper of `quorumsync` that pins mirrors and logs their IDs."""
    shutil.copy(source / "quorumsync-harness", target)
    product, cores = shlex.quote(str(source / "quorumsync")), sorted(os.sched_getaffinity(0))
    lines = ["#!/bin/sh", 'case "$3" in']
    for rank, index in enumerate(mirror_indexes):
        offsets = range(rank * CORES_PER_MIRROR, (rank + 1) * CORES_PER_MIRROR)
        core_list = ",".join(str(cores[-1 - offset % len(cores)]) for offset in offsets)
        lines.append(
            f'*/mirror-{index}/*) echo $$ >>"${{3%/*}}/process-ids"; '
            f'exec taskset --cpu-list {core_list} {product} "$@";;'
        )
    (target / "quorumsync").write_text("\n".join([*lines, "esac", f'exec {product} "$@"\n']))
    (target / "quorumsync").chmod(0o755)


def measure_mirror(
    mirror: Mirror, scenario: dict[str, Any], profiler: str | None
) -> tuple[Sample, Sample]:
    is_herd = "fault" in scenario
    if is_herd:
        first = mirror.sample_when(2, lambda _: True)
    else:
        load_start = mirror.sample_when(
            1, lambda status: status["sync"]["counters"]["update_bytes"]
        )
        time.sleep(WARM_UP_S)
        first = mirror.sample_when(1, lambda _: True)
    environment = {**os.environ, "MIRROR_PID": mirror.list_process_ids()[-1]}
    process = (
        subprocess.Popen(f"exec {profiler}", shell=True, env=environment) if profiler else None
    )
    if is_herd:
        last = mirror.sample_when(2, lambda status: status["watermark"] is not None)
    else:
        time.sleep(load_start.time_s + scenario["duration_s"] - 2 - time.monotonic())
        last = mirror.sample_when(1, lambda _: True)
    if process:
        process.terminate()
        process.wait()
    return first, last


def print_results(mirrors: list[Mirror], samples: list[tuple[Sample, Sample]]) -> None:
    costs_us = []
    for mirror, (first, last) in zip(mirrors, samples, strict=True):
        update_count = last.update_count - first.update_count
        user_us = (last.user_s - first.user_s) * 1e6 / update_count
        system_us = (last.system_s - first.system_s) * 1e6 / update_count
        costs_us.append(user_us + system_us)
        print(
            f"{mirror.directory.name}: {update_count} updates in "
            f"{last.time_s - first.time_s:.1f} s, {user_us:.2f} user + {system_us:.2f} system us "
            f"each, {first.user_s + first.system_s:.2f} CPU s before, {last.peak_rss_mib:.0f} MiB"
        )
    print(f"median {statistics.median(costs_us):.2f} us per update")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="scenarios/cpu/herd.toml or live.toml")
    parser.add_argument("binary_directory", type=Path, help="holds both binaries of the build")
    parser.add_argument("--work-dir", type=Path, help="where to put 8 GB of temporary data")
    parser.add_argument(
        "--profiler",
        metavar="COMMAND",
        help="runs while the first mirror is measured, with MIRROR_PID set; ended by SIGTERM",
    )
    arguments = parser.parse_args()
    scenario = tomllib.loads(arguments.scenario.read_text())
    indexes = range(scenario["cluster"]["mirrors"])
    if "fault" in scenario:
        first_index, last_index = map(int, scenario["fault"][-1]["mirrors"].split("-"))
        indexes = range(first_index, last_index + 1)

    with tempfile.TemporaryDirectory(dir=arguments.work_dir) as directory_name:
        directory = Path(directory_name)
        install_binaries(arguments.binary_directory.resolve(), directory, indexes)
        command = [str(directory / "quorumsync-harness"), "run", str(arguments.scenario)]
        harness = subprocess.Popen([*command, "--work-dir", directory_name], stdout=sys.stderr)
        mirrors = [Mirror(directory / "cluster" / f"mirror-{index}", harness) for index in indexes]
        with ThreadPoolExecutor(len(mirrors)) as pool:
            profilers = [arguments.profiler, *[None] * (len(mirrors) - 1)]
            samples = list(pool.map(measure_mirror, mirrors, [scenario] * len(mirrors), profilers))
        if harness.wait() != 0:
            sys.exit(f"the harness exited with status {harness.returncode}, so there is no figure")
    print_results(mirrors, samples)


if __name__ == "__main__":
    main()
