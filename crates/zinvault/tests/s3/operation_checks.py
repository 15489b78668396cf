"""A gateway under a service manager, as its S3 clients see it."""

import json
import os
import ssl
import urllib.request
from collections.abc import Iterator

from fixture import Fixture, TlsGateway, expect_error, list_keys, wait_until


def check_stop_signal_finishes_an_upload_and_logs_it(fixture: Fixture) -> None:
    gateway, content = TlsGateway(fixture, "stopping"), os.urandom(3 << 20)
    client, target = fixture.create_client("stopping", url=gateway.s3_url), {"Bucket": "stopping", "Key": "a b"}
    context = ssl.create_default_context(cafile=fixture.certificate)

    def has_metric(line: str) -> bool:
        with urllib.request.urlopen(f"{gateway.url}/metrics", context=context) as response:
            return f"zinvault_gateway_{line}" in response.read().decode().splitlines()

    # The request's last byte is sent after the signal.
    def send_body() -> int:
        def generate_chunks() -> Iterator[bytes]:
            yield content[:-1]
            wait_until(lambda: has_metric(f"spool_bytes {len(content)}.0") and has_metric("ready 1.0"))
            gateway.process.terminate()
            wait_until(lambda: has_metric("ready 0.0"))
            with expect_error("ServiceUnavailable"):
                client.put_object(Bucket="stopping", Key="refused", Body=b"refused")
            yield content[-1:]

        request = urllib.request.Request(url, generate_chunks(), {"Content-Length": len(content)}, method="PUT")
        return urllib.request.urlopen(request, context=context).status

    url = fixture.create_client(url=gateway.s3_url, signature_version="s3v4").generate_presigned_url(
        "put_object", target
    )
    assert send_body() == 200
    assert gateway.process.wait() == 0
    reader = fixture.create_client()
    wait_until(lambda: list_keys(reader, "stopping") == ["a b"])
    assert reader.get_object(**target)["Body"].read() == content

    log = (fixture.directory / "stopping" / "access.log").read_text()
    assert "Signature" not in log and fixture.get_credentials()[1] not in log
    [record] = [record for record in map(json.loads, log.splitlines()) if record["operation"] == "PutObject"]
    expected = {"api": "s3", "token": "accounts[0]", "name": "stopping/a b", "status": 200}
    assert record.items() >= {**expected, "received_bytes": len(content)}.items() and record["file_id"], record
