#!/usr/bin/env python3
"""A command of 0.2 is killed while it opens its log. No object is lost or damaged, so the collector
must run and fsck must pass after the upgrade.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR. The control lets the command finish.
"""

from pathlib import Path

from _deployment import report_findings, wait_until
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    get_previous_deed,
    publish,
    require,
    start_previous_node,
    stop_node,
)

with OperatorDeployment() as deployment:

    def count_heads():
        return sum(key.endswith("/head") for key in deployment.list_keys("pool/logs/"))

    node = start_previous_node(deployment, "a")
    require(publish(node, "table", "part", b"data")[0] == 200, "the publish failed")
    stop_node(node)

    source_directory = Path(deployment.directory.name, "source")
    source_directory.mkdir()
    (source_directory / "data").write_bytes(b"data")
    # The rule keeps the command between the PUT of its head and that of its member shard.
    deployment.set_faults(
        [{"key_prefix": "pool/members/", "methods": ["PUT"], "error_before_apply": 1}]
    )
    process = deployment.start_command(
        "publish", "table", "other", source_directory, program=get_previous_deed()
    )
    wait_until(lambda: count_heads() == 2, "the head of the command")
    if not IS_CONTROL:
        process.kill()
        process.wait()
    deployment.set_faults([])
    process.wait(60)
    for command in (("gc", "run"), ("fsck",)):
        exit_code, report = deployment.run_json(*command, program=get_previous_deed())
        require(exit_code == 0, f"{command} of 0.2 failed before the upgrade: {report}")

    node = deployment.start_node("a")
    require(
        publish(node, "table", "new", b"data")[0] == 200, "the publish after the upgrade failed"
    )
    findings = []
    for command in (("gc", "run"), ("fsck",)):
        exit_code, report = deployment.run_json(*command)
        if exit_code != 0:
            findings.append(
                f"`deed {' '.join(command)}` exits with {exit_code}: "
                f"{report.get('message') or report.get('problems')}"
            )
    if findings:
        print("repair:", deployment.run_json("repair"))
        print("exit code of `gc run` after the repair:", deployment.run_json("gc", "run")[0])
    report_findings(findings, "the collector runs and fsck passes")
