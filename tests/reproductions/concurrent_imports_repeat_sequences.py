#!/usr/bin/env python3
"""SEQ1: the concurrent imports of the exports of two tables repeat a sequence.

A proxy holds the upload of the first import, and the second one runs meanwhile. Each export has one
part, with the sequence 1. With --control, the second import starts after the first has finished.
"""

import os

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    finish_command,
    put_part,
    run_main,
)
from _backups_helpers import UploadDelayProxy
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        for name in ("first", "second"):
            put_part(node, name, name, {"data": os.urandom(8 << 20)})
            deployment.run_json("export", name, deployment.get_path(name))
        # This creates the pool, whose probe the proxy would hold.
        deployment.run_json("import", "other", deployment.get_path("second"), prefix="copy")
        store_endpoint, proxy = deployment.endpoint, UploadDelayProxy(deployment.endpoint)
        deployment.endpoint = proxy.url
        process = deployment.start_command(
            "import", "t", deployment.get_path("first"), prefix="copy"
        )
        deployment.endpoint = store_endpoint
        check_setup(proxy.arrival_event.wait(60), "the import has uploaded nothing")
        second_import = ("import", "t", deployment.get_path("second"))
        if not IS_CONTROL:
            deployment.run_json(*second_import, prefix="copy")
        proxy.release_event.set()
        finish_command(process)
        if IS_CONTROL:
            deployment.run_json(*second_import, prefix="copy")
        parts = deployment.run_json("ls", "t", prefix="copy")["parts"]
    sequences = {part["name"]: part["sequence"] for part in parts}
    summary = f"the target has the sequences {sequences}"
    report_findings([summary] * (len(set(sequences.values())) < len(sequences)), summary)


run_main(main)
