"""Prints the figures of journal/s3-gateway.md and journal/arrow-dataset.md.

Usage, after "./run test-engines":
    export PYTHONPATH=tests/e2e:scripts
    /usr/bin/python3 tests/engines/measure.py latency [MODEL] | clickhouse | appends | parquet
"""

import collections
import contextlib
import os
import random
import statistics
import sys
import tempfile
import time
import uuid
from pathlib import Path

from clickhouse import ClickHouse, format_disk_setting
from engine_tools import CLIENT_PYTHON, SCRIPT_DIRECTORY, run_program
from gateway_client import MIB, get_gateway_env
from harness import REPOSITORY_ROOT, Cluster, create_tar, format_path, send_request
from signed_request import sign_request
from table_appends import PYTHONS, run_appends

# Object size and number of samples.
LATENCY_CASES = ((10 << 10, 400), (2 * MIB, 150), (64 * MIB, 25))
# Name, rows per insert and number of inserts.
INSERT_CASES = (("compact", 1000, 40), ("wide", 300_000, 20))
# Files, row groups per file and rows per group. A row has 8 columns of 8 bytes.
PARQUET_CASES = ((8, 8, 122_880), (8, 1, 1 << 20), (48, 2, 20_000))
DOLLARS_PER_MILLION = {"PUT": 5, "LIST": 5, "GET": 0.4, "HEAD": 0.4}


@contextlib.contextmanager
def start_cluster(node_count, latency):
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), node_count, "--latency", latency, "--in-memory")
        try:
            yield cluster
        finally:
            cluster.stop()


def create_requests(cluster, interface, size):
    """Returns the arguments of send_request for a write and a read of a new object."""
    node, name, content = cluster.nodes[0], uuid.uuid4().hex, os.urandom(size)
    if interface == "native":
        path = format_path("bucket", "parts", name)
        body = create_tar({"data": content})
        return (node.url, "PUT", path, body), (node.url, "GET", f"{path}/files/data")
    env, path = get_gateway_env(cluster, node), f"/bucket/{name}"
    headers = {"amz-sdk-invocation-id": name, "amz-sdk-request": "attempt=1"}
    if interface == "gateway, unsigned body":
        headers["x-amz-content-sha256"] = "UNSIGNED-PAYLOAD"
    return [
        (
            env["AWS_ENDPOINT_URL"],
            method,
            path,
            body,
            sign_request(env, method, path, body, headers),
        )
        for method, body in (("PUT", content), ("GET", b""))
    ]


def measure_latency(latency="s3"):
    """Sends one request at a time, alternating between the interfaces in random order."""
    interfaces = ["native", "gateway, unsigned body", "gateway, signed body"]
    with start_cluster(1, latency) as cluster:
        for size, sample_count in LATENCY_CASES:
            samples_ms = collections.defaultdict(list)
            for _ in range(sample_count):
                for interface in random.sample(interfaces, len(interfaces)):
                    for request in create_requests(cluster, interface, size):
                        start_s = time.perf_counter()
                        send_request(*request).expect(200)
                        samples_ms[request[1], interface].append(
                            (time.perf_counter() - start_s) * 1000
                        )
            for (method, interface), values in sorted(samples_ms.items()):
                deciles = statistics.quantiles(values, n=10)
                print(
                    f"{size:>9} B {method} {interface:23} "
                    f"p50 {deciles[4]:7.2f} ms, p90 {deciles[8]:7.2f} ms",
                    flush=True,
                )


def measure_inserts(route, name, row_count, insert_count):
    with start_cluster(1, "s3") as cluster:
        env = cluster.env if route == "direct" else get_gateway_env(cluster, cluster.nodes[0])
        if route == "direct":
            cluster.nodes[0].kill()  # Its polls would count as requests.
        with ClickHouse(cluster.directory / "clickhouse", env) as server:
            server.create_table("db.events", format_disk_setting(env, "deed"))
            server.execute("SYSTEM STOP MERGES db.events")
            before = collections.Counter(cluster.get_store_statistics()["requests"])
            samples_ms = []
            for index in range(insert_count):
                start_s = time.perf_counter()
                server.insert_rows("db.events", index * row_count, row_count)
                samples_ms.append((time.perf_counter() - start_s) * 1000)
            counts = collections.Counter(cluster.get_store_statistics()["requests"]) - before
    rates = {method: round(count / insert_count, 1) for method, count in sorted(counts.items())}
    dollars = sum(rate * DOLLARS_PER_MILLION.get(method, 0) for method, rate in rates.items())
    print(
        f"{name} {route}: p50 {statistics.median(samples_ms):.0f} ms, "
        f"{rates}, ${dollars:.0f} per million",
        flush=True,
    )


def measure_clickhouse():
    for case in INSERT_CASES:
        for route in ("direct", "gateway"):
            measure_inserts(route, *case)


def measure_appends():
    for table_format in PYTHONS:
        for route in ("direct", "gateway"):
            with start_cluster(3, "express") as cluster:
                envs = [
                    cluster.env if route == "direct" else get_gateway_env(cluster, node)
                    for node in cluster.nodes
                ]
                errors, ids, _ = run_appends(cluster, table_format, "s3://deed/table", envs)
            print(
                f"{table_format} {route}: {len(set(ids))} rows, "
                f"{len(ids) - len(set(ids))} duplicates, "
                f"{len(errors)} failures, of which {len(errors.keys() & ids)} had committed",
                flush=True,
            )


def measure_parquet(run_count="3"):
    """Each run through a node uses another node, whose cache is empty."""
    search_path = f"PYTHONPATH={REPOSITORY_ROOT / 'clients/python'}"
    job = ("env", search_path, CLIENT_PYTHON, SCRIPT_DIRECTORY / "parquet_scan_job.py")
    for shape in PARQUET_CASES:
        with start_cluster(2 * int(run_count), "s3") as cluster:
            for env in (cluster.env, get_gateway_env(cluster, cluster.nodes[0])):
                run_program(env, *job, "write", "deed", *shape)
            for gateway, node in zip(cluster.nodes[::2], cluster.nodes[1::2], strict=True):
                envs = {
                    "direct": cluster.env,
                    "gateway": get_gateway_env(cluster, gateway),
                    "dataset": cluster.env | {"DATASET_NODE_URL": node.url},
                }
                for route, env in envs.items():
                    initial_count = cluster.get_store_statistics()["requests"]["GET"]
                    output = run_program(env, *job, "scan", "deed", *shape).stdout
                    get_count = cluster.get_store_statistics()["requests"]["GET"] - initial_count
                    cold_s, repeated_s = map(float, output.split())
                    print(
                        f"{shape} {route:7}: cold {cold_s:.2f} s, repeated {repeated_s:.2f} s, "
                        f"{get_count} GETs for both",
                        flush=True,
                    )


if __name__ == "__main__":
    commands = {
        "latency": measure_latency,
        "clickhouse": measure_clickhouse,
        "appends": measure_appends,
        "parquet": measure_parquet,
    }
    commands[sys.argv[1]](*sys.argv[2:])
