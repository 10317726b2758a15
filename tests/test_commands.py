"""The `sh` blocks of the manual work as written."""

import pytest

from support import REPOSITORY, run_command


@pytest.mark.parametrize(
    "page",
    [
        "archives",
        "auditing",
        "committee",
        "exchange",
        "monitoring",
        "operations",
        "python",
        "runbook",
    ],
)
def test_commands_succeed(page: str) -> None:
    run_command(REPOSITORY / "scripts/run-doc", REPOSITORY / f"docs/{page}.md")
