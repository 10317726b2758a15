"""The verifier that was written from docs/formats.md follows a running ledger into a later era."""

import json
import os
import tomllib
from base64 import b64decode
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import httpx
import pytest

import quorumsync as qs
from encoding import VerificationError
from proofs import Header, Verifier
from support import AUTHORITIES, MIRROR, Cluster, run_command, wait_until


def remove_authority_3(cluster: Cluster) -> None:
    directory = cluster.genesis_path.parent
    settings = [tomllib.loads(cluster.get_settings_path(node).read_text()) for node in AUTHORITIES]
    addresses = ",".join(item["peer_address"] for item in settings)
    urls = ",".join(map(cluster.get_url, AUTHORITIES))
    for arguments in [
        f"propose --output change.json --remove 3 --addresses {addresses}",
        *(f"approve change.json --key {node}/node.key" for node in AUTHORITIES),
        f"submit change.json --authorities {urls}",
    ]:
        command = ["quorumsync", "era", *arguments.split(), "--genesis=genesis.json"]
        run_command(*command, cwd=directory)


def test_verifier_follows_a_change_of_the_committee(tmp_path: Path) -> None:
    with ExitStack() as cleanup:
        cluster, nonce = Cluster(tmp_path / "ledger", cleanup), os.urandom(32)

        def fetch_json(path: str) -> Any:
            return httpx.get(f"{cluster.get_url(MIRROR)}/v1/{path}").json()

        def read_balance() -> Any:
            reply = fetch_json(f"accounts/1/balance?nonce={nonce.hex()}")
            return reply if "proof" in reply else None

        old_reply = wait_until(read_balance, "the mirror answers in era 0")
        remove_authority_3(cluster)
        (transition,) = wait_until(lambda: fetch_json("eras?after=0")["transitions"], "era 1")
        new_reply = wait_until(read_balance, "the mirror answers in era 1")

    verifier = Verifier(json.loads(cluster.genesis_path.read_bytes()))

    def verify_balance(reply: Any) -> Header:
        header, balance = verifier.verify_balance(b64decode(reply["proof"]), 1)
        assert balance == int(reply["balance"])
        return header

    def verify_current(reply: Any) -> None:
        path, statements = (b64decode(reply["freshness"][name]) for name in ("path", "statements"))
        verifier.verify_freshness(nonce, path, statements, verify_balance(reply))

    verify_current(old_reply)
    with pytest.raises(VerificationError, match="era 1 is unknown"):
        verify_balance(new_reply)
    forged = transition["next"] | {"members": transition["next"]["members"][:1]}
    with pytest.raises(VerificationError, match="names another era"):
        verifier.add_transition(transition | {"next": forged})
    verifier.add_transition(transition)
    with pytest.raises(VerificationError, match="expected era 2"):
        verifier.add_transition(transition)
    verify_current(new_reply)
    assert verify_balance(old_reply).era == 0
    with pytest.raises(VerificationError, match="era 0 is not the newest"):
        verify_current(old_reply)


def test_package_confirms_a_proof_file_of_a_closed_era(tmp_path: Path) -> None:
    with ExitStack() as cleanup:
        cluster, path = Cluster(tmp_path / "ledger", cleanup), tmp_path / "balances.jsonl"
        url = cluster.get_url(MIRROR)
        wait_until(
            lambda: httpx.get(f"{url}/v1/accounts/1/balance?at_least=3").is_success,
            "the mirror has checkpoint 3",
        )
        arguments = f"export balances {url} --as-of 1 --proof --genesis {cluster.genesis_path}"
        with path.open("wb") as output:
            run_command("quorumsync", *arguments.split(), stdout=output)
        report, assumption = qs.Ledger(cluster.genesis_path).verify_file(path).rsplit("\n", 1)
        assert "keys of era 0," in assumption
        remove_authority_3(cluster)
        ledger = qs.Ledger(cluster.genesis_path)
        with pytest.raises(qs.VerificationError, match="unconfirmed: checkpoint 1 "):
            ledger.verify_file(path)
        confirmed = qs.MirrorClient(ledger, url).verify_file(path)
        assert confirmed == f"{report}\n{assumption.replace('era 0', 'era 1')}"
    trusted = qs.Ledger(cluster.genesis_path, trust_closed_eras=True).verify_file(path)
    assert trusted.startswith(report)
    assert trusted.endswith("any era, since closed eras are trusted")
