"""Writes a Parquet dataset, or scans three of its columns twice and prints both durations.

Usage: parquet_scan_job.py write|scan BUCKET FILE_COUNT ROW_GROUP_COUNT ROWS_PER_GROUP

If DATASET_NODE_URL is set, the scan uses the Python client instead of S3.
"""

import contextlib
import os
import sys
import time

import pyarrow as pa
from deedstore import Client
from deedstore.arrow import open_dataset
from pyarrow import compute, dataset, fs, parquet

COLUMN_COUNT = 8
SCANNED_COLUMNS = ["c0", "c3", "c6"]

command, bucket = sys.argv[1:3]
file_count, row_group_count, rows_per_group = map(int, sys.argv[3:])
row_count = row_group_count * rows_per_group
pa.set_cpu_count(4)
filesystem = fs.S3FileSystem(
    access_key=os.environ["AWS_ACCESS_KEY_ID"],
    secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
    region=os.environ["AWS_REGION"],
    endpoint_override=os.environ["AWS_ENDPOINT_URL"],
)
paths = [f"{bucket}/scan/{index}.parquet" for index in range(file_count)]


def create_column(file_index, column_index):
    return compute.random(row_count, initializer=file_index * COLUMN_COUNT + column_index)


def write_dataset():
    for file_index, path in enumerate(paths):
        columns = {f"c{index}": create_column(file_index, index) for index in range(COLUMN_COUNT)}
        options = {"compression": "none", "use_dictionary": False, "filesystem": filesystem}
        parquet.write_table(pa.table(columns), path, row_group_size=rows_per_group, **options)


def open_files():
    if node_url := os.environ.get("DATASET_NODE_URL"):
        return open_dataset(Client(node_url), bucket, "data", prefix="scan/")
    files = dataset.dataset(f"{bucket}/scan", filesystem=filesystem, format="parquet")
    return contextlib.nullcontext(files)


def scan_dataset():
    for _ in range(2):
        start_s = time.perf_counter()
        with open_files() as files:
            table = files.to_table(columns=SCANNED_COLUMNS)
        print(time.perf_counter() - start_s)
        assert table.num_rows == file_count * row_count
        assert table["c3"][:row_count] == pa.chunked_array([create_column(0, 3)])


{"write": write_dataset, "scan": scan_dataset}[command]()
