"""Every part of a request is either carried out or refused."""

import http.client
import json
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from urllib.parse import quote, urlsplit
from xml.etree import ElementTree

from botocore.auth import S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from fixture import TlsGateway, expect_error, list_keys, send_request, wait_until
from object_checks import encode_crc32, upload_parts

PAST, FUTURE = "Sat, 01 Jan 2000 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"


def send_signed_request(fixture, method, target, headers=None, body=b"", host=None):
    """Connects to the first gateway, whatever `host` the request names. Returns the response with its `body`."""
    address = urlsplit(fixture.gateway["s3_url"]).netloc
    request = AWSRequest(method, f"http://{address}{target}", {"host": host or address, **(headers or {})}, body)
    S3SigV4Auth(Credentials(*fixture.get_credentials()), "s3", "us-east-1").add_auth(request)
    connection = http.client.HTTPConnection(address)
    connection.request(method, target, body, {name: value.encode() for name, value in request.headers.items()})
    response = connection.getresponse()
    response.body = response.read()
    connection.close()
    return response


def parse_keys(response):
    return [element.text for element in ElementTree.fromstring(response.body).findall(".//{*}Key")]


def start_upload(client, bucket, key, content):
    target = {"Bucket": bucket, "Key": key}
    upload = {**target, "UploadId": client.create_multipart_upload(**target)["UploadId"]}
    return upload, {**upload, **upload_parts(client, upload, [content])}


def check_unknown_parameters_change_nothing(fixture):
    client = fixture.create_client("unknown")
    client.create_bucket(Bucket="unknown-empty")
    client.put_object(Bucket="unknown", Key="key", Body=b"original")
    for method, target, headers in [
        ("PUT", "/unknown/key?annotation=&annotationName=a", {}),
        ("PUT", "/unknown/key?encryption=", {}),
        ("PUT", "/unknown/key?renameObject=", {}),
        ("PUT", "/unknown/key?partNumber=1", {}),
        ("PUT", "/unknown/key?uploadId=1", {}),
        ("PUT", "/unknown/key?versionId=1", {}),
        ("PUT", "/unknown/key?x-id=CopyObject", {}),
        ("PUT", "/unknown/key?x-amz-server-side-encryption=AES256", {}),
        ("PUT", "/unknown/key?private=true", {}),
        ("PUT", "/unknown/key", {"x-amz-server-side-encryption": "aws:kms"}),
        ("PUT", "/unknown/key", {"x-amz-server-side-encryption-customer-algorithm": "AES256"}),
        ("PUT", "/unknown/key", {"x-amz-grant-read": "id=reader"}),
        ("PUT", "/unknown/key", {"x-goog-encryption-algorithm": "AES256"}),
        ("PUT", "/unknown/copy", {"x-amz-copy-source": "unknown/key", "x-amz-server-side-encryption": "aws:kms"}),
        ("POST", "/unknown/key?uploads=", {"x-amz-server-side-encryption": "aws:kms"}),
        ("PUT", "/unknown/key", {"x-amz-write-offset-bytes": "8"}),
        ("PUT", "/unknown/key", {"x-amz-if-match-size": "1"}),
        ("PUT", "/unknown/key", {"x-amz-copy-source-if-match": '"0"'}),
        ("PUT", "/unknown/key", {"range": "bytes=0-1"}),
        ("PUT", "/unknown/key", {"if-modified-since": FUTURE}),
        ("PUT", "/unknown/copy", {"x-amz-copy-source": "unknown/key", "x-amz-copy-source-range": "bytes=0-1"}),
        ("POST", "/unknown/key?uploads=", {"if-none-match": "*"}),
        ("POST", "/unknown?delete=", {"if-match": '"0"'}),
        ("GET", "/unknown/key?annotation=", {}),
        ("GET", "/unknown?list-type=3", {}),
        ("DELETE", "/unknown/key?annotation=", {}),
        ("DELETE", "/unknown/key?acl=", {}),
        ("DELETE", "/unknown-empty?metadataConfiguration=", {}),
        ("DELETE", "/unknown-empty", {"if-match": '"0"'}),
        ("PUT", "/unknown-absent?abac=", {}),
    ]:
        assert send_signed_request(fixture, method, target, headers).status == 501, (method, target, headers)
    deletion = b"<Delete><Object><Key>key<![CDATA[-2]]></Key></Object></Delete>"
    assert send_signed_request(fixture, "POST", "/unknown?delete=", body=deletion).status == 501
    assert send_signed_request(fixture, "PUT", "/unknown/b", {"x-amz-copy-source": "unknown/key"}, b"a").status == 400
    assert client.get_object(Bucket="unknown", Key="key")["Body"].read() == b"original"
    assert [list_keys(client, f"unknown{suffix}") for suffix in ["", "-empty", "-absent"]] == [["key"], [], None]


def check_presigned_query_sets_metadata_and_checksum(fixture):
    client = fixture.create_client("query")
    query = f"x-amz-meta-case=7&x-amz-checksum-crc32={quote(encode_crc32(b'stated'), safe='')}&x-id=PutObject"
    request = AWSRequest("PUT", f"{fixture.gateway['s3_url']}/query/key?{query}")
    S3SigV4QueryAuth(Credentials(*fixture.get_credentials()), "s3", "us-east-1").add_auth(request)
    assert [send_request(request.url, "PUT", body)[0] for body in [b"other", b"stated"]] == [400, 200]
    assert client.head_object(Bucket="query", Key="key")["Metadata"] == {"case": "7"}


def check_virtual_host_selects_its_bucket_or_is_refused(fixture):
    client = fixture.create_client("hosted")
    client.create_bucket(Bucket="hosted-other")
    for host, expected_status in [("hosted.gateway.example", 400), ("hosted.localhost:1", 200)]:
        response = send_signed_request(fixture, "PUT", "/hosted-other/a.pdf", body=b"hosted", host=host)
        assert response.status == expected_status, response.body
    assert list_keys(client, "hosted-other") == []
    for host, target in [("hosted.localhost", "/"), ("gateway.example", "/hosted")]:
        assert parse_keys(send_signed_request(fixture, "GET", target, host=host)) == ["hosted-other/a.pdf"]
    assert b"s3_domains" in send_signed_request(fixture, "GET", "/", host="hosted.gateway.example").body


def check_every_write_evaluates_every_condition(fixture):
    client = fixture.create_client("conditions")
    etag = client.put_object(Bucket="conditions", Key="key", Body=b"conditional")["ETag"]
    upload, completion = start_upload(client, "conditions", "key", b"part")
    part = f"<Part><PartNumber>1</PartNumber><ETag>{completion['MultipartUpload']['Parts'][0]['ETag']}</ETag></Part>"
    copy = {"x-amz-copy-source": "conditions/key", "x-amz-metadata-directive": "REPLACE"}

    def get_status(method, headers, query="", body=""):
        return send_signed_request(fixture, method, f"/conditions/key{query}", headers, body.encode()).status

    for expected_status, name, value in [
        (412, "if-unmodified-since", PAST),
        (412, "if-match", '"0", "1"'),
        (412, "if-match", f"W/{etag}"),
        (412, "if-none-match", f'"0", {etag}'),
        (412, "if-none-match", f'W/{etag},"0"'),
        (400, "if-unmodified-since", "yesterday"),
        (400, "if-match", ""),
    ]:
        body = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"
        statuses = [
            get_status("PUT", {name: value}),
            get_status("PUT", {**copy, name: value}),
            get_status("PUT", {**copy, f"x-amz-copy-source-{name}": value}),
            get_status("POST", {name: value}, f"?uploadId={upload['UploadId']}", body),
            get_status("DELETE", {name: value}),
        ]
        assert statuses == [expected_status] * 5, (name, value, statuses)
    objects = [{"Key": "key", **condition} for condition in [{"ETag": '"0"'}, {"Size": 1}, {"LastModifiedTime": PAST}]]
    errors = client.delete_objects(Bucket="conditions", Delete={"Objects": objects})["Errors"]
    assert [error["Code"] for error in errors] == ["PreconditionFailed"] * 3
    assert [get_status("GET", {name: f'"0", {etag}'}) for name in ["if-match", "if-none-match"]] == [200, 304]
    assert get_status("PUT", {**copy, "if-unmodified-since": FUTURE, "if-none-match": '"0", "1"'}) == 200
    assert get_status("DELETE", {"if-match": f'"0", {etag}'}) == 204
    assert list_keys(client, "conditions") == []


def check_keys_and_metadata_keep_every_character(fixture):
    client, metadata = fixture.create_client("characters"), "Zoë  山田 \N{SCROLL}"
    assert send_signed_request(fixture, "PUT", "/characters/a", {"x-amz-meta-name": metadata}, b"text").status == 200
    found = send_signed_request(fixture, "HEAD", "/characters/a").headers["x-amz-meta-name"]
    assert found.encode("latin-1").decode() == metadata
    xml_keys = sorted(f"xml/{key}" for key in ["a\rb", "a\r\nb", "a\nb", " \t ", "<&>\"']]>", "\x7f\x85\u2028", "%0D+"])
    keys = ["\x00\x01\uffff", *xml_keys]
    with ThreadPoolExecutor(len(keys)) as pool:
        list(pool.map(lambda key: client.copy_object(Bucket="characters", Key=key, CopySource="characters/a"), keys))
    assert parse_keys(send_signed_request(fixture, "GET", "/characters?prefix=xml")) == xml_keys
    client.complete_multipart_upload(**start_upload(client, "characters", "\x02", b"text")[1])
    assert list_keys(client, "characters") == [keys[0], "\x02", "a", *xml_keys]
    assert [item["Key"] for item in client.list_objects(Bucket="characters", Prefix="\x02")["Contents"]] == ["\x02"]
    deleted = client.delete_objects(Bucket="characters", Delete={"Objects": [{"Key": key} for key in xml_keys]})
    assert [item["Key"] for item in deleted["Deleted"]] == xml_keys
    assert list_keys(client, "characters") == [keys[0], "\x02", "a"]


def check_request_after_an_empty_object_is_answered(fixture):
    client = fixture.create_client("empty")
    for key, content in [("a", b""), ("b", b""), ("c", b"after")]:
        response = client.put_object(Bucket="empty", Key=key, Body=content)
        assert (response["ResponseMetadata"]["HTTPHeaders"].get("connection") == "close") == (content == b"")


def check_parts_are_deleted_with_their_bucket(fixture):
    first, second = (fixture.create_client("parts", url) for url in [None, fixture.tls_gateway.s3_url])
    [(first_upload, _), (second_upload, _)] = (start_upload(it, "parts", "key", b"part") for it in [first, second])
    pattern = f"tls/multipart/{second_upload['UploadId']}.*"
    assert len(list(fixture.directory.glob(pattern))) == 2
    first.delete_bucket(Bucket="parts")
    with expect_error("NoSuchUpload"):
        first.list_parts(**first_upload)
    wait_until(lambda: not list(fixture.directory.glob(pattern)))


def check_plus_in_a_copy_source_is_a_space(fixture):
    client = fixture.create_client("plus")
    for key in ["lot 1", "lot+1"]:
        client.put_object(Bucket="plus", Key=key, Body=key.encode())
    for source, expected in [("lot+1", b"lot 1"), ("lot%2B1", b"lot+1")]:
        assert send_signed_request(fixture, "PUT", "/plus/copy", {"x-amz-copy-source": f"plus/{source}"}).status == 200
        assert client.get_object(Bucket="plus", Key="copy")["Body"].read() == expected


def check_search_by_file_id_has_pages(fixture):
    client, keys = fixture.create_client("pages"), ["a", "b", "c"]
    file_id = fixture.get_receipt(client.put_object(Bucket="pages", Key="a", Body=os.urandom(100)))["file_id"]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda key: client.copy_object(Bucket="pages", Key=key, CopySource="pages/a"), keys[1:]))
    url = f"{fixture.gateway['url']}/v1/account/files?search={file_id}&limit=2"
    headers = {"authorization": f"Bearer {fixture.get_credentials()[1]}"}
    first = json.loads(send_request(url, headers=headers)[1])
    second = json.loads(send_request(f"{url}&cursor={first['next_cursor']}", headers=headers)[1])
    paths = [[file["path"] for file in page["files"]] for page in [first, second]]
    assert (paths, second["next_cursor"]) == ([["pages/a", "pages/b"], ["pages/c"]], None)


def check_path_that_is_not_utf8_is_listed_and_can_be_read(fixture):
    (fixture.directory / "latin").mkdir()
    (fixture.directory / "latin" / os.fsdecode(b"M\xfcller")).write_bytes(b"latin")
    fixture.run_zinvault("put", "latin")
    client, key = fixture.create_client(), "M\U0010fefcller"
    wait_until(lambda: list_keys(client, "latin") is not None)
    assert list_keys(client, "latin") == [key]
    assert client.get_object(Bucket="latin", Key=key)["Body"].read() == b"latin"


def check_key_that_is_no_plain_path_does_not_block_publishing(fixture):
    client = fixture.create_client("markers")
    for key, content in [("a/", b""), ("a/b", b"marked"), ("a/../c", b"marked"), ("a//d", b"marked")]:
        client.put_object(Bucket="markers", Key=key, Body=content)
    assert fixture.run_zinvault("publish", "markers")[-1]["file_count"] == 1


def check_repeated_metadata_header_keeps_every_value(fixture):
    client, address = fixture.create_client("repeats"), urlsplit(fixture.gateway["s3_url"]).netloc
    request = AWSRequest("PUT", f"http://{address}/repeats/key", {"content-length": "0"})
    for value in ["a", "b"]:
        request.headers.add_header("x-amz-meta-party", value)
    S3SigV4Auth(Credentials(*fixture.get_credentials()), "s3", "us-east-1").add_auth(request)
    with closing(http.client.HTTPConnection(address)) as connection:
        connection.request("PUT", "/repeats/key", headers=request.headers)
        assert connection.getresponse().status == 200
    assert client.head_object(Bucket="repeats", Key="key")["Metadata"] == {"party": "a,b"}


def check_search_finds_a_decomposed_name(fixture):
    fixture.create_client("composition").put_object(Bucket="composition", Key="Mu\u0308ller", Body=b"decomposed")
    url = f"{fixture.gateway['url']}/v1/account/files?prefix=composition&search=m%C3%BCller"
    _, body = send_request(url, headers={"authorization": f"Bearer {fixture.get_credentials()[1]}"})
    assert len(json.loads(body)["files"]) == 1


def check_object_that_never_fits_the_spool_gets_a_permanent_error(fixture):
    client = fixture.create_client("spool", TlsGateway(fixture, "spool", max_spool_bytes=1000).s3_url)
    with expect_error("EntityTooLarge"):
        client.put_object(Bucket="spool", Key="key", Body=bytes(1001))
    with expect_error("EntityTooLarge"):
        start_upload(client, "spool", "key", bytes(500))
    upload, completion = start_upload(client, "spool", "key", bytes(499))
    with expect_error("EntityTooLarge"):
        client.upload_part(**upload, PartNumber=2, Body=bytes(1))
    client.complete_multipart_upload(**completion)
