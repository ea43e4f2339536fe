"""docs/cli.md: `deed fsck --verify-data` reads every file, while the nodes serve traffic.

The last table has a corrupt blob. While fsck is paused in the other tables, a new node renames that
table and stops, and the collector retires its log. With --control, the collector does not run.
"""

import json
import os
import signal
import time

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    finish_command,
    put_part,
    run_main,
)
from _deployment import report_findings, send_request, wait_until

OTHER_TABLE_COUNT = 24
SLOW_BLOB_READS = {"key_prefix": "pool/blobs/", "methods": ["GET"], "latency_multiplier": 60}
RETIREMENT_DURATION_S = 12


def get_blob_read_count(deployment):
    _, body = send_request(deployment.endpoint, "GET", "/_emulator/stats?prefix=pool/blobs/")
    return json.loads(body)["prefixes"]["pool/blobs/"]["requests"]["GET"]


def stop_node(node):
    node["process"].terminate()
    node["process"].wait()


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("first", "--pack-threshold", "0", "--no-gc")
        content = os.urandom(100)
        put_part(node, "table", "part", {"data": content})
        ((key, blob),) = deployment.download_objects("pool/blobs/").items()
        deployment.send_store_request("PUT", key, blob.replace(content, bytes(len(content))))
        for index in range(OTHER_TABLE_COUNT):
            put_part(node, f"other_{index}", "part", {"data": os.urandom(100)})
        stop_node(node)
        deployment.set_faults([SLOW_BLOB_READS])
        read_count = get_blob_read_count(deployment)
        process = deployment.start_command("fsck", "--verify-data", "--json", "--timeout", 120)
        wait_until(lambda: get_blob_read_count(deployment) > read_count, "the first read of fsck")
        process.send_signal(signal.SIGSTOP)
        check_setup(process.poll() is None, "fsck has ended before the pause")
        node = deployment.start_node("second", "--no-gc")
        commit_mutations(
            node, {"type": "rename_namespace", "namespace": "table", "to_namespace": "renamed"}
        )
        stop_node(node)
        deployment.start_node("third", *(["--no-gc"] if IS_CONTROL else ["--gc-interval", "1"]))
        time.sleep(RETIREMENT_DURATION_S)
        process.send_signal(signal.SIGCONT)
        result = finish_command(process)
        summary = f"fsck exited with {result.returncode}: {result.stdout.strip()}"
        report_findings([] if "corrupt_data" in result.stdout else [summary], summary)


run_main(main)
