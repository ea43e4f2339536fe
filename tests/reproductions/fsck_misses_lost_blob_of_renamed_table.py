"""docs/cli.md: `deed fsck` checks that the objects of each part exist, while nodes serve traffic.

A table has lost a blob, and gets a new name every 0.4 s. With --control, it is not renamed.
"""

import itertools
import os
import time

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    commit_mutations,
    finish_command,
    put_part,
    run_main,
)
from _deployment import report_findings

CHECK_COUNT = 8
RENAME_INTERVAL_S = 0.4


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server", "--pack-threshold", "0", "--no-gc")
        put_part(node, "table_0", "part", {"data": os.urandom(100)})
        (key,) = deployment.list_keys("pool/blobs/")
        deployment.send_store_request("DELETE", key)
        renames = (
            {"type": "rename_namespace", "namespace": old_name, "to_namespace": new_name}
            for old_name, new_name in itertools.pairwise(map("table_{}".format, itertools.count()))
        )
        exit_codes = []
        for _ in range(CHECK_COUNT):
            process = deployment.start_command("fsck")
            while process.poll() is None:
                time.sleep(RENAME_INTERVAL_S)
                if not IS_CONTROL:
                    commit_mutations(node, next(renames))
            exit_codes.append(finish_command(process).returncode)
        summary = f"the checks exited with {exit_codes}"
        report_findings([summary] if 0 in exit_codes else [], summary)


run_main(main)
