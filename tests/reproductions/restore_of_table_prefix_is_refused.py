#!/usr/bin/env python3
"""docs/views.md, Undoing a drop: the undo of the drop of the prefix `table/` must succeed.

The namespace is no DuckDB table. It has the objects `data/input.csv`, `table/part-0` and Spark's
empty `table/_SUCCESS`. After the drop of `table/`, `data/input.csv` is removed. With --control,
the output directory has the name `output/`.
"""

from _backup import IS_CONTROL, OperatorDeployment, put_part, run_main
from _backups_helpers import describe_result, list_names
from _deployment import report_findings

PREFIX = "output/" if IS_CONTROL else "table/"


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        put_part(node, "bucket", "data/input.csv", {"input.csv": b"rows"})
        put_part(node, "bucket", f"{PREFIX}part-0", {"part-0": b"rows"})
        put_part(node, "bucket", f"{PREFIX}_SUCCESS", {"_SUCCESS": b""})
        drop_id = deployment.run_json("drop", "bucket", "--prefix", PREFIX)["operation_id"]
        deployment.run_json("rm", "bucket", "data/input.csv")
        options = ("--before", drop_id, "--to", "bucket", "--keep-existing", "--prefix", PREFIX)
        result = deployment.run_command("restore", "bucket", *options)
        names = list_names(deployment, "bucket")
        description = f"the undo ended with {describe_result(result)}, and restored {names}"
        report_findings([description] * (len(names) != 2), description)


run_main(main)
