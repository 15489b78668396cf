"""The S3 API through boto3."""

import base64
import hashlib
import os
import urllib.request
import zlib
from pathlib import Path

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import ReadTimeoutError

from fixture import TlsGateway, expect_error, list_keys, send_request, wait_until


def encode_crc32(content):
    return base64.b64encode(zlib.crc32(content).to_bytes(4, "big")).decode()


def check_object_has_a_receipt_its_metadata_and_conditions(fixture):
    client, content = fixture.create_client("objects"), os.urandom(2_500_000)
    target = {"Bucket": "objects", "Key": "a b+c/é%20.pdf"}
    stored = client.put_object(**target, Body=content, ContentType="text/x-deed", Metadata={"case": "7"})
    assert fixture.get_receipt(stored)["sha256"] == hashlib.sha256(content).hexdigest()
    assert stored["ETag"] == f'"{hashlib.md5(content).hexdigest()}"'
    found = client.get_object(**target, ChecksumMode="ENABLED")
    assert found["Body"].read() == content and found["ChecksumCRC32"] == encode_crc32(content)
    head = client.head_object(**target)
    assert (head["ContentType"], head["Metadata"], head["ContentLength"]) == (
        "text/x-deed",
        {"case": "7"},
        len(content),
    )
    part = client.get_object(**target, Range="bytes=1048570-1048580", ResponseContentType="a/b")
    assert (part["Body"].read(), part["ContentType"]) == (content[1048570:1048581], "a/b")
    assert part["ResponseMetadata"]["HTTPStatusCode"] == 206
    for code, options in [
        ("InvalidRange", {"Range": "bytes=2500000-"}),
        ("304", {"IfNoneMatch": stored["ETag"]}),
        ("304", {"IfModifiedSince": head["LastModified"]}),
        ("PreconditionFailed", {"IfMatch": '"0"'}),
    ]:
        with expect_error(code):
            client.get_object(**target, **options)
    for options in [{"IfNoneMatch": "*"}, {"IfMatch": '"0"'}]:
        with expect_error("PreconditionFailed"):
            client.put_object(**target, Body=b"other", **options)

    client.copy_object(
        Bucket="objects", Key="copy", CopySource=target, MetadataDirective="REPLACE", Metadata={"a": "b"}
    )
    client.put_object(**target, Body=b"", IfMatch=stored["ETag"])
    assert client.get_object(**target)["Body"].read() == b""
    client.delete_object(**target)
    with expect_error("NoSuchKey"):
        client.get_object(**target)
    copy = client.get_object(Bucket="objects", Key="copy")
    assert (copy["Body"].read(), copy["Metadata"], copy["ETag"]) == (content, {"a": "b"}, stored["ETag"])
    with expect_error("NoSuchBucket"):
        fixture.create_client(account=1).list_objects_v2(Bucket="objects")


def check_listing_has_prefixes_and_pages(fixture):
    client, keys = fixture.create_client("listing"), ["a", "a b", "a+b/c", "a/1", "a/2", "b//c", "b/d", "é\n"]
    client.put_object(Bucket="listing", Key="a", Body=b"listed")
    for key in keys[1:]:
        client.copy_object(Bucket="listing", Key=key, CopySource="listing/a")
    for options, expected in [
        ({}, keys),
        ({"Delimiter": "/"}, ["a", "a b", "a+b/", "a/", "b/", "é\n"]),
        ({"Delimiter": "/", "Prefix": "b/"}, ["b//", "b/d"]),
    ]:
        for operation in ["list_objects", "list_objects_v2"]:
            pages = client.get_paginator(operation).paginate(Bucket="listing", MaxKeys=1, **options)
            assert list(pages.search("[Contents[].Key, CommonPrefixes[].Prefix][] | [?@]")) == expected
    with expect_error("BucketNotEmpty"):
        client.delete_bucket(Bucket="listing")
    client.delete_objects(Bucket="listing", Delete={"Objects": [{"Key": key} for key in keys]})
    client.delete_bucket(Bucket="listing")
    assert list_keys(client, "listing") is None


def check_presigned_urls_allow_only_what_was_signed(fixture):
    fixture.create_client("presigned")
    for version in ["s3", "s3v4"]:
        client, target = fixture.create_client(signature_version=version), {"Bucket": "presigned", "Key": version}
        put_url, get_url = (client.generate_presigned_url(name, target) for name in ["put_object", "get_object"])
        assert send_request(put_url, "PUT", b"signed", {"Content-Type": ""})[0] == 200
        assert send_request(get_url) == (200, b"signed")
        assert send_request(put_url, "PUT", headers={"x-amz-copy-source": "objects/copy"})[0] == 403
        assert send_request(get_url, "DELETE")[0] == send_request(get_url.split("?")[0])[0] == 403


def check_presigned_read_must_be_revalidated(fixture):
    client, target = fixture.create_client("revalidated"), {"Bucket": "revalidated", "Key": "deed.pdf"}
    client.put_object(**target, Body=b"cacheable", CacheControl="public, max-age=86400")
    assert client.get_object(**target)["CacheControl"] == "public, max-age=86400"
    for override in [{}, {"ResponseCacheControl": "max-age=60"}]:
        url = client.generate_presigned_url("get_object", target | override)
        with urllib.request.urlopen(url) as response:
            assert response.headers.get_all("Cache-Control") == ["private, no-cache"]


def check_withheld_object_is_served_to_its_account_only(fixture):
    client, target = fixture.create_client("withheld"), {"Bucket": "withheld", "Key": "sealed.pdf"}
    file_id = fixture.get_receipt(client.put_object(**target, Body=b"sealed filing"))["file_id"]
    fixture.run_zinvault("withhold", file_id, "--reason", "order 17")
    assert client.get_object(**target)["Body"].read() == b"sealed filing"
    for version in ["s3", "s3v4"]:
        url = fixture.create_client(signature_version=version).generate_presigned_url("get_object", target)
        assert send_request(url)[0] == 451
        for headers in [{"If-None-Match": "*"}, {"If-Match": '"other"'}, {"Range": "bytes=99-"}]:
            assert send_request(url, headers=headers)[0] == 451, headers
        url = fixture.create_client(signature_version=version).generate_presigned_url("head_object", target)
        assert send_request(url, "HEAD")[0] == 451


def send_chunked_body(fixture, body):
    headers = {
        "x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        "x-amz-decoded-content-length": "4",
        "x-amz-trailer": "x-amz-checksum-crc32",
    }
    request = AWSRequest("PUT", f"{fixture.gateway['s3_url']}/refusals/key", headers)
    SigV4Auth(Credentials(*fixture.get_credentials(2)), "s3", "us-east-1").add_auth(request)
    return send_request(request.url, "PUT", body.encode(), dict(request.headers))


def check_refused_uploads_cost_nothing(fixture):
    client = fixture.create_client("refusals", account=2)
    secret_key = Path(fixture.cluster["treasury_key"]).read_bytes()
    for code, options in [
        ("BadDigest", {"ContentMD5": base64.b64encode(bytes(16)).decode()}),
        ("BadDigest", {"ChecksumCRC32": encode_crc32(b"other")}),
        ("InvalidRequest", {"Body": secret_key}),
        ("MetadataTooLarge", {"Metadata": {"text": "x" * 9000}}),
        ("NoSuchBucket", {"Bucket": "absent"}),
        ("NotImplemented", {"ServerSideEncryption": "aws:kms"}),
        ("NotImplemented", {"Tagging": "a=b"}),
    ]:
        with expect_error(code):
            client.put_object(**{"Bucket": "refusals", "Key": "key", "Body": b"refused", **options})
    with expect_error("NotImplemented"):
        client.put_bucket_versioning(Bucket="refusals", VersioningConfiguration={"Status": "Enabled"})
    for code, body in [
        (b"IncompleteBody", "2\r\nab\r\n"),
        (b"InvalidRequest", "5\r\nabcde\r\n0\r\n\r\n"),
        (b"BadDigest", "4\r\nabcd\r\n0\r\n\r\n"),
        (b"BadDigest", f"4\r\nabcd\r\n0\r\nx-amz-checksum-crc32:{encode_crc32(b'abce')}\r\n\r\n"),
    ]:
        status, answer = send_chunked_body(fixture, body)
        assert status == 400 and code in answer, (body, answer)
    target = {"Bucket": "refusals", "Key": "split"}
    upload = {**target, "UploadId": client.create_multipart_upload(**target)["UploadId"]}
    with expect_error("InvalidRequest"):
        client.complete_multipart_upload(**upload, **upload_parts(client, upload, [secret_key[:40], secret_key[40:]]))
    client.abort_multipart_upload(**upload)
    assert "Uploads" not in client.list_multipart_uploads(Bucket="refusals")

    assert (
        send_chunked_body(fixture, f"4\r\nabcd\r\n0\r\nx-amz-checksum-crc32:{encode_crc32(b'abcd')}\r\n\r\n")[0] == 200
    )
    wait_until(lambda: fixture.run_zinvault("ls", account=2))
    assert [line["size"] for line in fixture.run_zinvault("statement", account=2) if line["type"] == "deal"] == [4]


def upload_parts(client, upload, contents):
    parts = []
    for number, content in enumerate(contents, 1):
        response = client.upload_part(**upload, PartNumber=number, Body=content, ChecksumAlgorithm="CRC32")
        parts.append({"PartNumber": number, "ETag": response["ETag"], "ChecksumCRC32": response["ChecksumCRC32"]})
    return {"MultipartUpload": {"Parts": parts}}


def check_timeouts_and_crashes_lose_no_name_and_pay_once(fixture):
    gateway, contents = TlsGateway(fixture, "crashing"), [os.urandom(5 << 20), os.urandom(1000)]

    def restart_gateway():
        gateway.kill_process()
        gateway.start_process()
        return fixture.create_client(url=gateway.s3_url, account=3)

    def call_twice(operation, **arguments):
        try:
            getattr(fixture.create_client(url=gateway.s3_url, account=3, read_timeout=0.5), operation)(**arguments)
        except ReadTimeoutError:
            return getattr(fixture.create_client(url=gateway.s3_url, account=3), operation)(**arguments)
        raise AssertionError("the response came before any receipt can")

    client, target = fixture.create_client("crashes", gateway.s3_url, 3), {"Bucket": "crashes", "Key": "large"}
    upload_id = client.create_multipart_upload(**target, ChecksumAlgorithm="CRC32", Metadata={"a": "b"})["UploadId"]
    upload = {**target, "UploadId": upload_id}
    completion = {**upload, **upload_parts(client, upload, contents)}
    [damaged_part] = fixture.directory.glob("crashing/multipart/*.2.*")
    damaged_part.write_bytes(bytes(1000))
    client = restart_gateway()
    assert [part["Size"] for part in client.list_parts(**upload)["Parts"]] == [5 << 20, 1000]
    with expect_error("InvalidPart"):
        client.complete_multipart_upload(**completion)
    upload_parts(client, upload, contents)
    completed = call_twice("complete_multipart_upload", **completion)
    call_twice("put_object", Bucket="crashes", Key="small", Body=b"retried")

    client = restart_gateway()
    assert list_keys(client, "crashes") == ["large", "small"]
    assert client.complete_multipart_upload(**completion)["ETag"] == completed["ETag"]
    assert completed["ETag"].endswith('-2"') and completed["ChecksumCRC32"].endswith("-2")
    assert not list(fixture.directory.glob("crashing/multipart/*"))
    other_client = fixture.create_client(account=3)
    wait_until(lambda: list_keys(other_client, "crashes") == ["large", "small"])
    found = other_client.get_object(**target)
    assert (found["Body"].read(), found["Metadata"]) == (b"".join(contents), {"a": "b"})
    deals = [line["size"] for line in fixture.run_zinvault("statement", account=3) if line["type"] == "deal"]
    assert deals == [fixture.get_receipt(completed)["size"], 7]


def check_last_write_wins_between_gateways(fixture):
    first, second = (fixture.create_client("shared", url, 1) for url in [None, fixture.tls_gateway.s3_url])
    for key in ["a", "b"]:
        first.put_object(Bucket="shared", Key=key, Body=key.encode())
    first.copy_object(Bucket="shared", Key="rewritten", CopySource="shared/a")
    wait_until(lambda: list_keys(second, "shared") == ["a", "b", "rewritten"])
    # The second gateway has seen neither change of the first when it undoes them.
    for key in ["rewritten", "deleted", "marker"]:
        first.copy_object(Bucket="shared", Key=key, CopySource="shared/b")
    second.copy_object(Bucket="shared", Key="rewritten", CopySource="shared/a")
    second.delete_object(Bucket="shared", Key="deleted")

    def has_converged(client):
        has_keys = list_keys(client, "shared") == ["a", "b", "marker", "rewritten"]
        return has_keys and client.get_object(Bucket="shared", Key="rewritten")["Body"].read() == b"a"

    wait_until(lambda: has_converged(first) and has_converged(second))


def check_suffix_of_an_empty_object_is_the_whole_object(fixture):
    client = fixture.create_client("suffixes")
    client.put_object(Bucket="suffixes", Key="empty", Body=b"")
    for read_object in [client.get_object, client.head_object]:
        metadata = read_object(Bucket="suffixes", Key="empty", Range="bytes=-5")["ResponseMetadata"]
        assert metadata["HTTPStatusCode"] == 200 and "content-range" not in metadata["HTTPHeaders"], metadata
