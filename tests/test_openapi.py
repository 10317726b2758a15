"""Each role behaves as its OpenAPI document says."""

import json
from pathlib import Path

import httpx
import jsonschema_rs
import pytest

from support import AUTHORITIES, MIRROR, REPOSITORY, TIMEOUT_S, Cluster, run_command


@pytest.mark.parametrize("node", [MIRROR, AUTHORITIES[0]])
def test_schemathesis_finds_no_failure(cluster: Cluster, tmp_path: Path, node: str) -> None:
    cluster.submit_transfer(0, 9, 1)
    config_path = REPOSITORY / "tests/schemathesis.toml"
    url = f"{cluster.get_url(node)}/openapi.json"
    run_command("schemathesis", "--config-file", config_path, "run", url, cwd=tmp_path)


def test_stream_lines_match_their_schema(cluster: Cluster) -> None:
    cluster.submit_transfer(0, 9, 1)
    with httpx.Client(base_url=cluster.get_url(MIRROR), timeout=TIMEOUT_S) as client:
        schema = client.get("/openapi.json").json() | {"$ref": "#/components/schemas/StreamEvent"}
        validator = jsonschema_rs.validator_for(schema)
        with client.stream("GET", "/v1/checkpoints/stream?from=1&proof=true") as response:
            for event in map(json.loads, response.iter_lines()):
                validator.validate(event)
                if event.get("updates"):
                    return
    pytest.fail("the stream ended before a line with updates")
