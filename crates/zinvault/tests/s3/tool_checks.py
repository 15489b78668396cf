"""The S3 API through rclone and the AWS CLI."""

import os

from fixture import wait_until


def create_tree(root):
    for name, size in [("empty", 0), ("a b/é+&.pdf", 280_000), ("a b/removed", 10), ("scan.tif", 9 << 20)]:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(os.urandom(size))
    return root


def check_rclone_copies_syncs_and_checks(fixture):
    key_id, secret = fixture.get_credentials()
    remote = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": fixture.gateway["s3_url"], "UPLOAD_CUTOFF": "6M"}
    remote.update(ACCESS_KEY_ID=key_id, SECRET_ACCESS_KEY=secret)

    def run_rclone(*arguments):
        environment = {f"RCLONE_CONFIG_VAULT_{name}": value for name, value in remote.items()}
        return fixture.run_program("rclone", "--retries=1", "--low-level-retries=1", *arguments, **environment)

    tree = create_tree(fixture.directory / "rclone-tree")
    run_rclone("copy", tree, "vault:rclone")
    (tree / "a b/removed").unlink()
    (tree / "empty").write_text("edited")
    os.utime(tree / "a b/é+&.pdf", (1e9, 1e9))
    run_rclone("sync", tree, "vault:rclone")
    run_rclone("check", tree, "vault:rclone")
    run_rclone("check", "--download", tree, "vault:rclone")
    assert sorted(run_rclone("lsl", "vault:rclone").splitlines()) == sorted(run_rclone("lsl", tree).splitlines())

    def list_sizes():
        return [entry["size"] for entry in fixture.run_zinvault("ls") if entry["path"].startswith("rclone/")]

    wait_until(lambda: list_sizes() == [280_000, 6, 9 << 20])
    fixture.run_zinvault("restore", "rclone", "--output", "restored")
    fixture.run_program("diff", "-r", tree, "restored/rclone")
    run_rclone("purge", "vault:rclone")


def check_aws_cli_works_over_tls(fixture):
    key_id, secret = fixture.get_credentials()

    def run_aws(*arguments):
        options = ["--endpoint-url", fixture.tls_gateway.s3_url, "--ca-bundle", fixture.certificate]
        return fixture.run_program(
            "aws", *options, "s3", *arguments, AWS_ACCESS_KEY_ID=key_id, AWS_SECRET_ACCESS_KEY=secret
        )

    tree = create_tree(fixture.directory / "cli-tree")
    run_aws("mb", "s3://cli")
    run_aws("sync", tree, "s3://cli")
    assert run_aws("sync", tree, "s3://cli") == ""
    run_aws("mv", "s3://cli/scan.tif", "s3://cli/moved.tif")
    (tree / "scan.tif").rename(tree / "moved.tif")
    run_aws("sync", "s3://cli", "cli-copy")
    fixture.run_program("diff", "-r", tree, "cli-copy")
    run_aws("rb", "--force", "s3://cli")
