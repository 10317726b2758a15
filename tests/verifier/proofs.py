"""Verifies balance, inclusion and freshness proofs of era 0, as docs/formats.md specifies."""

import struct
from collections.abc import Mapping
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, NamedTuple

from encoding import Reader, hash_bytes, require
from signatures import is_valid_signature
from slice_proof import verify_slice

HEADER = struct.Struct("<H 32s Q 32s 32s Q I Q Q Q 32s 32s Q 32s")
CHUNK_DESCRIPTOR = struct.Struct("<32s I I I")
UPDATE_PREFIX = struct.Struct("<Q Q Q 32x B")
TRANSFER_TAG = 0
APPLIED_OUTCOME = b"\0"
MAX_ANCESTORS = 255
MAX_PATH_LENGTH = 32
MAX_CHUNK_BYTES = 256 << 10
MAX_CHECKPOINT_BYTES = 256 << 20


class Header(NamedTuple):
    format_version: int
    ledger_id: bytes
    number: int
    parent_digest: bytes
    cut_digest: bytes
    timestamp_ms: int
    update_count: int
    cumulative_update_count: int
    cumulative_byte_count: int
    cumulative_chunk_count: int
    chunk_list_root: bytes
    outcomes_root: bytes
    account_count: int
    state_root: bytes


@dataclass(frozen=True)
class Transfer:
    update_id: str
    payer: int
    payee: int
    amount: int
    memo: bytes
    is_applied: bool


class Verifier:
    """Its methods return only what a quorum of authorities signed, or raise VerificationError."""

    def __init__(self, genesis: dict[str, Any]) -> None:
        self.ledger_id = hash_bytes("genesis", encode_genesis(genesis))
        self._keys = [bytes.fromhex(key) for key in genesis["authority_keys"]]
        self._quorum = len(self._keys) - (len(self._keys) - 1) // 3
        byte_rate: int = len(self._keys) * genesis["parameters"]["stream_byte_rate"]
        self.max_checkpoint_bytes = min(byte_rate, MAX_CHECKPOINT_BYTES)

    def verify_balance(self, data: bytes, account: int) -> tuple[Header, int]:
        """Return the checkpoint of a BalanceProof, and the balance of `account` there."""
        proof = Reader(data)
        header = self._verify_checkpoint(proof)
        balances_root, keys_digest = proof.read_bytes(32), proof.read_bytes(32)
        state_root = hash_bytes("state", balances_root + keys_digest)
        require(state_root == header.state_root, "the state root does not match")
        balances = verify_slice(proof, "balances", balances_root, 8 * header.account_count)
        proof.expect_end()
        require(account < header.account_count, f"account {account} does not exist")
        return header, int.from_bytes(balances.get_bytes(8 * account, 8), "little")

    def verify_freshness(self, nonce: bytes, path: bytes, data: bytes, header: Header) -> None:
        """Verify with FreshnessStatements that the proven `header` was the latest at `nonce`."""
        root, proof = compute_nonce_root(nonce, path), Reader(data)
        era = proof.read_uint(32)
        require(era == 0, f"era {era} is unknown")
        groups = proof.read_list(
            lambda: (proof.read_uint(64), self._read_signatures(proof)), len(self._keys)
        )
        proof.expect_end()
        signers = [index for _, signatures in groups for index, _ in signatures]
        require_ascending("authority", sorted(signers))
        require(len(signers) >= self._quorum, f"{len(signers)} statements are not a quorum")
        for height, signatures in groups:
            statement = struct.pack("<I 32s Q", era, root, height)
            self._verify_signatures("sign-freshness", statement, signatures)
            # A header of version 1 is of era 0, and does not close it.
            require(header.number >= height, f"checkpoint {header.number} is below height {height}")

    def verify_chunk_list(
        self, data: bytes, descriptors: list[dict[str, Any]]
    ) -> tuple[Header, list[bytes]]:
        """Return the checkpoint of a CheckpointProof, and the digests of all its `descriptors`."""
        proof = Reader(data)
        header = self._verify_checkpoint(proof)
        proof.expect_end()
        root = hash_bytes("chunk-list", b"".join(map(encode_descriptor, descriptors)))
        require(root == header.chunk_list_root, "the chunk-list root does not match")
        return header, [bytes.fromhex(item["digest"]) for item in descriptors]

    def verify_transfers(
        self, data: bytes, known_chunks: Mapping[bytes, bytes] = {}
    ) -> tuple[Header, list[Transfer]]:
        """Return the checkpoint of an InclusionProof, and the transfers among its updates.

        `known_chunks` maps digests that the caller has computed to their chunks.
        """
        proof = Reader(data)
        header = self._verify_checkpoint(proof)
        max_list_bytes = CHUNK_DESCRIPTOR.size * header.update_count
        chunk_list = verify_slice(proof, "chunk-list", header.chunk_list_root, max_list_bytes)
        outcomes = verify_slice(proof, "outcomes", header.outcomes_root, header.update_count)
        chunk_indexes, transfers = [], []
        for _ in range(proof.read_uint(32)):
            chunk_indexes.append(proof.read_uint(32))
            require_ascending("chunk", chunk_indexes[-2:])
            offset = CHUNK_DESCRIPTOR.size * chunk_indexes[-1]
            descriptor = chunk_list.get_bytes(offset, CHUNK_DESCRIPTOR.size)
            digest, _, first_update_index, update_count = CHUNK_DESCRIPTOR.unpack(descriptor)
            update_indexes = proof.read_list(lambda: proof.read_uint(32), update_count)
            require_ascending("update", update_indexes)
            chunk = verify_slice(proof, "chunk", digest, MAX_CHUNK_BYTES, known_chunks.get(digest))
            for index in update_indexes:
                require(index < update_count, f"update index {index} is outside its chunk")
                start, end = struct.unpack("<II", chunk.get_bytes(4 * index, 8))
                outcome = outcomes.get_bytes(first_update_index + index, 1)
                if transfer := decode_transfer(chunk.get_bytes(start, end - start), outcome):
                    transfers.append(transfer)
        proof.expect_end()
        return header, transfers

    def _verify_checkpoint(self, proof: Reader) -> Header:
        ancestors = proof.read_list(lambda: read_header(proof), MAX_ANCESTORS)
        headers = [*ancestors, self._verify_certificate(proof)]
        for parent, child in pairwise(headers):
            is_parent = hash_header(parent) == child.parent_digest
            is_parent &= parent.number + 1 == child.number
            require(is_parent, f"checkpoint {child.number} has another parent")
        return headers[0]

    def _verify_certificate(self, proof: Reader) -> Header:
        header = read_header(proof)
        require(header.ledger_id == self.ledger_id, "the ledger ID differs from that of genesis")
        votes = self._read_signatures(proof)
        require(len(votes) >= self._quorum, f"{len(votes)} signatures are not a quorum")
        require_ascending("authority", [index for index, _ in votes])
        vote = struct.pack("<Q", header.number) + hash_header(header)
        self._verify_signatures("sign-checkpoint", vote, votes)
        return header

    def _read_signatures(self, proof: Reader) -> list[tuple[int, bytes]]:
        return proof.read_list(lambda: (proof.read_uint(16), proof.read_bytes(64)), len(self._keys))

    def _verify_signatures(
        self, domain: str, body: bytes, signatures: list[tuple[int, bytes]]
    ) -> None:
        message = hash_bytes(domain, self.ledger_id + body)
        for index, signature in signatures:
            require(index < len(self._keys), f"authority {index} does not exist")
            is_valid = is_valid_signature(self._keys[index], message, signature)
            require(is_valid, f"the signature of authority {index} is invalid")


def compute_nonce_root(nonce: bytes, data: bytes) -> bytes:
    path, node = Reader(data), hash_bytes("nonce-leaf", nonce)
    siblings = path.read_list(lambda: (path.read_uint(8), path.read_bytes(32)), MAX_PATH_LENGTH)
    path.expect_end()
    for tag, sibling in siblings:
        require(tag < 2, f"sibling tag {tag} is unknown")
        node = hash_bytes("nonce-node", sibling + node if tag == 0 else node + sibling)
    return node


def require_ascending(kind: str, indexes: list[int]) -> None:
    require(all(a < b for a, b in pairwise(indexes)), f"{kind} indexes are not strictly ascending")


def read_header(proof: Reader) -> Header:
    header = Header(*HEADER.unpack(proof.read_bytes(HEADER.size)))
    require(header.format_version == 1, f"header version {header.format_version} is unknown")
    return header


def hash_header(header: Header) -> bytes:
    return hash_bytes("checkpoint", HEADER.pack(*header))


def decode_transfer(update: bytes, outcome: bytes) -> Transfer | None:
    reader = Reader(update)
    expires_at_ms, payer, nonce, tag = UPDATE_PREFIX.unpack(reader.read_bytes(UPDATE_PREFIX.size))
    if tag != TRANSFER_TAG:
        return None
    return Transfer(
        update_id=f"{expires_at_ms}-{payer}-{nonce}",
        payer=payer,
        payee=reader.read_uint(64),
        amount=reader.read_uint(64),
        memo=reader.read_bytes(reader.read_uint(32)),
        is_applied=outcome == APPLIED_OUTCOME,
    )


def count_withdrawals(chunk: bytes, account: int) -> int:
    """Count the transfers of a certified `chunk` that `account` paid, with any outcome."""
    table_end = int.from_bytes(chunk[:4], "little")
    offsets = struct.iter_unpack("<I", chunk[: table_end - 4])
    prefixes = (UPDATE_PREFIX.unpack_from(chunk, offset) for (offset,) in offsets)
    return sum(payer == account and tag == TRANSFER_TAG for _, payer, _, tag in prefixes)


def encode_descriptor(item: dict[str, Any]) -> bytes:
    return CHUNK_DESCRIPTOR.pack(
        bytes.fromhex(item["digest"]),
        item["byte_count"],
        item["first_update_index"],
        item["update_count"],
    )


def encode_genesis(genesis: dict[str, Any]) -> bytes:
    keys, parameters = genesis["authority_keys"], genesis["parameters"]
    return struct.pack(
        f"<H Q I {32 * len(keys)}s 32s 6Q 32s 32s",
        genesis["format_version"],
        genesis["timestamp_ms"],
        len(keys),
        bytes.fromhex("".join(keys)),
        bytes.fromhex(genesis["operator_key"]),
        genesis["registrar"],
        parameters["max_ttl_ms"],
        parameters["stream_rate"],
        parameters["stream_byte_rate"],
        genesis["account_count"],
        int(genesis["supply"]),
        bytes.fromhex(genesis["balances_root"]),
        bytes.fromhex(genesis["keys_digest"]),
    )
