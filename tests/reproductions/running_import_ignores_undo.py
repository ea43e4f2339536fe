#!/usr/bin/env python3
"""docs/migration.md: a running import fails if its table receives a restore (MIG6, S104).

The parts of a table are imported, merged and dropped. `import --restart` begins, and a proxy delays
its uploads. Meanwhile the drop is undone. The import must not bind the sources beside their merged
form.

With --control, the merged part comes back by a snapshot instead of an undo.
"""

import os

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    finish_command,
    run_main,
)
from _backups_helpers import (
    UploadDelayProxy,
    create_source_directory,
    list_names,
    merge_parts,
    report_merged_sources,
)

SOURCE_NAMES = ["p1", "p2"]


def create_snapshot(namespace, to_namespace):
    return {"type": "snapshot", "namespace": namespace, "to_namespace": to_namespace}


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        source_directory = create_source_directory(deployment, "source", SOURCE_NAMES)
        deployment.run_json("import", "t", source_directory)
        merge_parts(node, "t", "merged", *SOURCE_NAMES)
        commit_mutations(node, create_snapshot("t", "copy"))
        operation_id = deployment.run_json("drop", "t")["operation_id"]
        for name in SOURCE_NAMES:
            (source_directory / name / "data").write_bytes(os.urandom(8 << 20))
        store_endpoint, proxy = deployment.endpoint, UploadDelayProxy(deployment.endpoint)
        deployment.endpoint = proxy.url
        process = deployment.start_command("import", "t", source_directory, "--restart")
        deployment.endpoint = store_endpoint
        check_setup(proxy.arrival_event.wait(60), "the import has uploaded nothing")
        if IS_CONTROL:
            commit_mutations(node, create_snapshot("copy", "t"))
        else:
            deployment.run_json("restore", "t", "--before", operation_id, "--to", "t")
        proxy.release_event.set()
        result = finish_command(process)
        report_merged_sources(result, list_names(deployment, "t"), "merged", SOURCE_NAMES)


run_main(main)
