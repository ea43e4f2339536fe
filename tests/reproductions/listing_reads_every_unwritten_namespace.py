"""A page of 10 namespaces times out if the pool has many that were never written.

Each of 12,000 namespaces gets one `remove` with `ignore_missing`, as from the cleanup of a
temporary table. The server is then restarted. With --control, each gets a `put` instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, call_api, commit, require, stop_node

NAMESPACE_COUNT = 12_000


def commit_mutation(index):
    fields = {"type": "remove", "ignore_missing": True}
    if IS_CONTROL:
        fields = {"type": "put", "empty": True}
    mutation = {"namespace": f"tmp_{index}", "name": "part"} | fields
    return commit(node, [mutation], timeout_ms=30_000)[0]


with OperatorDeployment("--latency", "s3") as deployment:
    deployment.set_faults({"latency_multiplier": 0.05})
    node = deployment.start_node("server")
    with ThreadPoolExecutor(48) as executor:
        statuses = set(executor.map(commit_mutation, range(NAMESPACE_COUNT)))
    require(statuses == {200}, f"the mutations got {statuses}")
    stop_node(node)
    node = deployment.start_node("server")
    time.sleep(5)
    deployment.set_faults({"latency_multiplier": 1})
    results = []
    for _ in range(3):
        start_time = time.monotonic()
        status, page = call_api(node, "GET", "/v1/namespaces?limit=10")
        results.append((status, round(time.monotonic() - start_time, 1), page.get("message", "")))

summary = f"three listings gave (status, seconds, message) {results}"
report_findings([summary] * any(result[1] > 10 for result in results), summary)
