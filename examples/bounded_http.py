"""HTTP requests to an untrusted node, with bounds on the time and the memory of each reply."""

import asyncio
import json
import ssl
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import aclosing, asynccontextmanager
from typing import Any

import httpx

from encoding import VerificationError, require

# A header gets this long. A body or a line gets one more second for each MIN_BYTES_PER_S.
BASE_TIMEOUT_S = 15.0
MIN_BYTES_PER_S = 16 << 10
MAX_PARALLEL_REQUESTS = 32


class BoundedClient:
    """Raises one of TRANSIENT_ERRORS for a failure that is worth a retry."""

    TRANSIENT_ERRORS = (httpx.TransportError, ConnectionError, TimeoutError)

    def __init__(self, url: httpx.URL) -> None:
        headers = {"Accept-Encoding": "identity"}
        if token := url.password or url.username:
            headers["Authorization"] = f"Bearer {token}"
        self._http = httpx.AsyncClient(
            base_url=url.copy_with(userinfo=b""),
            headers=headers,
            limits=httpx.Limits(),
            timeout=None,
            verify=ssl.create_default_context(),
            # A proxy from the environment would see the token of an http URL.
            trust_env=url.scheme == "https",
        )
        self._semaphore = asyncio.Semaphore(MAX_PARALLEL_REQUESTS)

    async def fetch_body(self, path: str, max_bytes: int) -> bytes:
        async with self._semaphore, self._open_reply(path) as parts:
            started_at, body = read_clock(), bytearray()
            while await receive_part(parts, body, started_at, max_bytes):
                pass
            return bytes(body)

    async def stream_lines(self, path: str, max_line_bytes: int) -> AsyncGenerator[bytes, None]:
        """Yield only complete lines: a proxy ends the body normally even if the node crashed."""
        async with self._open_reply(path) as parts:
            started_at, buffer = read_clock(), bytearray()
            while part := await receive_part(parts, buffer, started_at, max_line_bytes):
                if b"\n" in part:
                    *lines, buffer = buffer.split(b"\n")
                    for line in lines:
                        yield bytes(line)
                    started_at = read_clock()
        raise ConnectionError("the mirror closed the stream")

    @asynccontextmanager
    async def _open_reply(self, path: str) -> AsyncIterator[AsyncIterator[bytes]]:
        async with asyncio.timeout(BASE_TIMEOUT_S):
            response = await self._http.send(self._http.build_request("GET", path), stream=True)
        async with aclosing(response):
            # Raw, because a compressed part could expand to any size.
            parts, status = response.aiter_raw(), response.status_code
            if not response.is_success:
                async with asyncio.timeout(BASE_TIMEOUT_S):
                    message = f"the mirror answered {status}: {await anext(parts, b'')!r:.500}"
                is_transient = response.is_server_error or status == 429
                raise ConnectionError(message) if is_transient else ValueError(message)
            yield parts


def read_clock() -> float:
    return asyncio.get_running_loop().time()


async def receive_part(
    parts: AsyncIterator[bytes], buffer: bytearray, started_at: float, max_bytes: int
) -> bytes:
    """Append the next part of a body to `buffer` and return it; it is empty at the body's end."""
    require(len(buffer) <= max_bytes, f"the mirror's reply exceeds {max_bytes} bytes")
    async with asyncio.timeout_at(started_at + BASE_TIMEOUT_S + len(buffer) / MIN_BYTES_PER_S):
        part = await anext(parts, b"")
    buffer += part
    return part


def decode_json(data: bytes) -> Any:
    """Refuse JSON that is denser than any reply, since it takes up to 50 times its size."""
    token_count = sum(map(data.count, b",:[{"))
    require(token_count <= 1000 + len(data) // 8, f"the mirror's reply has {token_count} tokens")
    try:
        return json.loads(data)
    except (ValueError, RecursionError) as error:
        raise VerificationError(f"the mirror's reply is not JSON: {error}") from error
