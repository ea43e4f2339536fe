#!/usr/bin/python3
"""Measures fsck, a rebuild and a drop in a pool of real blobs. Prints a JSON object per step."""

import argparse
import json
import os
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from measure_operations import run_cluster, take_peak_mib
from measure_volume import create_client, require_commit

# isort: split
from deedstore import Client, Drop
from local_cluster import LocalCluster
from processes import JsonObject, NodeProcess

NODE_COUNT = 6
WRITER_COUNT = 12
BLOBS_PER_PART = 1000
TABLE_COUNT = 120
CLUSTER_OPTIONS = ("--pack-threshold=0", "--gc-interval=10", "--gc-retention=10")
POLL_INTERVAL_S = 2


def get_counter(cluster: LocalCluster, name: str) -> int:
    return sum(cluster.get_status(node)["counters"].get(name, 0) for node in cluster.nodes)


def get_cpu_s(node: NodeProcess) -> float:
    fields = Path(f"/proc/{node.description['pid']}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def publish_parts(url: str, indexes: range) -> None:
    client = Client(url, token="", timeout_s=300, try_timeout_s=60)
    for index in indexes:
        files = {f"{number:03}": os.urandom(16) for number in range(BLOBS_PER_PART)}
        require_commit(client.publish(f"table_{index % TABLE_COUNT}", f"part_{index}", files))


def fill_pool(cluster: LocalCluster, blob_count: int) -> JsonObject:
    """Publishes without the store's latency, and waits until the index has every blob."""
    cluster.set_store_faults([{"latency_multiplier": 0.01}])
    part_count = blob_count // BLOBS_PER_PART
    urls = [cluster.nodes[index % NODE_COUNT].url for index in range(WRITER_COUNT)]
    ranges = [range(index, part_count, WRITER_COUNT) for index in range(WRITER_COUNT)]
    start_time = time.monotonic()
    with ProcessPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(publish_parts, urls, ranges))
    result = {"blobs_per_second": round(blob_count / (time.monotonic() - start_time))}
    cluster.set_store_faults([])
    while cluster.run_on_pool("gc", "status")["live_object_count"] < blob_count:
        time.sleep(POLL_INTERVAL_S)
    return result


def measure_fsck(cluster: LocalCluster, *options: str) -> JsonObject:
    list_count = cluster.get_store_statistics()["requests"]["LIST"]
    round_count = get_counter(cluster, "gc.rounds")
    command = [str(cluster.deed_path), "fsck", "--json", f"--dir={cluster.directory}", *options]
    start_time = time.monotonic()
    with subprocess.Popen(command, env=cluster.environment, stdout=subprocess.DEVNULL) as process:
        _, wait_status, usage = os.wait4(process.pid, 0)
    if wait_status != 0:
        raise RuntimeError(f"{command} ended with wait status {wait_status}")
    return {
        "time_s": round(time.monotonic() - start_time, 1),
        "cpu_s": round(usage.ru_utime + usage.ru_stime, 1),
        "peak_mib": usage.ru_maxrss >> 10,
        "list_count": cluster.get_store_statistics()["requests"]["LIST"] - list_count,
        "concurrent_round_count": get_counter(cluster, "gc.rounds") - round_count,
    }


def measure_drop(cluster: LocalCluster, blob_count: int) -> JsonObject:
    """Drops every table, and waits until the collector has deleted the blobs."""
    before = [(take_peak_mib(node), take_peak_mib(node), get_cpu_s(node)) for node in cluster.nodes]
    start_time = time.monotonic()
    client = create_client(cluster.nodes[0])
    for index in range(min(TABLE_COUNT, blob_count // BLOBS_PER_PART)):
        require_commit(client.commit([Drop(f"table_{index}")]))
    while cluster.get_store_statistics()["prefixes"]["pool/blobs/"]["object_count"] > 0:
        time.sleep(POLL_INTERVAL_S)
    deleted_counts = [
        cluster.get_status(node)["counters"].get("gc.deleted_objects", 0) for node in cluster.nodes
    ]
    actor_index = deleted_counts.index(max(deleted_counts))
    _, resident_mib, cpu_s = before[actor_index]
    return {
        "time_s": round(time.monotonic() - start_time),
        "actor_cpu_s": round(get_cpu_s(cluster.nodes[actor_index]) - cpu_s, 1),
        "actor_resident_mib_before": resident_mib,
        "actor_peak_mib": take_peak_mib(cluster.nodes[actor_index]),
    }


def print_step(name: str, result: JsonObject) -> None:
    print(json.dumps({"step": name, **result, "load_average": os.getloadavg()[0]}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("blob_count", type=int, help=f"a multiple of {BLOBS_PER_PART}")
    blob_count = parser.parse_args().blob_count
    with run_cluster(NODE_COUNT, *CLUSTER_OPTIONS) as cluster:
        print_step("fill", fill_pool(cluster, blob_count))
        print_step("check", measure_fsck(cluster))
        print_step("rebuild and check", measure_fsck(cluster, "--rebuild-index"))
        print_step("drop", measure_drop(cluster, blob_count))


if __name__ == "__main__":
    main()
