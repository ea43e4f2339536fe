#!/usr/bin/env python3
"""One source object whose reads get 500 ends a whole import, although the store serves all other
objects.

With --control, that object is readable.
"""

import subprocess

from _deployment import report_findings
from _reports import IS_CONTROL, CommandDeployment, check_setup, get_json, put_objects, run_main

PART_COUNT = 6000


def main():
    with CommandDeployment("--bucket", "source") as deployment:
        put_objects(
            deployment.endpoint,
            "source",
            {f"events/part_{index:04}/data": b"%d" % index for index in range(PART_COUNT)},
        )
        node = deployment.start_node("server")
        if not IS_CONTROL:
            deployment.set_faults(
                [{"key_prefix": "events/part_0010/data", "methods": ["GET"], "read_error": 1}]
            )
        try:
            result = deployment.run_command(
                "import", "events", "s3://source/events", "--json", timeout_s=160
            )
            outcome = f"exited with {result.returncode}: {result.stdout.strip()}"
        except subprocess.TimeoutExpired:
            outcome = "was still running after 160 s"
        part_count = len(get_json(node, "/v1/namespaces/events/parts", limit=10000)["parts"])
        readable_count = PART_COUNT if IS_CONTROL else PART_COUNT - 1
        check_setup(part_count <= readable_count, "the fault had no effect")
        summary = (
            f"{part_count} of {readable_count} readable parts were imported; the import {outcome}"
        )
        report_findings([summary] if part_count < readable_count else [], summary)


run_main(main)
