#!/usr/bin/env python3
"""MIG6: a repeated import brings back no merged part. Here a table is reloaded as docs/tables.md
describes: the source is imported into `t_new`, which is then exchanged with `t`. After a merge,
the import is repeated into `t`, where its parts now are.

`t` has import markers of its own first load. With --control, it was filled without an import.
"""

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, run_main
from _backups_helpers import (
    create_source_directory,
    list_names,
    merge_parts,
    put_empty_parts,
    report_merged_sources,
)


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        if IS_CONTROL:
            put_empty_parts(node, "t", ["old"])
        else:
            deployment.run_json("import", "t", create_source_directory(deployment, "old", ["old"]))
        source_directory = create_source_directory(deployment, "new", ["p1", "p2", "p3"])
        deployment.run_json("import", "t_new", source_directory)
        exchange = {"type": "exchange_namespaces", "namespace": "t", "to_namespace": "t_new"}
        commit_mutations(node, exchange)
        merge_parts(node, "t", "merged", "p1", "p2")
        result = deployment.run_command("import", "t", source_directory, "--if-removed", "skip")
        report_merged_sources(result, list_names(deployment, "t"), "merged", ["p1", "p2"])


run_main(main)
