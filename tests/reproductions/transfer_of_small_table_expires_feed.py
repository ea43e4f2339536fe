"""The exchange of two small tables must reach their feeds as one entry.

One table has had over 4 MiB of manifests, and merges have since reduced it to a few parts. With
--control, the merges follow each batch of inserts, so the table has never been that large.
"""

import json
import sys
import time

from _deployment import Deployment, generate_operation_id, report_findings, send_request

IS_CONTROL = "--control" in sys.argv
BATCH_COUNT, BATCH_SIZE, ATTRIBUTE_BYTES = 12, 500, 800


def send_checked_request(node, method, target, body=None):
    headers = {"Idempotency-Key": generate_operation_id()} if body else {}
    status, reply = send_request(node["url"], method, target, body and json.dumps(body), headers)
    if status != 200:
        print(f"SETUP ERROR: {method} {target} got status {status}: {reply}")
        sys.exit(2)
    return json.loads(reply)


def commit_mutations(node, mutations):
    return send_checked_request(node, "POST", "/v1/transactions", {"mutations": mutations})


def build_put(namespace, name):
    attributes = {"columns": "x" * ATTRIBUTE_BYTES}
    return {
        "type": "put",
        "namespace": namespace,
        "name": name,
        "empty": True,
        "attributes": attributes,
    }


def merge_batch(node, batch_index):
    """Replaces all parts of the batch except the first one."""
    names = [f"{batch_index}/{index}" for index in range(1, BATCH_SIZE)]
    removals = [{"type": "remove", "namespace": "events", "name": name} for name in names]
    commit_mutations(node, [build_put("events", f"{batch_index}/merged"), *removals])


def main():
    findings = []
    with Deployment() as deployment:
        node = deployment.start_node("server-0")
        for batch_index in range(BATCH_COUNT):
            names = [f"{batch_index}/{index}" for index in range(BATCH_SIZE)]
            commit_mutations(node, [build_put("events", name) for name in names])
            if IS_CONTROL:
                merge_batch(node, batch_index)
        time.sleep(2)
        for batch_index in range(0 if IS_CONTROL else BATCH_COUNT):
            merge_batch(node, batch_index)
        commit_mutations(node, [build_put("events_new", "0/0")])
        time.sleep(5)  # Background compactions end.
        listings = {
            namespace: send_checked_request(node, "GET", f"/v1/namespaces/{namespace}/parts")
            for namespace in ("events", "events_new")
        }
        exchange = {
            "type": "exchange_namespaces",
            "namespace": "events",
            "to_namespace": "events_new",
        }
        commit_mutations(node, [exchange])
        for namespace, listing in listings.items():
            target = f"/v1/namespaces/{namespace}/changes?after={listing['revision']}"
            status, reply = send_request(node["url"], "GET", target)
            print(f"{namespace} had {len(listing['parts'])} parts; its feed got {status}")
            if status != 200:
                findings.append(
                    f"the feed of {namespace}, which had {len(listing['parts'])} parts of under "
                    f"1 KiB, got {status} {json.loads(reply)['error']}"
                )
    report_findings(findings, "both feeds have the exchange")


main()
