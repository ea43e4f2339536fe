#!/usr/bin/env python3
"""docs/tables.md: all shares of an import add the same offset to their sequences (SEQ3, S151).

An export has two shares on separate disks. They are imported with --restart into a dropped table,
about a second apart. Each table tries another delay. With --control, share 2 starts after share 1
has exited.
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
from _backups_helpers import describe_result, put_empty_parts
from _deployment import report_findings

DELAYS_S = [0.6 + 0.05 * index for index in range(30)]


def list_sequences(node, namespace):
    return {part["name"]: part["sequence"] for part in list_parts(node, namespace)}


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server")
        deployment.run_json("set-properties", "source", "--shard-key-delimiter", "/")
        put_empty_parts(node, "source", [f"all/{index}" for index in range(10)])
        source = list_sequences(node, "source")
        view_id = deployment.run_json("view", "open", "source", "--lease", "600")["view_id"]
        shares = [(deployment.get_path(f"disk_{n}"), "--share", f"{n}/2") for n in (1, 2)]
        for share in shares:
            deployment.run_json("export", "source", *share, "--view", view_id)

        def import_shares(delay_s):
            table = f"table_{delay_s:.2f}"
            deployment.run_json("set-properties", table, "--shard-key-delimiter", "/")
            put_empty_parts(node, table, ["all/old"])
            deployment.run_json("drop", table)
            first = deployment.start_command("import", table, *shares[0], "--restart")
            if IS_CONTROL:
                first.wait(60)
            time.sleep(delay_s)
            second = deployment.start_command("import", table, *shares[1], "--restart")
            for result in (finish_command(first), finish_command(second)):
                check_setup(result.returncode == 0, describe_result(result))
            target = list_sequences(node, table)
            offsets = sorted({target[name] - source[name] for name in source})
            order = "".join(name[-1] for name in sorted(target, key=target.get))
            return [f"{table} has the offsets {offsets} and the order {order}"] * (len(offsets) > 1)

        with concurrent.futures.ThreadPoolExecutor(6) as executor:
            findings = sum(executor.map(import_shares, DELAYS_S), [])
        report_findings(findings, "the shares of each table have one offset")


run_main(main)
