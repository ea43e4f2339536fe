"""docs/operations.md: memory-limit bounds the resident memory of a node.

One transaction renames 400 parts of 2,000 files each. With --control, each has its own. No faults.
"""

import sys

from _deployment import Deployment
from _memory import MEMORY_LIMIT_OPTIONS, report_peak_memory
from _shards import Connection
from _wide_parts import PART_NAMES, store_wide_parts

with Deployment() as deployment:
    node = deployment.start_node("server", *MEMORY_LIMIT_OPTIONS)
    connection = Connection(node)
    store_wide_parts(connection)
    renames = [
        {"type": "rename", "namespace": "table", "name": name, "to_name": f"detached/{name}"}
        for name in PART_NAMES
    ]
    for mutations in [[rename] for rename in renames] if "--control" in sys.argv else [renames]:
        _, outcome = connection.send_transaction(mutations)
        assert outcome.get("outcome") in ("committed", "refused"), outcome
    report_peak_memory(node)
