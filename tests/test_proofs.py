"""The example's verifier agrees with docs/test-vectors.json, and rejects altered proofs."""

import json
from collections.abc import Callable
from contextlib import suppress

import pytest

from encoding import VerificationError
from proofs import HEADER, Transfer, Verifier, decode_transfer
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
