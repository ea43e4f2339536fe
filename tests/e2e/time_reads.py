"""Times reads of new parts through a node that does not lead them, and prints a Markdown table.

Four nodes also run the reference workload. Run it with PYTHONPATH=scripts, after `./run build`.
"""

import collections
import contextlib
import http.client
import itertools
import os
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, format_path

DURATION_S = 30
CLIENT_COUNT = 8
TARGETS = {
    "Resolve": "/{name}",
    "Read by name": "/{name}/files/f",
    "Resolve with `min_revision`": "/{name}?min_revision={revision}",
    "Listing with `min_revision`": "?limit=10&min_revision={revision}",
}


def time_calls(cluster, namespace, latencies_ms):
    connection = http.client.HTTPConnection(cluster.nodes[1].url.removeprefix("http://"))
    end_time = time.monotonic() + DURATION_S
    for label, target in itertools.cycle(TARGETS.items()):
        if time.monotonic() >= end_time:
            break
        name = os.urandom(8).hex()
        outcome = cluster.nodes[0].publish(namespace, name, {"f": os.urandom(1024)}).expect(200)
        revision = outcome.json.get("revision")
        if revision is None and "{revision}" in target:  # The nodes are of version 0.4.
            continue
        path = format_path(namespace, "parts") + target.format(name=name, revision=revision)
        start_time = time.monotonic()
        connection.request("GET", path)
        response = connection.getresponse()
        assert response.read() and response.status == 200
        latencies_ms[label].append(1000 * (time.monotonic() - start_time))


def main():
    latencies_ms = collections.defaultdict(list)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(directory / "cluster", 4, "--in-memory", "--latency", "s3")
        stack.callback(cluster.stop)
        executor = stack.enter_context(ThreadPoolExecutor(1 + CLIENT_COUNT))
        load = ("bench", "--duration", DURATION_S, "--verify-parts", 100)
        futures = [executor.submit(cluster.run_deed, *load)]
        for index in range(CLIENT_COUNT):
            futures.append(executor.submit(time_calls, cluster, f"timed_{index}", latencies_ms))
        for future in futures:
            future.result()
    print("| Call | Count | p50 / p99, ms |\n|---|---|---|")
    for label, samples in latencies_ms.items():
        percentiles = statistics.quantiles(samples, n=100)
        print(f"| {label} | {len(samples)} | {percentiles[49]:.1f} / {percentiles[98]:.1f} |")


if __name__ == "__main__":
    main()
