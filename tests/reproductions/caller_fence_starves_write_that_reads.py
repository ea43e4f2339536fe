#!/usr/bin/env python3
"""S92: a write whose client waits is executed, also beside other writes. 160 clients overwrite one
key, while an S3 client copies an object of another leader to it. They then insert new names, while
another client drops old prefixes in catalog runs without `Idempotency-Key`. There is no fault.

With --control, the drops have a key, and the copy has another target.
"""

import contextlib
import random
import time

from _backup import IS_CONTROL, OperatorDeployment, check_setup, commit_mutations, run_main
from _backups_helpers import (
    BackgroundLoop,
    create_empty_put,
    get_led_namespaces,
    put_empty_parts,
    send_transaction,
)
from _deployment import generate_operation_id, report_findings, wait_until
from _gateway import S3Client
from _gateway_helpers import ApiClient

WRITER_COUNT = 160
TIMEOUT_S = 8


@contextlib.contextmanager
def run_writers(node, get_name):
    def write_part(_index):
        time.sleep(random.random() * 0.4)
        send_transaction(node, create_empty_put("table", get_name(), overwrite=True))

    with contextlib.ExitStack() as stack:
        for _ in range(WRITER_COUNT):
            stack.enter_context(BackgroundLoop(write_part, 0))
        yield


def main():
    with OperatorDeployment("s3") as deployment:
        options = ("--catalog-limit", "256KiB", "--max-shards", "1")
        leader, other = (deployment.start_node(name, *options) for name in ("a", "b"))
        commit_mutations(leader, create_empty_put("table", "first"))
        response = S3Client(other["s3_url"]).send_request("PUT", "/staging/object", b"data")
        check_setup(response.status == 200, f"a PUT got {response.status}")
        put_empty_parts(leader, "table", (f"old{index % 10}/{index}" for index in range(8000)))
        monitor = ApiClient(leader)
        wait_until(lambda: monitor.get_counter("catalog.flushes") > 0, "the flush of the catalog")
        findings = []

        def measure_call(description, send_call):
            first_count, start_time = monitor.get_counter("node.caller_checks"), time.monotonic()
            try:
                status = send_call()
            except TimeoutError:
                status = "no response"
            summary = (
                f"{description} got {status} after {time.monotonic() - start_time:.1f} s and "
                f"{monitor.get_counter('node.caller_checks') - first_count} checks of its client"
            )
            print(summary)
            findings.extend([summary] * (status != 200))

        def drop_prefix(prefix):
            headers = {"Idempotency-Key": generate_operation_id()} if IS_CONTROL else {}
            drop = {"type": "drop", "namespace": "table", "prefix": prefix}
            client = ApiClient(other)
            return client.send_transaction(drop, headers=headers, timeout_ms=TIMEOUT_S * 1000)[0]

        def copy_object():
            path = "/table/other" if IS_CONTROL else "/table/latest"
            client = S3Client(other["s3_url"], timeout_s=TIMEOUT_S)
            headers = {"x-amz-copy-source": "/staging/object"}
            return client.send_request("PUT", path, headers=headers).status

        with run_writers(leader, lambda: "latest"):
            time.sleep(0.5)
            check_setup(get_led_namespaces(other) == ["staging"], "a namespace has moved")
            measure_call("CopyObject", copy_object)
        with run_writers(leader, lambda: f"new/{random.getrandbits(64)}"):
            for index in range(2):
                time.sleep(1)
                measure_call("a drop", lambda index=index: drop_prefix(f"old{index}/"))
        report_findings(findings, "all writes have committed")


run_main(main)
