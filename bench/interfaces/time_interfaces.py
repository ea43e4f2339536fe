#!/usr/bin/env python3
"""Times every call through each interface, and prints a Markdown table of median milliseconds.

The calls go to a node that does not lead their tables, on the s3 latency model. Each size and
interface has a new pool, and each sample new bytes.
"""

import argparse
import io
import json
import os
import random
import statistics
import sys
import tarfile
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))
sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python"))

import interface_calls
from deed_processes import BINARY_DIRECTORY, run_deed
from deedstore import Client, Clone, Mutation, Put, SetProperties
from interface_calls import OUTPUT, TABLE, Calls, Inputs, check_committed

INTERFACES = ["library", "http", "python", "command", "embedded", "gateway"]
CLONES_PER_COMMIT = 5000


@dataclass(frozen=True)
class Size:
    file_count: int
    part_bytes: int
    table_part_count: int
    batch_part_count: int


SIZES = {"small": Size(7, 91_000, 37, 3), "large": Size(613, 41_000_000, 23_000, 700)}


def create_inputs(directory: Path, size: Size, batch_names: list[str]) -> Inputs:
    directory.mkdir()
    weights = [random.Random(index).lognormvariate(0, 1.5) for index in range(size.file_count)]
    paths = [f"spalte ä{index}.bin" for index in range(size.file_count)]
    for path, weight in zip(paths, weights, strict=True):
        (directory / path).write_bytes(os.urandom(int(size.part_bytes * weight / sum(weights))))
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as writer:
        writer.add(directory, ".")
    return Inputs(directory, archive.getvalue(), paths[0], batch_names)


def create_tables(leader: Client, size: Size) -> list[str]:
    """Returns the names of the batch, whose parts have bytes of their own."""
    names = [f"batch/{os.urandom(6).hex()}" for _ in range(size.batch_part_count)]
    puts: list[Mutation] = [Put(TABLE, name, {"data": os.urandom(3000)}) for name in names]
    clones: list[Mutation] = [
        Clone(TABLE, names[0], f"tag=ü{index % 31}/{os.urandom(9).hex()}")
        for index in range(size.table_part_count - len(names))
    ]
    check_committed(leader.commit([SetProperties(OUTPUT)]))
    check_committed(leader.commit(puts))
    for start in range(0, len(clones), CLONES_PER_COMMIT):
        check_committed(leader.commit(clones[start : start + CLONES_PER_COMMIT]))
    return names


def select_calls(interface: str, cluster: dict[str, Any]) -> Callable[[Inputs], Calls]:
    env, node = cluster["env"], cluster["nodes"][1]
    token = env.get("DEED_TOKEN", "")
    client = Client(node["url"], token=token)
    gateway_env = env | {
        "AWS_ACCESS_KEY_ID": env["DEED_S3_ACCESS_KEY_ID"],
        "AWS_SECRET_ACCESS_KEY": env["DEED_S3_SECRET_ACCESS_KEY"],
        "AWS_ENDPOINT_URL": node["s3_url"],
    }
    factories: dict[str, Callable[[Inputs], Calls]] = {
        "http": lambda inputs: interface_calls.create_http_calls(inputs, node["url"], token),
        "python": lambda inputs: interface_calls.create_python_calls(inputs, client),
        "command": lambda inputs: interface_calls.create_command_calls(
            inputs, env, "--node", node["url"]
        ),
        "embedded": lambda inputs: interface_calls.create_command_calls(inputs, env),
        "gateway": lambda inputs: interface_calls.create_gateway_calls(inputs, gateway_env),
    }
    return factories[interface]


def time_library(cluster: dict[str, Any], size: Size, sample_count: int) -> dict[str, float]:
    arguments = [f"--parts={sample_count}", f"--files={size.file_count}", f"--namespace={TABLE}"]
    arguments += [f"--part-bytes={size.part_bytes}"]
    executable = BINARY_DIRECTORY / "deed-library-bench"
    report = run_deed("calls", *arguments, env=cluster["env"], executable=executable).stdout
    return {name.removesuffix("_p50_ms"): value for name, value in json.loads(report).items()}


def time_interface(
    directory: Path, interface: str, size: Size, sample_count: int
) -> dict[str, float]:
    run_deed("cluster", "up", "--nodes=2", "--in-memory", "--dir", directory / "cluster")
    try:
        cluster = json.loads((directory / "cluster" / "cluster.json").read_text())
        with Client(cluster["nodes"][0]["url"], token=cluster["env"].get("DEED_TOKEN")) as leader:
            batch_names = create_tables(leader, size)
        if interface == "library":
            return time_library(cluster, size, sample_count)
        create_calls = select_calls(interface, cluster)
        samples_ms = defaultdict(list)
        for index in range(sample_count):
            inputs = create_inputs(directory / f"input{index}", size, batch_names)
            for label, call in create_calls(inputs).items():
                start_time = time.monotonic()
                call(f"sample{index}")
                samples_ms[label].append(1000 * (time.monotonic() - start_time))
        return {label: statistics.median(values) for label, values in samples_ms.items()}
    finally:
        run_deed("cluster", "down", "--dir", directory / "cluster")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=INTERFACES)
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--samples", type=int, default=5)
    options = parser.parse_args()
    cells: defaultdict[str, defaultdict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    for interface in options.interfaces:
        for size_name in options.sizes:
            with tempfile.TemporaryDirectory() as directory:
                times_ms = time_interface(
                    Path(directory), interface, SIZES[size_name], options.samples
                )
            for label, time_ms in times_ms.items():
                cells[label][interface].append(f"{time_ms:,.0f}")
    print(f"| {' / '.join(options.sizes)} |", " | ".join(options.interfaces), "|")
    print("|---" * (len(options.interfaces) + 1) + "|")
    for label, row in cells.items():
        print("|", label, "|", " | ".join(" / ".join(row[key]) for key in options.interfaces), "|")


if __name__ == "__main__":
    main()
