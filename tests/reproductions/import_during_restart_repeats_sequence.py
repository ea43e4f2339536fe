#!/usr/bin/env python3
"""SEQ1: an import during a restore with --restart of another table repeats a sequence.

The restore must copy a removed part, and a proxy holds its read. Meanwhile an export is imported
into the empty target. With --control, the import follows the restore.
"""

import os

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    finish_command,
    list_parts,
    put_part,
    run_main,
)
from _backups_helpers import ReadDelayProxy
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        node, export = deployment.start_node("server"), deployment.get_path("export")
        put_part(node, "other", "imported", {"data": b"rows"})
        deployment.run_json("export", "other", export)
        put_part(node, "source", "restored", {"data": os.urandom(8 << 20)})
        removal = {"type": "remove", "namespace": "source", "name": "restored"}
        options = ("--before", commit_mutations(node, removal)["operation_id"], "--to", "t")
        store_endpoint, proxy = deployment.endpoint, ReadDelayProxy(deployment.endpoint)
        deployment.endpoint = proxy.url
        process = deployment.start_command(
            "restore", "source", *options, "--keep-existing", "--restart"
        )
        deployment.endpoint = store_endpoint
        check_setup(proxy.arrival_event.wait(60), "the restore has read nothing")
        if not IS_CONTROL:
            deployment.run_command("import", "t", export, "--first-import")
        proxy.release_event.set()
        finish_command(process)
        if IS_CONTROL:
            deployment.run_json("import", "t", export, "--first-import")
        sequences = {part["name"]: part["sequence"] for part in list_parts(node, "t")}
    summary = f"the target has the sequences {sequences}"
    report_findings([summary] * (len(set(sequences.values())) < len(sequences)), summary)


run_main(main)
