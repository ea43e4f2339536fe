#!/usr/bin/env python3
"""PY4 and ARW1: a client survives `fork`, and `open_dataset` returns a pyarrow dataset.

A process opens a dataset, and scans it in a forked worker, as `multiprocessing` and data loaders
do on Linux. The same worker first scans a pyarrow dataset of local files that its parent has
opened. An error is a correct answer too. With --control, the worker opens its own dataset.
"""

import subprocess
from pathlib import Path

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, exit_with_setup_error

PYARROW_PYTHON_PATH = Path(".tools/engines/clients/bin/python")
PROGRAM = """
import multiprocessing, pathlib, sys, time
import pyarrow, pyarrow.dataset, pyarrow.parquet
from deedstore import Client
from deedstore.arrow import open_dataset

node_url, path, is_control = sys.argv[1], pathlib.Path(sys.argv[2]), sys.argv[3] == "True"
client = Client([node_url], timeout_s=3, try_timeout_s=1)
pyarrow.parquet.write_table(pyarrow.table({"id": range(100_000)}), path)
for index in range(4):
    client.publish("events", f"part_{index}", {"data.parquet": path})

def scan_datasets(local_dataset, dataset):
    print("local rows", local_dataset.to_table().num_rows, flush=True)
    with open_dataset(client, "events") as own_dataset:
        print("pool rows", (own_dataset if is_control else dataset).to_table().num_rows, flush=True)

with open_dataset(client, "events") as dataset:
    local_dataset = pyarrow.dataset.dataset(path)
    dataset.count_rows()
    local_dataset.count_rows()
    time.sleep(0.5)
    worker = multiprocessing.get_context("fork").Process(
        target=scan_datasets, args=(local_dataset, dataset)
    )
    worker.start()
    worker.join(20)
    print("worker is blocked" if worker.is_alive() else "worker has exited")
    worker.kill()
"""

if not PYARROW_PYTHON_PATH.exists():
    exit_with_setup_error(f"{PYARROW_PYTHON_PATH} is missing")
with Deployment() as deployment:
    node = deployment.start_node("server")
    parquet_path = Path(deployment.directory.name, "data.parquet")
    output = subprocess.run(
        [PYARROW_PYTHON_PATH, "-B", "-c", PROGRAM, node["url"], parquet_path, str(IS_CONTROL)],
        env=deployment.environment | {"PYTHONPATH": "clients/python"},
        stdout=subprocess.PIPE,
        text=True,
        timeout=120,
        check=False,
    ).stdout
print(output, end="")
if "local rows 100000" not in output or "worker" not in output:
    exit_with_setup_error("the worker did not scan the local dataset")
findings = ["the scan in the forked worker did not return in 20 s, with a timeout_s of 3"]
report_findings(
    findings * ("worker is blocked" in output), "the scan in the forked worker returned"
)
