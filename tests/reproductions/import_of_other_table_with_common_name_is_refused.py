#!/usr/bin/env python3
"""docs/tables.md, Sequences: an import that would repeat a sequence adds an offset.

Two unrelated tables have an equal part `manifest` as their third. Both are imported into one
target. With --control, the second table's part has another name.
"""

from _backup import IS_CONTROL, OperatorDeployment, run_main
from _backups_helpers import describe_result, put_empty_parts
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        put_empty_parts(node, "first", ["a1", "a2", "manifest"])
        put_empty_parts(node, "second", ["b1", "b2", "b3" if IS_CONTROL else "manifest"])
        for namespace in ("first", "second"):
            deployment.run_json("export", namespace, deployment.get_path(namespace))
        deployment.run_json("import", "target", deployment.get_path("first"))
        result = deployment.run_command("import", "target", deployment.get_path("second"))
    summary = f"the second import has {describe_result(result)}"
    report_findings([summary] * (result.returncode != 0), summary)


run_main(main)
