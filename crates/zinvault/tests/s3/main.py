"""Usage: main.py CLUSTER_JSON [NAME]. Runs the S3 checks concurrently, since each mostly waits for receipts."""

import sys
import traceback
from concurrent.futures import ThreadPoolExecutor

import object_checks
import tool_checks
from fixture import Fixture


def run_checks(cluster_path, name_part=""):
    members = {**vars(object_checks), **vars(tool_checks)}
    checks = {name: check for name, check in members.items() if name.startswith("check_") and name_part in name}
    assert checks
    with Fixture(cluster_path) as fixture, ThreadPoolExecutor(len(checks)) as pool:
        futures = {name: pool.submit(check, fixture) for name, check in checks.items()}
        for name, future in futures.items():
            print(name, "FAILED" if future.exception() else "ok", flush=True)
            if future.exception():
                traceback.print_exception(future.exception())
    return any(future.exception() for future in futures.values())


sys.exit(run_checks(*sys.argv[1:]))
