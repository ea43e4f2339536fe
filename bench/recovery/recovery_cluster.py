"""The processes and the network of one case. It requires a network namespace of its own."""

import contextlib
import dataclasses
import http.client
import json
import os
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from recovery_proxy import QueueingProxy

HOST_ADDRESS = "10.213.0.1"
EMULATOR_PORT, PROXY_PORT, FIRST_API_PORT, FIRST_PEER_PORT = 9000, 9001, 10000, 20000
SECRET = "recovery-cases-secret-0123456789abcdef"
ZONE_COUNT = 3

Process = subprocess.Popen[bytes]
Json = dict[str, Any]


class SetupError(Exception):
    """A process has not started, or has printed no result."""


@dataclasses.dataclass(frozen=True)
class ClusterOptions:
    bin_directory: Path
    node_bin_directory: Path
    output_directory: Path
    node_count: int | None  # It overrides that of the case.
    node_arguments: list[str]


def request_json(
    host: str, port: int, method: str, target: str, body: bytes | None, timeout_s: float
) -> Json:
    with contextlib.closing(http.client.HTTPConnection(host, port, timeout=timeout_s)) as client:
        client.request(method, target, body, {"Authorization": f"Bearer {SECRET}"})
        reply: Json = json.loads(client.getresponse().read() or "{}")
        return reply


def run_ip_commands(commands: str, prefix: Sequence[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)


def format_nsenter_prefix(holder: Process) -> list[str]:
    return ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]


class Cluster:
    """An in-memory emulator and its nodes. Node `index` is in zone `index % ZONE_COUNT`."""

    def __init__(self, options: ClusterOptions) -> None:
        self.options = options
        self.nodes: dict[int, Process] = {}
        self.node_arguments = ["--gc-retention=20", *options.node_arguments]
        self.node_cores: list[int] = []  # If it is not empty, all nodes share these.
        self.proxy: QueueingProxy | None = None
        self._processes: list[Process] = []
        self._zone_holders: list[Process] = []  # Each keeps one network namespace alive.

    def start_emulator(self) -> None:
        run_ip_commands(f"link set lo up\naddress add {HOST_ADDRESS}/32 dev lo")
        command = [str(self.options.bin_directory / "deed-emulator"), "--threads=2"]
        command += [f"--listen={HOST_ADDRESS}:{EMULATOR_PORT}", "--access-key-id=recovery"]
        self._start_server([*command, f"--secret-access-key={SECRET}"], "emulator")

    def start_process(self, command: Sequence[str], log_name: str) -> Process:
        environment = os.environ | {
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "recovery",
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_ENDPOINT_URL": f"http://{HOST_ADDRESS}:{EMULATOR_PORT}",
            "DEED_TOKEN": SECRET,
        }
        with (self.options.output_directory / f"{log_name}.log").open("ab") as log:
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, env=environment)
        self._processes.append(process)
        return process

    def create_setup_error(self, log_name: str) -> SetupError:
        log = (self.options.output_directory / f"{log_name}.log").read_text()
        return SetupError(f"{log_name} printed nothing; its log ends with: {log[-500:]}")

    def _start_server(self, command: Sequence[str], log_name: str) -> Process:
        """Returns once the process has printed its first line."""
        process = self.start_process(command, log_name)
        assert process.stdout is not None
        if not process.stdout.readline():
            raise self.create_setup_error(log_name)
        return process

    def kill_processes(self) -> None:
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.wait()
        if self.proxy:
            self.proxy.process.kill()

    def start_store_proxy(self) -> QueueingProxy:
        """The nodes that start from now on use it."""
        self.proxy = QueueingProxy(HOST_ADDRESS, PROXY_PORT, EMULATOR_PORT)
        return self.proxy

    def create_zone_networks(self) -> None:
        """Creates one network namespace for each zone. That of this process routes them."""
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for zone in range(ZONE_COUNT):
            command = ["unshare", "--net", "sh", "-c", "echo; exec sleep 900"]
            holder = self._start_server(command, "zones")
            self._zone_holders.append(holder)
            subnet = f"10.213.{zone + 1}"
            run_ip_commands(
                f"link add zone{zone} type veth peer name uplink netns {holder.pid}\n"
                f"address add {subnet}.1/24 dev zone{zone}\nlink set zone{zone} up"
            )
            run_ip_commands(
                f"link set lo up\naddress add {subnet}.2/24 dev uplink\nlink set uplink up\n"
                f"route add default via {subnet}.1",
                format_nsenter_prefix(holder),
            )

    def set_partition(self, zone_pairs: Sequence[tuple[int, int]], is_active: bool) -> None:
        """Drops all packets between the zones of each pair. Requires create_zone_networks."""
        verb = "add" if is_active else "delete"
        run_ip_commands(
            "\n".join(
                f"rule {verb} from 10.213.{source + 1}.0/24 to 10.213.{target + 1}.0/24 blackhole"
                for first, second in zone_pairs
                for source, target in ((first, second), (second, first))
            )
        )

    def get_node_host(self, index: int) -> str:
        return f"10.213.{index % ZONE_COUNT + 1}.2" if self._zone_holders else HOST_ADDRESS

    def get_node_url(self, index: int) -> str:
        return f"http://{self.get_node_host(index)}:{FIRST_API_PORT + index}"

    def start_node(self, index: int) -> None:
        host, zone = self.get_node_host(index), index % ZONE_COUNT
        command = format_nsenter_prefix(self._zone_holders[zone]) if self._zone_holders else []
        if self.node_cores:
            command += ["taskset", "-c", ",".join(map(str, self.node_cores))]
        command += [str(self.options.node_bin_directory / "deed"), "node", "--pool=s3://deed/pool"]
        command += [f"--server-id=server-{index}", f"--zone=zone-{zone}"]
        command += [
            f"--endpoint=http://{HOST_ADDRESS}:{PROXY_PORT if self.proxy else EMULATOR_PORT}"
        ]
        command += [f"--listen={host}:{FIRST_API_PORT + index}"]
        command += [f"--peer-listen={host}:{FIRST_PEER_PORT + index}", *self.node_arguments]
        self.nodes[index] = self._start_server(command, f"node-{index}")

    def start_nodes(self, default_count: int) -> None:
        self.start_node(0)  # It creates the pool.
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(self.start_node, range(1, self.options.node_count or default_count)))

    def call_node(
        self, index: int, method: str, target: str, body: bytes | None = None, timeout_s: float = 40
    ) -> Json:
        host = self.get_node_host(index)
        return request_json(host, FIRST_API_PORT + index, method, target, body, timeout_s)

    def get_node_status(self, index: int, timeout_s: float = 5) -> Json:
        return self.call_node(index, "GET", "/v1/status", timeout_s=timeout_s)

    def count_led_tables(self, index: int) -> int:
        return len(self.get_node_status(index)["led_namespaces"])

    def find_busiest_leader(self) -> int:
        return max(self.nodes, key=self.count_led_tables)

    def set_store_faults(self, rule: Json) -> None:
        body = json.dumps(rule).encode()
        request_json(HOST_ADDRESS, EMULATOR_PORT, "PUT", "/_emulator/faults", body, 5)

    def count_store_requests(self, timeout_s: float) -> int:
        reply = request_json(
            HOST_ADDRESS, EMULATOR_PORT, "GET", "/_emulator/stats", None, timeout_s
        )
        return int(sum(reply["requests"].values()))
