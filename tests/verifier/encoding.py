"""The Borsh encoding and the keyed hash of docs/formats.md."""

from collections.abc import Callable
from typing import TypeVar

from blake3 import blake3

T = TypeVar("T")


class VerificationError(Exception):
    """The mirror sent something that the authorities did not certify."""


def require(condition: bool, message: str) -> None:
    if not condition:
        raise VerificationError(message)


def derive_key(domain: str) -> bytes:
    return f"quorumsync/1/{domain}".encode().ljust(32, b"\0")


def hash_bytes(domain: str, data: bytes) -> bytes:
    return blake3(data, key=derive_key(domain)).digest()


class Reader:
    """Decodes consecutive values from untrusted bytes."""

    def __init__(self, data: bytes) -> None:
        self._rest = memoryview(data)

    def read_bytes(self, length: int) -> bytes:
        require(length <= len(self._rest), f"expected {length} bytes, found {len(self._rest)}")
        value, self._rest = self._rest[:length], self._rest[length:]
        return bytes(value)

    def read_uint(self, bit_count: int) -> int:
        return int.from_bytes(self.read_bytes(bit_count // 8), "little")

    def read_list(self, read_item: Callable[[], T], max_count: int) -> list[T]:
        count = self.read_uint(32)
        require(count <= max_count, f"a list has {count} items, expected at most {max_count}")
        return [read_item() for _ in range(count)]

    def expect_end(self) -> None:
        require(not self._rest, f"{len(self._rest)} trailing bytes")
