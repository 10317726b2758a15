"""A real Prometheus scrapes the nodes, and evaluates the alerts and the dashboard of deploy/."""

import json
import re
import shutil
import socket
import time
from collections.abc import Iterator
from functools import partial
from typing import Any

import httpx
import pytest
import yaml

from support import AUTHORITIES, MIRROR, REPOSITORY, TIMEOUT_S, Cluster, start_process, wait_until

DEPLOY = REPOSITORY / "deploy"
GROUPS = yaml.safe_load((DEPLOY / "alerts.yml").read_bytes())["groups"]
RULES = [rule for group in GROUPS for rule in group["rules"]]
PANELS = json.loads((DEPLOY / "grafana-dashboard.json").read_bytes())["panels"]
PANEL_QUERIES = [target["expr"] for panel in PANELS for target in panel["targets"]]


@pytest.fixture(scope="module")
def prometheus(
    cluster: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[httpx.Client]:
    """Prometheus with the sample configuration, once it has scraped every node of `cluster`."""
    config = yaml.safe_load((DEPLOY / "prometheus.yml").read_bytes())
    directory = tmp_path_factory.mktemp("prometheus")
    for job in config["scrape_configs"]:
        job["scheme"] = "http"
        job["static_configs"][0]["targets"] = [cluster.get_address(job["job_name"])]
        (directory / job["authorization"]["credentials_file"]).write_text("unused")
    (directory / "prometheus.yml").write_text(yaml.safe_dump(config))
    shutil.copy(DEPLOY / "alerts.yml", directory)

    # A bound socket that does not listen keeps its port from everyone except Prometheus.
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    address = f"127.0.0.1:{reservation.getsockname()[1]}"
    with (
        reservation,
        start_process(
            "prometheus",
            f"--web.listen-address={address}",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            cwd=directory,
        ),
        httpx.Client(base_url=f"http://{address}", timeout=TIMEOUT_S) as client,
    ):
        wait_until(lambda: client.get("/-/ready").is_success, "Prometheus is ready")
        wait_until(
            lambda: len(run_query(client, "sum_over_time(up[5m]) >= 2")) == len(AUTHORITIES) + 1,
            "every node is scraped twice",
        )
        yield client


def get_data(prometheus: httpx.Client, route: str, **parameters: str) -> Any:
    return prometheus.get(f"/api/v1/{route}", params=parameters).raise_for_status().json()["data"]


def run_query(prometheus: httpx.Client, query: str) -> Any:
    return get_data(prometheus, "query", query=query)["result"]


def get_active_alerts(prometheus: httpx.Client) -> set[str]:
    """Return the names of the pending and firing alerts, without their prefix."""
    alerts = get_data(prometheus, "alerts")["alerts"]
    return {alert["labels"]["alertname"].removeprefix("Quorumsync") for alert in alerts}


def test_no_token_goes_to_two_nodes() -> None:
    token_paths = [
        job["authorization"]["credentials_file"]
        for job in yaml.safe_load((DEPLOY / "prometheus.yml").read_bytes())["scrape_configs"]
        for group in job["static_configs"]
        for _ in group["targets"]
    ]
    assert len(set(token_paths)) == len(token_paths)


def test_every_rule_evaluates(prometheus: httpx.Client) -> None:
    def count_healthy_rules() -> int:
        groups = get_data(prometheus, "rules")["groups"]
        return sum(rule["health"] == "ok" for group in groups for rule in group["rules"])

    wait_until(lambda: count_healthy_rules() == len(RULES), "every rule is healthy")


def test_every_named_metric_exists(prometheus: httpx.Client) -> None:
    manual = (REPOSITORY / "docs/monitoring.md").read_text()
    text = " ".join([manual, *PANEL_QUERIES, *(rule["expr"] for rule in RULES)])
    names = set(re.findall(r"quorumsync_\w+", text))
    assert names
    assert names <= set(get_data(prometheus, "label/__name__/values"))


def test_every_panel_has_data(prometheus: httpx.Client) -> None:
    for query in PANEL_QUERIES:
        expression = query.replace("$__rate_interval", "5m")
        wait_until(partial(run_query, prometheus, expression), f"{expression} has data")


def test_lost_quorum_raises_alerts_until_it_returns(
    cluster: Cluster, prometheus: httpx.Client
) -> None:
    expected = {"LedgerStalled", "MirrorBehind", "NodeDown", "NodeProblem", "QuorumAtRisk"}
    with cluster.kill_nodes(*AUTHORITIES[2:]):
        wait_until(lambda: get_active_alerts(prometheus) >= expected, f"{expected} are active")
        for kind in ("ledger_stalled", "authority_unreachable"):
            query = f'count(ALERTS{{alertstate="firing",kind="{kind}"}}) == 3'
            wait_until(partial(run_query, prometheus, query), f"all running nodes report {kind}")
    # Other processes on this machine can fill the nodes' volume.
    wait_until(lambda: get_active_alerts(prometheus) <= {"DiskFilling"}, "no other alert is active")


def test_every_kind_of_problem_is_documented(prometheus: httpx.Client) -> None:
    manual = (REPOSITORY / "docs/monitoring.md").read_text().partition("## Problems")[2]
    documented = re.findall(r"^\| `(\w+)` \|", manual.partition("## Metrics")[0], re.MULTILINE)
    assert set(documented) - {"kind"} == set(get_data(prometheus, "label/kind/values"))


def test_every_series_of_an_honest_node_is_kept(cluster: Cluster, prometheus: httpx.Client) -> None:
    text = "".join(
        httpx.get(f"{cluster.get_url(node)}/metrics").text for node in (AUTHORITIES[0], MIRROR)
    )
    # A series can be newer than the last successful scrape.
    query = f"timestamp(up) > {time.time()} and up == 1"
    wait_until(
        lambda: len(run_query(prometheus, query)) == len(AUTHORITIES) + 1,
        "every node is scraped again",
    )
    for label, pattern in [("__name__", r"^quorumsync_\w+"), ("kind", r'kind="(\w+)"')]:
        dropped = set(re.findall(pattern, text, re.MULTILINE))
        dropped -= set(get_data(prometheus, f"label/{label}/values"))
        assert not dropped, "add these to the list in deploy/prometheus.yml"


def test_faulty_node_cannot_invent_series() -> None:
    for job in yaml.safe_load((DEPLOY / "prometheus.yml").read_bytes())["scrape_configs"]:
        patterns = {rule["action"]: rule["regex"] for rule in job["metric_relabel_configs"]}
        # Without wildcards or repetition, a pattern matches only finitely many values.
        for action in "labelkeep", "keep":
            assert re.fullmatch(r"[\w|();]+", patterns[action])
