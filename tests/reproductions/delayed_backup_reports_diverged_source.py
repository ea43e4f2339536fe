#!/usr/bin/env python3
"""BAK4, WRK2: a run that has been delayed does not take its source for a diverged copy.

One store read of a starting run is delayed, after that run has read the claim. Another process
completes 110 runs meanwhile. With --control, it completes 3.
"""

import threading

from _assumptions import StoreProxy
from _backup import IS_CONTROL, OperatorDeployment, finish_command
from _backups_helpers import BACKUP_COMMAND, describe_result
from _deployment import report_findings, wait_until
from _leads_helpers import commit_mutations, create_put
from _repair import require

MARKER_BINDING = f"/deed/pool/namespaces/{b'.deed-backup'.hex()}.ns"
is_delayed, is_released = threading.Event(), threading.Event()


class DelayProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if target.startswith(MARKER_BINDING):
            is_delayed.set()
            is_released.wait(100)
        return self.forward_request(method, target, headers, body)


with OperatorDeployment() as deployment:
    commit_mutations(deployment.start_node("server"), create_put("t", "part"))
    deployment.run_json(*BACKUP_COMMAND)
    store_endpoint = deployment.endpoint
    deployment.endpoint = DelayProxy(store_endpoint).url
    delayed_run = deployment.start_command(*BACKUP_COMMAND, "--adopt", "--timeout", "120")
    deployment.endpoint = store_endpoint
    wait_until(is_delayed.is_set, "the read of the source's markers")
    follower = deployment.start_command(
        *BACKUP_COMMAND, "--follow", "--interval", "0.1", "--undo-period", "10", "--json"
    )
    for _ in range(3 if IS_CONTROL else 110):
        if not follower.stdout.readline():
            require(False, f"the following worker has exited: {follower.stderr.read()}")
    follower.terminate()
    follower.wait()
    is_released.set()
    result = finish_command(delayed_run)
summary = f"the delayed run ended with {describe_result(result)}"
report_findings([summary] * ("diverged copy" in result.stderr), summary)
