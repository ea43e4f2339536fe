#!/usr/bin/python3
"""Measures fsck, a drop or the sweep in a pool of real blobs. Prints a JSON object per step."""

import argparse
import json
import os
import statistics
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from measure_operations import run_cluster, take_peak_mib
from measure_volume import create_client, measure_publishes, require_commit

# isort: split
from deedstore import Client, Drop
from local_cluster import LocalCluster
from processes import JsonObject, NodeProcess
from signed_request import send_signed_request

NODE_COUNT = 6
WRITER_COUNT = 12
BLOBS_PER_PART = 1000
TABLE_COUNT = 120
CLUSTER_OPTIONS = ("--pack-threshold=0", "--gc-retention=10")
ORPHAN_COUNT = 16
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


def measure_replacement(cluster: LocalCluster) -> JsonObject:
    cluster.run_on_pool("gc", "pause")
    result = measure_fsck(cluster, "--rebuild-index")
    cluster.run_on_pool("gc", "resume")
    return result


def find_actor(cluster: LocalCluster) -> NodeProcess:
    """Returns the node that commits the next round."""

    def get_round_count(node: NodeProcess) -> int:
        return int(cluster.get_status(node)["counters"].get("gc.rounds", 0))

    round_counts = [get_round_count(node) for node in cluster.nodes]
    while True:
        time.sleep(POLL_INTERVAL_S)
        for node, round_count in zip(cluster.nodes, round_counts, strict=True):
            if get_round_count(node) > round_count:
                return node


def count_deleted_blobs(cluster: LocalCluster) -> int:
    return int(cluster.get_store_statistics()["prefixes"]["pool/blobs/"]["deleted_object_count"])


def measure_drop(cluster: LocalCluster, blob_count: int) -> JsonObject:
    """Drops every table, and publishes through the actor's node until the blobs are deleted."""
    actor = find_actor(cluster)
    client = create_client(actor)
    # The node that drops an unloaded table loads it, which is not memory of the collector.
    other_client = create_client(next(node for node in cluster.nodes if node is not actor))
    before = [measure_publishes(client, f"before_{index}")["p99"] for index in range(3)]
    take_peak_mib(actor)
    resident_mib, cpu_s, start_time = take_peak_mib(actor), get_cpu_s(actor), time.monotonic()
    with ThreadPoolExecutor(NODE_COUNT) as pool:
        drops = [
            [Drop(f"table_{index}", permanent=True)]
            for index in range(blob_count // BLOBS_PER_PART)
        ]
        for outcome in pool.map(other_client.commit, drops[:TABLE_COUNT]):
            require_commit(outcome)
    during: list[float] = []
    while count_deleted_blobs(cluster) < blob_count:
        during.append(measure_publishes(client, f"during_{len(during)}")["p99"])
    return {
        "time_s": round(time.monotonic() - start_time),
        "actor_cpu_s": round(get_cpu_s(actor) - cpu_s, 1),
        "actor_resident_mib_before": resident_mib,
        "actor_peak_mib": take_peak_mib(actor),
        "publish_p99_ms_before": before,
        "publish_p99_ms_during": during,
    }


def measure_orphans(cluster: LocalCluster) -> JsonObject:
    """Stores orphans evenly over the key space, and publishes until all are deleted."""
    for index in range(ORPHAN_COUNT):
        key = f"pool/blobs/{index:x}{os.urandom(32).hex()[1:]}/{0:012x}"
        send_signed_request(cluster.description["env"], "PUT", f"/deed/{key}", b"orphan")
    client = create_client(cluster.nodes[0])
    start_time, segment_count = time.monotonic(), get_counter(cluster, "log.segments")
    list_count = cluster.get_store_statistics()["requests"]["LIST"]
    times_s: list[float] = []
    while len(times_s) < ORPHAN_COUNT:
        measure_publishes(client, f"part_{time.monotonic_ns()}")
        times_s += [time.monotonic() - start_time] * (count_deleted_blobs(cluster) - len(times_s))
    return {
        "median_s": round(statistics.median(times_s)),
        "max_s": round(times_s[-1]),
        "segments_per_s": round(
            (get_counter(cluster, "log.segments") - segment_count) / times_s[-1]
        ),
        "list_count": cluster.get_store_statistics()["requests"]["LIST"] - list_count,
    }


def print_step(name: str, result: JsonObject) -> None:
    print(json.dumps({"step": name, **result, "load_average": os.getloadavg()[0]}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("blob_count", type=int, help=f"a multiple of {BLOBS_PER_PART}")
    parser.add_argument("--orphans", action="store_true", help="with the default --gc-interval")
    arguments = parser.parse_args()
    interval_options = [] if arguments.orphans else ["--gc-interval=10"]
    with run_cluster(NODE_COUNT, *CLUSTER_OPTIONS, *interval_options) as cluster:
        print_step("fill", fill_pool(cluster, arguments.blob_count))
        if arguments.orphans:
            print_step("orphans", measure_orphans(cluster))
            return
        print_step("check", measure_fsck(cluster))
        print_step("rebuild", measure_fsck(cluster, "--rebuild-index"))
        print_step("replacement and check", measure_replacement(cluster))
        print_step("drop", measure_drop(cluster, arguments.blob_count))


if __name__ == "__main__":
    main()
