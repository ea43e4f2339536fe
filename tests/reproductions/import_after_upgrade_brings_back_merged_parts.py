#!/usr/bin/env python3
"""An import with --if-removed skip exits with 0, and binds the sources of a merge again.

The markers of the first import are dropped, since version 0.3.0 wrote none. The control keeps them.
"""

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    run_main,
)
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        source = deployment.get_path("source")
        for name in ("p1", "p2", "p3"):
            (source / name).mkdir(parents=True)
            (source / name / "data").write_text(name)
        result = deployment.run_command("import", "table", source)
        check_setup(result.returncode == 0, f"the first import failed: {result.stderr}")
        if not IS_CONTROL:
            deployment.run_json("drop", "~deed-import", "--permanent")
        merge = {"type": "concatenate", "namespace": "table", "to_name": "merged"}
        sources = [{"name": "p1"}, {"name": "p2"}]
        commit_mutations(deployment.start_node("a"), merge | {"sources": sources})
        result = deployment.run_command("import", "table", source, "--if-removed", "skip")
        names = sorted(deployment.list_manifest_ids("table"))
        report_findings(
            [f"exit code {result.returncode}, and the table has {names}"] * ("p1" in names),
            f"the table has {names}",
        )


run_main(main)
