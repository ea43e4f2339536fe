"""The checks that follow the load and the faults. Each yields its failures."""

import collections
import concurrent.futures
import functools
import json
import os
import signal
import struct
import time
from collections.abc import Iterator

from deed_processes import TIMEOUT_S, wait_until
from local_cluster import LocalCluster
from processes import JsonObject
from signed_request import list_objects, request_object

# A part is refused with upload_lost if its node is sealed during a large upload.
MIN_COMMITTED_FRACTION = 0.99
EXPECTED_ZERO_FIELDS = (
    "violation_count",
    "unresolved_count",
    "aborted_count",
    "error_count",
    "shed_count",
    "inconclusive_name_count",
)
THREAD_COUNT = 16
# The metadata size and the kind, in the trailer that src/format/envelope.h describes.
TRAILER = struct.Struct(">I20xH10x")
SEAL_KIND = 5
# The state, three roots, and the runs and lists that they name.
MAX_COLLECTOR_OBJECT_COUNT = 20


def check_report(report: JsonObject) -> Iterator[str]:
    for violation in report["violations"][:5]:
        yield f"promise {violation['promise']}, {violation['kind']}: {violation['message']}"
    for field in EXPECTED_ZERO_FIELDS:
        if report[field] != 0:
            yield f"{field} is {report[field]}, expected 0"
    if report["committed_part_count"] < MIN_COMMITTED_FRACTION * report["offered_part_count"]:
        yield f"{report['committed_part_count']} of {report['offered_part_count']} parts committed"
    if not 0 < report["verified_part_count"] == report["surviving_part_count"]:
        yield f"{report['verified_part_count']} of {report['surviving_part_count']} parts verified"


def check_nodes_serve(cluster: LocalCluster) -> Iterator[str]:
    """Publishes through each node, and reads the part through its predecessor."""

    def publish_and_read(index: int) -> bool:
        node, reader = cluster.nodes[index], cluster.nodes[index - 1]
        part_directory = cluster.directory / "final_parts" / node.server_id
        part_directory.mkdir(parents=True, exist_ok=True)
        content = os.urandom(1000)
        (part_directory / "data").write_bytes(content)
        part = (f"final.{node.server_id}", content[:8].hex())
        cluster.run_deed("publish", "--node", node.url, *part, str(part_directory))
        return cluster.run_deed("cat", "--node", reader.url, *part, "data") == content

    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as threads:
        results = list(threads.map(publish_and_read, range(len(cluster.nodes))))
    for node, is_equal in zip(cluster.nodes, results, strict=True):
        if not is_equal:
            yield f"a read returned other bytes than {node.server_id} published"


def sum_counters(cluster: LocalCluster) -> collections.Counter[str]:
    counters: collections.Counter[str] = collections.Counter()
    for node in cluster.nodes:
        node.check_running()
        get_status = functools.partial(cluster.get_status, node)
        counters.update(wait_until(get_status, f"{node.server_id} serves")["counters"])
    return counters


def check_stored_state(cluster: LocalCluster, result: JsonObject) -> Iterator[str]:
    """`deed fsck` exits with 1 if it finds a problem, which raises RuntimeError."""
    result["fsck"] = cluster.run_on_pool("fsck", "--verify-data")
    if result["fsck"]["verified_bytes"] == 0 or result["fsck"]["compared_round"] is None:
        yield f"fsck verified no data or compared no index: {result['fsck']}"


def release_staged_uploads(cluster: LocalCluster) -> None:
    """A client that timed out may have left an upload, which its node would hold for an hour."""
    for node in cluster.nodes:
        if b"\ndeed_http_staged_uploads 0\n" not in cluster.fetch_bytes(node.url + "/metrics"):
            node.send_signal(signal.SIGKILL)
            cluster.restart_process(node)
    for node in cluster.nodes:
        wait_until(functools.partial(cluster.get_status, node), f"{node.server_id} serves")


def drop_all_namespaces(cluster: LocalCluster) -> None:
    listing = cluster.send_request(cluster.nodes[0].url + "/v1/namespaces?limit=10000")

    def drop_namespace(index: int, namespace: str) -> None:
        url = cluster.nodes[index % len(cluster.nodes)].url + "/v1/transactions"
        body = json.dumps({"mutations": [{"type": "drop", "namespace": namespace}]}).encode()
        wait_until(
            lambda: bool(cluster.send_request(url, "POST", body)["outcome"] == "committed"),
            f"{namespace} is dropped",
        )

    namespaces = listing["namespaces"]
    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as threads:
        list(threads.map(drop_namespace, range(len(namespaces)), namespaces))


def is_control_slot(cluster: LocalCluster, key: str, is_log_open: bool) -> bool:
    """A sealed log keeps its seal. An idle open log appends receipt horizons, but no file bytes."""
    try:
        stored = request_object(cluster.description["env"], "GET", key)
    except OSError:
        return False
    metadata_size, kind = TRAILER.unpack(stored[-TRAILER.size :])
    return bool(metadata_size + TRAILER.size == len(stored) if is_log_open else kind == SEAL_KIND)


def are_receipt_packs(cluster: LocalCluster, keys: list[str]) -> bool:
    """Archived receipts outlive their parts. Without parts, fsck reaches only their packs."""
    if not all(key.startswith("packs/") for key in keys):
        return False
    report = cluster.run_on_pool("fsck")
    return bool(report["part_count"] == 0 and report["object_count"] == len(keys))


def find_excess_keys(cluster: LocalCluster, keys: list[str]) -> list[str]:
    """Returns some of the keys that are not control objects of an empty pool, if there are any."""
    open_log_ids = {cluster.get_status(node)["log_id"] for node in cluster.nodes}
    data_keys, collector_keys = [], []
    slot_keys = collections.defaultdict(list)
    for key in keys:
        match key.split("/"):
            case ["pool" | "secret" | "members" | "namespaces" | "probe", *_] | ["logs", _, "head"]:
                pass
            case ["fences", log_id] if log_id not in open_log_ids:
                pass
            case ["unloaded", _]:  # A dropped namespace is listed until its receipts expire.
                pass
            case ["zonal", *_]:  # A lost bucket keeps its cleanups pending.
                pass
            case ["logs", log_id, "checkpoints", _] if log_id in open_log_ids:
                pass
            case ["registrations", log_id] if log_id in open_log_ids:
                pass
            case ["created" | "unwritten", *binding] if "/".join(binding) in keys:
                pass
            case ["logs", log_id, _]:
                slot_keys[log_id].append(key)
            case ["gc", _]:
                collector_keys.append(key)
            case _:
                data_keys.append(key)
    # This precedes the fsck of the next check, whose pin keeps the collector's objects.
    if len(collector_keys) > MAX_COLLECTOR_OBJECT_COUNT:
        return collector_keys
    if data_keys and not are_receipt_packs(cluster, data_keys):
        return data_keys
    for log_id, log_keys in slot_keys.items():
        if not all(is_control_slot(cluster, key, log_id in open_log_ids) for key in log_keys):
            return log_keys
    return []


def check_pool_drains(cluster: LocalCluster, result: JsonObject) -> Iterator[str]:
    """Drops every namespace, and waits until the nodes' own collector has deleted everything."""
    release_staged_uploads(cluster)
    drop_all_namespaces(cluster)
    start_time = time.monotonic()
    while True:
        sizes = list_objects(cluster.description["env"])
        excess_keys = find_excess_keys(cluster, list(sizes))
        duration_s = time.monotonic() - start_time
        if not excess_keys or duration_s > TIMEOUT_S:
            break
        time.sleep(1)
    result["drain"] = {
        "duration_s": round(duration_s, 1),
        "object_counts": collections.Counter(key.partition("/")[0] for key in sizes),
        "stored_bytes": sum(sizes.values()),
    }
    if excess_keys:
        status = cluster.run_on_pool("gc", "status")
        yield f"{len(excess_keys)} objects remain, such as {excess_keys[:10]}; gc status: {status}"
