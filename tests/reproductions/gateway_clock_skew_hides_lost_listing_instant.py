#!/usr/bin/env python3
"""GW6: if the instant of a version 2 listing is lost before gc-retention, the next page gets 400.

The first page comes from a gateway whose clock is 9 minutes behind, and the second page from one
with a correct clock. Between them, a merge replaces the last part with one whose name is the first,
and `deed gc erase` ends the retention of the listed instant. With --control, all clocks are right.
Needs cc.
"""

import time

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_elements, require_setup
from _gateway_helpers import ApiClient, create_empty_put
from _stores_helpers import FakeClock, stop_node

with Deployment() as deployment:
    leader = deployment.start_node("leader", "--gc-interval", "1")
    api = ApiClient(leader)
    for name in ("m1", "m2", "source"):
        api.publish_part("table", name, name.encode())
    clock = FakeClock(deployment, "gateway")
    clock.set_offset(0 if IS_CONTROL else -540)
    gateway = deployment.start_node("gateway", environment=clock.environment)
    query = {"max-keys": "2", "list-type": "2"}
    first_page = S3Client(gateway["s3_url"]).send_request("GET", "/table", query=query)
    require_setup(first_page.status == 200, f"the first page got {first_page}")
    stop_node(gateway)
    api.commit_transaction(
        create_empty_put("table", "a_output"),
        {"type": "remove", "namespace": "table", "name": "source"},
    )
    erasure = deployment.run_command("gc", "erase", "--max-duration", "40")
    require_setup(erasure.returncode == 0, f"the erasure failed: {erasure.stderr}")
    query["continuation-token"] = find_elements(first_page.body, "NextContinuationToken")[0]
    for _ in range(60):  # The leader may serve the instant from its memory for some seconds.
        second_page = S3Client(leader["s3_url"]).send_request("GET", "/table", query=query)
        if "source" not in find_elements(second_page.body, "Key"):
            break
        time.sleep(0.5)
keys = find_elements(first_page.body, "Key") + find_elements(second_page.body, "Key")
summary = f"the second page got {second_page.status}, and the listing has {keys}"
is_mixed = second_page.status == 200 and ("source" in keys) == ("a_output" in keys)
report_findings([f"{summary}, with neither the source nor the output"] * is_mixed, summary)
