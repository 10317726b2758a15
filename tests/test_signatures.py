"""The verifier accepts the same signatures as the nodes, whose tests read the same vectors."""

import json

import pytest

from encoding import hash_bytes
from signatures import is_valid_signature, satisfies_zip215
from support import REPOSITORY

VECTORS = json.loads((REPOSITORY / "docs/signature-vectors.json").read_bytes())


@pytest.mark.parametrize("name", VECTORS["cases"])
def test_verdict_matches_the_vector(name: str) -> None:
    case = VECTORS["cases"][name]
    digest = hash_bytes(VECTORS["domain"], bytes.fromhex(VECTORS["ledger_id"] + VECTORS["message"]))
    arguments = bytes.fromhex(case["key"]), digest, bytes.fromhex(case["signature"])
    assert is_valid_signature(*arguments) == satisfies_zip215(*arguments) == case["is_valid"]
