#!/usr/bin/env python3
"""docs/tables.md, Sequences: the prefixes of a copy add the same offset, or one of them fails.

The target has a copied part with the sequence of a part of prefix `a` of the source. Both prefixes
of one state are restored concurrently with `restart`. With --control, `b` follows `a`.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from _backup import IS_CONTROL, OperatorDeployment, list_parts, run_main
from _backups_helpers import open_view, put_empty_parts
from _deployment import generate_operation_id, report_findings
from _shards import Connection


def main():
    with OperatorDeployment("s3") as deployment:
        node, findings = deployment.start_node("server"), []
        put_empty_parts(node, "source", ["a1", "b2", "a3", "b4"])
        body = {"revision": open_view(deployment, "source"), "keep_existing": True, "restart": True}

        def send_restore(target, prefix):
            return Connection(node).send_json(
                "POST",
                "/v1/namespaces/source/restores",
                json.dumps(body | {"to_namespace": target, "prefix": prefix}),
                {"Idempotency-Key": generate_operation_id()},
            )[0]

        for target in (f"events{index}" for index in range(5)):
            put_empty_parts(node, target, ["copied"], sequence=1)
            with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
                statuses = list(executor.map(send_restore, [target] * 2, "ab"))
            sequences = {part["name"]: part["sequence"] for part in list_parts(node, target)}
            if statuses == [200, 200] and not sequences["a1"] < sequences["b2"] < sequences["a3"]:
                findings.append(f"{target} has {sequences}")
    report_findings(findings, "the parts of the source have kept their order")


run_main(main)
