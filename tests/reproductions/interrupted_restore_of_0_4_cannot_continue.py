#!/usr/bin/env python3
"""UPG8: an interrupted restore of 0.4 continues if the target still has all its restored parts.

Release 0.4.0 is killed during the undo of a drop into an empty namespace. The pool is upgraded, and
the command is repeated. The later names of the table were published first. With --control, this
build runs the first restore too.
"""

import subprocess
from pathlib import Path

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    list_parts,
    put_part,
    run_main,
)
from _backups_helpers import describe_result, stop_node
from _deployment import BIN_DIRECTORY, report_findings, wait_until

OLDER_DIRECTORY = BIN_DIRECTORY if IS_CONTROL else Path("build/last-release/build/release/bin")


def main():
    with OperatorDeployment("express") as deployment:
        program = (OLDER_DIRECTORY / "deed").resolve()
        options = ["--pool", "s3://deed/pool", "--endpoint", deployment.endpoint]
        addresses = ["--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0"]
        node = deployment.start_process([program, "node", "--server-id", "a", *options, *addresses])
        put_part(node, "t", "z", {"data": b"rows"})
        clone = {"type": "clone", "namespace": "t", "name": "z"}
        for group in reversed(range(4)):
            commit_mutations(node, *(clone | {"to_name": f"p{group}_{n}"} for n in range(1000)))
        drop_id = commit_mutations(node, {"type": "drop", "namespace": "t"})["operation_id"]
        arguments = ["restore", "t", "--before", drop_id, "--to", "copy"]
        deployment.set_faults([{"latency_multiplier": 60}])
        restore = subprocess.Popen([program, *arguments, *options], env=deployment.environment)
        deployment.processes.append(restore)
        wait_until(lambda: list_parts(node, "copy"), "the first transaction of the restore")
        restore.kill()
        deployment.set_faults({})
        stop_node(node)
        node = deployment.start_node("a")
        check_setup(len(list_parts(node, "copy")) < 4001, "the first restore has finished")
        result = deployment.run_command(*arguments)
        finding = f"{describe_result(result)}, and {len(list_parts(node, 'copy'))} of 4001 parts"
        report_findings([finding] * (result.returncode != 0), "the restore has continued")


run_main(main)
