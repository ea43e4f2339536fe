#!/usr/bin/env python3
"""GC8: a repetition of a failed `deed gc erase` must not exit with 0 while the removed chunks are
stored.

The store refuses to delete blobs during the first `deed gc erase`, which therefore fails. The fault
ends, and the command is repeated. The pool has 30,000 blobs, so that a pass of the sweep takes more
than a few rounds. The options only make those blobs small and the rounds shorter. With --control,
the store refuses no deletion.
"""

import sys

from _collector import commit_transaction, exit_with_setup_error, put_part, set_store_faults
from _deployment import Deployment, report_findings

KEPT_PART_COUNT = 30
FILES_PER_KEPT_PART = 1000
REMOVED_FILE_COUNT = 50


def list_blobs(deployment):
    return set(deployment.list_keys("pool/blobs/"))


def main():
    with Deployment() as deployment:
        node = deployment.start_node("server-0", "--pack-threshold", "0", "--gc-interval", "5")
        put_part(
            node,
            "customers",
            "removed",
            {f"file_{index}": b"removed %d" % index for index in range(REMOVED_FILE_COUNT)},
        )
        removed_keys = list_blobs(deployment)
        if len(removed_keys) != REMOVED_FILE_COUNT:
            exit_with_setup_error(f"expected {REMOVED_FILE_COUNT} blobs, got {len(removed_keys)}")
        for part_index in range(KEPT_PART_COUNT):
            put_part(
                node,
                "events",
                f"part_{part_index}",
                {
                    f"file_{index}": b"kept %d %d" % (part_index, index)
                    for index in range(FILES_PER_KEPT_PART)
                },
            )
        commit_transaction(node, {"type": "remove", "namespace": "customers", "name": "removed"})

        if "--control" not in sys.argv:
            set_store_faults(
                deployment,
                [{"key_prefix": "pool/blobs/", "methods": ["DELETE"], "delete_key_error": 1}],
            )
        for label in ("first", "second"):
            result = deployment.run_command("gc", "erase", "--max-duration", "60")
            print(
                f"the {label} deed gc erase exited with {result.returncode}: "
                f"{result.stderr.strip()}"
            )
            set_store_faults(deployment, [])
        remaining_keys = removed_keys & list_blobs(deployment)
    report_findings(
        [
            f"the second deed gc erase exited with 0, but {len(remaining_keys)} of the "
            f"{REMOVED_FILE_COUNT} "
            f"chunks of the removed part are stored"
        ]
        if result.returncode == 0 and remaining_keys
        else [],
        "the second deed gc erase deleted the chunks or reported an error",
    )


if __name__ == "__main__":
    main()
