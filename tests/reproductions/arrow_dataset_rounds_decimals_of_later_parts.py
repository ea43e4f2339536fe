#!/usr/bin/env python3
"""docs/python.md: a scan of `open_dataset` without `schema` fails at a part with a wider type.

The first part of each namespace has a floating-point column, and the second a DECIMAL column. A
scan must return the stored values, or fail. With --control, the DECIMAL part is the first one.
"""

import json
import subprocess
from pathlib import Path

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, exit_with_setup_error

PYARROW_PYTHON_PATH = Path(".tools/engines/clients/bin/python")
PROGRAM = """
import io, json, sys
from decimal import Decimal
import pyarrow, pyarrow.parquet
from deedstore import Client
from deedstore.arrow import open_dataset

client, is_control = Client([sys.argv[1]]), sys.argv[2] == "True"
cases = {
    "float": (pyarrow.array([1], pyarrow.float32()), pyarrow.array([Decimal("16777217.25")])),
    "double": (pyarrow.array([1.5]), pyarrow.array([Decimal("9007199254740993.01")])),
}
findings = []
for namespace, (narrow, wide) in cases.items():
    for index, values in enumerate([wide, narrow] if is_control else [narrow, wide]):
        sink = io.BytesIO()
        pyarrow.parquet.write_table(pyarrow.table({"value": values}), sink)
        client.publish(namespace, f"part_{index}", {"data.parquet": sink.getvalue()})
    try:
        with open_dataset(client, namespace) as dataset:
            actual = dataset.to_table()["value"].to_pylist()[0 if is_control else 1]
    except (ValueError, pyarrow.ArrowException):
        continue
    if actual != wide[0].as_py():
        findings.append(f"the scan returned {actual} for the stored {wide[0].as_py()}")
print(json.dumps(findings))
"""

if not PYARROW_PYTHON_PATH.exists():
    exit_with_setup_error(f"{PYARROW_PYTHON_PATH} is missing")
with Deployment() as deployment:
    node = deployment.start_node("server")
    result = subprocess.run(
        [PYARROW_PYTHON_PATH, "-B", "-c", PROGRAM, node["url"], str(IS_CONTROL)],
        env=deployment.environment | {"PYTHONPATH": "clients/python"},
        stdout=subprocess.PIPE,
        timeout=100,
        check=False,
    )
if result.returncode != 0:
    exit_with_setup_error(f"the pyarrow program exited with {result.returncode}")
report_findings(json.loads(result.stdout), "each scan returned the stored value or failed")
