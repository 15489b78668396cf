"""Clients of a local network's gateway, and further gateways with TLS. Nothing here reaches another host."""

import json
import os
import re
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from contextlib import ExitStack, contextmanager
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

TIMEOUT_S = 180


def wait_until(is_done):
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.5)


@contextmanager
def expect_error(code):
    try:
        yield
    except ClientError as error:
        assert error.response["Error"]["Code"] == code, error.response
    else:
        raise AssertionError(f"expected {code}")


def send_request(url, method="GET", body=None, headers=None):
    try:
        response = urllib.request.urlopen(urllib.request.Request(url, body, headers or {}, method=method))
    except urllib.error.HTTPError as error:
        response = error
    return response.status, response.read()


def list_keys(client, bucket):
    if bucket not in [found["Name"] for found in client.list_buckets()["Buckets"]]:
        return None
    return [item["Key"] for item in client.list_objects_v2(Bucket=bucket).get("Contents", [])]


class TlsGateway:
    def __init__(self, fixture, name, max_spool_bytes=None):
        command = fixture.gateway["command"]
        self.config_path = Path(command[-1]).with_name(f"{name}.toml")
        self.command = [*command[:-1], self.config_path, "--json"]
        config = re.sub(r'listen = ".*"', 'listen = "127.0.0.1:0"', Path(command[-1]).read_text())
        config = re.sub(r'data_dir = ".*"', f'data_dir = "{fixture.directory / name}"', config)
        config = config.replace("[limits]\n", f"[limits]\nmax_stop_wait_ms = {1000 * TIMEOUT_S}\n")
        if max_spool_bytes:
            config = re.sub(r"max_spool_bytes = .*", f"max_spool_bytes = {max_spool_bytes}", config)
        tls = f'[tls]\ncertificate_file = "{fixture.certificate}"\nkey_file = "{fixture.directory / "tls.key"}"\n'
        self.config_path.write_text(config + tls)
        self.start_process()
        fixture.callback(self.kill_process)

    def start_process(self):
        with self.config_path.with_suffix(".log").open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE, stderr=log)
        urls = json.loads(self.process.stdout.readline())
        self.url, self.s3_url = urls["url"], urls["s3_url"]

    def kill_process(self):
        self.process.kill()
        self.process.wait()


class Fixture(ExitStack):
    def __init__(self, cluster_path):
        super().__init__()
        self.cluster = json.loads(Path(cluster_path).read_text())
        self.gateway = self.cluster["gateways"][0]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.certificate = str(self.directory / "tls.crt")
        for name in [name for name in os.environ if name.startswith(("AWS_", "RCLONE_")) or "proxy" in name.lower()]:
            del os.environ[name]
        os.environ.update(
            AWS_EC2_METADATA_DISABLED="true",
            AWS_DEFAULT_REGION="us-east-1",
            AWS_CONFIG_FILE=os.devnull,
            AWS_SHARED_CREDENTIALS_FILE=os.devnull,
            RCLONE_CONFIG=os.devnull,
        )
        options = "-x509 -newkey rsa:2048 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1"
        self.run_program("openssl", "req", *options.split(), "-keyout", "tls.key", "-out", self.certificate)
        self.tls_gateway = TlsGateway(self, "tls")

    def get_credentials(self, account=0):
        return [self.cluster["clients"][account][field] for field in ("s3_access_key_id", "s3_secret_access_key")]

    def create_client(self, bucket=None, url=None, account=0, credentials=None, **options):
        config = Config(**{"read_timeout": TIMEOUT_S, "retries": {"total_max_attempts": 1}, **options})
        session = boto3.Session(*(credentials or self.get_credentials(account)))
        client = session.client(
            "s3", endpoint_url=url or self.gateway["s3_url"], verify=self.certificate, config=config
        )
        if bucket:
            client.create_bucket(Bucket=bucket)
        return client

    def run_program(self, *command, **environment):
        environment = {**os.environ, **environment}
        result = subprocess.run(
            command, cwd=self.directory, env=environment, capture_output=True, text=True, check=False
        )
        assert result.returncode == 0, (command, result.stdout, result.stderr)
        return result.stdout

    def run_zinvault(self, *arguments, account=0):
        config = self.cluster["clients"][account]["config"]
        output = self.run_program(self.gateway["command"][0], *arguments, "--json", "--config", config)
        return [json.loads(line) for line in output.split("\n") if line]

    def get_receipt(self, response):
        file_id = response["ResponseMetadata"]["HTTPHeaders"]["x-zinvault-file-id"]
        status, body = send_request(f"{self.gateway['url']}/v1/files/{file_id}/receipt")
        assert status == 200, body
        return json.loads(body)
