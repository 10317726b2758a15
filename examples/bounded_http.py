"""HTTP requests to an untrusted node, with bounds on the time and the memory of each reply."""

import asyncio
import json
import ssl
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import aclosing, asynccontextmanager
from typing import Any

import httpx

from encoding import VerificationError, require

# A reply or a line gets this long. Parallel requests share a link, so each MIN_BYTES_PER_S that any
# of them receives gives one second back to all.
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
        self._timeouts: set[asyncio.Timeout] = set()

    async def fetch_body(self, path: str, max_bytes: int) -> bytes:
        async with self._semaphore, self._open_reply(path) as parts, self._limit_time():
            body = bytearray()
            while await self._receive_part(parts, body, max_bytes):
                pass
            return bytes(body)

    async def stream_lines(self, path: str, max_line_bytes: int) -> AsyncGenerator[bytes, None]:
        """Yield only complete lines: a proxy ends the body normally even if the node crashed."""
        async with self._open_reply(path) as parts:
            buffer = bytearray()
            while True:
                async with self._limit_time():
                    while part := await self._receive_part(parts, buffer, max_line_bytes):
                        if b"\n" in part:
                            break
                    else:
                        raise ConnectionError("the mirror closed the stream")
                *lines, buffer = buffer.split(b"\n")
                for line in lines:
                    yield bytes(line)

    @asynccontextmanager
    async def _open_reply(self, path: str) -> AsyncIterator[AsyncIterator[bytes]]:
        async with self._limit_time():
            response = await self._http.send(self._http.build_request("GET", path), stream=True)
        async with aclosing(response):
            # Raw, because a compressed part could expand to any size.
            parts, status = response.aiter_raw(), response.status_code
            if not response.is_success:
                async with self._limit_time():
                    message = f"the mirror answered {status}: {await anext(parts, b'')!r:.500}"
                is_transient = response.is_server_error or status == 429
                raise ConnectionError(message) if is_transient else ValueError(message)
            yield parts

    @asynccontextmanager
    async def _limit_time(self) -> AsyncIterator[None]:
        async with asyncio.timeout(BASE_TIMEOUT_S) as timeout:
            self._timeouts.add(timeout)
            try:
                yield
            finally:
                self._timeouts.remove(timeout)

    async def _receive_part(
        self, parts: AsyncIterator[bytes], buffer: bytearray, max_bytes: int
    ) -> bytes:
        """Append the next part of a body to `buffer` and return it; it is empty at the end."""
        require(len(buffer) <= max_bytes, f"the mirror's reply exceeds {max_bytes} bytes")
        part = await anext(parts, b"")
        buffer += part
        latest_deadline = asyncio.get_running_loop().time() + BASE_TIMEOUT_S
        for timeout in self._timeouts:
            if (deadline := timeout.when()) and not timeout.expired():
                timeout.reschedule(min(deadline + len(part) / MIN_BYTES_PER_S, latest_deadline))
        return part


def decode_json(data: bytes) -> Any:
    """Refuse JSON that is denser than any reply, since it takes up to 50 times its size."""
    token_count = sum(map(data.count, b",:[{"))
    require(token_count <= 1000 + len(data) // 8, f"the mirror's reply has {token_count} tokens")
    try:
        return json.loads(data)
    except (ValueError, RecursionError) as error:
        raise VerificationError(f"the mirror's reply is not JSON: {error}") from error
