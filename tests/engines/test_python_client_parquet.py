"""pyarrow reads Parquet through the seekable files of the Python client."""

import subprocess

from documents import create_python_manual_script
from engine_tools import CLIENT_PYTHON, PROGRAM_TIMEOUT_S, SCRIPT_DIRECTORY
from harness import REPOSITORY_ROOT, create_environment

CLIENT_ENVIRONMENT = create_environment({"PYTHONPATH": str(REPOSITORY_ROOT / "clients/python")})

# Continues the manual's script with many row groups, which are replaced while the file is open.
LARGE_FILE_SCRIPT = """
import os
row_count = 200_000
blobs = [os.urandom(100) for _ in range(row_count)]
expected = pyarrow.table({"id": range(row_count), "blob": blobs})
sink = pyarrow.BufferOutputStream()
pyarrow.parquet.write_table(expected, sink, row_group_size=20_000)
assert isinstance(client.publish("t", "p", {"f": memoryview(sink.getvalue())}), Committed)
with client.open_file(client.resolve("t", "p"), "f") as file:
    assert isinstance(client.publish("t", "p", {"f": b"replaced"}, overwrite=True), Committed)
    reader = pyarrow.parquet.ParquetFile(file, pre_buffer=False)
    assert reader.read(use_threads=False).equals(expected)
    selected = reader.read_row_group(6, columns=["id"], use_threads=False)
    assert selected.to_pydict() == {"id": list(range(120_000, 140_000))}
"""


def test_manual_and_a_replaced_file(start_cluster):
    cluster = start_cluster(2, "--in-memory", "--chunk-size", "1MiB")
    subprocess.run(
        [CLIENT_PYTHON, "-c", create_python_manual_script(cluster) + LARGE_FILE_SCRIPT],
        env=CLIENT_ENVIRONMENT,
        timeout=PROGRAM_TIMEOUT_S,
        check=True,
    )


def test_dataset(start_cluster):
    cluster = start_cluster(1, "--in-memory", "--gc-retention", "0", "--gc-interval", "0.2")
    subprocess.run(
        [CLIENT_PYTHON, SCRIPT_DIRECTORY / "dataset_checks.py", cluster.nodes[0].url],
        env=CLIENT_ENVIRONMENT,
        timeout=PROGRAM_TIMEOUT_S,
        check=True,
    )
