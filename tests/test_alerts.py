"""Each alert of deploy/alerts.yml fires on its condition, and no other does, in simulated time."""

from pathlib import Path

import pytest
import yaml

from support import REPOSITORY, run_command

RULES_PATH = REPOSITORY / "deploy/alerts.yml"
SAMPLE_COUNT = 80
# A series is its first value and its increase per scrape. None is a metric without samples.
Metrics = dict[str, tuple[int, int] | None]
HEALTHY_NODE: Metrics = {
    "up": (1, 0),
    "lag_ms": (300, 0),
    "warnings": (0, 0),
    "sync_banned_peers": (0, 0),
    "sync_behind": (0, 0),
    "sync_chunks_repaired_total": (0, 0),
    "sync_damaged_item_count": (0, 0),
    "sync_is_disk_full": (0, 0),
    "sync_missing_bytes": (0, 0),
}
HEALTHY_AUTHORITY: Metrics = HEALTHY_NODE | {
    "authority_certified_through": (0, 60),
    "authority_is_active": (1, 0),
    "authority_is_clock_skewed": (0, 0),
    "authority_is_disk_full": (0, 0),
}
AUTHORITIES = [f"authority-{index}" for index in range(7)]
MIRRORS = ["mirror-0"]
DOWN: Metrics = dict.fromkeys(HEALTHY_AUTHORITY) | {"up": (0, 0)}
LAGGING: Metrics = {"lag_ms": (900_000, 1_000), "sync_missing_bytes": (10**9, 1_000)}

CASES: list[tuple[list[str], Metrics, list[str]]] = [
    ([], {}, []),
    (AUTHORITIES[:1], DOWN, ["NodeDown"]),
    (AUTHORITIES[:2], DOWN, ["NodeDown", "QuorumAtRisk"]),
    (AUTHORITIES, DOWN, ["NodeDown", "QuorumAtRisk", "LedgerHalted"]),
    # The first two report false progress.
    (AUTHORITIES[2:], {"authority_certified_through": (9, 0)}, ["LedgerHalted"]),
    (AUTHORITIES[:1], {"authority_is_active": (0, 0)}, ["AuthorityInactive"]),
    (AUTHORITIES[:2], {"authority_is_disk_full": (1, 0)}, ["DiskFull", "QuorumAtRisk"]),
    (AUTHORITIES[:1], {"authority_is_clock_skewed": (1, 0)}, ["ClockSkewed"]),
    (MIRRORS, {"sync_behind": (1, 0)}, ["MirrorBehind"]),
    (MIRRORS, LAGGING, ["NodeNotGaining"]),
    (MIRRORS, LAGGING | {"sync_missing_bytes": (10**9, -1_000)}, []),
    (MIRRORS, {"sync_is_disk_full": (1, 0)}, ["DiskFull"]),
    (MIRRORS, {"sync_damaged_item_count": (1, 0)}, ["DiskDamaged"]),
    (MIRRORS, {"sync_chunks_repaired_total": (0, 1)}, ["DiskDamaged"]),
    (MIRRORS, {"warnings": (1, 0)}, ["AuthenticationFailing"]),
    (MIRRORS, {"sync_banned_peers": (1, 0)}, ["PeerProvenFaulty"]),
]


def create_series(node: str, overrides: Metrics) -> list[dict[str, str]]:
    role = node.split("-")[0]
    labels = f'{{job="quorumsync-{role}",instance="{node}"}}'
    metrics = (HEALTHY_AUTHORITY if role == "authority" else HEALTHY_NODE) | overrides
    return [
        {
            "series": (name if name == "up" else f"quorumsync_{name}") + labels,
            "values": f"{series[0]}{series[1]:+}x{SAMPLE_COUNT}",
        }
        for name, series in metrics.items()
        if series
    ]


@pytest.mark.parametrize(("nodes", "overrides", "expected"), CASES)
def test_exactly_the_expected_alerts_fire(
    tmp_path: Path, nodes: list[str], overrides: Metrics, expected: list[str]
) -> None:
    input_series = [
        series
        for node in AUTHORITIES + MIRRORS
        for series in create_series(node, overrides if node in nodes else {})
    ]
    query = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "15m",
        "exp_samples": [
            {"labels": f'{{alertname="Quorumsync{name}"}}', "value": 1} for name in expected
        ],
    }
    test = {"interval": "15s", "input_series": input_series, "promql_expr_test": [query]}
    path = tmp_path / "test.yml"
    path.write_text(yaml.safe_dump({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    run_command("promtool", "test", "rules", path)


def test_every_alert_has_a_case() -> None:
    rules = yaml.safe_load(RULES_PATH.read_bytes())["groups"][0]["rules"]
    tested = {f"Quorumsync{name}" for _, _, expected in CASES for name in expected}
    assert {rule["alert"] for rule in rules} == tested
