"""Verifies balance, inclusion and freshness proofs of any era, as docs/formats.md specifies."""

import struct
from collections.abc import Mapping
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, NamedTuple

from encoding import Reader, hash_bytes, require
from signatures import is_valid_signature
from slice_proof import verify_slice

HEADER = struct.Struct("<H 32s Q 32s 32s Q I Q Q Q 32s 32s Q 32s")
ERA_FIELDS = struct.Struct("<I 32s Q")
NO_NEXT_ERA = bytes(32)
CHUNK_DESCRIPTOR = struct.Struct("<32s I I I")
UPDATE_PREFIX = struct.Struct("<Q Q Q 32x B")
TRANSFER_TAG = 0
APPLIED_OUTCOME = b"\0"
MAX_ANCESTORS = 255
MAX_AUTHORITIES = 256
MAX_PATH_LENGTH = 32
MAX_CHUNK_BYTES = 256 << 10

Signatures = list[tuple[int, bytes]]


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
    era: int = 0
    next_era: bytes = NO_NEXT_ERA
    rotation_count: int = 0


@dataclass(frozen=True)
class Era:
    digest: bytes
    member_keys: Mapping[int, bytes]
    # The header that closed the previous era.
    parent: Header | None

    def get_quorum(self) -> int:
        return len(self.member_keys) - (len(self.member_keys) - 1) // 3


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
        keys = map(bytes.fromhex, genesis["authority_keys"])
        self._eras = [Era(self.ledger_id, dict(enumerate(keys)), None)]

    def add_transition(self, transition: dict[str, Any]) -> None:
        """Verify one of the `transitions` of /v1/eras, and follow the era that it begins."""
        certificate, descriptor = transition["certificate"], transition["next"]
        fields = certificate["header"].items()
        header = Header._make(
            (Header._field_defaults | {name: parse_json_field(value) for name, value in fields})[
                name
            ]
            for name in Header._fields
        )
        votes = [(index, bytes.fromhex(text)) for index, text in certificate["signatures"]]
        self._verify_certificate(header, votes)
        number, digest = len(self._eras), hash_bytes("era", encode_era(descriptor))
        require(header.era + 1 == descriptor["number"] == number, f"expected era {number}")
        require(header.next_era == digest, "the closing header names another era")
        is_child = descriptor["parent_digest"] == self._eras[-1].digest.hex()
        require(is_child, f"era {number} has another parent")
        keys = {item["index"]: bytes.fromhex(item["key"]) for item in descriptor["members"]}
        self._eras.append(Era(digest, keys, header))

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
        require(era == len(self._eras) - 1, f"era {era} is not the newest known one")
        require(header.era == era, f"checkpoint {header.number} is not of era {era}")
        require(header.next_era == NO_NEXT_ERA, f"checkpoint {header.number} closes its era")
        groups = proof.read_list(
            lambda: (proof.read_uint(64), read_signatures(proof)), MAX_AUTHORITIES
        )
        proof.expect_end()
        signers = [index for _, signatures in groups for index, _ in signatures]
        require_ascending("authority", sorted(signers))
        is_quorum = len(signers) >= self._eras[era].get_quorum()
        require(is_quorum, f"{len(signers)} statements are not a quorum")
        for height, signatures in groups:
            statement = struct.pack("<I 32s Q", era, root, height)
            self._verify_signatures(self._eras[era], "sign-freshness", statement, signatures)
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
        certified = read_header(proof)
        self._verify_certificate(certified, read_signatures(proof))
        headers = [*ancestors, certified]
        for parent, child in reversed(list(pairwise(headers))):
            is_parent = hash_header(parent) == child.parent_digest
            is_parent &= parent.number + 1 == child.number
            require(is_parent, f"checkpoint {child.number} has another parent")
            closing = self._eras[child.era].parent
            if closing and closing.number == parent.number:
                is_parent = parent == closing
            else:
                is_parent = (parent.era, parent.next_era) == (child.era, NO_NEXT_ERA)
            require(is_parent, f"checkpoint {parent.number} does not fit its era")
        return headers[0]

    def _verify_certificate(self, header: Header, votes: Signatures) -> None:
        require(header.ledger_id == self.ledger_id, "the ledger ID differs from that of genesis")
        require(header.era < len(self._eras), f"era {header.era} is unknown")
        era, *later_eras = self._eras[header.era :]
        is_in_era = header.number > (era.parent.number if era.parent else 0)
        if later_eras and (closing := later_eras[0].parent):
            is_in_era &= header.number < closing.number or header == closing
        require(is_in_era, f"checkpoint {header.number} is outside era {header.era}")
        require(len(votes) >= era.get_quorum(), f"{len(votes)} signatures are not a quorum")
        require_ascending("authority", [index for index, _ in votes])
        vote = struct.pack("<Q", header.number) + hash_header(header)
        self._verify_signatures(era, "sign-checkpoint", vote, votes)

    def _verify_signatures(
        self, era: Era, domain: str, body: bytes, signatures: Signatures
    ) -> None:
        message = hash_bytes(domain, self.ledger_id + body)
        for index, signature in signatures:
            require(index in era.member_keys, f"authority {index} is no member")
            is_valid = is_valid_signature(era.member_keys[index], message, signature)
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
    fields = HEADER.unpack(proof.read_bytes(HEADER.size))
    require(fields[0] in (1, 2), f"header version {fields[0]} is unknown")
    era_fields = ERA_FIELDS.unpack(proof.read_bytes(ERA_FIELDS.size)) if fields[0] == 2 else ()
    return Header(*fields, *era_fields)


def read_signatures(proof: Reader) -> Signatures:
    return proof.read_list(lambda: (proof.read_uint(16), proof.read_bytes(64)), MAX_AUTHORITIES)


def parse_json_field(value: int | str) -> int | bytes:
    return bytes.fromhex(value) if isinstance(value, str) else value


def encode_header(header: Header) -> bytes:
    if header.format_version == 2:
        return HEADER.pack(*header[:-3]) + ERA_FIELDS.pack(*header[-3:])
    is_valid = (header.format_version, *header[-3:]) == (1, 0, NO_NEXT_ERA, 0)
    require(is_valid, f"checkpoint {header.number} does not fit version {header.format_version}")
    return HEADER.pack(*header[:-3])


def hash_header(header: Header) -> bytes:
    return hash_bytes("checkpoint", encode_header(header))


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


def encode_era(descriptor: dict[str, Any]) -> bytes:
    def encode_list(items: list[bytes]) -> bytes:
        return struct.pack("<I", len(items)) + b"".join(items)

    def encode_authority(item: dict[str, Any]) -> bytes:
        key, address = bytes.fromhex(item["key"]), str.encode(item["address"])
        return struct.pack("<H 32s I", item["index"], key, len(address)) + address

    parent_digest = bytes.fromhex(descriptor["parent_digest"])
    return (
        struct.pack("<I 32s H", descriptor["number"], parent_digest, descriptor["rules_version"])
        + encode_list([encode_authority(item) for item in descriptor["members"]])
        + encode_list([encode_authority(item) for item in descriptor["standbys"]])
        + encode_list([bytes.fromhex(key) for key in descriptor["operator_keys"]])
        + struct.pack("<QQ", descriptor["stream_rate"], descriptor["stream_byte_rate"])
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
