"""A limited token has the same limits with boto3 and with curl."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from fixture import Fixture, TlsGateway, expect_error, list_keys, send_request, wait_until
from object_checks import upload_parts

# No other check uses this account, so its balance shows what the token has cost.
BUDGET_ACCOUNT = 4


def run_token_command(fixture: Fixture, gateway_command: list[Any], *arguments: str) -> list[dict[str, Any]]:
    config = gateway_command[gateway_command.index("--config") + 1]
    output = fixture.run_program(gateway_command[0], "gateway", "token", *arguments, "--json", "--config", config)
    return [json.loads(line) for line in output.splitlines()]


class Token:
    def __init__(self, fixture: Fixture, name: str, *options: str, gateway: TlsGateway | None = None, account: int = 0):
        self.fixture, self.gateway, self.name = fixture, gateway, name
        self.gateway_command = gateway.command if gateway else fixture.gateway["command"]
        account_id = fixture.cluster["clients"][account]["account_id"]
        [created] = run_token_command(fixture, self.gateway_command, "create", name, *options, "--account", account_id)
        self.credentials = [created["s3_access_key_id"], created["token"]]

    def create_client(self, **options: Any) -> Any:
        url = self.gateway and self.gateway.s3_url
        return self.fixture.create_client(url=url, credentials=self.credentials, **options)

    def run_curl(self, path: str, *options: str) -> tuple[int, str]:
        url = (self.gateway.url if self.gateway else self.fixture.gateway["url"]) + path
        common_options = ["-sS", "-w", "%{http_code}", "--cacert", self.fixture.certificate]
        output = self.fixture.run_program(
            "curl", *common_options, "--oauth2-bearer", self.credentials[1], *options, url
        )
        return int(output[-3:]), output[:-3]

    def get_listed_state(self) -> dict[str, Any]:
        tokens = run_token_command(self.fixture, self.gateway_command, "list")
        return next(token for token in tokens if token["name"] == self.name)


def check_token_stays_in_its_prefix(fixture: Fixture) -> None:
    owner, bucket = fixture.create_client("prefixes"), {"Bucket": "prefixes"}
    owner.create_bucket(Bucket="prefixes2")
    outside, inside = {**bucket, "Key": "anna2/secret"}, {**bucket, "Key": "anna/a"}
    outside_id = fixture.get_receipt(owner.put_object(**outside, Body=b"outside"))["file_id"]
    foreign_upload = {**outside, "UploadId": owner.create_multipart_upload(**outside)["UploadId"]}
    token = Token(fixture, "anna", "--scopes=read,list,write,withhold", "--prefix=prefixes/anna")
    client = token.create_client()
    client.create_bucket(**bucket)
    inside_id = fixture.get_receipt(client.put_object(**inside, Body=b"inside"))["file_id"]
    response = client.get_object(**inside)
    assert response["Body"].read() == b"inside" and "anna" not in str(response["ResponseMetadata"])
    target = {**bucket, "Key": "anna/parts"}
    upload = {**target, "UploadId": client.create_multipart_upload(**target)["UploadId"]}

    for operation, arguments in [
        (client.put_object, outside),
        (client.get_object, outside),
        (client.get_object, {**bucket, "Key": "missing"}),
        (client.get_object_tagging, outside),
        (client.delete_object, outside),
        (client.copy_object, {**inside, "CopySource": outside}),
        (client.copy_object, {**outside, "CopySource": inside}),
        (client.create_multipart_upload, outside),
        (client.upload_part, {**foreign_upload, "PartNumber": 1}),
        (client.upload_part_copy, {**upload, "PartNumber": 1, "CopySource": outside}),
        (client.complete_multipart_upload, {**foreign_upload, "MultipartUpload": {"Parts": []}}),
        (client.abort_multipart_upload, foreign_upload),
        (client.list_parts, foreign_upload),
        (client.list_objects_v2, {**bucket, "Prefix": "anna2"}),
        (client.list_objects, {"Bucket": "prefixes2"}),
        (client.get_bucket_location, {"Bucket": "prefixes2"}),
        (client.create_bucket, {"Bucket": "prefixes3"}),
        (client.delete_bucket, bucket),
    ]:
        with expect_error("AccessDenied"):
            operation(**arguments)
    for operation, method, body in [("get_object", "GET", None), ("put_object", "PUT", b"")]:
        presigner = token.create_client(signature_version="s3v4")
        assert send_request(presigner.generate_presigned_url(operation, outside), method, body)[0] == 403
    assert send_request(client.generate_presigned_url("get_object", inside)) == (200, b"inside")

    assert [found["Name"] for found in client.list_buckets()["Buckets"]] == ["prefixes"]
    assert list_keys(client, "prefixes") == ["anna/a"]
    assert client.list_objects(**bucket, Delimiter="/")["CommonPrefixes"] == [{"Prefix": "anna/"}]
    assert "Contents" not in client.list_objects_v2(**bucket, StartAfter="anna/b")
    assert [version["Key"] for version in client.list_object_versions(**bucket)["Versions"]] == ["anna/a"]
    assert [found["Key"] for found in client.list_multipart_uploads(**bucket)["Uploads"]] == ["anna/parts"]
    for query, expected_paths in [("", ["prefixes/anna/a"]), ("?search=secret", []), (f"?search={outside_id}", [])]:
        files = json.loads(token.run_curl(f"/v1/account/files{query}")[1])["files"]
        assert [(file["path"], file["token"]) for file in files] == [(path, "anna") for path in expected_paths]
    assert token.run_curl("/v1/account/files?prefix=prefixes/anna2")[0] == 403
    for path in ["/v1/files", "/v1/files?name=prefixes/anna2/b", "/v1/files?name=prefixes/anna"]:
        assert token.run_curl(path, "-d", "refused")[0] == 403

    # The receipt of a bundle's index would prove paths outside the prefix.
    index = f"zinvault-bundle 1\naccount {fixture.cluster['clients'][0]['account_id']}\npaths"
    assert token.run_curl("/v1/files?name=prefixes/anna/index", "--data-binary", index)[0] == 403
    assert token.run_curl("/v1/bundles?name=prefixes/anna", "-F", f"file={index};filename=index")[0] == 403
    with expect_error("AccessDenied"):
        client.put_object(**inside, Body=index)
    with expect_error("AccessDenied"):
        client.complete_multipart_upload(**upload, **upload_parts(client, upload, [index.encode()]))

    assert token.run_curl(f"/v1/files/{outside_id}/withhold?reason=17", "-XPOST")[0] == 403
    assert token.run_curl(f"/v1/files/{inside_id}/withhold", "-XPOST")[0] == 400
    status, order = token.run_curl(f"/v1/files/{inside_id}/withhold?reason=17", "-XPOST")
    assert (status, json.loads(order)["is_public"]) == (200, False)
    assert token.run_curl(f"/v1/files/{inside_id}") == (200, "inside")
    neighbor = Token(fixture, "anna2", "--scopes=read", "--prefix=prefixes/anna2")
    for other in [neighbor, Token(fixture, "lister", "--scopes=list")]:
        assert other.run_curl(f"/v1/files/{inside_id}")[0] == 451
        assert other.run_curl(f"/v1/files/{inside_id}/reinstate", "-XPOST")[0] == 403
    assert token.run_curl(f"/v1/files/{inside_id}/reinstate", "-XPOST")[0] == 200
    # An order would affect this path too.
    owner.copy_object(**bucket, Key="copy", CopySource=inside)
    assert token.run_curl(f"/v1/files/{inside_id}/withhold?reason=17", "-XPOST")[0] == 403

    client.complete_multipart_upload(**upload, **upload_parts(client, upload, [b"part"]))
    result = client.delete_objects(**bucket, Delete={"Objects": [{"Key": "anna/a"}, {"Key": "anna2/secret"}]})
    assert [(error["Key"], error["Code"]) for error in result["Errors"]] == [("anna2/secret", "AccessDenied")]
    assert list_keys(owner, "prefixes") == ["anna/parts", "anna2/secret", "copy"]
    versions = fixture.run_zinvault("ls", "--versions", "prefixes")
    assert [(line["path"].removeprefix("prefixes/"), line["token"], "deleted" in line) for line in versions] == [
        ("anna/a", "anna", True),
        ("anna/a", "anna", False),
        ("anna/parts", "anna", False),
        ("anna2/secret", None, False),
        ("copy", None, False),
    ]


def check_token_needs_the_scope_of_each_operation(fixture: Fixture) -> None:
    source, target = {"Bucket": "scopes", "Key": "a"}, {"Bucket": "scopes", "Key": "b"}
    fixture.create_client("scopes").put_object(**source, Body=b"scopes")
    for scope in ["read", "list", "write", "withhold"]:
        token = Token(fixture, f"only-{scope}", f"--scopes={scope}")
        client = token.create_client()
        client.head_bucket(Bucket="scopes")
        for needed_scope, operation, arguments in [
            ("read", client.get_object, source),
            ("list", client.list_buckets, {}),
            ("list", client.list_objects_v2, {"Bucket": "scopes"}),
            ("write", client.create_multipart_upload, target),
            ("write", client.put_object, target),
            ("write", client.delete_object, target),
            ("read and write", client.copy_object, {**target, "CopySource": source}),
        ]:
            if scope == needed_scope:
                operation(**arguments)
            else:
                with expect_error("AccessDenied"):
                    operation(**arguments)
        assert json.loads(token.run_curl("/v1/account")[1])["token"]["scopes"] == [scope]
        assert token.run_curl("/v1/account/files")[0] == (200 if scope == "list" else 403)
        assert token.run_curl("/v1/files?name=scoped&wait=false", "-d", "a")[0] == (202 if scope == "write" else 403)


def check_token_ends_with_its_revocation_or_expiry(fixture: Fixture) -> None:
    target = {"Bucket": "revocation", "Key": "a"}
    fixture.create_client("revocation").put_object(**target, Body=b"revocation")
    expiring = Token(fixture, "expiring", "--scopes=read", "--expires=3s")
    revoked = Token(fixture, "revoked", "--scopes=read", "--expires=1day")
    assert revoked.create_client().get_object(**target)["Body"].read() == b"revocation"
    wait_until(lambda: expiring.get_listed_state()["state"] == "expired")
    run_token_command(fixture, revoked.gateway_command, "revoke", "revoked")
    for token in [revoked, expiring]:
        assert token.run_curl("/v1/account")[0] == 401
        with expect_error("InvalidAccessKeyId"):
            token.create_client().get_object(**target)
        assert send_request(token.create_client().generate_presigned_url("get_object", target))[0] == 403


def check_token_budget_is_exact_under_concurrency_and_crashes(fixture: Fixture) -> None:
    gateway, size = TlsGateway(fixture, "budget"), 20_000
    prices = json.loads(send_request(f"{fixture.gateway['url']}/v1/prices")[1])
    file_price = prices["price_per_file"] + size * prices["price_per_byte"]
    budget = file_price * 13 // 2
    token = Token(
        fixture, "clerk", "--scopes=read,write", f"--budget={budget}", gateway=gateway, account=BUDGET_ACCOUNT
    )
    first_balance = fixture.run_zinvault("balance", account=BUDGET_ACCOUNT)[0]["balance"]
    client = token.create_client()
    client.create_bucket(Bucket="budget")
    client.put_object(Bucket="budget", Key="first", Body=os.urandom(size))
    client.copy_object(Bucket="budget", Key="copy", CopySource="budget/first")
    client.delete_object(Bucket="budget", Key="copy")
    contents = [os.urandom(size // 2).hex() for _ in range(20)]

    def post_file(index: int, query: str = "wait=false") -> tuple[int, str]:
        return token.run_curl(f"/v1/files?name=budget/{index}&{query}", "-d", contents[index])

    def restart_gateway() -> None:
        gateway.kill_process()
        gateway.start_process()

    with ThreadPoolExecutor(len(contents)) as pool:
        responses = list(pool.map(post_file, range(len(contents))))
    restart_gateway()
    assert sorted(status for status, _ in responses) == [202] * 5 + [402] * 15, responses
    for index, (status, body) in enumerate(responses):
        if status == 402:
            assert json.loads(post_file(index)[1])["error"]["code"] == "budget_exceeded"
        else:
            assert token.run_curl(f"/v1/files/{json.loads(body)['file_id']}/receipt?wait_ms=180000")[0] == 200
    wait_until(lambda: json.loads(token.run_curl("/v1/status")[1]).get("spool_bytes") == 0)
    restart_gateway()
    wait_until(lambda: token.run_curl("/readyz")[0] == 200)
    with expect_error("AccountProblem"):
        token.create_client().put_object(Bucket="budget", Key="refused", Body=os.urandom(size))
    # A stored file costs only its name, which the rest of the budget covers.
    accepted_index = next(index for index, (status, _) in enumerate(responses) if status == 202)
    wait_until(lambda: post_file(accepted_index, "wait_ms=180000")[0] == 201)
    wait_until(lambda: json.loads(token.run_curl("/v1/status")[1]).get("spool_bytes") == 0)
    spent = token.get_listed_state()["spent"]
    assert 6 * file_price < spent <= budget
    assert json.loads(token.run_curl("/v1/account")[1])["token"]["spent"] == spent
    wait_until(lambda: fixture.run_zinvault("balance", account=BUDGET_ACCOUNT)[0]["balance"] == first_balance - spent)
    assert token.credentials[1] not in (fixture.directory / "budget" / "tokens.json").read_text()
