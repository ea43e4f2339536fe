#!/usr/bin/env python3
"""DUCK5 and DUCK9: SHOW TABLES succeeds within TIMEOUT while no table changes.

Another program publishes parts in the namespace `main.logs`, which is no table. Their names start
with `data/` in the first phase, and with `log-` in the second. With --control, it uses `logs`.
"""

import itertools
import threading
import time

from _deployment import Deployment, publish_part, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

NAMESPACE_NAME = "logs" if IS_CONTROL else "main.logs"
EMULATOR_COMMAND = ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3", "--threads", "1"]


def publish_parts(node, name_prefix, indexes, is_finished):
    while not is_finished.is_set():
        publish_part(node, NAMESPACE_NAME, f"{name_prefix}{next(indexes)}", b"line")


findings = []
with Deployment() as deployment:
    deployment.endpoint = deployment.start_process(EMULATOR_COMMAND)["endpoint"]
    node = deployment.start_node("server")
    DuckdbProcess(deployment).run_sql("CREATE TABLE t (id INTEGER)")
    for name_prefix in ("data%2F", "log-"):
        is_finished = threading.Event()
        arguments = (node, name_prefix, itertools.count(), is_finished)
        threads = [threading.Thread(target=publish_parts, args=arguments) for _ in range(3)]
        for thread in threads:
            thread.start()
        for option in ("TRANSIENT true", "READ_ONLY"):
            reader = DuckdbProcess(deployment, "TIMEOUT '5s'", option)
            start_time = time.monotonic()
            try:
                result = reader.try_sql("SHOW TABLES", timeout_s=25)
            except TimeoutError as error:
                result = str(error)
            print(f"{name_prefix}, {option}: {result} after {time.monotonic() - start_time:.1f} s")
            if result != [["t"]]:
                findings.append(f"with {option} and parts named {name_prefix}*: {result}")
        is_finished.set()
        for thread in threads:
            thread.join()
report_findings(findings, "each SHOW TABLES has listed the table")
