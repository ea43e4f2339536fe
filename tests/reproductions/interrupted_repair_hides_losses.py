#!/usr/bin/env python3
"""DMG2, DMG6: everything that no run of `deed repair` has listed as lost must be readable
afterwards.

The only checkpoint of a stopped pool is damaged. `deed repair --discard-lost` gets SIGINT after it
has rebound the table, and is repeated. With --control, it is not interrupted.
"""

import signal

from _assumptions import StoreProxy
from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, list_parts, publish, require, stop_node

REPAIR_COMMAND = ("repair", "--verify-data", "--discard-lost", "--timeout", "5")


class InterruptingProxy(StoreProxy):
    """Sends SIGINT to `process` at its first request after a write of a binding."""

    process, is_rebound = None, False

    def handle_exchange(self, method, target, headers, body):
        if self.is_rebound and "gc/state" in target and not IS_CONTROL:
            self.process.send_signal(signal.SIGINT)
            return None
        self.is_rebound = self.is_rebound or (method == "PUT" and "/pool/namespaces/" in target)
        return self.forward_request(method, target, headers, body)


signal.signal(signal.SIGINT, signal.default_int_handler)  # A child would inherit SIG_IGN.
with OperatorDeployment() as deployment:
    node = deployment.start_node("a")
    names = {f"part-{index}" for index in range(5)}
    require(
        all(publish(node, "table", name, name.encode())[0] == 200 for name in names),
        "a publish failed",
    )
    stop_node(node)
    require(deployment.run_json("gc", "erase")[0] == 0, "`gc erase` failed")
    for key in deployment.list_keys("pool/logs/"):
        if "/checkpoints/" in key:
            deployment.send_store_request("DELETE", key)

    store_endpoint, proxy = deployment.endpoint, InterruptingProxy(deployment.endpoint)
    deployment.endpoint = proxy.url
    proxy.process = deployment.start_command(*REPAIR_COMMAND)
    deployment.endpoint = store_endpoint
    first_output = "".join(proxy.process.communicate(timeout=50))
    require(proxy.is_rebound, f"the repair has not rebound the table: {first_output}")
    exit_code, report = deployment.run_json(*REPAIR_COMMAND)
    require(exit_code == 0, f"the repetition failed: {report}")
    print(
        f"first run: exit code {proxy.process.returncode}, output {first_output!r}\nsecond run: "
        f"{report}"
    )

    missing_names = names - list_parts(deployment.start_node("b"), "table").keys()
    require(missing_names, "the damage has lost no part")
    report_findings(
        []
        if "lost" in first_output or report["losses"]
        else [
            f"{len(missing_names)} acknowledged parts were discarded, but the first run printed "
            "nothing, and the second "
            "exited with 0 and listed no loss"
        ],
        "a run listed the loss",
    )
