"""A cluster with one network namespace per node, so that nftables can partition it.

The calling thread moves into a new network namespace with a bridge, the emulator and the clients.
No namespace has a name or an outside route, and all end with the run's processes.
"""

import concurrent.futures
import ctypes
import functools
import os
import secrets
import subprocess
from pathlib import Path

from cluster_access import POOL_URL, ClusterAccess
from fault_scenarios import Partition
from local_cluster import LocalCluster
from processes import JsonObject, NodeProcess, Process

CLONE_NEWNET = 0x40000000
MAX_NODE_COUNT = 250
# A /24 network that RFC 5737 reserves for documentation.
DEFAULT_SUBNET = "192.0.2"
STORE_PORT, API_PORT, PEER_PORT = 9000, 9100, 9101


class MissingPrivilegeError(Exception):
    pass


def enter_new_network_namespace() -> None:
    """Moves only the calling thread, and the threads and processes that it starts later."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        error = OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        if isinstance(error, PermissionError):
            raise MissingPrivilegeError(
                "creating a network namespace needs CAP_SYS_ADMIN; run as root, or under "
                "`unshare --map-root-user`"
            )
        raise error


def create_network_namespace() -> str:
    """Returns the path of a file descriptor that keeps a new network namespace alive."""

    def enter_and_open() -> int:
        enter_new_network_namespace()
        return os.open("/proc/thread-self/ns/net", os.O_RDONLY)

    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        return f"/proc/{os.getpid()}/fd/{thread.submit(enter_and_open).result()}"


def run_script(command: list[str], lines: list[str]) -> None:
    # The PATH of an ordinary user lacks ip and nft.
    environment = {"PATH": f"{os.environ['PATH']}:/usr/sbin"}
    subprocess.run(command, input="\n".join([*lines, ""]), text=True, env=environment, check=True)


def get_address(subnet: str, node_index: int) -> str:
    return f"{subnet}.{node_index + 1}"


def format_rules(partition: Partition, subnet: str, node_index: int) -> list[str]:
    """Returns the nftables script that replaces the rules of one node."""
    lines = ["flush ruleset", "add table ip faults"]
    for hook in ("input", "output"):
        lines.append(f"add chain ip faults {hook} {{ type filter hook {hook} priority 0; }}")
    for source, target in partition.blocked_peers:
        if target == node_index:
            match = f"ip saddr {get_address(subnet, source)} tcp dport {PEER_PORT}"
            lines.append(f"add rule ip faults input {match} drop")
        if source == node_index:
            match = f"ip saddr {get_address(subnet, target)} tcp sport {PEER_PORT}"
            lines.append(f"add rule ip faults input {match} drop")
    if node_index in partition.nodes_without_store_requests:
        lines.append(f"add rule ip faults output tcp dport {STORE_PORT} drop")
    if node_index in partition.nodes_without_store_replies:
        lines.append(f"add rule ip faults input tcp sport {STORE_PORT} drop")
    return lines


class NetworkCluster(LocalCluster):
    """Its emulator keeps the pool on disk."""

    def __init__(
        self,
        deed_path: Path,
        directory: Path,
        subnet: str = DEFAULT_SUBNET,
        sets_peer_listen: bool = True,
    ) -> None:
        """`set_partition` needs `sets_peer_listen`, because its rules match PEER_PORT."""
        secret = secrets.token_hex(16)
        super().__init__(deed_path, directory, {"DEED_TOKEN": secret})
        self._subnet = subnet
        self._bridge_address = f"{subnet}.254"
        self._access = ClusterAccess(f"http://{self._bridge_address}:{STORE_PORT}", secret)
        # `deed cluster down` ends only processes with this variable.
        self._cluster_id = {"DEED_CLUSTER_ID": secrets.token_hex(8)}
        self._sets_peer_listen = sets_peer_listen
        self._command_prefixes: list[list[str]] = []
        enter_new_network_namespace()
        lines = ["link set lo up", "link add bridge0 up type bridge"]
        lines.append(f"address add {self._bridge_address}/24 dev bridge0")
        run_script(["ip", "-batch", "-"], lines)

    def start_in_namespaces(self, node_count: int, node_arguments: list[str]) -> None:
        if node_count > MAX_NODE_COUNT:
            raise RuntimeError(f"--nodes is {node_count}; the subnet fits {MAX_NODE_COUNT}")
        self.log_directory.mkdir(parents=True, exist_ok=True)
        self._start_emulator()
        for index in range(node_count):
            self._connect_namespace(index)
            self.nodes.append(
                NodeProcess(self._describe_node(index, node_arguments), self.log_directory)
            )
        self.description["nodes"] = [node.description for node in self.nodes]
        self.write_description()
        for node in self.nodes:
            node.wait_until_ready(functools.partial(self.get_status, node))

    def _start_emulator(self) -> None:
        emulator = self._access.describe_emulator(
            self.deed_path.parent,
            f"{self._bridge_address}:{STORE_PORT}",
            [f"--data-dir={self.directory / 'store'}"],
        )
        emulator["env"] |= self._cluster_id
        self.description = {"pool": POOL_URL, "endpoint": self._access.endpoint}
        self.description |= {"env": emulator["env"], "emulator_command": emulator["command"]}
        self.emulator = Process(emulator, self.log_directory / "emulator.log")
        self.emulator.wait_until_ready(self.get_store_statistics)

    def _connect_namespace(self, index: int) -> None:
        path = create_network_namespace()
        self._command_prefixes.append(["nsenter", f"--net={path}"])
        link = f"link add veth{index} up master bridge0 type veth peer name eth0 netns {path}"
        run_script(["ip", "-batch", "-"], [link])
        lines = ["link set lo up", "link set eth0 up"]
        lines.append(f"address add {get_address(self._subnet, index)}/24 dev eth0")
        run_script([*self._command_prefixes[index], "ip", "-batch", "-"], lines)

    def _describe_node(self, index: int, node_arguments: list[str]) -> JsonObject:
        address = get_address(self._subnet, index)
        settings = {"server-id": f"server-{index}", "listen": f"{address}:{API_PORT}"}
        if self._sets_peer_listen:
            settings["peer-listen"] = f"{address}:{PEER_PORT}"
        url = f"http://{address}:{API_PORT}"
        node = self._access.describe_node(self.deed_path.parent, url, settings, node_arguments)
        node["command"] = self._command_prefixes[index] + node["command"]
        node["env"] |= self._cluster_id
        return node

    def set_partition(self, partition: Partition) -> None:
        for index, prefix in enumerate(self._command_prefixes):
            run_script(
                [*prefix, "nft", "--file", "-"], format_rules(partition, self._subnet, index)
            )
