"""Times `deed backup` between two in-memory stores, and prints a Markdown table.

Run it with PYTHONPATH=scripts, after `./run build`.
"""

import contextlib
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, create_files
from migration import run_json

# Namespaces, parts in all, files per part and bytes per file: usual, and ten times that.
SHAPES = [
    (1, 2000, 10, 1024),
    (1, 20_000, 10, 1024),
    (100, 2000, 10, 1024),
    (1000, 20_000, 10, 1024),
    (1, 10, 4, 8 << 20),
    (1, 100, 4, 8 << 20),
]


def measure_case(source, target, shape):
    namespace_count, part_count, file_count, file_bytes = shape

    def publish_part(index):
        files = create_files(file_count, file_bytes)
        namespace = f"table_{index % namespace_count}"
        source.nodes[0].publish(namespace, os.urandom(8).hex(), files).expect(200)

    cells = []
    for added_count in (part_count, max(1, part_count // 100), 0):
        with ThreadPoolExecutor(8 if file_bytes > 1 << 20 else 256) as executor:
            list(executor.map(publish_part, range(added_count)))
        start_s = time.monotonic()
        command = ("backup", "--to", "s3://deed/backup", "--to-endpoint", target.endpoint)
        assert run_json(source, *command)["copied_parts"] == added_count
        cells.append(f"{time.monotonic() - start_s:.1f} s")
    return cells


def main():
    print(
        "| Namespaces, parts, files, bytes | First | 1% new parts | No change |\n|---|---|---|---|"
    )
    for shape in SHAPES:
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
            clusters = []
            for name in ("source", "target"):
                clusters.append(Cluster(Path(directory, name), 1, "--in-memory", "--latency", "s3"))
                cleanup.callback(clusters[-1].stop)
            print(f"| {shape} | {' | '.join(measure_case(*clusters, shape))} |", flush=True)


if __name__ == "__main__":
    main()
