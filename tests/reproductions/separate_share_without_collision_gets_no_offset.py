#!/usr/bin/env python3
"""docs/tables.md: all shares of an import add the same offset to their sequences (SEQ3, S151).

The two shares of an export are written to a directory each, and are imported one after the other
into a table with one other part, whose sequence only the later share would repeat. The imported
parts must keep their order. With --control, both shares write to one directory.
"""

from _backup import IS_CONTROL, OperatorDeployment, list_parts, put_part, run_main
from _backups_helpers import describe_result
from _deployment import report_findings


def list_sequences(node, namespace):
    parts = list_parts(node, namespace, prefix="all/source")
    return {part["name"]: part["sequence"] for part in parts}


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        for namespace in ("source", "target"):
            deployment.run_json("set-properties", namespace, "--shard-key-delimiter", "/")
            for index in range(8 if namespace == "source" else 1):
                put_part(node, namespace, f"all/{namespace}_{index}", {"data": b"rows"})
        view_id = deployment.run_json("view", "open", "source", "--lease", "600")["view_id"]
        directories = {
            f"{number}/2": deployment.get_path("disk" if IS_CONTROL else f"disk_{number}")
            for number in (1, 2)
        }
        for share, directory in directories.items():
            deployment.run_json("export", "source", directory, "--view", view_id, "--share", share)
        for share, directory in reversed(directories.items()):
            result = deployment.run_command(
                "import", "target", directory, "--share", share, "--first-import"
            )
            if result.returncode != 0:
                report_findings([], f"share {share} is refused with {describe_result(result)}")
        source, target = list_sequences(node, "source"), list_sequences(node, "target")
        offsets = sorted({target[name] - source[name] for name in source})
        order = [name[-1] for name in sorted(target, key=target.get)]
        description = f"the shares have added the offsets {offsets}, and the order is {order}"
        report_findings([description] * (len(offsets) > 1), description)


run_main(main)
