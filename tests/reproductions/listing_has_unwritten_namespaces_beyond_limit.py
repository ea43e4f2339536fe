#!/usr/bin/env python3
"""The listing of namespaces has none that was never written.

1,010 namespaces each get one removal with `ignore_missing`, which writes nothing. With --control,
there are 10.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup

NAMESPACE_COUNT = 10 if "--control" in sys.argv else 1010

with Deployment() as deployment:
    node = deployment.start_node("server")

    def remove_absent_part(index):
        removal = {"type": "remove", "namespace": f"t{index:04}", "name": "part"}
        Connection(node).commit_transaction([removal | {"ignore_missing": True}])

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(remove_absent_part, range(NAMESPACE_COUNT)))
    status, page = Connection(node).send_json("GET", "/v1/namespaces")
    if status != 200:
        fail_setup(f"the listing got status {status}, {page}")
summary = f"the listing has {len(page['namespaces'])} namespaces that were never written"
report_findings([summary] * bool(page["namespaces"]), summary)
