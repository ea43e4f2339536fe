#!/usr/bin/env python3
"""GC8, RD8: 20 s after `deed gc erase` has exited with 0, no node may return the manifest of an
erased part.

One node with default settings. A part is removed and erased, and its version is then resolved. With
--control, the namespace gets another write after the erasure.
"""

import sys
import time

from _collector import (
    call_node,
    commit_transaction,
    exit_with_setup_error,
    find_keys_with_text,
    get_namespace_path,
    put_part,
)
from _deployment import Deployment, report_findings

ATTRIBUTE_VALUE = "alice@example.com"


def main():
    with Deployment() as deployment:
        node = deployment.start_node("server-0")
        outcome = put_part(
            node,
            "customers",
            "part_0",
            {"alice.bin": b"content"},
            attributes={"email": ATTRIBUTE_VALUE},
        )
        commit_transaction(node, {"type": "remove", "namespace": "customers", "name": "part_0"})
        result = deployment.run_command("gc", "erase", "--max-duration", "130")
        if result.returncode != 0 or find_keys_with_text(deployment, ATTRIBUTE_VALUE.encode()):
            exit_with_setup_error(
                f"deed gc erase exited with {result.returncode}, or left the attribute in the store"
            )
        if "--control" in sys.argv:
            put_part(node, "customers", "part_1", {"data": b"other"})
        time.sleep(20)
        status, body = call_node(
            node,
            "GET",
            get_namespace_path("customers") + "/parts/part_0",
            version=outcome["parts"][0]["version"],
        )
    report_findings(
        [
            "20 s after the erasure, a resolve of the erased version returned the files "
            f"{body['files']} and "
            f"the attributes {body['attributes']}"
        ]
        if status == 200
        else [],
        f"a resolve of the erased version got status {status}",
    )


if __name__ == "__main__":
    main()
