"""Reads an account from a mirror, and returns only what its proofs show."""

import asyncio
import struct
from base64 import b64decode
from collections import deque
from collections.abc import AsyncGenerator, Collection, Iterator
from contextlib import aclosing, contextmanager
from typing import Any

import httpx

from bounded_http import BoundedClient, decode_json
from encoding import VerificationError, hash_bytes, require
from proofs import MAX_CHUNK_BYTES, Header, Transfer, Verifier, count_withdrawals

MAX_BALANCE_REPLY_BYTES = 256 << 10
MAX_CHECKPOINT_REPLY_BYTES = 8 << 20
MAX_PARALLEL_CHECKPOINTS = 16
MAX_QUEUED_PROOF_BYTES = 8 << 20
# Only whole chunks are hashed in native code. Python would fall behind with larger proofs.
MAX_HASHED_PROOF_BYTES = 32 << 10


class Mirror:
    def __init__(
        self, url: httpx.URL, verifier: Verifier, account: int, checks_withdrawals: bool
    ) -> None:
        self._http = BoundedClient(url)
        self._verifier = verifier
        self._account = account
        self._checks_withdrawals = checks_withdrawals

    async def get_balance(self) -> tuple[Header, int]:
        path = f"/v1/accounts/{self._account}/balance?proof=true"
        reply = decode_json(await self._http.fetch_body(path, MAX_BALANCE_REPLY_BYTES))
        with reject_malformed_reply():
            return self._verifier.verify_balance(b64decode(reply["proof"]), self._account)

    async def stream_transfers(self, checkpoints: range) -> AsyncGenerator[list[Transfer], None]:
        """Yield, for each of `checkpoints` in order, the applied transfers of the account."""
        path = f"/v1/checkpoints/stream?from={checkpoints.start}&accounts={self._account}"
        # A line holds each update twice in Base64, and the JSON of its fields.
        max_line_bytes = (1 << 20) + 5 * self._verifier.max_checkpoint_bytes
        lines = self._http.stream_lines(f"{path}&proof=true", max_line_bytes)
        tasks: deque[asyncio.Task[list[Transfer]]] = deque()
        try:
            async with aclosing(lines):
                for number in checkpoints:
                    proof = read_proof(decode_json(await anext(lines)))
                    tasks.append(asyncio.create_task(self._verify_line(number, proof)))
                    is_large = len(proof) > MAX_QUEUED_PROOF_BYTES
                    while len(tasks) >= (1 if is_large else MAX_PARALLEL_CHECKPOINTS):
                        yield await tasks.popleft()
            while tasks:
                yield await tasks.popleft()
        finally:
            await cancel_tasks(tasks)

    async def _verify_line(self, number: int, proof: bytes) -> list[Transfer]:
        needs_chunks = self._checks_withdrawals or len(proof) > MAX_HASHED_PROOF_BYTES
        chunks = await self._fetch_chunks(number) if needs_chunks else {}
        transfers: list[Transfer] = []
        if proof:
            header, transfers = self._verifier.verify_transfers(proof, chunks)
            require_number(header, number)
        # Once every withdrawal is known, the balance reveals any omitted deposit.
        expected_count = sum(count_withdrawals(chunk, self._account) for chunk in chunks.values())
        require(
            sum(item.payer == self._account for item in transfers) >= expected_count,
            f"checkpoint {number} has {expected_count} withdrawal(s), and the mirror omitted one",
        )
        return [item for item in transfers if item.is_applied]

    async def _fetch_chunks(self, number: int) -> dict[bytes, bytes]:
        """Return every chunk of checkpoint `number`, by digest."""
        path = f"/v1/checkpoints/{number}"
        reply = decode_json(await self._http.fetch_body(path, MAX_CHECKPOINT_REPLY_BYTES))
        with reject_malformed_reply():
            header, digests = self._verifier.verify_chunk_list(
                b64decode(reply["proof"]), reply["chunks"]
            )
        require_number(header, number)
        tasks = [
            asyncio.create_task(self._http.fetch_body(f"{path}/chunks/{index}", MAX_CHUNK_BYTES))
            for index in range(len(digests))
        ]
        try:
            chunks = await asyncio.gather(*tasks)
        finally:
            await cancel_tasks(tasks)
        chunks_by_digest = {hash_bytes("chunk", chunk): chunk for chunk in chunks}
        require(list(chunks_by_digest) == digests, f"a chunk does not match checkpoint {number}")
        return chunks_by_digest


async def cancel_tasks(tasks: Collection[asyncio.Task[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


def read_proof(event: Any) -> bytes:
    """Return the proof of a stream line, which is empty if the line has no updates."""
    with reject_malformed_reply():
        if event["type"] == "error":
            raise ConnectionError(f"the stream ended: {event!r:.500}")
        return b64decode(event["proof"]) if event["updates"] else b""


def require_number(header: Header, number: int) -> None:
    require(
        header.number == number, f"expected a proof of checkpoint {number}, found {header.number}"
    )


@contextmanager
def reject_malformed_reply() -> Iterator[None]:
    try:
        yield
    except (KeyError, TypeError, ValueError, struct.error) as error:
        raise VerificationError(f"the mirror's reply is malformed: {error!r:.500}") from error
