#!/usr/bin/env python3
"""docs/migration.md, Repeating an import: `--restart`, passed to all shares, imports all parts.

An export has three shares on separate disks. After an import and a drop, the shares 1 and 2 start
with `--restart --if-removed skip` about a second apart, and share 3 follows them. Each table tries
another delay. With --control, share 2 starts after share 1 has exited.
"""

import concurrent.futures
import time

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    finish_command,
    list_parts,
    run_main,
)
from _backups_helpers import put_empty_parts
from _deployment import report_findings

PART_COUNT = 12
DELAYS_S = [0.4 + 0.05 * index for index in range(30)]
OPTIONS = ("--restart", "--if-removed", "skip")


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server")
        put_empty_parts(node, "source", [f"p{index}" for index in range(PART_COUNT)])
        view_id = deployment.run_json("view", "open", "source", "--lease", "600")["view_id"]
        shares = [(deployment.get_path(f"disk_{n}"), "--share", f"{n}/3") for n in (1, 2, 3)]
        for share in shares:
            deployment.run_json("export", "source", *share, "--view", view_id)

        def repeat_import(delay_s):
            table = f"table_{delay_s:.2f}"
            put_empty_parts(node, table, ["old"])
            deployment.run_json("drop", table)
            for process in [deployment.start_command("import", table, *share) for share in shares]:
                check_setup(finish_command(process).returncode == 0, "the first import failed")
            deployment.run_json("drop", table)
            first = deployment.start_command("import", table, *shares[0], *OPTIONS)
            if IS_CONTROL:
                first.wait(60)
            time.sleep(delay_s)
            second = deployment.start_command("import", table, *shares[1], *OPTIONS)
            results = [finish_command(first), finish_command(second)]
            results.append(deployment.run_command("import", table, *shares[2], *OPTIONS))
            exit_codes = [result.returncode for result in results]
            part_count = len(list_parts(node, table))
            finding = (
                f"{table} has {part_count} of {PART_COUNT} parts after exit codes {exit_codes}"
            )
            return [finding] * (part_count != PART_COUNT)

        with concurrent.futures.ThreadPoolExecutor(6) as executor:
            findings = sum(executor.map(repeat_import, DELAYS_S), [])
        report_findings(findings, "all tables have all parts")


run_main(main)
