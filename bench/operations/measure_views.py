#!/usr/bin/python3
"""Measures views, restores and the storage of snapshots. Prints one JSON object."""

import argparse
import functools
import json
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from measure_operations import run_cluster, take_peak_mib
from measure_volume import (
    create_client,
    create_large_table,
    measure_ms,
    publish_part,
    require_commit,
)

# isort: split
from deedstore import Client, Drop, Snapshot, View
from local_cluster import LocalCluster
from processes import JsonObject

VIEW_COUNT = 30
NODE_COUNT = 4
SURVIVOR_COUNT = 200
PARTS_PER_SURVIVOR = 10
PART_BYTES = 30_000
COLLECTION_TIME_S = 45


def count_shards(cluster: LocalCluster) -> int:
    names = (name for node in cluster.nodes for name in cluster.get_status(node)["led_namespaces"])
    return len({name for name in names if name.startswith("large#")}) or 1


def split_table(cluster: LocalCluster, client: Client) -> None:
    with ThreadPoolExecutor(32) as pool:
        while count_shards(cluster) < NODE_COUNT:
            names = (f"load_{time.monotonic_ns()}_{index}" for index in range(500))
            list(pool.map(functools.partial(publish_part, client, "large"), names))
    require_commit(client.commit([Drop("large", permanent=True)]))


def measure_view_calls(client: Client) -> JsonObject:
    views: list[View] = []

    def open_view() -> None:
        views.append(client.open_view("large", lease_s=600))

    samples_ms = {
        "open_ms": [measure_ms(open_view) for _ in range(VIEW_COUNT)],
        "renew_ms": [measure_ms(functools.partial(client.renew_view, view)) for view in views],
        "release_ms": [measure_ms(functools.partial(client.release_view, view)) for view in views],
    }
    return {
        field: {"p50": statistics.median(samples), "max": max(samples)}
        for field, samples in samples_ms.items()
    }


def measure_table(part_count: int, is_split: bool) -> JsonObject:
    """Opens views of a table, drops it and undoes the drop, through a node that is no leader."""
    options = ["--split-load=50", "--join-delay=3600"] if is_split else ["--max-shards=1"]
    with run_cluster(NODE_COUNT, *options) as cluster:
        first_client, client = map(create_client, cluster.nodes[:2])
        if is_split:
            split_table(cluster, first_client)
        create_large_table(first_client, part_count)
        result: JsonObject = {"shard_count": count_shards(cluster), **measure_view_calls(client)}
        for node in cluster.nodes:
            take_peak_mib(node)
        result["peak_mib_before_drop"] = max(map(take_peak_mib, cluster.nodes))

        def run_command(name: str, *arguments: str) -> JsonObject:
            start_time = time.monotonic()
            output = cluster.run_on_pool(name, "large", *arguments, "--node", cluster.nodes[1].url)
            result[f"{name}_s"] = round(time.monotonic() - start_time, 1)
            return output

        drop = run_command("drop")
        report = run_command("restore", "--before", drop["operation_id"], "--to", "large")
        result["peak_mib"] = max(map(take_peak_mib, cluster.nodes))
        result["removed_part_count"] = drop["removed_part_count"]
        result["restored_part_count"] = sum(1 for _ in client.list_parts("large", page_size=10_000))
        result["copied_bytes"] = report["copied_bytes"]
        return result


def measure_snapshots(snapshot_count: int) -> JsonObject:
    """One small part in ten survives, and each snapshot is committed through another node."""
    with run_cluster(snapshot_count + 1, "--gc-interval=1", "--gc-retention=0") as cluster:
        client, *other_clients = map(create_client, cluster.nodes)

        def publish(index: int) -> None:
            name = f"{'merged' if index % PARTS_PER_SURVIVOR else 'survivor'}_{index}"
            require_commit(client.publish("table", name, {"data.bin": os.urandom(PART_BYTES)}))

        with ThreadPoolExecutor(40) as pool:
            list(pool.map(publish, range(SURVIVOR_COUNT * PARTS_PER_SURVIVOR)))
        require_commit(client.commit([Drop("table", prefix="merged", permanent=True)]))
        for index, other_client in enumerate(other_clients):
            require_commit(other_client.commit([Snapshot("table", f"backup_{index}")]))
        for second in range(COLLECTION_TIME_S):
            publish_part(client, "other", f"part_{second}")
            time.sleep(1)
        cluster.run_on_pool("fsck", "--verify-data")
        stored_bytes = cluster.get_store_statistics()["stored_bytes"]
        return {"stored_bytes_per_live_byte": round(stored_bytes / SURVIVOR_COUNT / PART_BYTES, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["table", "split-table", "snapshots"])
    parser.add_argument("count", type=int, help="of parts, or of snapshots")
    arguments = parser.parse_args()
    if arguments.case == "snapshots":
        result = measure_snapshots(arguments.count)
    else:
        result = measure_table(arguments.count, arguments.case == "split-table")
    print(json.dumps({**result, "load_average": os.getloadavg()[0]}))


if __name__ == "__main__":
    main()
