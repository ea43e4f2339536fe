#!/usr/bin/env python3
"""A leader that is cut off from the store and its peers answers every waiting read of the feed with
"no changes".

The leader of a namespace loses the store and its peers, while its clients still reach it. The other
node takes over and commits a part. With --control, the node that is cut off is not the leader.
"""

import queue
import sys
import threading
import time

from _deployment import report_findings
from _reports import (
    IS_CONTROL,
    CommandDeployment,
    call_api,
    check_setup,
    get_json,
    publish_files,
    run_main,
)

sys.path.insert(0, "clients/python")
import deedstore  # noqa: E402

OBSERVATION_S = 100


def main():
    with CommandDeployment() as deployment:
        leader = deployment.start_proxied_node("first")
        publish_files(leader, "events", "part_0", {"data": b"0"})
        follower = deployment.start_proxied_node("second")
        time.sleep(2)
        check_setup(
            get_json(leader, "/v1/status")["led_namespaces"] == ["events"],
            "the first node does not lead",
        )
        isolated_node, healthy_node = (follower, leader) if IS_CONTROL else (leader, follower)
        revision = get_json(isolated_node, "/v1/namespaces/events/parts")["revision"]
        pages = queue.SimpleQueue()
        watch = deedstore.Client([isolated_node["url"], healthy_node["url"]]).watch(
            "events", revision
        )
        threading.Thread(target=lambda: pages.put(next(watch)), daemon=True).start()
        time.sleep(2)

        for proxy in (
            isolated_node["store_proxy"],
            isolated_node["peer_proxy"],
            healthy_node["peer_proxy"],
        ):
            proxy.is_connected.clear()
        publish_files(healthy_node, "events", "part_1", {"data": b"1"})
        commit_time = time.monotonic()
        check_setup(
            get_json(
                healthy_node, "/v1/namespaces/events/changes", after=revision, timeout_ms=5000
            )["changes"],
            "the healthy node's feed lacks part_1",
        )

        is_empty_success, empty_count = True, 0
        while time.monotonic() < commit_time + OBSERVATION_S and (
            is_empty_success or pages.empty()
        ):
            status, reply = call_api(
                isolated_node,
                "GET",
                "/v1/namespaces/events/changes",
                after=revision,
                timeout_ms=10000,
            )
            is_empty_success = status == 200 and not reply["changes"]
            empty_count += is_empty_success
            print(
                f"{time.monotonic() - commit_time:.0f} s after the commit: status {status}, "
                f"{reply}",
                flush=True,
            )
        findings = []
        if is_empty_success:
            findings.append(
                f"the isolated node answered {empty_count} reads of the feed with 200 and no "
                "change until "
                f"{OBSERVATION_S} s after the commit (/healthz: "
                f"{call_api(isolated_node, 'GET', '/healthz')[0]})"
            )
        if pages.empty():
            findings.append(
                "Python's watch neither yielded the commit nor failed over to the healthy node "
                "in its list"
            )
        report_findings(
            findings,
            "the isolated node gave an error, and the watch got the commit from the healthy node",
        )


run_main(main)
