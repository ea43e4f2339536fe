"""docs/operations.md: memory-limit bounds the resident memory of a node.

A node undoes the drop of 400 parts of 2,000 files each. With --control, it only drops them.
No faults.
"""

import sys

from _deployment import Deployment
from _memory import MEMORY_LIMIT_OPTIONS, report_peak_memory
from _shards import Connection
from _wide_parts import store_wide_parts

with Deployment() as deployment:
    node = deployment.start_node("server", *MEMORY_LIMIT_OPTIONS)
    connection = Connection(node)
    store_wide_parts(connection)
    drop_id = connection.commit_transaction([{"type": "drop", "namespace": "table"}])[
        "operation_id"
    ]
    if "--control" not in sys.argv:
        result = deployment.run_command(
            "restore", "table", f"--before={drop_id}", "--to=table", "--keep-existing"
        )
        assert result.returncode == 0, result.stderr
    report_peak_memory(node)
