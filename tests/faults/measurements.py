"""Times commits around a fault. The times are reported; only a missing commit fails a run."""

import concurrent.futures
import io
import signal
import statistics
import tarfile
import time
import uuid

from deed_processes import wait_until
from local_cluster import LocalCluster
from processes import JsonObject, NodeProcess


def create_archive() -> bytes:
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w") as archive:
        entry = tarfile.TarInfo("data")
        entry.size = 1000
        archive.addfile(entry, io.BytesIO(bytes(entry.size)))
    return output.getvalue()


def publish_part(cluster: LocalCluster, node: NodeProcess, namespace: str) -> str:
    """Publishes new names through `node` until one commits, and returns its version."""

    def try_publish() -> str | None:
        url = f"{node.url}/v1/namespaces/{namespace}/parts/{uuid.uuid4().hex}"
        outcome = cluster.send_request(url, "PUT", create_archive())
        return outcome["parts"][0]["version"] if outcome["outcome"] == "committed" else None

    return wait_until(try_publish, f"{node.server_id} commits to {namespace}")


def measure_failover(
    cluster: LocalCluster, leader: NodeProcess, writer: NodeProcess, signal_number: signal.Signals
) -> float:
    """Returns the seconds from signalling the leader of a namespace until `writer` commits to it.

    If `writer` is the leader, it is restarted at once. The leader serves again on return.
    """
    namespace = f"failover.{uuid.uuid4().hex}"
    for node in (leader, writer):
        publish_part(cluster, node, namespace)
    start_time = time.monotonic()
    leader.send_signal(signal_number)
    if writer is leader:
        cluster.restart_process(leader)
    publish_part(cluster, writer, namespace)
    duration_s = time.monotonic() - start_time
    if signal_number == signal.SIGSTOP:
        leader.send_signal(signal.SIGCONT)
    elif writer is not leader:
        cluster.restart_process(leader)
    publish_part(cluster, leader, namespace)
    return round(duration_s, 3)


def measure_writer(
    cluster: LocalCluster, node: NodeProcess, namespace: str, duration_s: float
) -> JsonObject:
    """Publishes one part after another for `duration_s`, and at least once."""
    latencies_ms: list[float] = []
    terms = set()
    deadline = time.monotonic() + duration_s
    while (start_time := time.monotonic()) < deadline or not latencies_ms:
        terms.add(int(publish_part(cluster, node, namespace).partition("-")[0]))
        latencies_ms.append(1000 * (time.monotonic() - start_time))
    return {
        "commit_count": len(latencies_ms),
        "p50_ms": round(statistics.median(latencies_ms)),
        "max_ms": round(max(latencies_ms)),
        "terms": sorted(terms),
    }


def measure_halves(cluster: LocalCluster, duration_s: float) -> JsonObject:
    """Two nodes of each half write a namespace of that half. One of each writes a shared one."""
    nodes = cluster.nodes
    writers = [(nodes[0], "half.lower"), (nodes[1], "half.lower"), (nodes[0], "half.both")]
    writers += [(nodes[-1], "half.upper"), (nodes[-2], "half.upper"), (nodes[-1], "half.both")]
    with concurrent.futures.ThreadPoolExecutor(len(writers)) as threads:
        results = {
            f"{namespace} via {node.server_id}": threads.submit(
                measure_writer, cluster, node, namespace, duration_s
            )
            for node, namespace in writers
        }
    return {name: result.result() for name, result in results.items()}
