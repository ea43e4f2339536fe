#!/usr/bin/env python3
"""SEQ1, docs/tables.md: an import does not repeat the sequence of another part of its target.

`source` is exported and imported. An exchange gives its name to another table, whose export is
imported with --overwrite. Both tables begin with a part `schema`. That run must add an offset or
fail. With --control, it has no --overwrite.
"""

from _backup import IS_CONTROL, OperatorDeployment, list_parts, run_main
from _backups_helpers import describe_result, put_empty_parts
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        put_empty_parts(node, "source", ["schema", "a1", "a2"])
        put_empty_parts(node, "staging", ["schema", "b1", "b2"])
        deployment.run_json("export", "source", deployment.get_path("first"))
        deployment.run_json("import", "target", deployment.get_path("first"))
        deployment.run_json("exchange-namespaces", "source", "staging")
        deployment.run_json("export", "source", deployment.get_path("second"))
        options = [] if IS_CONTROL else ["--overwrite"]
        result = deployment.run_command("import", "target", deployment.get_path("second"), *options)
        sequences = {part["name"]: part["sequence"] for part in list_parts(node, "target")}
    summary = f"the import has {describe_result(result)}, and the target has {sequences}"
    report_findings([summary] * (len(set(sequences.values())) < len(sequences)), summary)


run_main(main)
