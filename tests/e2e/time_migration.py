"""Times `deed import` and `deed export`, and prints a Markdown table.

Run it with PYTHONPATH=scripts, after `./run build`. Each case has a new in-memory store.
The files are in the temporary directory, so set TMPDIR to a RAM disk.
"""

import argparse
import contextlib
import hashlib
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from multiprocessing import Process
from pathlib import Path
from typing import Any

from harness import Cluster
from migration import SourceStore, run_json

MIB = 1 << 20
# Parts, files per part and bytes per file, at the usual size.
SHAPES = {
    "small": (1000, 10, 1024),
    "objects": (200, 1, 2_222_222),
    "large": (4, 8, 12 * MIB),
    "single": (1, 1, 400 * MIB),
}


def measure_hash_rate() -> float:
    content = os.urandom(256 * MIB)
    start_s = time.process_time()
    hashlib.sha256(content).digest()
    return len(content) / (time.process_time() - start_s)


def write_tree(directory: Path, part_count: int, file_count: int, file_bytes: int) -> None:
    piece = os.urandom(min(MIB, file_bytes))
    for part_index in range(part_count):
        (directory / f"part_{part_index}").mkdir(parents=True)
        for index in range(file_count):
            with open(directory / f"part_{part_index}/{index}.bin", "wb") as file:
                for offset in range(0, file_bytes, MIB):  # No two chunks are equal.
                    file.write((os.urandom(16) + piece)[: min(MIB, file_bytes - offset)])


def limit_bandwidth(cluster: Cluster, client_bandwidth: int) -> None:
    cluster.set_faults(
        **({"client_bytes_per_second": client_bandwidth} if client_bandwidth else {})
    )


@contextlib.contextmanager
def run_cluster(directory: Path, client_bandwidth: int) -> Iterator[Cluster]:
    """Yields a cluster whose node leads the namespace `table`."""
    cluster = Cluster(directory, 1, "--in-memory", "--latency", "s3")
    try:
        cluster.nodes[0].commit({"type": "drop", "namespace": "table"}).expect(200)
        limit_bandwidth(cluster, client_bandwidth)
        yield cluster
    finally:
        cluster.stop()


def upload_tree(cluster: Cluster, tree: Path) -> SourceStore:
    store = SourceStore(cluster)

    def upload_files(paths: list[Path]) -> None:
        for path in paths:
            store.put_object(path.relative_to(tree), path.read_bytes())

    paths = list(tree.glob("*/*"))
    processes = [Process(target=upload_files, args=(paths[index::8],)) for index in range(8)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    return store


def time_command(cluster: Cluster, *arguments: Any) -> str:
    start_s = time.monotonic()
    report = run_json(cluster, *arguments)
    elapsed_s = time.monotonic() - start_s
    rate = (
        f", {report['copied_bytes'] / elapsed_s / 1e9:.3f} GB/s" if report["copied_bytes"] else ""
    )
    return f"{elapsed_s:.2f} s{rate}"


def measure_case(directory: Path, shape: tuple[int, int, int], client_bandwidth: int) -> list[str]:
    tree, output = directory / "tree", directory / "output"
    write_tree(tree, *shape)
    with run_cluster(directory / "first", client_bandwidth) as cluster:
        cells = [time_command(cluster, "import", "table", tree) for _ in range(2)]
        cells.append(time_command(cluster, "export", "table", output))
    shutil.rmtree(output)
    with run_cluster(directory / "second", client_bandwidth) as cluster:
        cluster.set_faults(latency_multiplier=0)
        store = upload_tree(cluster, tree)
        limit_bandwidth(cluster, client_bandwidth)
        cells.insert(1, time_command(cluster, "import", "table", *store.arguments))
    return cells


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--scales", nargs="+", type=int, default=[1, 10])
    parser.add_argument("--client-bandwidth", type=int, default=0, help="bytes per second")
    arguments = parser.parse_args()
    print(f"SHA-256 on one core: {measure_hash_rate() / 1e9:.2f} GB/s\n")
    print("| Parts, files, bytes | Import a directory | Import from S3 | Repeat | Export |")
    print("|---|---|---|---|---|")
    for name in arguments.shapes:
        part_count, file_count, file_bytes = SHAPES[name]
        for scale in arguments.scales:
            shape = (part_count * scale, file_count, file_bytes)
            if part_count == 1:
                shape = (part_count, file_count, file_bytes * scale)
            with tempfile.TemporaryDirectory() as directory:
                cells = measure_case(Path(directory), shape, arguments.client_bandwidth)
            print(f"| {shape} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
