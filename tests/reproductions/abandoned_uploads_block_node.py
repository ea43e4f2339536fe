#!/usr/bin/env python3
"""REC1: the uploads that callers abandon in their failovers block a node after the faults.

Four nodes get 2,000 parts a second, mostly in transactions with staged uploads, while they are
killed and paused. The client does not bound its staged uploads, and deletes none when it retries on
another node. The backlog must drain within a minute, and every node must then accept uploads.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from _deployment import BIN_DIRECTORY, report_findings

WORKLOAD = {
    "tables_per_node": 1,
    "shared_table_fraction": 0.8,
    "part_median_bytes": 1024,
    "part_p99_bytes": 8192,
    "race_fraction": 0.03,
    "partitions_per_table": 64,
    "guarded_insert_fraction": 0.8,
    "schema_changes_per_second": 0.2,
    "lifetime_s": 20,
    "listings_per_second": 5,
    "aligned_id_fraction": 0.7,
    "manages_uploads": 0,
}

with tempfile.TemporaryDirectory() as directory:
    Path(directory, "workload.json").write_text(json.dumps(WORKLOAD))
    command = [sys.executable, Path(__file__).resolve().parents[1] / "faults/fault_runner.py"]
    command += ["processes", "--nodes=4", "--duration=40", "--seed=904", "--rate=2000"]
    command += [f"--dir={directory}/run", f"--workload={directory}/workload.json"]
    process = subprocess.run([*command, f"--bin-dir={BIN_DIRECTORY}"], stdout=subprocess.PIPE)
result = json.loads(process.stdout)
assert result["report"]["violation_count"] == 0, result["report"]
report_findings([failure[-200:] for failure in result["failures"]], "every node accepts uploads")
