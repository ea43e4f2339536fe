"""Writes one object, or writes and checks a Parquet dataset.

Usage: pyarrow_job.py put|dataset BUCKET
"""

import os
import sys

import pyarrow as pa
from pyarrow import compute, dataset, fs, parquet

ROW_COUNT = 200_000

command, bucket = sys.argv[1:]
filesystem = fs.S3FileSystem(
    access_key=os.environ["AWS_ACCESS_KEY_ID"],
    secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
    region=os.environ["AWS_REGION"],
    endpoint_override=os.environ["AWS_ENDPOINT_URL"],
    allow_delayed_open=True,  # A small file is one PUT.
)


def put_object():
    with filesystem.open_output_stream(f"{bucket}/key") as stream:
        stream.write(b"first")


def check_dataset():
    table = pa.table(
        {
            "id": range(ROW_COUNT),
            "shard": pa.array([index % 3 for index in range(ROW_COUNT)], pa.int32()),
            "payload": [os.urandom(128) for _ in range(ROW_COUNT)],
        }
    )
    options = {"filesystem": filesystem, "format": "parquet"}
    dataset.write_dataset(
        table, f"{bucket}/dataset", partitioning=["shard"], partitioning_flavor="hive", **options
    )
    stored = dataset.dataset(f"{bucket}/dataset", partitioning="hive", **options)
    assert stored.to_table(columns=table.column_names).sort_by("id") == table
    assert stored.count_rows(filter=compute.field("shard") == 2) == ROW_COUNT // 3

    parquet.write_table(table, f"{bucket}/temporary.parquet", filesystem=filesystem)
    filesystem.move(f"{bucket}/temporary.parquet", f"{bucket}/table.parquet")
    assert parquet.read_table(f"{bucket}/table.parquet", filesystem=filesystem) == table
    filesystem.delete_dir(f"{bucket}/dataset")


{"put": put_object, "dataset": check_dataset}[command]()
