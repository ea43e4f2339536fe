#!/usr/bin/env python3
"""BAK1, BAK2: after a repair of a backup, a run that exits with 0 must replace what the repair has
discarded.

A run is killed after it has replaced the part `x`, and a further run completes. For each segment of
the killed run, the script copies the stopped backup without that segment, repairs the copy, and
updates it. With --control, the copies lack no object.
"""

import re

from _backup import IS_CONTROL, OperatorDeployment, check_setup, put_part, run_main
from _deployment import report_findings

BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup")
TRIAL_COUNT = 4


def run_trial():
    with OperatorDeployment("express") as deployment:
        node = deployment.start_node("a")

        def read_content(prefix):
            return deployment.run_command("cat", "t", "x", "data", prefix=prefix).stdout

        put_part(node, "t", "x", {"data": b"old"})
        deployment.run_json(*BACKUP_COMMAND)
        put_part(node, "t", "x", {"data": b"new"}, overwrite=True)

        # The report precedes the checkpoint that the run writes when it closes its log.
        earlier_keys = set(deployment.list_keys("backup/logs/"))
        process = deployment.start_command(*BACKUP_COMMAND, "--json")
        process.stdout.readline()
        process.kill()
        process.wait()
        check_setup(
            read_content("backup") == "new", "the killed run has not switched the namespace"
        )
        new_keys = sorted(set(deployment.list_keys("backup/logs/")) - earlier_keys)
        segment_keys = [
            key for key in new_keys if re.fullmatch("backup/logs/[0-9a-f]+/[0-9a-f]+", key)
        ]
        check_setup(segment_keys, "the killed run has written no segment")
        print(
            f"the killed run has written {len(segment_keys)} segments and "
            f"{sum('/checkpoints/' in key for key in new_keys)} checkpoints"
        )
        deployment.run_json(*BACKUP_COMMAND)

        objects = deployment.download_objects("backup/")
        for index, lost_key in enumerate(segment_keys):
            prefix = f"copy{index}"
            for key, content in objects.items():
                if IS_CONTROL or key != lost_key:
                    deployment.send_store_request("PUT", key.replace("backup", prefix, 1), content)
            repair = deployment.run_command(
                "repair", "--verify-data", "--discard-lost", "--timeout", "5", prefix=prefix
            )
            backup = deployment.run_command("backup", "--to", f"s3://deed/{prefix}")
            content = read_content(prefix)
            if backup.returncode == 0 and content != "new":
                print(repair.stdout)
                repetition = deployment.run_command("backup", "--to", f"s3://deed/{prefix}")
                fsck = deployment.run_command("fsck", "--verify-data", prefix=prefix)
                return [
                    f"after the loss of {lost_key}, the repair, two runs and fsck exited with "
                    f"{[result.returncode for result in (repair, backup, repetition, fsck)]}, "
                    "but x has "
                    f"{read_content(prefix)!r} in the backup and 'new' in the source"
                ]
        return []


def main():
    findings = next(filter(None, (run_trial() for _ in range(TRIAL_COUNT))), [])
    report_findings(
        findings, f"each updated backup had the current content of x in {TRIAL_COUNT} trials"
    )


run_main(main)
