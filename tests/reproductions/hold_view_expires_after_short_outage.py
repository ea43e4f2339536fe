#!/usr/bin/env python3
"""`hold_view` loses its view of 60 s in an outage of 33 s, although the node is reachable again 9 s
before the expiry (PY7).

After a renewal has failed for `timeout_s`, the thread waits a third of the lease before it tries
again. With `--control`, the program renews the view itself once the node is reachable.
"""

import time

from _clients import IS_CONTROL, TcpProxy, deedstore, require_committed
from _deployment import Deployment, report_findings

OUTAGE_START_S = 18
OUTAGE_END_S = 51
CHECK_TIME_S = 95

with Deployment() as deployment:
    # The short retention only makes the effect visible within this script's time.
    node = deployment.start_node("server-0", "--gc-interval", "1", "--gc-retention", "5")
    proxy = TcpProxy(node["url"])
    client, direct_client = deedstore.Client(proxy.url), deedstore.Client(node["url"])
    require_committed(client.publish("events", "all_1_1_0", {"data": b"1"}))
    with client.hold_view("events") as view:
        start_time = time.monotonic()

        def sleep_until(elapsed_s):
            time.sleep(max(0, start_time + elapsed_s - time.monotonic()))

        require_committed(direct_client.commit([deedstore.Remove("events", "all_1_1_0")]))
        sleep_until(OUTAGE_START_S)
        proxy.disconnect()
        sleep_until(OUTAGE_END_S)
        proxy.reconnect()
        if IS_CONTROL:
            client.renew_view(view)
        sleep_until(CHECK_TIME_S)
        try:
            contents = [
                client.read_part(part)
                for part in client.list_parts("events", revision=view.revision)
            ]
            findings = [] if contents == [{"data": b"1"}] else [f"the view has {contents}"]
        except deedstore.ExpiredError as error:
            findings = [f"a read within the block of hold_view raises {error}"]
    report_findings(findings, "the view survived the outage")
