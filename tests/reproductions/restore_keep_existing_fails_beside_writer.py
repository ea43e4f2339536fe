#!/usr/bin/env python3
"""An undo with `keep_existing` fails, and leaves parts out, if a writer binds one dropped name
meanwhile (VIEW5).

A writer publishes dropped names again, one after another, during the undo. With `--control`, it
publishes other names.
"""

import itertools
import threading
import time

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings

PART_COUNT = 3000
ROUND_COUNT = 5

with Deployment() as deployment:
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3", "--threads", "1"]
    )["endpoint"]
    client = deedstore.Client(deployment.start_node("server-0")["url"])
    require_committed(client.publish("template", "part", {"data": b"old"}))
    names = [f"part_{index:04}" for index in range(PART_COUNT)]
    findings = []
    for namespace in (f"events_{index}" for index in range(ROUND_COUNT)):
        require_committed(
            client.commit(
                deedstore.Clone("template", "part", name, to_namespace=namespace) for name in names
            )
        )
        drop = require_committed(client.commit([deedstore.Drop(namespace)]))
        is_restored = threading.Event()

        def publish_parts():
            for name in itertools.takewhile(lambda _: not is_restored.is_set(), names):  # noqa: B023
                client.publish(
                    namespace,  # noqa: B023
                    f"new_{name}" if IS_CONTROL else name,
                    {"data": b"new"},
                    overwrite=True,
                )

        writer = threading.Thread(target=publish_parts)
        writer.start()
        time.sleep(0.3)
        try:
            client.restore(namespace, namespace, before=drop.operation_id, keep_existing=True)
        except deedstore.DeedError as error:
            absent_count = len(set(names) - {part.name for part in client.list_parts(namespace)})
            findings.append(f"{absent_count} parts stay absent after {error}")
        is_restored.set()
        writer.join()
    report_findings(
        [f"{len(findings)} of {ROUND_COUNT} undos failed; {findings[0]}"] if findings else [],
        f"all {ROUND_COUNT} undos succeeded beside the writer",
    )
