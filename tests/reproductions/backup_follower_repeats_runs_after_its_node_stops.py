#!/usr/bin/env python3
"""WRK4: `deed backup --follow` repeats a run that an outage has failed, and exits for an error that
needs an operator. Here the objects of the backup are deleted under the worker, as by an operator
who starts a new backup there. The worker must exit, or complete a new backup.

With --control, no object is deleted.
"""

import time

from _backup import IS_CONTROL, OperatorDeployment, finish_command, put_part, run_main
from _backups_helpers import BACKUP_COMMAND, describe_result
from _deployment import report_findings, wait_until

TIMEOUT_S = 120


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_part(node, "t", "old", {"data": b"old rows"})

        def has_copy(name):
            return deployment.run_command("resolve", "t", name, prefix="backup").returncode == 0

        follower = deployment.start_command(*BACKUP_COMMAND, "--follow")
        wait_until(lambda: has_copy("old"), "the first run")
        time.sleep(2)
        for key in [] if IS_CONTROL else deployment.list_keys("backup/"):
            deployment.send_store_request("DELETE", key)
        put_part(node, "t", "new", {"data": b"new rows"})

        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            if follower.poll() is not None or has_copy("new"):
                report_findings([], "the worker has exited, or has copied the new part")
            time.sleep(2)
        follower.kill()
        result = finish_command(follower)
        finding = (
            f"after {TIMEOUT_S} s and {result.stderr.count('is repeated')} failed runs, the worker "
            f"still ran; after its kill, it has {describe_result(result)}"
        )
        report_findings([finding], "")


run_main(main)
