"""A mirror with TLS and tokens admits only its clients, also across reloads."""

import json
import os
import re
import signal
import ssl
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import islice
from pathlib import Path

import httpx
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.rsa import RSAPrivateKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from support import MIRROR, TIMEOUT_S, Cluster, run_command, start_process, wait_until

OLD_TOKEN, NEW_TOKEN = "a" * 16, "b" * 16


def write_windows_text(path: Path, text: str) -> None:
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    path.chmod(0o600)


@dataclass
class SecuredMirror:
    http: httpx.Client
    process_id: int
    directory: Path

    def fetch_status_code(self, route: str, token: str | None = None) -> int:
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        return self.http.get(route, headers=headers).status_code

    def reload_tokens(self, text: str, expected_message: str) -> None:
        write_windows_text(self.directory / "tokens.txt", text)
        os.kill(self.process_id, signal.SIGHUP)
        log_path = self.directory / "node.log"
        wait_until(lambda: expected_message in log_path.read_text(), "the reload is logged")


@pytest.fixture
def mirror(cluster: Cluster, tmp_path: Path) -> Iterator[SecuredMirror]:
    tokens, certificate, key = (tmp_path / name for name in ("tokens.txt", "tls.crt", "tls.key"))
    address = cluster.get_address(MIRROR)
    run_command(
        *("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=mirror"),
        *("-addext", f"subjectAltName=IP:{address.split(':')[0]}"),
        *("-addext", "basicConstraints=critical,CA:FALSE"),
        *("-keyout", key, "-out", certificate),
    )
    context = ssl.create_default_context(cadata=certificate.read_text())
    write_windows_text(tokens, f"# Clients\n\n{OLD_TOKEN} # alice\n")
    for path in certificate, key:
        write_windows_text(path, path.read_text())
    table = f"[http]\ntokens = '{tokens}'\ntls = {{certificate = '{certificate}', key = '{key}'}}"
    original_path = cluster.get_settings_path(MIRROR)
    settings_path = original_path.with_name("secured.toml")
    settings_path.write_text(original_path.read_text().replace("[http]", table))
    with (
        cluster.kill_nodes(MIRROR),
        (tmp_path / "node.log").open("w") as log,
        start_process("quorumsync", "mirror", "--settings", settings_path, stderr=log) as process,
        httpx.Client(base_url=f"https://{address}", verify=context, timeout=TIMEOUT_S) as http,
    ):
        wait_until(lambda: http.get("/readyz").is_success, "the mirror is ready")
        yield SecuredMirror(http, process.pid, tmp_path)


def test_only_health_checks_need_no_token(mirror: SecuredMirror) -> None:
    document = mirror.http.get("/openapi.json", headers={"Authorization": f"Bearer {OLD_TOKEN}"})
    for route in [*document.json()["paths"], "/openapi.json"]:
        expected = 200 if route in ("/livez", "/readyz") else 401
        for token in None, NEW_TOKEN:
            assert mirror.fetch_status_code(route, token) == expected, route


def test_client_trusts_only_the_certificates_of_the_system(
    mirror: SecuredMirror, tmp_path_factory: pytest.TempPathFactory
) -> None:
    url = str(mirror.http.base_url).replace("//", f"//{OLD_TOKEN}@")
    command = ["quorumsync", "evidence", "list", url]
    environment = {"PATH": os.environ["PATH"]}
    result = subprocess.run(command, env=environment, capture_output=True, timeout=TIMEOUT_S)
    assert result.returncode == 1
    assert b"certificate" in result.stderr

    certificate_path = tmp_path_factory.mktemp("trusted") / "mirror.crt"
    certificate_path.write_text((mirror.directory / "tls.crt").read_text("utf-8-sig"))
    run_command(*command, env=environment | {"SSL_CERT_DIR": str(certificate_path.parent)})
    run_command(*command, env=environment | {"SSL_CERT_FILE": str(certificate_path)})


def test_reload_replaces_the_tokens_unless_one_is_invalid(mirror: SecuredMirror) -> None:
    for text, message, expected in [
        (f"{NEW_TOKEN}\nshort\n", "line 2: a token needs", [200, 401]),
        (NEW_TOKEN, "reloaded tokens", [401, 200]),
    ]:
        mirror.reload_tokens(text, message)
        codes = [mirror.fetch_status_code("/v1/status", token) for token in (OLD_TOKEN, NEW_TOKEN)]
        assert codes == expected


def test_removing_a_token_ends_its_stream(mirror: SecuredMirror) -> None:
    headers = {"Authorization": f"Bearer {OLD_TOKEN}"}
    watermark = mirror.http.get("/v1/status", headers=headers).json()["watermark"]
    route = f"/v1/checkpoints/stream?from={watermark}"
    with mirror.http.stream("GET", route, headers=headers) as response:
        events = map(json.loads, response.iter_lines())
        assert next(events)["type"] == "checkpoint"
        mirror.reload_tokens(NEW_TOKEN, "reloaded tokens")
        *_, last_event = islice(events, 200)
    assert last_event.get("code") == "unauthorized"


def expire_certificate(mirror: SecuredMirror) -> None:
    path, name = mirror.directory / "tls.crt", x509.Name.from_rfc4514_string("CN=mirror")
    key = load_pem_private_key(path.with_suffix(".key").read_text("utf-8-sig").encode(), None)
    assert isinstance(key, RSAPrivateKey)
    builder = (
        x509.CertificateBuilder()
        .issuer_name(name)
        .subject_name(name)
        .public_key(key.public_key())
        .serial_number(1)
        .not_valid_before(datetime(2000, 1, 1))
        .not_valid_after(datetime(2001, 1, 1))
    )
    path.write_bytes(builder.sign(key, SHA256()).public_bytes(Encoding.PEM))


def test_reload_refuses_an_expired_certificate(mirror: SecuredMirror) -> None:
    expire_certificate(mirror)
    mirror.reload_tokens(NEW_TOKEN, "reload")
    assert "certificate expired" in (mirror.directory / "node.log").read_text()
    assert mirror.fetch_status_code("/v1/status", OLD_TOKEN) == 200


def test_expired_certificate_in_use_stops_neither_a_start_nor_a_reload(
    cluster: Cluster, mirror: SecuredMirror
) -> None:
    expire_certificate(mirror)
    os.kill(mirror.process_id, signal.SIGKILL)
    os.waitid(os.P_PID, mirror.process_id, os.WEXITED | os.WNOWAIT)
    settings_path = cluster.get_settings_path(MIRROR).with_name("secured.toml")
    log_path = mirror.directory / "node.log"
    with (
        log_path.open("w") as log,
        start_process("quorumsync", "mirror", "--settings", settings_path, stderr=log) as process,
    ):
        wait_until(lambda: " started " in log_path.read_text(), "the mirror has started")
        process.send_signal(signal.SIGHUP)
        result = wait_until(
            lambda: re.search("reloaded|reload failed", log_path.read_text()), "it reloads"
        )
    assert result[0] == "reloaded"
