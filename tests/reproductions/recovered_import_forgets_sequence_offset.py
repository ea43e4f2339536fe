#!/usr/bin/env python3
"""docs/tables.md: the repetitions of an import add the same offset, also in a recovered backup.

The first parts of an export are imported beside other parts, so they get an offset, and are merged.
The pool is backed up and recovered, and the import of the rest follows there. With --control, it
follows in the source pool.
"""

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, put_part, run_main
from _backups_helpers import BACKUP_COMMAND, create_empty_put
from _deployment import report_findings


def list_sequences(deployment, prefix):
    parts = deployment.run_json("ls", "t", prefix=prefix)["parts"]
    return {part["name"]: part["sequence"] for part in parts}


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        for name in ("old_1", "old_2", "recent_1", "recent_2"):
            put_part(node, "source", name, {"data": name.encode()})
        for name in ("own_1", "own_2"):
            put_part(node, "t", name, {"data": name.encode()})
        directory = deployment.get_path("export")
        deployment.run_json("export", "source", directory)
        deployment.run_json("import", "t", directory, "--prefix", "old", "--first-import")
        commit_mutations(
            node,
            create_empty_put("t", "merged", sequence=list_sequences(deployment, "pool")["old_2"]),
            *({"type": "remove", "namespace": "t", "name": name} for name in ("old_1", "old_2")),
        )
        deployment.run_json(*BACKUP_COMMAND)
        deployment.run_json("recover", prefix="backup")
        prefix = "pool" if IS_CONTROL else "backup"
        deployment.run_json(
            "import", "t", directory, "--if-removed", "skip", "--first-import", prefix=prefix
        )
        sequences = list_sequences(deployment, prefix)
        report_findings(
            [f"the recent parts precede the merge of the old ones: {sequences}"]
            * (sequences["recent_1"] < sequences["merged"]),
            f"the sequences are {sequences}",
        )


run_main(main)
