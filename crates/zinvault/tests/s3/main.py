"""Usage: main.py CLUSTER_JSON [NAME]. Runs the S3 checks concurrently, since each mostly waits for receipts."""

import sys
import traceback
from concurrent.futures import ThreadPoolExecutor

import object_checks
import operation_checks
import order_checks
import outage_checks
import private_checks
import request_checks
import token_checks
import tool_checks
from fixture import Fixture


def run_checks(fixture, modules, name_part):
    """Returns whether each check passed."""
    members = {name: member for module in modules for name, member in vars(module).items()}
    checks = {name: check for name, check in members.items() if name.startswith("check_") and name_part in name}
    with ThreadPoolExecutor(len(members)) as pool:
        futures = {name: pool.submit(check, fixture) for name, check in checks.items()}
        for name, future in futures.items():
            print(name, "FAILED" if future.exception() else "ok", flush=True)
            if future.exception():
                traceback.print_exception(future.exception())
    return [not future.exception() for future in futures.values()]


def main(cluster_path, name_part=""):
    with Fixture(cluster_path) as fixture:
        results = run_checks(
            fixture,
            [object_checks, operation_checks, order_checks, private_checks, request_checks, token_checks, tool_checks],
            name_part,
        )
        for name in [name for name in vars(outage_checks) if name.startswith("check_") and name_part in name]:
            results += run_checks(fixture, [outage_checks], name)
    assert results
    return not all(results)


sys.exit(main(*sys.argv[1:]))
