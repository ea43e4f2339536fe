"""Runs `deed bench` on deedstore, and on the node of rival/, which keeps its names in etcd.

Prints a Markdown table. run_etcd.sh provides the programs. TMPDIR selects the disk of etcd's log.
"""

import argparse
import functools
import itertools
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from bench_reports import COLUMNS, ReportTable
from cluster_access import HttpCaller, find_free_ports
from deed_processes import BINARY_DIRECTORY
from loopback_cluster import LoopbackCluster
from processes import JsonObject

ETCD_MEMBER_COUNT = 3
RIVAL_ARGUMENTS: dict[str, list[str]] = {
    "object": [],
    "pack": ["--flush-interval=25ms"],
    "pack-repeated": ["--flush-interval=25ms", "--repeat-count=2", "--hedge-quantile=0.97"],
    "pack-60ms": ["--flush-interval=60ms", "--repeat-count=2", "--hedge-quantile=0.97"],
}
DEEDSTORE_ARGUMENTS: dict[str, list[str]] = {
    "deedstore": [],
    "deedstore-unsplit": ["--max-shards=1"],
}
WORKLOADS: dict[str, JsonObject] = {
    "own": {"max_writers_per_table": 1, "shared_table_fraction": 0},
    "shared": {"shared_table_fraction": 1},
    "reference": {},
}
FURTHER_COLUMNS = {
    "$ per million": "{dollars_per_million_parts:.2f}",  # The rival does not count clients' reads.
    "Rename p50/p99": "{rename_p50_ms:.0f}/{rename_p99_ms:.0f}",
    "Resolve p50/p99": "{resolve_p50_ms:.0f}/{resolve_p99_ms:.0f}",
    "Cores of etcd": "{etcd_cores:.1f}",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    systems = [*DEEDSTORE_ARGUMENTS, *RIVAL_ARGUMENTS]
    add("--systems", nargs="+", choices=systems, default=["deedstore", *RIVAL_ARGUMENTS])
    add("--workloads", nargs="+", choices=WORKLOADS, default=["own", "shared"])
    add("--faults", nargs="+", choices=["healthy", "brownout"], default=["healthy", "brownout"])
    add("--seeds", nargs="+", type=int, default=[1, 2, 3], help="one run for each")
    add("--nodes", type=int, default=4)
    add("--rate", type=float, default=533, help="parts per second of all nodes")
    add("--warmup", type=int, default=3, help="seconds; deedstore has merged its logs after 80")
    add("--duration", type=int, default=10, help="measured seconds")
    add("--output", type=Path, help="append each full report to this file as a JSON line")
    return parser.parse_args()


def start_etcd(cluster: LoopbackCluster) -> str:
    """Starts the members, which use fsync. Returns the client URL of their leader."""
    urls = [f"http://127.0.0.1:{port}" for port in find_free_ports(2 * ETCD_MEMBER_COUNT)]
    client_urls, peer_urls = urls[:ETCD_MEMBER_COUNT], urls[ETCD_MEMBER_COUNT:]
    members = ",".join(f"member-{index}={url}" for index, url in enumerate(peer_urls))
    for index, (client_url, peer_url) in enumerate(zip(client_urls, peer_urls, strict=True)):
        command = ["etcd", f"--name=member-{index}", f"--initial-cluster={members}"]
        command += [f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"]
        command += [f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
        command += [f"--data-dir={cluster.directory}/member-{index}"]
        command += ["--logger=zap", "--log-level=error"]
        cluster.start_process("etcd", command, {"GOMAXPROCS": "2", "GOGC": "400"})
    caller = HttpCaller()
    for member, url in zip(cluster.processes["etcd"], client_urls, strict=True):
        member.wait_until_ready(functools.partial(caller.fetch_json, url + "/health"))
    for url in client_urls:
        status = caller.fetch_json(url + "/v3/maintenance/status", "POST", b"{}")
        if status["leader"] == status["header"]["member_id"]:
            return url
    raise RuntimeError(f"none of {client_urls} is the leader of etcd")


def start_system(cluster: LoopbackCluster, system: str, node_count: int) -> None:
    if system in RIVAL_ARGUMENTS:
        arguments = [f"--etcd={start_etcd(cluster)}", *RIVAL_ARGUMENTS[system]]
        arguments += [f"--store={cluster.access.endpoint.removeprefix('http://')}"]
        cluster.start_nodes(node_count, ["rival", *arguments], {"GOMAXPROCS": "1", "GOGC": "400"})
    else:
        arguments = ["--gc-retention=20", *DEEDSTORE_ARGUMENTS[system]]
        cluster.start_nodes(node_count, [BINARY_DIRECTORY / "deed", "node", *arguments])


def main() -> int:
    options = parse_arguments()
    table = ReportTable(COLUMNS | FURTHER_COLUMNS, options.output)
    cases = itertools.product(options.seeds, options.workloads, options.faults, options.systems)
    try:
        for seed, workload, faults, system in cases:
            arguments = [f"--rate={options.rate}", f"--seed={seed}"]
            arguments += ["--faults=brownout"] if faults == "brownout" else []
            with LoopbackCluster(BINARY_DIRECTORY) as cluster:
                start_system(cluster, system, options.nodes)
                report = cluster.measure_load(
                    WORKLOADS[workload], options.warmup, options.duration, arguments
                )
            table.add_report(f"{workload}, {faults}, {system}", {"etcd_cores": 0} | report)
    finally:
        print(table.format_markdown())
    return int(table.has_failure)


if __name__ == "__main__":
    sys.exit(main())
