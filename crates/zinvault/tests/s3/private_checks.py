"""Private objects through boto3, the AWS CLI, rclone and curl."""

import hashlib
import json
import os
import ssl
import urllib.request
from typing import Any

from fixture import Fixture, TlsGateway, expect_error, list_keys, send_request, wait_until
from object_checks import upload_parts
from token_checks import Token
from tool_checks import create_tree

ENCRYPTION = {"ServerSideEncryption": "AES256"}
PRIVATE_MAGIC = b"zinvault-priv/1\n"


def get_file_id(response: dict[str, Any]) -> str:
    return response["ResponseMetadata"]["HTTPHeaders"]["x-zinvault-file-id"]


def read_stored_file(fixture: Fixture, file_id: str) -> bytes:
    status, body = send_request(f"{fixture.gateway['url']}/v1/files/{file_id}")
    assert status == 200, body
    return body


def expect_private_object(fixture: Fixture, client: Any, target: dict[str, str], content: bytes) -> str:
    """Returns the id of the object's file."""
    response = client.get_object(**target, ChecksumMode="ENABLED")
    assert response["Body"].read() == content
    assert (response["ServerSideEncryption"], response["CacheControl"]) == ("AES256", "private, no-store")
    assert "x-zinvault-plaintext" not in response["ResponseMetadata"]["HTTPHeaders"]
    assert client.head_object(**target)["ContentLength"] == len(content)
    stored = read_stored_file(fixture, get_file_id(response))
    assert stored.endswith(PRIVATE_MAGIC) and content[:32] not in stored
    return get_file_id(response)


def check_private_object_is_plaintext_only_for_its_account(fixture: Fixture) -> None:
    client, target, content = fixture.create_client("private"), {"Bucket": "private", "Key": "a"}, os.urandom(1_100_000)
    response = client.put_object(**target, Body=content, CacheControl="public, max-age=3600", **ENCRYPTION)
    assert (response["ServerSideEncryption"], response["ETag"]) == ("AES256", f'"{hashlib.md5(content).hexdigest()}"')
    file_id = expect_private_object(fixture, client, target, content)
    assert client.get_object(**target, Range="bytes=1048000-1049000")["Body"].read() == content[1_048_000:1_049_001]
    assert client.list_objects_v2(Bucket="private")["Contents"][0]["Size"] == len(content)
    assert send_request(client.generate_presigned_url("get_object", target)) == (200, content)
    receipt = json.dumps(fixture.get_receipt(response))
    assert hashlib.sha256(content).hexdigest() not in receipt and f" {len(content)}," not in receipt

    for key, options in [("copy", {}), ("renamed", {"MetadataDirective": "REPLACE", "Metadata": {"case": "7"}})]:
        copy = {**target, "Key": key}
        assert client.copy_object(**copy, CopySource=target, **options)["ServerSideEncryption"] == "AES256"
        assert expect_private_object(fixture, client, copy, content) == file_id
    wait_until(lambda: len(fixture.run_zinvault("ls", "private")) == 3)
    fixture.run_zinvault("get", "private/renamed", "--output", "private-copy")
    assert (fixture.directory / "private-copy").read_bytes() == content


def check_request_for_encryption_never_gives_a_public_object(fixture: Fixture) -> None:
    client, bucket = fixture.create_client("strict"), {"Bucket": "strict"}
    public, private, refused = ({**bucket, "Key": key} for key in ["public", "private", "refused"])
    assert "ServerSideEncryption" not in client.put_object(**public, Body=b"public", ACL="private")
    client.put_object(**private, Body=os.urandom(100), **ENCRYPTION)
    customer_key = {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32}
    for options in [{"ServerSideEncryption": "aws:kms"}, {**ENCRYPTION, "SSEKMSKeyId": "key"}, customer_key]:
        for operation in [client.put_object, client.create_multipart_upload]:
            with expect_error("NotImplemented"):
                operation(**refused, **options)
    for target in [refused, public]:
        with expect_error("InvalidRequest"):
            client.copy_object(**target, CopySource=public, MetadataDirective="REPLACE", **ENCRYPTION)
    upload = {**refused, "UploadId": client.create_multipart_upload(**refused)["UploadId"]}
    with expect_error("InvalidRequest"):
        client.upload_part_copy(**upload, PartNumber=1, CopySource=private)
    client.abort_multipart_upload(**upload)
    with expect_error("NotImplemented"):
        client.put_bucket_encryption(**bucket, ServerSideEncryptionConfiguration=build_encryption_rules("AES256"))
    with expect_error("ServerSideEncryptionConfigurationNotFoundError"):
        client.get_bucket_encryption(**bucket)
    assert list_keys(client, "strict") == ["private", "public"]


def build_encryption_rules(algorithm: str) -> dict[str, Any]:
    return {"Rules": [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": algorithm}}]}


def restart_with_config(gateway: TlsGateway, config: str) -> None:
    gateway.kill_process()
    gateway.config_path.write_text(config)
    gateway.start_process()


def check_prefix_and_multipart_upload_stay_private_across_restarts(fixture: Fixture) -> None:
    gateway, contents = TlsGateway(fixture, "sealing"), [os.urandom(5 << 20), os.urandom(1001)]
    client = fixture.create_client("sealed", url=gateway.s3_url)
    client.create_bucket(Bucket="mixed")
    targets = [{"Bucket": "mixed", "Key": "requested"}, {"Bucket": "sealed", "Key": "begun-as-public"}]
    uploads = [
        {**target, "UploadId": client.create_multipart_upload(**target, **options)["UploadId"]}
        for target, options in zip(targets, [ENCRYPTION, {}], strict=True)
    ]
    parts = [upload_parts(client, upload, contents) for upload in uploads]

    account_id = fixture.cluster["clients"][0]["account_id"]
    config = gateway.config_path.read_text().replace("[[accounts]]", '[[accounts]]\nencrypt_prefixes = ["sealed/"]', 1)
    restart_with_config(gateway, config + f'[[sites]]\nname = "mixed"\naccount_id = "{account_id}"\nprefix = "mixed"\n')
    client = fixture.create_client(url=gateway.s3_url)
    file_ids = set()
    for target, upload, stated_parts in zip(targets, uploads, parts, strict=True):
        assert client.complete_multipart_upload(**upload, **stated_parts)["ServerSideEncryption"] == "AES256"
        file_ids.add(expect_private_object(fixture, client, target, b"".join(contents)))
    assert len(file_ids) == 1

    excerpt, public = {"Bucket": "sealed", "Key": "excerpt"}, {"Bucket": "mixed", "Key": "public"}
    upload = {**excerpt, "UploadId": client.create_multipart_upload(**excerpt)["UploadId"]}
    part = client.upload_part_copy(**upload, PartNumber=1, CopySource=targets[0], CopySourceRange="bytes=5-99")
    stated_part = {"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [stated_part]})
    expect_private_object(fixture, client, excerpt, contents[0][5:100])
    assert client.put_object(Bucket="sealed", Key="default", Body=b"default")["ServerSideEncryption"] == "AES256"
    client.put_object(**public, Body=b"public")
    with expect_error("InvalidRequest"):
        client.copy_object(Bucket="sealed", Key="copy", CopySource=public)
    rules = client.get_bucket_encryption(Bucket="sealed")["ServerSideEncryptionConfiguration"]
    assert rules == build_encryption_rules("AES256")
    client.put_bucket_encryption(Bucket="sealed", ServerSideEncryptionConfiguration=rules)
    with expect_error("NotImplemented"):
        client.put_bucket_encryption(
            Bucket="sealed", ServerSideEncryptionConfiguration=build_encryption_rules("aws:kms")
        )

    context = ssl.create_default_context(cafile=fixture.certificate)
    listing = json.load(urllib.request.urlopen(f"{gateway.url}/v1/sites/mixed/?format=json", context=context))
    assert [entry["name"] for entry in listing["entries"]] == ["public"]
    assert Token(fixture, "visitor", "--scopes=read", gateway=gateway).run_curl("/v1/sites/mixed/requested")[0] == 404


def check_token_decrypts_only_with_its_scope_and_in_its_prefix(fixture: Fixture) -> None:
    owner = fixture.create_client("chambers")
    other_id = get_file_id(owner.put_object(Bucket="chambers", Key="other/order", Body=b"other order", **ENCRYPTION))
    judge = Token(fixture, "judge", "--scopes=read,write", "--prefix=chambers/judge/", "--encrypt")
    status, receipt = judge.run_curl("/v1/files?name=chambers/judge/order&wait_ms=180000", "--data-binary", "own order")
    assert status == 201, receipt
    own_id = json.loads(receipt)["file_id"]
    assert read_stored_file(fixture, own_id).endswith(PRIVATE_MAGIC)
    assert judge.run_curl(f"/v1/files/{own_id}") == (200, "own order")
    assert judge.run_curl(f"/v1/files/{own_id}/key")[0] == 200
    assert judge.run_curl("/v1/files?name=chambers/judge/a&encrypt=false", "--data-binary", "a")[0] == 403
    target, content = {"Bucket": "chambers", "Key": "judge/note"}, os.urandom(50)
    judge.create_client().put_object(**target, Body=content)
    expect_private_object(fixture, judge.create_client(), target, content)

    # Anybody can fetch a ciphertext. Storing it in the own prefix must not make it readable.
    intern = Token(fixture, "intern", "--scopes=read,write", "--prefix=chambers/intern/")
    copy, ciphertext = {"Bucket": "chambers", "Key": "intern/copy"}, read_stored_file(fixture, other_id)
    assert get_file_id(intern.create_client().put_object(**copy, Body=ciphertext)) == other_id
    assert intern.create_client().get_object(**copy)["Body"].read() == ciphertext
    for token in [judge, intern, Token(fixture, "scanner", "--scopes=write,list")]:
        assert [token.run_curl(f"/v1/files/{other_id}{suffix}")[0] for suffix in ["", "/key"]] == [403, 403]


def check_tools_copy_private_trees(fixture: Fixture) -> None:
    (key_id, secret), tree = fixture.get_credentials(), create_tree(fixture.directory / "private-tree")
    environment = {"AWS_ACCESS_KEY_ID": key_id, "AWS_SECRET_ACCESS_KEY": secret}
    client = fixture.create_client("private-tools")
    aws = ["aws", "--endpoint-url", fixture.gateway["s3_url"], "s3"]
    fixture.run_program(*aws, "sync", tree, "s3://private-tools/aws", "--sse", **environment)
    assert fixture.run_program(*aws, "sync", tree, "s3://private-tools/aws", "--sse", **environment) == ""
    fixture.run_program(*aws, "sync", "s3://private-tools/aws", "private-tree-copy", **environment)
    fixture.run_program("diff", "-r", tree, "private-tree-copy")
    options = ["--s3-provider=Other", "--s3-env-auth", f"--s3-endpoint={fixture.gateway['s3_url']}", "--retries=1"]
    for command in [["copy", "--s3-server-side-encryption=AES256"], ["check"], ["check", "--download"]]:
        fixture.run_program("rclone", *options, *command, tree, ":s3:private-tools/rclone", **environment)
    responses = [client.head_object(Bucket="private-tools", Key=key) for key in list_keys(client, "private-tools")]
    assert [response["ServerSideEncryption"] for response in responses] == ["AES256"] * 8
    assert len({get_file_id(response) for response in responses}) == 4
