#!/usr/bin/python3
"""Measures the cost of a large table and of many idle namespaces. Prints one JSON object."""

import argparse
import functools
import json
import os
import random
import signal
import statistics
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from measure_operations import run_cluster, take_peak_mib

# isort: split
from deedstore import Client, Clone, Committed, Drop
from processes import JsonObject, NodeProcess

CLONES_PER_TRANSACTION = 10_000
PUBLISHES_PER_SECOND = 100
WINDOW_S = 20
SAMPLE_COUNT = 50


def create_client(node: NodeProcess) -> Client:
    return Client(node.url, token="", timeout_s=120, try_timeout_s=60)


def measure_ms(call: Callable[[], object]) -> int:
    start_time = time.monotonic()
    call()
    return round(1000 * (time.monotonic() - start_time))


def require_commit(outcome: object) -> None:
    if not isinstance(outcome, Committed):
        raise RuntimeError(f"expected a commit, got {outcome}")


def publish_part(client: Client, namespace: str, name: str) -> None:
    require_commit(client.publish(namespace, name, {"data.bin": os.urandom(1000)}))


def measure_publishes(client: Client, prefix: str) -> JsonObject:
    """Publishes to a small table at random times, for WINDOW_S."""
    with ThreadPoolExecutor(8 * PUBLISHES_PER_SECOND) as pool:
        futures: list[Future[int]] = []
        end_time = time.monotonic() + WINDOW_S
        while time.monotonic() < end_time:
            name = f"{prefix}_{len(futures)}"
            futures.append(
                pool.submit(measure_ms, functools.partial(publish_part, client, "small", name))
            )
            time.sleep(random.expovariate(PUBLISHES_PER_SECOND))
    latencies_ms = [future.result() for future in futures]
    percentiles = statistics.quantiles(latencies_ms, n=100)
    return {"p50": percentiles[49], "p99": percentiles[98], "max": max(latencies_ms)}


def create_large_table(client: Client, part_count: int) -> None:
    files = {f"column_{index:03}.bin": os.urandom(100) for index in range(10)}
    require_commit(client.publish("large", "source", files))

    def commit_clones(first_index: int) -> None:
        indexes = range(first_index, first_index + CLONES_PER_TRANSACTION)
        require_commit(client.commit(Clone("large", "source", f"part_{i:08}") for i in indexes))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(commit_clones, range(0, part_count, CLONES_PER_TRANSACTION)))


def measure_large_table(part_count: int) -> JsonObject:
    """Kills the leader of a large table, and then drops the table at its successor."""
    with run_cluster(2) as cluster, ThreadPoolExecutor() as pool:
        leader, successor = cluster.nodes
        client = create_client(successor)
        publish_part(client, "small", "first")
        create_large_table(create_client(leader), part_count)
        publish_part(client, "large", "forwarded")
        time.sleep(5)
        leader.send_signal(signal.SIGKILL)
        result: JsonObject = {
            "first_commit_ms": measure_ms(lambda: publish_part(client, "large", "after_kill")),
            "then_resolve_ms": measure_ms(lambda: client.resolve("large", "part_00000007")),
            "then_listing_ms": measure_ms(lambda: client.get_revision("large")),
        }
        time.sleep(WINDOW_S)  # The successor writes its snapshot.
        take_peak_mib(successor)
        result["publish_ms_before_drop"] = measure_publishes(client, "before")
        result["peak_mib_before_drop"] = take_peak_mib(successor)
        publishes = pool.submit(measure_publishes, client, "during")
        time.sleep(1)
        result["drop_ms"] = measure_ms(lambda: require_commit(client.commit([Drop("large")])))
        result["publish_ms_during_drop"] = publishes.result()
        result["peak_mib_during_drop"] = take_peak_mib(successor)
        result["purged_part_count"] = client.get_status()["counters"].get("node.parts_purged")
        return result


def measure_idle_namespaces(namespace_count: int, idle_s: int) -> JsonObject:
    """Publishes one part to each namespace, drops every second one, and leaves them idle."""
    with run_cluster(2, "--latency=express", "--gc-retention=5", "--gc-interval=5") as cluster:
        leader = cluster.nodes[0]
        client = create_client(leader)

        def create_namespace(index: int) -> None:
            publish_part(client, f"table_{index}", "part")
            if index % 2 == 1:
                require_commit(client.commit([Drop(f"table_{index}")]))

        with ThreadPoolExecutor(64) as pool:
            list(pool.map(create_namespace, range(namespace_count)))
        result: JsonObject = {"peak_mib_while_written": take_peak_mib(leader)}
        for second in range(idle_s):
            publish_part(client, "live", f"part_{second}")
            time.sleep(1)
        status = client.get_status()
        head_key = f"logs/{status['log_id']}/head"
        head = cluster.run_on_pool("inspect", head_key)["metadata"]["value"]
        key = head_key.replace("head", f"checkpoints/{int(head['checkpoint_number']):012x}")
        take_peak_mib(leader)
        result["resident_mib"] = take_peak_mib(leader)
        result["led_namespace_count"] = len(status["led_namespaces"])
        result["checkpoint_metadata_bytes"] = cluster.run_on_pool("inspect", key)["metadata_size"]
        calls: dict[str, Callable[[str], object]] = {
            "first_resolve_ms": lambda namespace: client.resolve(namespace, "part"),
            "next_resolve_ms": lambda namespace: client.resolve(namespace, "part"),
            "first_publish_ms": lambda namespace: publish_part(client, namespace, "second"),
            "next_publish_ms": lambda namespace: publish_part(client, namespace, "third"),
        }
        for field, call in calls.items():
            result[field] = statistics.median(
                measure_ms(functools.partial(call, f"table_{2 * index}"))
                for index in range(SAMPLE_COUNT)
            )
        leader.send_signal(signal.SIGTERM)
        result["exit_ms"] = measure_ms(lambda: leader.wait_for_exit(60))
        return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["large", "idle"])
    parser.add_argument("count", type=int, help="of parts, or of namespaces")
    parser.add_argument("--idle-s", type=int, default=60)
    arguments = parser.parse_args()
    if arguments.case == "large":
        result = measure_large_table(arguments.count)
    else:
        result = measure_idle_namespaces(arguments.count, arguments.idle_s)
    print(json.dumps({**result, "load_average": os.getloadavg()[0]}))


if __name__ == "__main__":
    main()
