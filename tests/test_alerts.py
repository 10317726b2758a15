"""Each alert of deploy/alerts.yml fires on its condition, and no other does, in simulated time."""

from pathlib import Path

import pytest
import yaml

from support import REPOSITORY, run_command

RULES_PATH = REPOSITORY / "deploy/alerts.yml"
GROUPS = yaml.safe_load(RULES_PATH.read_bytes())["groups"]
# The slowest report: two successive connections stall for 4 s each, with a redial between them.
MAX_REPORT_DELAY_MS = 8_500
SAMPLE_COUNT = 80
# A series is its first value and its increase per scrape. None is a metric without samples.
Metrics = dict[str, tuple[int, int] | None]
HEALTHY_NODE: Metrics = {
    "up": (1, 0),
    "archive_lag_ms": (60_000, 0),
    "disk_time_until_full_s": (86_400, -15),
    "lag_ms": (300, 0),
    "warnings": (0, 0),
    'problem{kind="ledger_stalled"}': (0, 0),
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
    "authority_is_member": (1, 0),
}
AUTHORITIES = [f"authority-{index}" for index in range(7)]
MIRRORS = ["mirror-0"]
DOWN: Metrics = dict.fromkeys(HEALTHY_AUTHORITY) | {"up": (0, 0)}
STALLED: Metrics = {'problem{kind="ledger_stalled"}': (1, 0)}
LAGGING: Metrics = {"lag_ms": (900_000, 1_000), "sync_missing_bytes": (10**9, 1_000)}

CASES: list[tuple[list[str], Metrics, list[str]]] = [
    ([], {}, []),
    (AUTHORITIES[:1], DOWN, ["NodeDown"]),
    (AUTHORITIES[:2], DOWN, ["NodeDown", "QuorumAtRisk"]),
    (AUTHORITIES, DOWN, ["NodeDown", "QuorumAtRisk", "LedgerHalted"]),
    # The first two report false progress.
    (AUTHORITIES[2:], {"authority_certified_through": (9, 0)}, ["LedgerHalted"]),
    (AUTHORITIES[:1], {"authority_is_active": (0, 0)}, ["AuthorityInactive"]),
    (
        AUTHORITIES[:2],
        {"authority_is_disk_full": (1, 0), "authority_is_active": (0, 0)},
        ["DiskFull", "AuthorityInactive", "QuorumAtRisk"],
    ),
    (AUTHORITIES[2:], DOWN, ["NodeDown", "QuorumAtRisk", "LedgerHalted"]),
    (AUTHORITIES[2:], STALLED, ["NodeProblem", "LedgerStalled", "LedgerHalted"]),
    (AUTHORITIES[:2], STALLED, ["NodeProblem"]),
    (AUTHORITIES[:3], STALLED, ["NodeProblem", "LedgerStalled"]),
    (MIRRORS, {'problem{kind="ledger_forked"}': (1, 0)}, ["NodeProblem", "LedgerForked"]),
    (MIRRORS, {'problem{kind="disk_slow"}': (1, 0)}, ["NodeProblem"]),
    (AUTHORITIES[:1], {"authority_is_clock_skewed": (1, 0)}, ["ClockSkewed"]),
    (MIRRORS, {"sync_behind": (1, 0)}, ["MirrorBehind"]),
    (MIRRORS, LAGGING, ["NodeNotGaining"]),
    (MIRRORS, LAGGING | {"sync_missing_bytes": (10**9, -1_000)}, []),
    (MIRRORS, {"sync_is_disk_full": (1, 0)}, ["DiskFull"]),
    (MIRRORS, {"sync_damaged_item_count": (1, 0)}, ["DiskDamaged"]),
    (MIRRORS, {"sync_chunks_repaired_total": (0, 1)}, ["DiskDamaged"]),
    (MIRRORS, {"disk_time_until_full_s": (20_000, -15)}, ["DiskFilling"]),
    (AUTHORITIES[:1], {"archive_lag_ms": (900_000, 15_000)}, ["ArchiveLagging"]),
    (MIRRORS, {"warnings": (1, 0)}, ["AuthenticationFailing"]),
    (MIRRORS, {"sync_banned_peers": (1, 0)}, ["PeerProvenFaulty"]),
]


def format_series(node: str, metric: str, extra_label: str = "") -> str:
    name, _, own_label = metric.removesuffix("}").partition("{")
    labels = [
        f'job="quorumsync-{node.split("-")[0]}"',
        f'instance="{node}"',
        own_label,
        extra_label,
    ]
    return f"{name if name == 'up' else f'quorumsync_{name}'}{{{','.join(filter(None, labels))}}}"


def create_series(node: str, overrides: Metrics) -> dict[str, str]:
    metrics = (HEALTHY_AUTHORITY if node in AUTHORITIES else HEALTHY_NODE) | overrides
    return {
        format_series(node, name): f"{series[0]}{series[1]:+}x{SAMPLE_COUNT}"
        for name, series in metrics.items()
        if series
    }


def create_fleet_series(nodes: list[str], overrides: Metrics) -> dict[str, str]:
    series: dict[str, str] = {}
    for node in AUTHORITIES + MIRRORS:
        series |= create_series(node, overrides if node in nodes else {})
    return series


def create_false_series(node: str) -> dict[str, str]:
    """Every metric several times, with odd values and with the labels that alerts overwrite."""
    values = [f"{start}x{SAMPLE_COUNT}" for start in ("0+0", "1+0", "40+0", "90000+60")]
    values += [" ".join([value] * SAMPLE_COUNT) for value in ("NaN", "Inf", "-Inf")]
    return {
        format_series(node, name, f'{label}="{index}"'): value
        for name in HEALTHY_AUTHORITY
        for label in ("severity", "alertname")
        for index, value in enumerate(values)
    }


def check_alerts(
    directory: Path, series: dict[str, str], expected: list[str], name_pattern: str = ".+"
) -> None:
    """Fail unless the firing alerts that match `name_pattern` are exactly `expected`."""
    selector = f'alertstate="firing",alertname=~"Quorumsync({name_pattern})"'
    query = {
        "expr": f"group by (alertname) (ALERTS{{{selector}}})",
        "eval_time": "15m",
        "exp_samples": [
            {"labels": f'{{alertname="Quorumsync{name}"}}', "value": 1} for name in expected
        ],
    }
    input_series = [{"series": name, "values": values} for name, values in series.items()]
    interval = "15s"
    test = {"interval": interval, "input_series": input_series, "promql_expr_test": [query]}
    suite = {"rule_files": [str(RULES_PATH)], "evaluation_interval": interval, "tests": [test]}
    path = directory / "test.yml"
    path.write_text(yaml.safe_dump(suite))
    run_command("promtool", "test", "rules", path)


@pytest.mark.parametrize(("nodes", "overrides", "expected"), CASES)
def test_exactly_the_expected_alerts_fire(
    tmp_path: Path, nodes: list[str], overrides: Metrics, expected: list[str]
) -> None:
    check_alerts(tmp_path, create_fleet_series(nodes, overrides), expected)


@pytest.mark.parametrize(("nodes", "overrides", "expected"), [case for case in CASES if case[2]])
def test_faulty_nodes_cannot_silence_alerts_about_others(
    tmp_path: Path, nodes: list[str], overrides: Metrics, expected: list[str]
) -> None:
    series = create_fleet_series(nodes, overrides)
    faulty_authorities = [node for node in AUTHORITIES if node not in nodes][:2]
    for node in [*faulty_authorities, "mirror-1"]:
        series |= create_false_series(node)
    check_alerts(tmp_path, series, expected, "|".join(expected))


def test_standbys_neither_hide_nor_cause_a_quorum_at_risk(tmp_path: Path) -> None:
    standbys, is_member = AUTHORITIES[4:], "authority_is_member"
    series = create_fleet_series(standbys, {is_member: (0, 0)})
    one_down = {key: value for key, value in series.items() if AUTHORITIES[0] not in key}
    check_alerts(
        tmp_path, one_down | create_series(AUTHORITIES[0], DOWN), ["QuorumAtRisk"], "QuorumAtRisk"
    )
    for node in standbys:
        series[format_series(node, "up")] = f"1 0+0x{SAMPLE_COUNT}"
        series[format_series(node, "authority_is_active")] = "1 stale"
        series[format_series(node, is_member)] = "0 stale"
    check_alerts(tmp_path, series, [], "QuorumAtRisk")


def test_node_in_a_crash_loop_is_down(tmp_path: Path) -> None:
    series = create_fleet_series([], {})
    series[format_series(MIRRORS[0], "up")] = " ".join(["1 0"] * SAMPLE_COUNT)
    check_alerts(tmp_path, series, ["NodeDown"])


def test_stall_is_critical_if_too_few_authorities_remain_to_report_it(tmp_path: Path) -> None:
    series = create_fleet_series(AUTHORITIES[:2], STALLED)
    for node in AUTHORITIES[2:]:
        # These stop 30 s before the evaluation.
        series[format_series(node, "up")] = "1+0x57 0+0x9"
        series[format_series(node, "authority_certified_through")] = "0+60x57 stale"
    check_alerts(tmp_path, series, ["LedgerStalled", "LedgerHalted"], "Ledger.+")


def parse_duration_ms(text: str) -> int:
    return int(text[:-2]) if text.endswith("ms") else 1000 * int(text.removesuffix("s"))


@pytest.mark.parametrize("name", ["NodeProblem", "LedgerForked", "LedgerStalled", "DiskFull"])
def test_alert_fires_within_ten_seconds_of_the_fault(name: str) -> None:
    config = yaml.safe_load((REPOSITORY / "deploy/prometheus.yml").read_bytes())["global"]
    rules = {rule["alert"]: (group, rule) for group in GROUPS for rule in group["rules"]}
    group, rule = rules[f"Quorumsync{name}"]
    # At worst, each step has just missed the result of the one before.
    delays = [
        config["scrape_interval"],
        group.get("interval", config["evaluation_interval"]),
        rule.get("for", "0s"),
    ]
    assert MAX_REPORT_DELAY_MS + sum(map(parse_duration_ms, delays)) <= 10_000


def test_every_alert_has_a_case() -> None:
    tested = {f"Quorumsync{name}" for _, _, expected in CASES for name in expected}
    assert {rule["alert"] for group in GROUPS for rule in group["rules"]} == tested
