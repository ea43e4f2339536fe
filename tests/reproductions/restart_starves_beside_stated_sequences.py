#!/usr/bin/env python3
"""VIEW4: a restore with `restart` undoes a removal while a writer uses another partition.

The writer merges about three times a second. As in docs/integrating.md, a merged part states the
greatest sequence of its sources. The store has the latency of S3. With --control, it states none.
"""

import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection, run_threads, use_store_latency

PUT = {"type": "put", "namespace": "events", "empty": True}


def insert_and_merge(_thread_index, step_index):
    names = [f"new/{step_index}_{index}" for index in range(2)]
    sources = writer.commit_transaction([PUT | {"name": name} for name in names])["parts"]
    merged = PUT | {"name": f"new/{step_index}_merged"}
    if "--control" not in sys.argv:
        merged["sequence"] = max(part["sequence"] for part in sources)
    removals = [{"type": "remove", "namespace": "events", "name": name} for name in names]
    writer.commit_transaction([*removals, merged])
    time.sleep(0.2)


with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    node = deployment.start_node("server")
    connection, writer = Connection(node), Connection(node)
    connection.commit_transaction([PUT | {"name": "old/1"}])
    with run_threads(1, insert_and_merge):
        time.sleep(1)
        removal = connection.commit_transaction(
            [{"type": "remove", "namespace": "events", "name": "old/1"}]
        )
        start_time = time.monotonic()
        result = deployment.run_command(
            *("restore", "events", "--to", "events", "--before", removal["operation_id"]),
            *("--prefix", "old/1", "--keep-existing", "--restart"),
        )
summary = f"the restore exited with {result.returncode} after {time.monotonic() - start_time:.1f} s"
report_findings([f"{summary}: {result.stderr.strip()}"] * (result.returncode != 0), summary)
