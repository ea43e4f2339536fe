"""Measures the scaling of `deed backup --shared`, or the lag of `deed backup --follow`.

Run it with PYTHONPATH=scripts, after `./run build`. Both stores are emulators with the `s3` model.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from backups import Backup, list_manifest_ids, run_workers
from harness import DEED, Cluster, create_environment, create_files, send_request

NAMESPACE_COUNT = 8


@contextlib.contextmanager
def run_cluster(node_count):
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory, "pool"), node_count, "--in-memory", "--latency", "s3")
        try:
            yield cluster
        finally:
            cluster.stop()


def measure_scaling(options):
    def publish_part(index):
        files = create_files(10, options.part_bytes // 10)
        source.nodes[0].publish(f"t{index % NAMESPACE_COUNT}", f"p{index}", files).expect(200)

    print("| Workers | Parts | Seconds | MB/s | Fraction of linear |\n|---|---|---|---|---|")
    single_rate = None
    for worker_count in options.workers:
        part_count = options.parts_per_worker * worker_count
        with run_cluster(1) as source, run_cluster(1) as store:
            with ThreadPoolExecutor(min(256, (256 << 20) // options.part_bytes)) as executor:
                list(executor.map(publish_part, range(part_count)))
            for cluster in (source, store):
                cluster.set_faults(client_bytes_per_second=options.link_bytes_per_second)
            backup, start_s = Backup(store, None), time.monotonic()
            with run_workers(source, backup, worker_count, "--shared") as processes:
                outputs = [process.communicate() for process in processes]
            duration_s = time.monotonic() - start_s
            assert all(json.loads(output)["parts"] == part_count for output, _ in outputs), outputs
            for name in (f"t{index}" for index in range(NAMESPACE_COUNT)):
                assert list_manifest_ids(backup, name) == list_manifest_ids(source, name)
        rate = part_count * options.part_bytes / duration_s
        single_rate = single_rate or rate / worker_count
        cells = f"{duration_s:.1f} | {rate / 1e6:.1f} | {rate / worker_count / single_rate:.2f}"
        print(f"| {worker_count} | {part_count} | {cells} |", flush=True)


def measure_lag(options):
    with run_cluster(options.nodes) as source, run_cluster(1) as store:
        arguments = ("--follow", "--metrics-listen", "127.0.0.1:0")
        command = [DEED, "bench", "--dir", source.directory, "--verify-parts", "100"]
        command += ["--duration", str(options.duration)]
        with (
            run_workers(source, Backup(store, None), options.workers, *arguments) as processes,
            subprocess.Popen(command, env=create_environment(), stdout=subprocess.DEVNULL) as load,
        ):
            url = re.search(r"(\S+)/metrics", processes[0].stderr.readline().decode())[1]
            processes[0].stdout.readline()
            lags_s = []
            while load.poll() is None:
                text = send_request(url, "GET", "/metrics").body.decode()
                lags_s.append(float(re.search(r"\ndeed_backup_lag_seconds (\S+)", text)[1]))
                time.sleep(0.5)
        assert load.returncode == 0
    median_s, last_half_s = sorted(lags_s)[len(lags_s) // 2], max(lags_s[len(lags_s) // 2 :])
    print(f"lag: median {median_s:.1f} s, maximum {max(lags_s):.1f} s", end="")
    print(f", maximum of the second half {last_half_s:.1f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    cases = parser.add_subparsers(required=True)
    scaling = cases.add_parser("scaling", help="a first backup, whose size grows with the workers")
    scaling.add_argument("--workers", type=int, nargs="+", default=[1, 2, 4, 8])
    scaling.add_argument("--parts-per-worker", type=int, default=100)
    scaling.add_argument("--part-bytes", type=int, default=4_000_000)
    scaling.add_argument("--link-bytes-per-second", type=int, default=20_000_000)
    scaling.set_defaults(measure=measure_scaling)
    lag = cases.add_parser("lag", help="followers beside the reference workload")
    lag.add_argument("--nodes", type=int, default=3)
    lag.add_argument("--workers", type=int, default=1)
    lag.add_argument("--duration", type=int, default=120)
    lag.set_defaults(measure=measure_lag)
    options = parser.parse_args()
    options.measure(options)
    print(f"load average: {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
