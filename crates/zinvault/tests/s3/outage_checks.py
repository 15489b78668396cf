"""Checks that pause the network's nodes, and so run after the others, one at a time."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress

from botocore.exceptions import ReadTimeoutError

from fixture import expect_error, list_keys, wait_until
from request_checks import start_upload


@contextmanager
def pause_nodes(fixture):
    try:
        for node in fixture.cluster["nodes"]:
            os.kill(node["pid"], signal.SIGSTOP)
        yield
    finally:
        for node in fixture.cluster["nodes"]:
            os.kill(node["pid"], signal.SIGCONT)


def check_abort_and_completion_exclude_each_other(fixture):
    client, content = fixture.create_client("aborts"), os.urandom(1000)
    upload, completion = start_upload(client, "aborts", "key", content)
    with pause_nodes(fixture):
        with suppress(ReadTimeoutError):
            fixture.create_client(read_timeout=1).complete_multipart_upload(**completion)
        with expect_error("OperationAborted"):
            client.abort_multipart_upload(**upload)
    wait_until(lambda: list_keys(client, "aborts") == ["key"])
    client.complete_multipart_upload(**completion)

    upload, completion = start_upload(client, "aborts", "key", content)
    client.abort_multipart_upload(**upload)
    with expect_error("NoSuchUpload"):
        client.complete_multipart_upload(**completion)


def check_long_completion_is_kept_alive_until_its_receipt(fixture):
    client, content = fixture.create_client("slow"), os.urandom(1000)
    _, completion = start_upload(client, "slow", "a\rb", content)
    with ThreadPoolExecutor() as pool, pause_nodes(fixture):
        future = pool.submit(fixture.create_client(read_timeout=28).complete_multipart_upload, **completion)
        assert not wait([future], 30).done, future.result()
    assert (future.result()["Key"], fixture.get_receipt(future.result())["size"]) == ("a\rb", 1000)
    assert client.get_object(Bucket="slow", Key="a\rb")["Body"].read() == content


def check_request_that_waits_for_the_network_does_not_replace_a_later_put(fixture):
    client, keys = fixture.create_client("arrivals"), ["copied", "completed"]
    client.put_object(Bucket="arrivals", Key="source", Body=b"earlier request")
    _, completion = start_upload(client, "arrivals", "completed", b"earlier request")
    with ThreadPoolExecutor(4) as pool, pause_nodes(fixture):
        # The gateway's view is then too old for these requests.
        time.sleep(1)
        futures = [
            pool.submit(client.copy_object, Bucket="arrivals", Key="copied", CopySource="arrivals/source"),
            pool.submit(client.complete_multipart_upload, **completion),
        ]
        time.sleep(1.5)
        futures += [pool.submit(client.put_object, Bucket="arrivals", Key=key, Body=b"later put") for key in keys]
        time.sleep(0.5)
    assert all(future.result() for future in futures)
    assert [client.get_object(Bucket="arrivals", Key=key)["Body"].read() for key in keys] == [b"later put"] * 2
