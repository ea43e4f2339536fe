#!/usr/bin/env python3
"""MIG6: a repeated import brings back no merged part. Here a table is reloaded: the source is
imported into `t_new`, and one transaction drops `t` and fills it with a snapshot of `t_new`. After
a merge, the import is repeated into `t`, where its parts now are.

With --restore, `deed restore` fills `t`. `t` has import markers of its own first load. With
--control, it was filled without an import.
"""

import sys

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, run_main
from _backups_helpers import (
    create_source_directory,
    list_names,
    merge_parts,
    open_view,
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
        if "--restore" in sys.argv:
            deployment.run_json("delete-namespace", "t")
            revision = open_view(deployment, "t_new")
            deployment.run_json("restore", "t_new", "--revision", revision, "--to", "t")
        else:
            commit_mutations(
                node,
                {"type": "drop", "namespace": "t"},
                {"type": "snapshot", "namespace": "t_new", "to_namespace": "t"},
            )
        merge_parts(node, "t", "merged", "p1", "p2")
        result = deployment.run_command("import", "t", source_directory, "--if-removed", "skip")
        report_merged_sources(result, list_names(deployment, "t"), "merged", ["p1", "p2"])


run_main(main)
