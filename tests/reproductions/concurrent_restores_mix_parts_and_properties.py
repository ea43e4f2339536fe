"""A restore that succeeds must leave its parts under the properties of its state (PROP6, VIEW8).

Two tables with different schemas are restored into one new target at the same time, on two nodes.
With --control, the second restore starts after the first has ended.
"""

import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup, use_store_latency

IS_CONTROL = "--control" in sys.argv[1:]
SOURCES = ("first", "second")
TARGET_COUNT = 40


def create_source(connection, name):
    """Returns the revision of a table with one part, whose schema and part are named `name`."""
    connection.commit_transaction(
        [
            {"type": "set_properties", "namespace": name, "attributes": {"schema": name}},
            {"type": "put", "namespace": name, "name": name, "empty": True},
        ]
    )
    return connection.list_page(name)["revision"]


def restore_source(connection, source, revision, target, delay_s):
    time.sleep(delay_s)
    body = json.dumps({"to_namespace": target, "revision": revision})
    status, reply = connection.send_json("POST", f"/v1/namespaces/{source}/restores", body)
    if status not in (200, 412):
        fail_setup(f"the restore of {source} got status {status}, {reply}")
    return status


def main():
    findings = []
    with Deployment() as deployment, ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
        use_store_latency(deployment, "express")
        connections = [Connection(deployment.start_node(f"server-{index}")) for index in range(2)]
        revisions = list(map(create_source, connections, SOURCES))
        for target_index in range(TARGET_COUNT):
            target = f"target_{target_index}"
            delays_s = [random.uniform(0, 0.01) for _ in SOURCES]
            statuses = list(
                executor.map(
                    restore_source, connections, SOURCES, revisions, [target] * 2, delays_s
                )
            )
            if 200 not in statuses:
                continue
            names = [part["name"] for part in connections[0].list_page(target)["parts"]]
            properties = connections[0].get_json(f"/v1/namespaces/{target}/properties")
            schema = properties["attributes"]["schema"]
            print(f"{target}: statuses {statuses}, parts {names}, schema {schema}")
            if names != [schema]:
                findings.append(f"{target} has the parts {names} under the schema of {schema}")
    report_findings(
        findings and [f"in {len(findings)} of {TARGET_COUNT} targets, such as: {findings[0]}"],
        "each target has the parts and the schema of one source",
    )


main()
