"""The order of overlapping writes."""

import http.client
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from urllib.parse import urlsplit

from botocore.exceptions import ClientError, ReadTimeoutError

from fixture import TlsGateway, expect_error, list_keys, send_request, wait_until
from request_checks import start_upload


def start_slow_request(method, url, body, headers=None):
    """Returns once the gateway waits for the body, with a function that sends it and returns the status."""
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc)
    headers = {"content-length": len(body), "expect": "100-continue", **(headers or {})}
    connection.request(method, f"{parts.path}?{parts.query}", headers=headers)
    assert connection.sock.recv(1000).startswith(b"HTTP/1.1 100")

    def finish_request():
        connection.send(body)
        return connection.getresponse().status

    return finish_request


def start_slow_put(client, target, body):
    return start_slow_request("PUT", client.generate_presigned_url("put_object", target), body)


def build_token_header(fixture):
    return {"authorization": f"Bearer {fixture.get_credentials()[1]}"}


def check_slow_upload_does_not_replace_a_later_one(fixture):
    url, headers = f"{fixture.gateway['url']}/v1/files?name=uploads/key&wait_ms=180000", build_token_header(fixture)
    finish_request = start_slow_request("POST", url, b"earlier upload", headers)
    assert (send_request(url, "POST", b"later upload", headers)[0], finish_request()) == (201, 201)
    assert fixture.create_client().get_object(Bucket="uploads", Key="key")["Body"].read() == b"later upload"


def check_slow_upload_refuses_a_later_one_with_replaces(fixture):
    url, headers = f"{fixture.gateway['url']}/v1/files?name=claims/key&wait_ms=180000", build_token_header(fixture)
    finish_request = start_slow_request("POST", url, b"earlier claim", headers)
    assert (send_request(f"{url}&replaces=none", "POST", b"later claim", headers)[0], finish_request()) == (409, 201)


def check_metadata_update_keeps_the_content_of_a_pending_put(fixture):
    client, target = fixture.create_client("updates"), {"Bucket": "updates", "Key": "key"}
    client.put_object(**target, Body=b"old content")
    finish_request = start_slow_put(client, target, b"new content")
    with ThreadPoolExecutor() as pool:
        options = {"CopySource": target, "MetadataDirective": "REPLACE", "Metadata": {"a": "b"}}
        update = pool.submit(client.copy_object, **target, **options)
        wait([update], 5)
        assert finish_request() == 200 and update.result()
    assert client.get_object(**target)["Body"].read() == b"new content"


def check_earlier_put_does_not_replace_a_conditional_one(fixture):
    client, target = fixture.create_client("overtaken"), {"Bucket": "overtaken", "Key": "key"}
    finish_request = start_slow_put(client, target, b"earlier put")
    client.put_object(**target, Body=b"conditional put", IfNoneMatch="*")
    assert (finish_request(), client.get_object(**target)["Body"].read()) == (409, b"conditional put")


def check_idle_gateway_does_not_revive_a_deleted_bucket(fixture):
    idle_client = fixture.create_client("revived", TlsGateway(fixture, "idle").s3_url)
    client = fixture.create_client()
    wait_until(lambda: list_keys(client, "revived") == [])
    client.delete_bucket(Bucket="revived")
    # A gateway sees the changes of others within 2 s.
    time.sleep(2)
    with expect_error("NoSuchBucket"):
        idle_client.put_object(Bucket="revived", Key="key", Body=b"revived")


def check_abort_after_a_crash_fails_or_leaves_no_object(fixture):
    gateway, content = TlsGateway(fixture, "aborting"), os.urandom(1000)
    upload, completion = start_upload(fixture.create_client("restarts", gateway.s3_url), "restarts", "key", content)
    with suppress(ReadTimeoutError):
        fixture.create_client(url=gateway.s3_url, read_timeout=1).complete_multipart_upload(**completion)
    gateway.kill_process()
    gateway.start_process()
    client = fixture.create_client(url=gateway.s3_url)
    try:
        client.abort_multipart_upload(**upload)
    except ClientError as error:
        assert error.response["Error"]["Code"] in ["OperationAborted", "NoSuchUpload"], error.response
    else:
        # This joins the resumed upload, and so waits for any entry in its deal.
        client.put_object(Bucket="restarts", Key="other", Body=content)
        assert list_keys(client, "restarts") == ["other"]


def check_unnamed_upload_of_bytes_without_a_path_gets_one(fixture):
    client, content, headers = fixture.create_client("nameless"), os.urandom(100), build_token_header(fixture)
    file_id = fixture.get_receipt(client.put_object(Bucket="nameless", Key="key", Body=content))["file_id"]
    client.delete_object(Bucket="nameless", Key="key")
    assert send_request(f"{fixture.gateway['url']}/v1/files?wait_ms=180000", "POST", content, headers)[0] == 201
    _, body = send_request(f"{fixture.gateway['url']}/v1/account/files?search={file_id}", headers=headers)
    assert [file["path"] for file in json.loads(body)["files"]] == [f"unnamed/{file_id}"]


def check_repeated_upload_gives_its_name_a_new_time(fixture):
    url, headers, files = fixture.gateway["url"], build_token_header(fixture), []
    for _ in range(2):
        assert send_request(f"{url}/v1/files?name=repeated&wait_ms=180000", "POST", b"repeated", headers)[0] == 201
        files += json.loads(send_request(f"{url}/v1/account/files?prefix=repeated", headers=headers)[1])["files"]
    assert files[0]["modified_at"] < files[1]["modified_at"]


def check_condition_that_fails_during_the_transfer_costs_nothing(fixture):
    client, target = fixture.create_client("outdated"), {"Bucket": "outdated", "Key": "key"}
    url, contents = fixture.gateway["url"], [os.urandom(4321), os.urandom(4322)]
    upload_url = f"{url}/v1/files?name=outdated/key&replaces=none&wait_ms=180000"
    requests = [
        start_slow_request("POST", upload_url, contents[0], build_token_header(fixture)),
        start_slow_request(
            "PUT", client.generate_presigned_url("put_object", target), contents[1], {"if-none-match": "*"}
        ),
    ]
    fixture.create_client(url=fixture.tls_gateway.s3_url).put_object(**target, Body=b"other writer")
    wait_until(lambda: list_keys(client, "outdated") == ["key"])
    assert [finish_request() for finish_request in requests] == [409, 412]
    paid_sizes = {row.get("size") for row in fixture.run_zinvault("ls", "--versions")}
    assert paid_sizes.isdisjoint(map(len, contents))


def check_deletion_during_a_conditional_transfer_costs_nothing(fixture):
    client, target = fixture.create_client("vacated"), {"Bucket": "vacated", "Key": "key"}
    response = client.put_object(**target, Body=b"deleted later")
    file_id, contents = response["ResponseMetadata"]["HTTPHeaders"]["x-zinvault-file-id"], [b"a" * 4323, b"b" * 4324]
    upload_url = f"{fixture.gateway['url']}/v1/files?name=vacated/key&replaces={file_id}&wait_ms=180000"
    object_url = client.generate_presigned_url("put_object", target)
    requests = [
        start_slow_request("POST", upload_url, contents[0], build_token_header(fixture)),
        start_slow_request("PUT", object_url, contents[1], {"if-match": response["ETag"]}),
    ]
    fixture.create_client(url=fixture.tls_gateway.s3_url).delete_object(**target)
    wait_until(lambda: list_keys(client, "vacated") == [])
    assert [finish_request() for finish_request in requests] == [409, 404]
    paid_sizes = {row.get("size") for row in fixture.run_zinvault("ls", "--versions")}
    assert paid_sizes.isdisjoint(map(len, contents))
