#!/usr/bin/env python3
"""S90: a restore binds each name at most once, and `--restart` "forgets the progress of earlier
restores of this state into this target".

A `deed restore --before` of a split table is paused after its first transaction. The table gets one
more part. The operator repeats the command with --restart, which finishes, and a server merges two
restored parts. Then the first command resumes. With --control, the table is not split.
"""

import signal
import time

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    finish_command,
    list_parts,
    put_parts,
    run_main,
    stage_files,
)
from _deployment import report_findings, wait_until
from _shards import Connection, split_namespace, wait_for_logged_cut

PART_COUNT = 4000


def main():
    with OperatorDeployment("express") as deployment:
        options = () if IS_CONTROL else ("--split-load", "20")
        servers = [deployment.start_node(f"server{index}", *options) for index in range(3)]
        node, writer = servers[0], Connection(servers[0])
        writer.publish_part("table", "seed")
        if not IS_CONTROL:
            split_namespace(servers, "table")
        put_parts(
            node,
            "table",
            {f"p{index:05}": {"rows": b"%d\n" % index} for index in range(PART_COUNT)},
        )
        wait_for_logged_cut(node, "table")
        mistake = Connection(node).publish_part("table", "mistake")
        time.sleep(1)
        command = (
            "restore",
            "table",
            "--before",
            mistake["operation_id"],
            "--prefix",
            "p",
            "--to",
            "copy",
            "--keep-existing",
        )
        deployment.set_faults({"latency_multiplier": 20})
        paused = deployment.start_command(*command)
        wait_until(
            lambda: list_parts(node, "copy", prefix="p0000") or paused.poll() is not None,
            "the first restored parts",
        )
        check_setup(paused.poll() is None, "the restore has ended before the pause")
        paused.send_signal(signal.SIGSTOP)
        deployment.set_faults({})
        writer.publish_part("table", "later")
        result = finish_command(deployment.start_command(*command, "--restart"))
        check_setup(result.returncode == 0, f"the restore failed: {result.stderr}")
        check_setup(len(list_parts(node, "copy")) == PART_COUNT, "the restore is incomplete")
        sources = [f"p{index:05}" for index in (PART_COUNT - 2, PART_COUNT - 1)]
        commit_mutations(
            node,
            {
                "type": "put",
                "namespace": "copy",
                "name": "merged",
                "upload_id": stage_files(
                    node, "copy", {"rows": b"%d\n%d\n" % (PART_COUNT - 2, PART_COUNT - 1)}
                ),
            },
            *({"type": "remove", "namespace": "copy", "name": name} for name in sources),
        )
        paused.send_signal(signal.SIGCONT)
        result = finish_command(paused)
        print(f"the paused command exited with {result.returncode} {result.stderr.strip()}")
        print(f"parts in .deed-restore: {len(list_parts(node, '.deed-restore'))}")
        names = [part["name"] for part in list_parts(node, "copy") if part["name"] in sources]
        report_findings(
            [f"the target has the output of a merge, and again its sources {names}"] * bool(names),
            "each name was bound once",
        )


run_main(main)
