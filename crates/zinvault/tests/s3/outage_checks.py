"""Checks that pause the network's nodes, and so run after the others."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait

from request_checks import start_upload


def check_long_completion_is_kept_alive_until_its_receipt(fixture):
    client, content = fixture.create_client("slow"), os.urandom(1000)
    _, completion = start_upload(client, "slow", "a\rb", content)
    with ThreadPoolExecutor() as pool:
        try:
            for node in fixture.cluster["nodes"]:
                os.kill(node["pid"], signal.SIGSTOP)
            future = pool.submit(fixture.create_client(read_timeout=28).complete_multipart_upload, **completion)
            assert not wait([future], 30).done, future.result()
        finally:
            for node in fixture.cluster["nodes"]:
                os.kill(node["pid"], signal.SIGCONT)
    assert (future.result()["Key"], fixture.get_receipt(future.result())["size"]) == ("a\rb", 1000)
    assert client.get_object(Bucket="slow", Key="a\rb")["Body"].read() == content
