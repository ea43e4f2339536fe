#!/usr/bin/env python3
"""CAT6, DMG2: a repair restores a catalog run of which each block is intact in one of its copies.

Both copies get one wrong bit, in different blocks, and the table stays readable. Then a segment is
lost too. With --control, only one copy gets a wrong bit.
"""

import os
import time

from _deployment import report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_put, format_reply
from _repair import OperatorDeployment, kill_node, list_parts, require

PART_COUNT = 2000

with OperatorDeployment() as deployment:
    node = deployment.start_node("server", "--no-gc", "--catalog-limit", "2MiB")
    commit_mutations(
        node,
        *(
            create_put("t", f"part_{index:04}", attributes={"statistics": os.urandom(200).hex()})
            for index in range(PART_COUNT)
        ),
    )
    time.sleep(5)  # The leader flushes its catalog, and writes a checkpoint.
    outcomes = [commit_mutations(node, create_put("t", f"late_{index}")) for index in range(3)]
    kill_node(node)
    packs = deployment.download_objects("pool/packs/")
    keys = sorted(packs, key=lambda key: len(packs[key]))[-2:]
    require(len(keys) == 2 and packs[keys[0]][:-36] == packs[keys[1]][:-36], "there is no run")
    for key, percent in list(zip(keys, (5, 35), strict=True))[IS_CONTROL:]:
        body = bytearray(packs[key])
        body[len(body) * percent // 100] ^= 1
        deployment.send_store_request("PUT", key, bytes(body))
    listing = deployment.run_command("ls", "t", "--timeout", "5")
    require(len(listing.stdout.splitlines()) == PART_COUNT + 3, f"no listing: {listing.stderr}")
    first_exit_code, report = deployment.run_json("repair", "--verify-data", "--timeout", "2")
    print(f"the first repair exited with {first_exit_code}: {format_reply(report)}")
    segment_key = "pool/" + outcomes[1]["evidence"]["segment_key"]
    deployment.send_store_request("PUT", segment_key, b"damaged")
    exit_code, report = deployment.run_json("repair", "--discard-lost", "--timeout", "2")
    require(exit_code == 0, f"the discarding repair failed: {format_reply(report)}")
    print("losses:", [loss["message"] for loss in report["losses"]])
    names = list_parts(deployment.start_node("server", "--no-gc"), "t")
    kept_count = sum(name.startswith("part_") for name in names)
summary = f"the repair of the copies exited with {first_exit_code}, and the discard of a later "
summary += f"segment has kept {kept_count} of the run's {PART_COUNT} readable parts"
report_findings([summary] * (first_exit_code != 0 or kept_count < PART_COUNT), summary)
