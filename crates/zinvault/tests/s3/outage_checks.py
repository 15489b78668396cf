"""Checks that pause the network's nodes, and so run after the others, one at a time."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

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
