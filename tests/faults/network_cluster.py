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

from deed_processes import wait_until
from fault_scenarios import Partition
from local_cluster import LocalCluster
from processes import JsonObject, NodeProcess, Process

CLONE_NEWNET = 0x40000000
MAX_NODE_COUNT = 250
# A /24 network that RFC 5737 reserves for documentation.
DEFAULT_SUBNET = "192.0.2"
STORE_PORT, API_PORT, PEER_PORT = 9000, 9100, 9101
POOL_URL = "s3://deed/pool"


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
        super().__init__(deed_path, directory)
        self._subnet = subnet
        self._bridge_address = f"{subnet}.254"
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
            wait_until(functools.partial(self.get_status, node), f"{node.server_id} serves")

    def _start_emulator(self) -> None:
        # The emulator's control endpoints and the nodes' API take the same bearer token.
        secret = self.environment["DEED_TOKEN"] = secrets.token_hex(16)
        endpoint = f"http://{self._bridge_address}:{STORE_PORT}"
        env = {
            "DEED_CLUSTER_ID": secrets.token_hex(8),
            "DEED_POOL": POOL_URL,
            "DEED_TOKEN": secret,
            "AWS_ENDPOINT_URL": endpoint,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "deed",
            "AWS_SECRET_ACCESS_KEY": secret,
        }
        command = [f"{self.deed_path}-emulator", f"--listen={self._bridge_address}:{STORE_PORT}"]
        command += ["--access-key-id=deed", f"--secret-access-key={secret}"]
        command += [f"--data-dir={self.directory / 'store'}"]
        self.description = {"pool": POOL_URL, "endpoint": endpoint, "env": env}
        self.description["emulator_command"] = command
        log_path = self.log_directory / "emulator.log"
        self.emulator = Process({"command": command, "env": env}, log_path)
        wait_until(self.get_store_statistics, "the emulator serves")

    def _connect_namespace(self, index: int) -> None:
        path = create_network_namespace()
        self._command_prefixes.append(["nsenter", f"--net={path}"])
        link = f"link add veth{index} up master bridge0 type veth peer name eth0 netns {path}"
        run_script(["ip", "-batch", "-"], [link])
        lines = ["link set lo up", "link set eth0 up"]
        lines.append(f"address add {get_address(self._subnet, index)}/24 dev eth0")
        run_script([*self._command_prefixes[index], "ip", "-batch", "-"], lines)

    def _describe_node(self, index: int, node_arguments: list[str]) -> JsonObject:
        address, server_id = get_address(self._subnet, index), f"server-{index}"
        command = [*self._command_prefixes[index], str(self.deed_path), "node", *node_arguments]
        command += [f"--server-id={server_id}", f"--listen={address}:{API_PORT}"]
        if self._sets_peer_listen:
            command += [f"--peer-listen={address}:{PEER_PORT}"]
        return {
            "server_id": server_id,
            "url": f"http://{address}:{API_PORT}",
            "command": command,
            "env": self.description["env"],
        }

    def set_partition(self, partition: Partition) -> None:
        for index, prefix in enumerate(self._command_prefixes):
            run_script(
                [*prefix, "nft", "--file", "-"], format_rules(partition, self._subnet, index)
            )
