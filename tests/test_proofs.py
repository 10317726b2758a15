"""A verifier written from docs/formats.md agrees with the vectors, and rejects altered proofs."""

import json
import struct
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha512

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from encoding import Reader, VerificationError, hash_bytes
from proofs import (
    HEADER,
    Transfer,
    Verifier,
    decode_transfer,
    encode_header,
    hash_header,
    read_header,
)
from signatures import ENCODED_BASE_POINT, GROUP_ORDER
from slice_proof import verify_slice
from support import REPOSITORY

VECTORS = json.loads((REPOSITORY / "docs/test-vectors.json").read_bytes())
VERIFIER = Verifier(VECTORS["genesis"])
BALANCE_PROOF = bytes.fromhex(VECTORS["balance_proof"]["bytes"])
INCLUSION_PROOF = bytes.fromhex(VECTORS["inclusion_proof"]["bytes"])


def test_ledger_id_matches_the_vector() -> None:
    assert VERIFIER.ledger_id.hex() == VECTORS["ledger_id"]


def test_update_matches_the_vector() -> None:
    vector = VECTORS["update"]
    assert decode_transfer(bytes.fromhex(vector["bytes"]), b"\0") == Transfer(
        vector["id"], 1, vector["payee"], vector["amount"], vector["memo"].encode(), True
    )


def test_balances_match_the_vector() -> None:
    vector = VECTORS["balance_proof"]
    for account, balance in zip(vector["accounts"], vector["balances"], strict=True):
        if balance is None:
            with pytest.raises(VerificationError, match="does not exist"):
                VERIFIER.verify_balance(BALANCE_PROOF, account)
        else:
            assert VERIFIER.verify_balance(BALANCE_PROOF, account)[1] == balance


def test_transfers_match_the_vector() -> None:
    vector = VECTORS["inclusion_proof"]
    header, transfers = VERIFIER.verify_transfers(INCLUSION_PROOF)
    assert header.number == vector["checkpoint"]
    assert [item.update_id for item in transfers] == vector["ids"]
    assert [item.is_applied for item in transfers] == [byte == 0 for byte in vector["outcomes"]]


def test_freshness_matches_the_vector_and_needs_every_byte_and_the_stated_height() -> None:
    header, _ = VERIFIER.verify_balance(BALANCE_PROOF, 1)
    vector = VECTORS["freshness_proof"]
    inputs = [bytes.fromhex(vector[name]) for name in ("nonce", "path", "statements")]
    nonce, path, statements = inputs
    VERIFIER.verify_freshness(nonce, path, statements, header)
    old_header = header._replace(number=vector["height"] - 1)
    with pytest.raises(VerificationError, match="below height"):
        VERIFIER.verify_freshness(nonce, path, statements, old_header)
    for index, data in enumerate(inputs):
        for offset in range(len(data)):
            altered = data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]
            arguments = [*inputs[:index], altered, *inputs[index + 1 :]]
            nonce, path, statements = arguments
            with pytest.raises(VerificationError):
                VERIFIER.verify_freshness(nonce, path, statements, header)


def test_balance_in_a_pruned_leaf_is_rejected() -> None:
    with pytest.raises(VerificationError, match="does not reveal"):
        VERIFIER.verify_balance(BALANCE_PROOF, 200)


@pytest.mark.parametrize(("count", "message"), [(1, "not a quorum"), (3, "ascending")])
def test_certificate_of_one_signer_is_rejected(count: int, message: str) -> None:
    header_end = 4 + HEADER.size
    vote = BALANCE_PROOF[header_end + 4 :][:66]
    proof = BALANCE_PROOF[:header_end] + count.to_bytes(4, "little") + count * vote
    with pytest.raises(VerificationError, match=message):
        VERIFIER.verify_balance(proof, 1)


@pytest.mark.parametrize(
    ("proof", "verify_proof"),
    [
        (BALANCE_PROOF, lambda proof: VERIFIER.verify_balance(proof, 1)),
        (INCLUSION_PROOF, VERIFIER.verify_transfers),
    ],
    ids=["balance", "inclusion"],
)
def test_no_altered_byte_changes_the_result(
    proof: bytes, verify_proof: Callable[[bytes], object]
) -> None:
    expected = verify_proof(proof)
    for offset in range(len(proof)):
        altered = bytearray(proof)
        altered[offset] ^= 0x80
        # A pruned subtree does not fix its length, so some values of input_length are equivalent.
        with suppress(VerificationError):
            assert verify_proof(bytes(altered)) == expected, f"offset {offset}"


def test_certificate_with_a_signature_that_only_zip215_accepts_is_valid() -> None:
    honest_keys = [Ed25519PrivateKey.from_private_bytes(bytes([seed] * 32)) for seed in range(3)]
    # The secret scalar of authority 0 is 1.
    keys = [ENCODED_BASE_POINT, *(key.public_key().public_bytes_raw() for key in honest_keys)]
    verifier = Verifier(VECTORS["genesis"] | {"authority_keys": [key.hex() for key in keys]})
    reader = Reader(BALANCE_PROOF[4:])
    header = read_header(reader)._replace(ledger_id=verifier.ledger_id)
    certificate_end = 8 + HEADER.size + 66 * reader.read_uint(32)
    vote = header.number.to_bytes(8, "little") + hash_header(header)
    digest = hash_bytes("sign-checkpoint", verifier.ledger_id + vote)

    small_order_r = bytes(32)
    s = int.from_bytes(sha512(small_order_r + keys[0] + digest).digest(), "little") % GROUP_ORDER
    signatures = [small_order_r + s.to_bytes(32, "little")]
    signatures += [key.sign(digest) for key in honest_keys[:2]]
    proof = bytes(4) + encode_header(header) + len(signatures).to_bytes(4, "little")
    for index, signature in enumerate(signatures):
        proof += index.to_bytes(2, "little") + signature
    assert verifier.verify_balance(proof + BALANCE_PROOF[certificate_end:], 1)[0] == header


def test_known_chunk_is_compared_and_not_hashed(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delattr("slice_proof.compress_block")
    chunk = bytes(1024) + b"leaf"
    root = hash_bytes("chunk", chunk)
    # A parent, a pruned left child, and the length of the right leaf.
    prefix = struct.pack("<QI B B32x BI", len(chunk), 3, 0, 1, 2, 4)
    proven = verify_slice(Reader(prefix + b"leaf"), "chunk", root, len(chunk), chunk)
    assert proven.get_bytes(1024, 4) == b"leaf"
    with pytest.raises(VerificationError, match="root does not match"):
        verify_slice(Reader(prefix + b"fake"), "chunk", root, len(chunk), chunk)
