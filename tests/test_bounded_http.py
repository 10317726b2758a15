"""A mirror chooses neither the time nor the memory of the example's requests."""

import asyncio
import ssl
import time
from collections.abc import Iterable
from contextlib import AbstractContextManager, suppress
from http.server import BaseHTTPRequestHandler
from itertools import chain, repeat

import httpx
import pytest

from bounded_http import BoundedClient, decode_json
from encoding import VerificationError
from support import start_server

STATUS_LINE = b"HTTP/1.0 200 OK\r\n"
HEADER = STATUS_LINE + b"\r\n"


def start_mirror(parts: Iterable[bytes]) -> AbstractContextManager[str]:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with suppress(ConnectionError):
                for part in parts:
                    self.wfile.write(part)
                    time.sleep(0.05)

    return start_server(Handler)


def fetch_body(url: str) -> bytes:
    return asyncio.run(BoundedClient(httpx.URL(url)).fetch_body("/", 1000))


async def collect_lines(url: str, lines: list[bytes]) -> None:
    async for line in BoundedClient(httpx.URL(url)).stream_lines("/", 1000):
        lines.append(line)


@pytest.mark.parametrize("prefix", [STATUS_LINE, HEADER], ids=["header", "body"])
def test_slow_reply_times_out(prefix: bytes, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("bounded_http.BASE_TIMEOUT_S", 0.5)
    with start_mirror(chain([prefix], repeat(b"x", 500))) as url, pytest.raises(TimeoutError):
        fetch_body(url)


def test_long_body_and_long_line_are_refused() -> None:
    with start_mirror([HEADER, bytes(1001)]) as url:
        with pytest.raises(VerificationError, match="exceeds 1000 bytes"):
            fetch_body(url)
        with pytest.raises(VerificationError, match="exceeds 1000 bytes"):
            asyncio.run(collect_lines(url, []))


def test_dense_json_is_refused() -> None:
    with pytest.raises(VerificationError, match="tokens"):
        decode_json(b"[" + 10_000 * b"[]," + b"0]")


def test_truncated_line_is_a_transient_failure() -> None:
    lines: list[bytes] = []
    with start_mirror([HEADER, b"1\n2", b"2\n3"]) as url, pytest.raises(ConnectionError):
        asyncio.run(collect_lines(url, lines))
    assert lines == [b"1", b"22"]


@pytest.mark.parametrize("userinfo", ["token", "user:token"])
def test_token_goes_only_to_the_mirror(userinfo: str, monkeypatch: pytest.MonkeyPatch) -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.wfile.write(HEADER + self.headers["Authorization"].encode())

    with start_server(Handler) as url, start_mirror([HEADER, b"proxy"]) as proxy_url:
        monkeypatch.setenv("http_proxy", proxy_url)
        monkeypatch.setenv("no_proxy", "")
        assert fetch_body(url.replace("//", f"//{userinfo}@")) == b"Bearer token"


def test_system_certificates_are_trusted(monkeypatch: pytest.MonkeyPatch) -> None:
    purposes: list[ssl.Purpose] = []
    monkeypatch.setattr("ssl.SSLContext.load_default_certs", purposes.append)
    BoundedClient(httpx.URL("https://localhost"))
    assert purposes == [ssl.Purpose.SERVER_AUTH]


def test_parallel_requests_share_the_minimum_rate(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("bounded_http.BASE_TIMEOUT_S", 2)

    async def fetch_bodies(url: str) -> list[bytes]:
        client = BoundedClient(httpx.URL(url))
        return await asyncio.gather(*(client.fetch_body("/", 1 << 20) for _ in range(32)))

    # Each reply takes 4 s, at a quarter of the minimum rate.
    with start_mirror([HEADER, *repeat(bytes(200), 80)]) as url:
        assert asyncio.run(fetch_bodies(url)) == 32 * [bytes(16_000)]
