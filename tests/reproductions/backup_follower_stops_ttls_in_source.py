#!/usr/bin/env python3
"""TTL2: a server removes a part `ttl_ms` after its commit, usually within 3 s. Here `deed backup
--follow` runs beside two servers, all with the default settings. One table is created by an import,
and the leader of another is killed and restarted. Each table then gets a merge claim with a TTL of
3 s through a server, and an insert every 2 s.

With --control, single runs of `deed backup` replace the worker.
"""

import time

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, list_parts, put_part, run_main
from _backups_helpers import (
    BACKUP_COMMAND,
    create_empty_put,
    create_source_directory,
    get_led_namespaces,
    list_names,
)
from _deployment import report_findings, wait_until

TABLES = ("imported", "orphaned")
TTL_MS = 3000
TIMEOUT_S = 90


def main():
    with OperatorDeployment("express") as deployment:
        node = deployment.start_node("a")
        put_part(node, "orphaned", "p", {"data": b"rows"})
        deployment.run_json(*BACKUP_COMMAND)
        if not IS_CONTROL:
            deployment.start_command(*BACKUP_COMMAND, "--follow")
            time.sleep(3)
        node["process"].kill()
        node["process"].wait()
        deployment.run_json("import", "imported", create_source_directory(deployment, "in", ["p"]))
        if IS_CONTROL:
            deployment.run_json(*BACKUP_COMMAND)
        wait_until(lambda: list_names(deployment, "imported", "backup"), "the next run")
        nodes = [deployment.start_node(server_id) for server_id in "ab"]

        for table in TABLES:
            commit_mutations(nodes[0], create_empty_put(table, "claim", ttl_ms=TTL_MS))
        deadline = time.monotonic() + TIMEOUT_S
        claimed_tables = TABLES
        while claimed_tables and time.monotonic() < deadline:
            time.sleep(2)
            for table in TABLES:
                commit_mutations(nodes[1], create_empty_put(table, f"p{time.monotonic_ns()}"))
            claimed_tables = [each for each in TABLES if list_parts(nodes[0], each, prefix="claim")]
        finding = (
            f"after {TIMEOUT_S} s, {claimed_tables} still have a part with a TTL of {TTL_MS} ms; "
            f"the servers lead {[get_led_namespaces(each) for each in nodes]}"
        )
        report_findings([finding] * bool(claimed_tables), "both merge claims have expired")


run_main(main)
