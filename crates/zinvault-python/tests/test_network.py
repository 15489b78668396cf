"""Uploads and reads on the local network that CLUSTER_FILE describes."""

import concurrent.futures
import json
import os
import pathlib
import random
import signal
import subprocess
import sys
import urllib.request

import pytest
import specification
import zinvault

CLUSTER = json.loads(pathlib.Path(os.environ["CLUSTER_FILE"]).read_text())
CONFIGS = [client["config"] for client in CLUSTER["clients"]]


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def test_package_is_installed_outside_the_checkout():
    assert pathlib.Path(__file__).parents[3] not in pathlib.Path(zinvault.__file__).parents


def test_example_of_the_manual_works():
    manual = (pathlib.Path(__file__).parents[3] / "docs/guide/python.md").read_text()
    script = "".join(part.split("```")[0] for part in manual.split("```python\n")[1:])
    script = script.replace('"client.toml"', repr(CONFIGS[0])).replace('"genesis.json"', repr(CLUSTER["genesis"]))
    content = random.randbytes(3_000_000)
    pathlib.Path("filing.pdf").write_bytes(content)
    pathlib.Path("example.py").write_text(script)
    subprocess.run([sys.executable, "example.py"], check=True)
    assert pathlib.Path("copy.pdf").read_bytes() == content
    subprocess.run([sys.executable, "-m", "mypy", "--strict", "example.py"], check=True)
    receipt = json.loads(pathlib.Path("receipt.json").read_text())
    genesis = json.loads(pathlib.Path(CLUSTER["genesis"]).read_text())
    specification.verify_receipt(receipt, genesis, bytes.fromhex(receipt["network_id"]))


def test_threads_share_a_client_and_equal_bytes_are_paid_once():
    contents = [random.randbytes(size) for size in [0, 1, 1024, 280_000, 1_048_577]]
    with zinvault.Client(CONFIGS[1]) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        receipts = list(executor.map(lambda it: client.put_bytes(it, name=f"Übersicht/{len(it)}"), contents))
        for content, receipt in zip(contents, receipts):
            assert client.find_file_id(f"Übersicht/{len(content)}") == receipt.file_id
            assert client.read_bytes(receipt.file_id) == content
            assert client.read_bytes(receipt.file_id, offset=1000, length=2**64 - 1) == content[1000:]
            assert client.get_receipt(receipt.file_id).block_hash == receipt.block_hash
        assert client.put_bytes(contents[3], name="again").block_hash == receipts[3].block_hash
    with pytest.raises(zinvault.ZinvaultError, match="closed"):
        client.read_bytes(receipts[0].file_id)


def test_private_file_is_read_only_by_its_owner():
    content = b"A sealed filing. " * 5000
    pathlib.Path("sealed").write_bytes(content)
    with zinvault.Client(CONFIGS[2]) as owner, zinvault.Client(CONFIGS[0]) as other:
        receipt = owner.put_bytes(content, name="sealed/1", encrypt=True)
        assert owner.read_bytes(receipt.file_id, offset=70_000, length=9) == content[70_000:70_009]
        with pytest.raises(zinvault.ZinvaultError, match="private"):
            other.read_bytes(receipt.file_id)
    with urllib.request.urlopen(f"{CLUSTER['gateways'][0]['url']}/v1/files/{receipt.file_id}") as response:
        assert b"sealed filing" not in response.read()
    with pytest.raises(zinvault.VerificationError):
        receipt.check_file("sealed")
    receipt.check_file("sealed", key_file=pathlib.Path(CONFIGS[2]).with_name("client.key"))


def test_errors_have_their_types():
    with zinvault.Client(CONFIGS[0]) as client:
        with pytest.raises(zinvault.NotFoundError):
            client.download_file("ab" * 32, "copy")
        assert not pathlib.Path("copy").exists()
        with pytest.raises(zinvault.NotFoundError):
            client.find_file_id("absent")
        with pytest.raises(ValueError, match="hexadecimal"):
            client.get_receipt("absent")
        with pytest.raises(ValueError, match="name"):
            client.put_bytes(b"deed", name="../deed")
        with pytest.raises(FileNotFoundError):
            client.put_file("absent")
        with pytest.raises(IsADirectoryError):
            client.put_file(".")
    pathlib.Path("new.key").touch(0o600)
    pathlib.Path("new.key").write_text(json.dumps({"version": 1, "secret_seed": random.randbytes(32).hex()}))
    pathlib.Path("new.toml").write_text(f'genesis = {json.dumps(CLUSTER["genesis"])}\nkey_file = "new.key"')
    with zinvault.Client("new.toml") as client, pytest.raises(zinvault.RefusedError) as refusal:
        client.put_bytes(b"deed", name="deed")
    assert refusal.value.code == "insufficient_balance"


def test_signal_interrupts_a_call_and_a_forked_client_fails_at_once():
    with zinvault.Client(CONFIGS[3]) as client:
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            client.put_bytes(b"interrupted", name="interrupted")
        assert client.read_bytes(client.put_bytes(b"interrupted", name="interrupted").file_id) == b"interrupted"
        if (process_id := os.fork()) == 0:
            try:
                client.find_file_id("interrupted")
            except zinvault.ZinvaultError as error:
                os._exit(int("fork" not in str(error)))
            finally:
                os._exit(1)
        assert os.waitpid(process_id, 0)[1] == 0
