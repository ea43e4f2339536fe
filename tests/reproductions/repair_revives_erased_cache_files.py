"""A repair of `gc/state` resets the count of erasures, so a disk cache keeps its erased bytes.

The node with the cache is down during the erasure and the repair. With --control, `gc/state` stays
intact.
"""

import os
import sys
import time
from pathlib import Path

from _clients_helpers import exit_with_setup_error
from _deployment import Deployment, publish_part, report_findings, wait_until

IS_CONTROL = "--control" in sys.argv


def run_or_exit(deployment, *arguments):
    result = deployment.run_command(*arguments)
    if result.returncode != 0:
        exit_with_setup_error(f"deed {arguments} exits with {result.returncode}: {result.stderr}")


def main():
    secret = os.urandom(16).hex().encode()
    with Deployment() as deployment:
        directory = Path(deployment.directory.name, "cache")
        options = ("--cache-directory", directory, "--gc-retention", "1", "--gc-interval", "0.5")

        def find_cache_files():
            return [path.name for path in directory.iterdir() if secret in path.read_bytes()]

        node = deployment.start_node("server", *options)
        publish_part(node, "events", "personal", secret)
        wait_until(find_cache_files, "the write to the disk cache")
        node["process"].terminate()
        node["process"].wait()
        run_or_exit(deployment, "rm", "events", "personal")
        run_or_exit(deployment, "gc", "erase", "--retention", "0")
        if not IS_CONTROL:
            deployment.send_store_request("PUT", "pool/gc/state", b"damaged")
            run_or_exit(deployment, "repair")
        deployment.start_node("server", *options)
        time.sleep(12)
        names = find_cache_files()
    findings = [f"12 s after the start, {name} still has the erased bytes" for name in names]
    report_findings(findings, "the node removes the files with the erased bytes")


main()
