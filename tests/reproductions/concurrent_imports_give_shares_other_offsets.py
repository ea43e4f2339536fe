#!/usr/bin/env python3
"""docs/tables.md: all shares of an import add the same offset to their sequences (SEQ3, S151).

The exports of two tables have two shares each, in one directory. The four shares are imported into
an empty table, at random delays below half a second. With --control, the shares of the second
export start after those of the first have exited.
"""

import concurrent.futures
import random
import time

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    finish_command,
    list_parts,
    run_main,
)
from _backups_helpers import describe_result, put_empty_parts
from _deployment import report_findings

TABLE_COUNT = 16
SHARES = ("1/2", "2/2")


def list_sequences(node, namespace):
    return {part["name"]: part["sequence"] for part in list_parts(node, namespace)}


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server")
        sources = {}
        for source in "ab":
            put_empty_parts(node, source, [f"{source}/{index}" for index in range(10)])
            sources[source] = list_sequences(node, source)
            view_id = deployment.run_json("view", "open", source, "--lease", "600")["view_id"]
            for share in SHARES:
                options = ("--view", view_id, "--share", share)
                deployment.run_json("export", source, deployment.get_path(source), *options)

        def import_shares(number):
            table, generator = f"table_{number}", random.Random(number)
            put_empty_parts(node, table, ["old"])
            deployment.run_json("drop", table)
            runs = [(source, share) for source in sources for share in SHARES]
            if not IS_CONTROL:
                generator.shuffle(runs)
            processes = []
            for source, share in runs:
                if IS_CONTROL and len(processes) == len(SHARES):
                    for process in processes:
                        process.wait(60)
                path = deployment.get_path(source)
                processes.append(deployment.start_command("import", table, path, "--share", share))
                time.sleep(generator.random() / 2)
            for result in map(finish_command, processes):
                check_setup(result.returncode == 0, describe_result(result))
            target = list_sequences(node, table)
            findings = []
            for source, sequences in sources.items():
                offsets = sorted({target[name] - sequences[name] for name in sequences})
                findings += [f"{source} in {table} has the offsets {offsets}"] * (len(offsets) > 1)
            return findings

        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            findings = sum(executor.map(import_shares, range(TABLE_COUNT)), [])
        report_findings(findings, "the shares of each export have one offset")


run_main(main)
