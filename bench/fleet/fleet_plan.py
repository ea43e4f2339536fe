"""What all hosts of a run share: its options, which host runs what, and on which ports."""

import argparse
import shlex
from dataclasses import dataclass
from pathlib import Path

from cluster_access import ClusterAccess
from deed_processes import BINARY_DIRECTORY
from fleet_events import EVENT_KINDS, schedule_events
from seeded_pool import SeededPool

ZONE_COUNT = 3
ZONAL_BUCKETS = [f"deed--az{index + 1}--x-s3" for index in range(ZONE_COUNT)]
SEED_TIMEOUT_S = 1200
PORTS_PER_HOST = 2  # Coordination and emulator.
PORTS_PER_NODE = 3  # API, and two alternating peer ports.


def parse_positive_integer(text: str) -> int:
    if int(text) <= 0:
        raise argparse.ArgumentTypeError(f"{text} must be positive")
    return int(text)


def add_run_options(parser: argparse.ArgumentParser) -> None:
    """Adds the options that do not depend on the machines."""
    add = parser.add_argument
    add("--nodes-per-host", type=parse_positive_integer, default=10)
    add("--warmup", type=parse_positive_integer, default=30, help="seconds")
    add("--duration", type=parse_positive_integer, default=60, help="healthy seconds after it")
    add(
        "--events",
        nargs="+",
        default=[],
        metavar="NAME[:DURATION_S[:RECOVERY_S]]",
        help=f"follow the healthy period in this order: {', '.join(EVENT_KINDS)}",
    )
    add("--burst-factor", type=float, default=3)
    add("--settle-timeout", type=parse_positive_integer, default=20, help="seconds")
    add("--bin-directory", type=Path, default=BINARY_DIRECTORY, help="has deed and deed-emulator")
    add("--node-bin-directory", type=Path, help="has another version of deed for the nodes")
    add("--no-zones", action="store_true", help="for a version whose nodes lack --zone")
    add("--zonal-logs", action="store_true", help="keeps the logs in three zonal buckets")
    add("--seeded-blobs", type=parse_positive_integer, help="fills the pool first, with deed-seed")
    for program in ("bench", "node", "emulator"):
        add(f"--{program}-arguments", type=shlex.split, default=[], help="further options")


def count_ports(host_count: int, nodes_per_host: int) -> int:
    return host_count * (PORTS_PER_HOST + PORTS_PER_NODE * nodes_per_host)


@dataclass(frozen=True)
class Host:
    index: int  # The node hosts come first, then the store hosts.
    address: str
    first_port: int  # Ports differ between hosts, so an address may be repeated.
    node_indexes: range  # Empty on a store host.

    @property
    def zone_index(self) -> int:
        return self.index % ZONE_COUNT

    @property
    def emulator_port(self) -> int:
        return self.first_port + 1

    def get_api_port(self, node_index: int) -> int:
        return (
            self.first_port + PORTS_PER_HOST + PORTS_PER_NODE * self.node_indexes.index(node_index)
        )

    def get_peer_port(self, node_index: int, generation: int) -> int:
        return self.get_api_port(node_index) + 1 + generation % 2

    def get_node_url(self, node_index: int) -> str:
        return f"http://{self.address}:{self.get_api_port(node_index)}"


class FleetPlan:
    def __init__(self, options: argparse.Namespace, secret: str) -> None:
        self.options = options
        self._secret = secret
        self.events = schedule_events(options.events, options.duration)
        if not options.zonal_logs and any(event.name == "bucket-outage" for event in self.events):
            raise ValueError("the event bucket-outage needs --zonal-logs")
        self.duration_s: int = self.events[-1].recovery_end_s if self.events else options.duration
        self.node_count: int = len(options.node_hosts) * options.nodes_per_host
        blob_count = options.seeded_blobs
        self.seeded_pool = SeededPool.from_blob_count(blob_count) if blob_count else None
        self.hosts: list[Host] = []
        for index, address in enumerate(options.node_hosts + options.store_hosts):
            first_port = options.first_port + count_ports(index, options.nodes_per_host)
            nodes = range(index * options.nodes_per_host, self.node_count)[: options.nodes_per_host]
            self.hosts.append(Host(index, address, first_port, nodes))
        self.node_hosts = [host for host in self.hosts if host.node_indexes]
        self.store_hosts = [host for host in self.hosts if not host.node_indexes]
        self.last_zone_hosts = self.node_hosts[ZONE_COUNT - 1 :: ZONE_COUNT]
        if not self.last_zone_hosts:
            raise ValueError(f"{ZONE_COUNT} zones need at least {ZONE_COUNT} node hosts")

    def get_access(self, index: int) -> ClusterAccess:
        """Consecutive values of `index` use consecutive shards of the store."""
        host = self.store_hosts[index % len(self.store_hosts)]
        endpoint = f"https://{host.address}:{host.emulator_port}"
        return ClusterAccess(endpoint, self._secret, self.options.tls_certificate_file)
