"""Shared code of the scripts in which a leader fails just after a pause with its clocks."""

import threading
import time

from _deployment import STORE_CREDENTIALS, Deployment, report_findings
from _shards import Connection, fail_setup
from _stores_helpers import FakeClock, create_marker, pause_machine

PAUSE_S = 20
TTL_MS = 15000
MAX_ERROR_MS = 3000


def check_crash_after_pause(commit_after_pause):
    """Kills the node as soon as `commit_after_pause` returns. Exits."""
    findings = []
    with Deployment() as deployment:
        clock = FakeClock(deployment, "node")
        client = {"AWS_ACCESS_KEY_ID": f"{STORE_CREDENTIALS[0]}.paused"}
        node = deployment.start_node("server0", environment=clock.environment | client)
        connection = Connection(node)
        connection.publish_part("table", "kept")
        connection.publish_part("table", "removed")
        time.sleep(2)
        marker = create_marker("table", "marker", TTL_MS)
        pause = threading.Thread(target=pause_machine, args=(node, clock, PAUSE_S, True))
        pause.start()
        time.sleep(PAUSE_S - 0.5)
        start_time = time.time()
        mutations = [{"type": "remove", "namespace": "table", "name": "removed"}, marker]
        commit_after_pause(deployment, connection, mutations)
        node["process"].kill()
        node["process"].wait()
        pause.join()

        connection = Connection(deployment.start_node("server0"))
        if "removed" in [part["name"] for part in connection.list_page("table")["parts"]]:
            fail_setup("the transaction has not committed")
        while time.time() < start_time + (TTL_MS - MAX_ERROR_MS) / 1000:
            status, outcome = connection.send_transaction([marker])
            if status == 200:
                lifetime_ms = round(1000 * (time.time() - start_time))
                findings.append(
                    f"a duplicate committed {lifetime_ms} ms after a marker with ttl_ms {TTL_MS}"
                )
                break
            if status != 412:
                fail_setup(f"the duplicate got status {status}, {outcome}")
            time.sleep(0.1)
    report_findings(findings, "the TTL has not ended early")
