"""TTL2, TTL4: a part with a TTL does not expire while transactions keep requiring it.

A worker holds a lease, which is an empty part with a TTL, and never renews it. Its concurrent
commits to a table of another leader require that version. With --control, they do not require it.
"""

import random
import time

from _deployment import Deployment, report_findings
from _shards import Connection, run_threads, use_store_latency
from _tables_helpers import IS_CONTROL, create_put

TTL_MS = 2000
THREAD_COUNT = 16
MAX_DELAY_S = 9  # Three times the usual delay of docs/tables.md.

with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server-{index}") for index in range(2)]
    Connection(nodes[1]).commit_transaction([create_put("table", "first_part")])
    connection = Connection(nodes[0])
    outcome = connection.commit_transaction([create_put("leases", "lease", ttl_ms=TTL_MS)])
    expiry_time = time.monotonic() + TTL_MS / 1000
    require = {"type": "require", "namespace": "leases", "name": "lease"}
    require["if_version"] = outcome["parts"][0]["version"]
    worker_connections = [Connection(nodes[1]) for _ in range(THREAD_COUNT)]
    late_commit_delays_s = []

    def commit_part(thread_index, step_index):
        time.sleep(random.uniform(0, 0.2))  # Otherwise group commits synchronize the threads.
        delay_s = time.monotonic() - expiry_time
        put = create_put("table", f"part_{thread_index}_{step_index}")
        mutations = [put] if IS_CONTROL else [require, put]
        if worker_connections[thread_index].send_transaction(mutations)[0] == 200 and delay_s > 0:
            late_commit_delays_s.append(delay_s)

    with run_threads(THREAD_COUNT, commit_part):
        while (
            status := connection.send_json("GET", "/v1/namespaces/leases/parts/lease")[0]
        ) == 200 and time.monotonic() < expiry_time + MAX_DELAY_S:
            time.sleep(0.2)
        delay_s = time.monotonic() - expiry_time
    report_findings(
        [
            f"the lease exists {delay_s:.0f} s after its TTL of {TTL_MS} ms, and "
            f"{len(late_commit_delays_s)} transactions that began after it have required it"
        ]
        * (status == 200),
        f"the lease was removed {delay_s:.1f} s after its TTL",
    )
