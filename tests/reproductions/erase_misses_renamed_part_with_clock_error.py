#!/usr/bin/env python3
"""`deed gc erase` exits with 0 and leaves removed bytes, if a leader's clock is a minute behind and
it receives a rename meanwhile.

Each segment holds a removed part and a live one. The live parts are renamed to another leader
during the erasure. With --control, both clocks are correct.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, build_tar, report_findings
from _history import (
    build_clock_environment,
    call_api,
    commit_mutations,
    publish_files,
    require_success,
)

SEGMENT_COUNT, REMOVED_BYTES = 30, b"bytes of a removed part"

with Deployment() as deployment:
    source = deployment.start_node("source", "--gc-interval", "12")
    # The shorter interval only makes this node the first to read the erasure request.
    target = deployment.start_node(
        "target",
        "--gc-interval",
        "1",
        environment=build_clock_environment(deployment, 0 if "--control" in sys.argv else -60),
    )
    publish_files(target, "table", "first", {"data": b"0"})
    for index in range(SEGMENT_COUNT):
        commit_mutations(
            source,
            *(
                {
                    "type": "put",
                    "namespace": "incoming",
                    "name": f"{name}{index}",
                    "upload_id": require_success(
                        call_api(
                            source,
                            "POST",
                            "/v1/namespaces/incoming/uploads",
                            build_tar({"data": content}),
                        ),
                        "upload",
                    )["upload_id"],
                }
                for name, content in (
                    ("removed", REMOVED_BYTES),
                    ("live", b"live %d" % index * 1000),
                )
            ),
        )
    commit_mutations(
        source,
        *(
            {"type": "remove", "namespace": "incoming", "name": f"removed{index}"}
            for index in range(SEGMENT_COUNT)
        ),
    )

    with ThreadPoolExecutor() as executor:
        erasure = executor.submit(deployment.run_command, "gc", "erase", "--max-duration", "100")
        for index in range(SEGMENT_COUNT):
            commit_mutations(
                source,
                {
                    "type": "rename",
                    "namespace": "incoming",
                    "name": f"live{index}",
                    "to_namespace": "table",
                    "to_name": f"live{index}",
                },
            )
            time.sleep(0.1)
    if erasure.result().returncode != 0:
        print(f"SETUP ERROR: the erasure failed: {erasure.result().stderr}")
        sys.exit(2)
    keys = [
        key
        for key, content in deployment.download_objects("pool/").items()
        if REMOVED_BYTES in content
    ]
    report_findings(
        [
            f"the erasure exited with 0, and {len(keys)} objects hold removed bytes, such as "
            f"{keys[0]}"
        ]
        if keys
        else [],
        "no object holds removed bytes",
    )
