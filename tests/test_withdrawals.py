"""examples/pay_withdrawal.sh pays once, wherever it is killed."""

import json
import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

import httpx
import pytest

from support import AUTHORITIES, MIRROR, REPOSITORY, TIMEOUT_S, Cluster, start_process, wait_until

PAYER, PAYEE = 3, 9999
# Runs the real command, and then kills the script if that was the subcommand in KILL_AFTER.
WRAPPER = """#!/bin/sh
{command} "$@"
status=$?
[ "$1" != "$KILL_AFTER" ] || kill -KILL $PPID
exit $status
"""


@dataclass
class Withdrawal:
    cluster: Cluster
    directory: Path

    def build_command(self, *options: str, amount: int = 5, kill_after: str = "") -> list[str]:
        return [
            "env",
            f"PATH={self.directory}:{os.environ['PATH']}",
            f"KILL_AFTER={kill_after}",
            f"QUORUMSYNC_GENESIS={self.cluster.genesis_path}",
            f"QUORUMSYNC_AUTHORITIES={','.join(map(self.cluster.get_url, AUTHORITIES))}",
            f"QUORUMSYNC_MIRROR={self.cluster.get_url(MIRROR)}",
            f"{REPOSITORY}/examples/pay_withdrawal.sh",
            f"{self.directory}/withdrawal",
            f"--key={self.cluster.genesis_path.parent}/account-{PAYER}.key",
            *(f"--from={PAYER}", f"--to={PAYEE}", f"--amount={amount}", *options),
        ]

    def run_script(self, *options: str, amount: int = 5, kill_after: str = "") -> int:
        command = self.build_command(*options, amount=amount, kill_after=kill_after)
        return subprocess.run(command, timeout=TIMEOUT_S).returncode

    def read_statuses(self) -> list[str]:
        """Return the outcome, or else the status, of each signed attempt."""
        paths = sorted(self.directory.glob("withdrawal.*.json"))
        return [self._read_status(json.loads(path.read_text())["id"]) for path in paths]

    def _read_status(self, update_id: str) -> str:
        url = f"{self.cluster.get_url(MIRROR)}/v1/updates/{update_id}"
        reply = wait_until(
            lambda: reply.json() if (reply := httpx.get(url)).is_success else None,
            "a read succeeds",
        )
        return str(reply["update"]["outcome"] if "update" in reply else reply["status"])


@pytest.fixture
def withdrawal(cluster: Cluster, tmp_path: Path) -> Withdrawal:
    wrapper_path = tmp_path / "quorumsync"
    wrapper_path.write_text(WRAPPER.format(command=shutil.which("quorumsync")))
    wrapper_path.chmod(0o755)
    return Withdrawal(cluster, tmp_path)


@pytest.mark.parametrize(("subcommand", "status"), [("sign", "not_found"), ("submit", "applied")])
def test_killed_run_is_completed_with_the_same_update(
    withdrawal: Withdrawal, subcommand: str, status: str
) -> None:
    assert withdrawal.run_script(kill_after=subcommand) == -9
    assert withdrawal.read_statuses() == [status]
    assert [withdrawal.run_script(), withdrawal.run_script()] == [0, 0]
    assert withdrawal.read_statuses() == ["applied"]


def test_expired_attempt_is_signed_again_once(withdrawal: Withdrawal) -> None:
    assert withdrawal.run_script("--ttl=1ms", kill_after="sign") == -9
    wait_until(lambda: withdrawal.read_statuses() == ["expired"], "the attempt has expired")
    command = withdrawal.build_command()
    with start_process(*command) as first, start_process(*command) as second:
        first.wait(TIMEOUT_S)
        second.wait(TIMEOUT_S)
    wait_until(lambda: withdrawal.run_script() == 0, "the withdrawal is paid")
    assert withdrawal.read_statuses() == ["expired", "applied"]


def test_update_without_effect_is_not_signed_again(withdrawal: Withdrawal) -> None:
    wait_until(lambda: withdrawal.run_script(amount=2**63) == 3, "the script reports no effect")
    assert withdrawal.read_statuses() == ["insufficient_funds"]
