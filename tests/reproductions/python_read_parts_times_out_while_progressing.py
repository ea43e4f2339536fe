#!/usr/bin/env python3
"""Without any fault, `Client.read_parts` fails for many small parts that lie in separate objects
(RD7, HTTP6, PY2).

The client puts all parts into one request, and the node applies `timeout_ms` to the sum of its
store reads. With `--control`, the program passes 5,000 parts to each call.
"""

import http.client
import time
from urllib.parse import urlsplit

from _clients import IS_CONTROL, deedstore, fail_setup, set_faults
from _deployment import Deployment, build_tar, report_findings

PART_COUNT = 45_000
MAX_SETUP_S = 100

with Deployment() as deployment:
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3", "--threads", "2"]
    )["endpoint"]
    set_faults(deployment, {"latency_multiplier": 0})  # Only speeds up the publishes.
    # One shard keeps those fast too. A table that receives its parts slowly is not split either.
    nodes = [deployment.start_node(f"server-{index}", "--max-shards", "1") for index in range(3)]
    connection = http.client.HTTPConnection(urlsplit(nodes[0]["url"]).netloc, timeout=60)
    template = build_tar({"id.bin": b"#" * 8})[:2048]
    deadline = time.monotonic() + MAX_SETUP_S
    for index in range(PART_COUNT):  # One at a time, so that each part has its own segment.
        connection.request(
            "PUT",
            f"/v1/namespaces/events/parts/part_{index:05}",
            template.replace(b"#" * 8, b"%08d" % index),
        )
        response = connection.getresponse()
        body = response.read()
        if response.status != 200 or time.monotonic() > deadline:
            fail_setup(f"publish {index} failed, or ended after {MAX_SETUP_S} s: {body!r}")
    set_faults(deployment, {})

    client = deedstore.Client([node["url"] for node in nodes])
    parts = list(client.list_parts("events", page_size=10_000))
    batch_size = 5000 if IS_CONTROL else PART_COUNT
    start_time = time.monotonic()
    try:
        contents = [
            content
            for start in range(0, PART_COUNT, batch_size)
            for (content,) in client.read_parts(parts[start : start + batch_size], ["id.bin"])
        ]
        findings = (
            []
            if contents == [b"%08d" % index for index in range(PART_COUNT)]
            else ["the bytes differ"]
        )
    except deedstore.UnavailableError as error:
        findings = [
            f"read_parts of {PART_COUNT} parts of 8 bytes raises after "
            f"{time.monotonic() - start_time:.0f} s: "
            f"{str(error)[:300]}"
        ]
    report_findings(findings, f"all parts were read in {time.monotonic() - start_time:.0f} s")
