#!/usr/bin/env python3
"""DMG2, DMG7: a repair that has found a lost end of a zonal log discards it, and lists no loss.

The mirrors of two buckets lag behind the third, as S52 permits, and the leader is killed. The last
segments are then lost, which only the third mirror shows. Each read of the mirrors takes the first
two replies, so the steps of one repair disagree. Each trial has its own pool. With --control, all
mirrors are current.
"""

import json
import re
from concurrent.futures import ThreadPoolExecutor

from _deployment import report_findings
from _log import IS_CONTROL, ZONAL_BUCKETS, LogDeployment, kill_node, send_directory_request
from _repair import list_parts, publish, require

MAX_TRIAL_COUNT = 12 if IS_CONTROL else 60
INTACT_PART_COUNT = 3
PART_COUNT = 12


def run_trial(_trial_index):
    with LogDeployment("--latency", "express") as deployment:
        kill_node(deployment.start_node("creator", "--no-gc"))
        deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
        leader = deployment.start_node("leader", "--no-gc")
        segment_keys = []
        for index in range(PART_COUNT):
            status, outcome = publish(leader, "t", f"part_{index:02}", b"data")
            require(status == 200, f"publish {index} returned {outcome}")
            segment_keys.append(outcome["evidence"]["segment_key"])
            log_directory = segment_keys[0].rpartition("/")[0]
            if index == 0 and not IS_CONTROL:
                mirror_key = next(
                    key
                    for bucket in ZONAL_BUCKETS
                    for key in deployment.list_zonal_objects(bucket)
                    if key.endswith(f"{log_directory}/head")
                )
                rule = {"key_prefix": mirror_key, "methods": ["PUT"], "error_before_apply": 1}
                deployment.set_faults(*(rule | {"bucket": name} for name in ZONAL_BUCKETS[1:]))
        kill_node(leader)
        deployment.set_faults()
        for bucket in ZONAL_BUCKETS:
            session = deployment.create_session(bucket)
            for key in deployment.list_zonal_objects(bucket):
                match = re.search(f"{log_directory}/[0-9a-f]{{12}}$", key)
                if match and match[0] >= segment_keys[INTACT_PART_COUNT]:
                    send_directory_request(
                        deployment.endpoint, session, "DELETE", f"/{bucket}/{key}"
                    )
        result = deployment.run_command("repair", "--timeout", "1", "--json")
        if result.returncode != 0:
            return f"exit code {result.returncode}", None
        report = json.loads(result.stdout)
        if "retire the unreadable log" not in result.stdout:
            return "the repair has found no damage", None
        names = list_parts(deployment.start_node("reader", "--no-gc"), "t")
        if report["losses"] or names is None or len(names) == PART_COUNT:
            return "no unlisted loss", None
        return "unlisted loss", (
            "without --discard-lost, the repair retired the unreadable log, listed no loss and "
            f"exited with 0, but the table has {len(names)} of {PART_COUNT} acknowledged parts"
        )


findings = []
with ThreadPoolExecutor(4) as executor:
    for _ in range(0, MAX_TRIAL_COUNT, 4):
        results = list(executor.map(run_trial, range(4)))
        print([summary for summary, _ in results], flush=True)
        if findings := [finding for _, finding in results if finding][:1]:
            break
report_findings(findings, "no repair has discarded an unlisted loss")
