#!/usr/bin/env python3
"""ARW3: a scan reads only the selected columns, and up to 256 MiB ahead.

It reads one row of one column from 1,024 parts, whose Parquet files have 300 columns and 10 row
groups. A proxy counts the bytes that the node sends. With --control, each file has one row group.
"""

import contextlib
import socket
import subprocess
import threading
from pathlib import Path
from urllib.parse import urlsplit

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, exit_with_setup_error

PYARROW_PYTHON_PATH = Path(".tools/engines/clients/bin/python")
MAX_RECEIVED_MIB = 256 + 16  # The second term is for the listing and the first part.
PROGRAM = """
import resource, sys, time
import pyarrow, pyarrow.parquet
from deedstore import Client, Committed, Put
from deedstore.arrow import open_dataset

client = Client([sys.argv[1]])
sink = pyarrow.BufferOutputStream()
table = pyarrow.table({f"feature_{index}": [index] * 100 for index in range(300)})
pyarrow.parquet.write_table(table, sink, row_group_size=int(sys.argv[3]))
files = {"data.parquet": sink.getvalue().to_pybytes()}
for first_index in range(0, 1024, 32):
    puts = [Put("wide", f"part_{first_index + offset:04}", files) for offset in range(32)]
    assert isinstance(client.commit(puts), Committed)

start_time = time.monotonic()
with open_dataset(Client([sys.argv[2]]), "wide") as dataset:
    assert dataset.head(1, columns=["feature_0"]).num_rows == 1
    duration_s = time.monotonic() - start_time
    time.sleep(3)
peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
print(f"it took {duration_s:.0f} s, and the process peaked at {peak_mib} MiB")
"""
received_sizes = []


def forward_bytes(source, target, sizes):
    with contextlib.suppress(OSError):
        while content := source.recv(1 << 20):
            sizes.append(len(content))
            target.sendall(content)
        target.shutdown(socket.SHUT_WR)


def accept_connections(listener, node_address):
    while True:
        client, _ = listener.accept()
        server = socket.create_connection(node_address)
        for arguments in [(client, server, []), (server, client, received_sizes)]:
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


if not PYARROW_PYTHON_PATH.exists():
    exit_with_setup_error(f"{PYARROW_PYTHON_PATH} is missing")
with Deployment() as deployment:
    node_url = deployment.start_node("server")["url"]
    proxy_listener = socket.create_server(("127.0.0.1", 0))
    address = (urlsplit(node_url).hostname, urlsplit(node_url).port)
    threading.Thread(target=accept_connections, args=(proxy_listener, address), daemon=True).start()
    proxy_url = f"http://127.0.0.1:{proxy_listener.getsockname()[1]}"
    row_group_size = "100" if IS_CONTROL else "10"
    result = subprocess.run(
        [PYARROW_PYTHON_PATH, "-B", "-c", PROGRAM, node_url, proxy_url, row_group_size],
        env=deployment.environment | {"PYTHONPATH": "clients/python"},
        stdout=subprocess.PIPE,
        text=True,
        timeout=170,
        check=False,
    )
if "peaked" not in result.stdout:
    exit_with_setup_error(f"the scan exited with code {result.returncode}")
received_mib = sum(received_sizes) >> 20
summary = f"head(1) of one column received {received_mib} MiB; {result.stdout.strip()}"
report_findings([summary] * (received_mib > MAX_RECEIVED_MIB), summary)
