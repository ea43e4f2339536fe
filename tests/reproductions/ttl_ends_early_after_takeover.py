"""A deduplication marker expires before its ttl_ms after a takeover, and admits a duplicate.

The first leader's clock is 1.5 s behind (libfaketime). It has just started, so it knows the store's
clock only to the second, and it is killed after the put of the marker. With --control, all clocks
agree.
"""

import glob
import time

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup
from _tables_helpers import IS_CONTROL, create_put

MAX_TRY_COUNT = 4
CLOCK_OFFSET = "+0" if IS_CONTROL else "-1.5"

libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or fail_setup(
    "libfaketime is not installed"
)
slow_clock_environment = {
    "LD_PRELOAD": libraries[0],
    "FAKETIME": CLOCK_OFFSET,
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
with Deployment() as deployment:
    connection = Connection(deployment.start_node("successor"))
    findings = []
    for namespace in (f"table_{index}" for index in range(MAX_TRY_COUNT)):
        time.sleep((0.65 - time.time()) % 1)  # The store's Date header then lags by 0.65 s or more.
        leader = deployment.start_node(f"leader-{namespace}", environment=slow_clock_environment)
        leader_connection = Connection(leader)
        leader_connection.commit_transaction([create_put(namespace, "part")])
        commit_time_ms = leader_connection.list_page(namespace)["parts"][0]["commit_time_ms"]
        ttl_ms = 4950 - commit_time_ms % 1000  # It ends just before the Date header advances.
        marker = create_put(namespace, "marker", ttl_ms=ttl_ms)
        start_time = time.monotonic()  # The commit is later.
        leader_connection.commit_transaction([marker])
        leader["process"].kill()
        while connection.send_transaction([marker])[0] != 200:
            if time.monotonic() > start_time + 30:
                fail_setup("the marker has not expired within 30 s")
            time.sleep(0.02)
        lifetime_ms = round(1000 * (time.monotonic() - start_time))
        print(f"a marker with a ttl_ms of {ttl_ms} lasted {lifetime_ms} ms")
        if lifetime_ms < ttl_ms:
            findings.append(
                f"a duplicate committed {lifetime_ms} ms after a marker with a ttl_ms of {ttl_ms}"
            )
            break
    report_findings(findings, "each marker lasted for its ttl_ms")
