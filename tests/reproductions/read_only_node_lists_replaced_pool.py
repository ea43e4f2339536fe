#!/usr/bin/env python3
"""POOL2: a node whose pool is deleted or replaced stops within 3 s, and answers `corrupt`.

A read-only node of the library lists the namespaces of whatever its prefix holds. With --control,
the pool is kept.
"""

import subprocess
import time

from _deployment import publish_part, report_findings
from _library import compile_program
from _log import IS_CONTROL, LogDeployment, require_setup, stop_node


def publish_to_namespace(deployment, namespace):
    node = deployment.start_node("server-a")
    require_setup(publish_part(node, namespace, "part_1", b"x")[0] == 200, "the publish failed")
    stop_node(node)


with LogDeployment() as deployment:
    publish_to_namespace(deployment, "events")
    reader = subprocess.Popen(
        [compile_program(deployment, __file__)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env=deployment.environment
        | {"DEED_POOL": "s3://deed/pool", "AWS_ENDPOINT_URL": deployment.endpoint},
    )
    deployment.processes.append(reader)

    def list_namespaces():
        print(file=reader.stdin, flush=True)
        return reader.stdout.readline().strip()

    findings = []

    def check_listing(description):
        time.sleep(6)
        if not (answer := list_namespaces()).startswith("error") and "events" not in answer:
            findings.append(
                f"6 s after {description}, ListNamespaces succeeded with {answer.split()[1:]}"
            )

    require_setup(list_namespaces() == "namespaces: events", "the first listing is wrong")
    for key in [] if IS_CONTROL else deployment.list_keys("pool/"):
        deployment.send_store_request("DELETE", key)
    check_listing("the deletion of the pool")
    publish_to_namespace(deployment, "other_pool")
    check_listing("the creation of another pool")
    report_findings(findings, "each listing fails or has the namespace events")
