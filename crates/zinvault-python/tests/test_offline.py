"""The published vectors, through the package and through the verifier that follows the specification."""

import base64
import copy
import datetime
import json
import pathlib
import random

import pytest
import specification
import zinvault

VECTORS = json.loads((pathlib.Path(__file__).parents[3] / "vectors/receipts.json").read_text())["vectors"]


@pytest.fixture(params=VECTORS, ids=lambda vector: f"version{vector['protocol_version']}")
def vector(request, tmp_path):
    for name in ["genesis", "checkpoint", "receipt"]:
        (tmp_path / name).write_text(json.dumps(request.param[name]))
    return request.param


def apply_change(receipt, change):
    receipt = copy.deepcopy(receipt)
    if "field" in change:
        receipt[change["field"]] = change["value"]
    else:
        proof = bytearray(base64.b64decode(receipt["proofs"][change["proof"]]))
        proof[change["flipped_byte"]] ^= 1
        receipt["proofs"][change["proof"]] = base64.b64encode(proof).decode()
    return receipt


def follow_specification(vector, receipt):
    return specification.verify_receipt(receipt, vector["genesis"], bytes.fromhex(vector["network_id"]))


def test_valid_receipt_gives_its_fields_and_matches_only_its_file(vector, tmp_path):
    assert follow_specification(vector, vector["receipt"]) == vector["hashes"]
    expected = vector["receipt"]
    for checkpoint in [None, tmp_path / "checkpoint"]:
        verifier = zinvault.Verifier(tmp_path / "genesis", checkpoint=checkpoint)
        receipt = verifier.verify_file(tmp_path / "receipt")
        assert json.loads(verifier.verify_json(receipt.to_json().encode()).to_json()) == expected
    for name in ["file_id", "sha256", "size", "account_id", "price", "block_height", "block_hash"]:
        assert getattr(receipt, name) == expected[name]
    for name in ["recorded_at", "expires_at"]:
        assert getattr(receipt, name) == datetime.datetime.strptime(expected[name], "%Y-%m-%dT%H:%M:%S.%f%z")
    assert receipt.operator_ids == [replica["operator_id"] for replica in expected["replicas"]]
    (tmp_path / "filing").write_text(vector["content"])
    receipt.check_file(tmp_path / "filing")
    with pytest.raises(zinvault.VerificationError, match="does not match the receipt"):
        receipt.check_file(tmp_path / "genesis")
    with pytest.raises(FileNotFoundError):
        receipt.check_file(tmp_path / "absent")


def test_both_verifiers_reject_the_published_changes_and_random_ones(vector, tmp_path):
    verifier, seed = zinvault.Verifier(tmp_path / "genesis"), random.randrange(2**32)
    generator, changes = random.Random(seed), list(vector["invalid_changes"])
    for name, proof in vector["receipt"]["proofs"].items():
        offsets = generator.sample(range(len(base64.b64decode(proof))), 60)
        changes += [{"proof": name, "flipped_byte": offset} for offset in offsets]
    print(f"seed {seed}")
    for change in changes:
        receipt = apply_change(vector["receipt"], change)
        with pytest.raises(zinvault.VerificationError):
            verifier.verify_json(json.dumps(receipt))
        with pytest.raises(specification.RejectionError):
            follow_specification(vector, receipt)


def test_bad_input_names_its_cause(vector, tmp_path):
    verifier = zinvault.Verifier(str(tmp_path / "genesis"))
    foreign_receipt = next(other for other in VECTORS if other is not vector)["receipt"]
    for text, cause in [("[" * 10**6, "malformed"), (" " * 2**25, "limit"), (json.dumps(foreign_receipt), "network")]:
        with pytest.raises(zinvault.VerificationError, match=cause):
            verifier.verify_json(text)
    with pytest.raises(TypeError):
        verifier.verify_json(vector["receipt"])
    with pytest.raises(zinvault.ZinvaultError, match="genesis"):
        zinvault.Verifier(tmp_path / "receipt")
