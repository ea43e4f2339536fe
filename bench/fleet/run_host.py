#!/usr/bin/env python3
"""Runs one host's share of a benchmark on several machines. See docs/benchmark.md.

Start it on every host with the same arguments, except --host-index and --output-directory.
"""

import argparse
import gzip
import json
import os
import resource
import shlex
import sys
import threading
import time
from functools import partial
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from coordination import START_TIMEOUT_S, Coordinator, request_json
from deed_processes import wait_until
from host_processes import HostProcesses
from layout import create_layout

ACCESS_KEY_ID = "deed-access-key"
# Lets every host leave the barrier, and every generator query all nodes.
START_DELAY_S = 3
START_DELAY_PER_HOST_S = 0.08
END_TIMEOUT_S = 600
# The emulator's share of a host's memory, above which it spreads new keys over all hosts.
LOCAL_MEMORY_FRACTION = 0.7


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--hosts", required=True, help="comma-separated addresses of all hosts")
    add("--host-index", type=int, required=True)
    add("--bind-address", default="127.0.0.1", help="0.0.0.0 if the hosts are separate machines")
    add("--first-port", type=int, default=10000)
    add("--bin-directory", type=Path, required=True, help="holds deed and deed-emulator")
    add("--output-directory", type=Path, required=True)
    add("--run-name", required=True, help="differs between consecutive runs")
    add("--nodes", type=int, required=True, help="node count of the whole fleet")
    add("--first-host-nodes", type=int, help="gives the first host a node count of its own")
    add("--pin-shared-table", action="store_true", help="the last node of host 0 leads it")
    add("--warmup", type=int, default=10, help="seconds")
    add("--duration", type=int, default=60, help="seconds")
    add("--event", choices=["faults", "kill", "restart"], help="happens during the measurement")
    add("--event-start", type=int, default=20, help="seconds after the warm-up")
    add("--faults", type=Path, help="the emulator's fault settings for --event faults")
    add("--fault-duration", type=int, default=30, help="seconds")
    add("--kill-period", type=int, default=10, help="--event kill hits one node in this many")
    add("--kill-offset", type=int, default=5, help="the index of the first killed node")
    for program in ("bench", "node", "emulator"):
        add(f"--{program}-arguments", type=shlex.split, default=[], help="further options")
    arguments = parser.parse_args()
    if not os.environ.get("DEED_TOKEN"):
        parser.error("DEED_TOKEN must hold a secret that all hosts share")
    if (arguments.event == "faults") != (arguments.faults is not None):
        parser.error("--event faults and --faults require each other")
    return arguments


class HostRun:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.hosts = create_layout(
            arguments.hosts.split(","),
            arguments.nodes,
            arguments.first_port,
            arguments.first_host_nodes,
        )
        self.host = self.hosts[arguments.host_index]
        self.token = os.environ["DEED_TOKEN"]
        self.endpoint = f"http://127.0.0.1:{self.host.emulator_port}"
        self.directory: Path = arguments.output_directory
        self.directory.mkdir(parents=True)
        self.coordinator = Coordinator(arguments.run_name, arguments.bind_address, self.host)
        environment = {
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": self.token,
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "DEED_EMULATOR_TOKEN": self.token,
        }
        self.processes = HostProcesses(self.directory, environment)
        self.summary: dict[str, Any] = {"core_count": os.cpu_count()}

    def start_emulator(self) -> None:
        memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        command = [str(self.arguments.bin_directory / "deed-emulator"), "--enforce-prefix-rates"]
        command += ["--listen", f"{self.arguments.bind_address}:{self.host.emulator_port}"]
        command += ["--access-key-id", ACCESS_KEY_ID, "--secret-access-key", self.token]
        command += ["--seed", str(self.arguments.host_index)]
        command += ["--max-local-bytes", str(int(memory_bytes * LOCAL_MEMORY_FRACTION))]
        command += ["--shard-index", str(self.arguments.host_index), "--shard"]
        command += [host.get_url(host.emulator_port) for host in self.hosts]
        self.processes.start_process("emulator", command + self.arguments.emulator_arguments)
        wait_until(self.get_store_statistics, "the emulator", START_TIMEOUT_S)

    def get_store_statistics(self) -> Any:
        return request_json(f"{self.endpoint}/_emulator/stats", self.token)

    def get_node_status(self, index: int) -> Any:
        url = self.host.get_url(self.host.get_api_port(index))
        return request_json(f"{url}/v1/status", self.token)

    def start_nodes(self, indexes: range) -> None:
        for index in indexes:
            port = self.host.get_api_port(index)
            command = [str(self.arguments.bin_directory / "deed"), "node"]
            command += ["--server-id", f"server-{index}", "--pool", "s3://deed/pool"]
            command += ["--endpoint", self.endpoint]
            command += ["--listen", f"{self.arguments.bind_address}:{port}"]
            command += ["--peer-listen", f"{self.arguments.bind_address}:{port + 1}"]
            command += ["--peer-advertise", f"{self.host.address}:{port + 1}"]
            self.processes.start_process(f"node-{index}", command + self.arguments.node_arguments)
        for index in indexes:
            wait_until(partial(self.get_node_status, index), f"node {index}", START_TIMEOUT_S)

    def start_cluster(self) -> float:
        """Returns the Unix time at which the load starts."""
        self.start_emulator()
        self.coordinator.pass_barrier("emulator", self.hosts)
        indexes = self.host.node_indexes
        if self.arguments.host_index == 0:
            self.start_nodes(indexes[:1])  # It creates the pool, so the others skip the probe.
            self.coordinator.announce_phase("pool")
            indexes = indexes[1:]
        self.coordinator.wait_for_phase("pool", self.hosts[0])
        self.start_nodes(indexes)
        if self.arguments.host_index == 0 and self.arguments.pin_shared_table:
            # The first node that mutates a namespace leads it, even if the mutation is a no-op.
            drop = {"type": "drop", "namespace": f"{self.arguments.run_name}.shared"}
            url = f"{self.host.get_node_urls()[-1]}/v1/transactions"
            request_json(url, self.token, "POST", json.dumps({"mutations": [drop]}).encode())
        delay_s = START_DELAY_S + START_DELAY_PER_HOST_S * len(self.hosts)
        return self.coordinator.pass_barrier("nodes", self.hosts) + delay_s

    def start_generator(self, start_time: float) -> None:
        command = [str(self.arguments.bin_directory / "deed"), "bench", "--json", "--histograms"]
        command += ["--run-name", self.arguments.run_name, "--endpoint", self.endpoint]
        command += ["--start-time-ms", str(int(start_time * 1000))]
        command += ["--warmup", str(self.arguments.warmup)]
        command += ["--duration", str(self.arguments.duration)]
        command += ["--first-loaded-node", str(self.host.first_node)]
        command += ["--loaded-nodes", str(self.host.node_count)]
        command += ["--timeline", str(self.directory / "timeline.jsonl")]
        if self.arguments.event == "kill":
            command += ["--publishes", str(self.directory / "publishes.csv")]
        command += [f"--node={url}" for host in self.hosts for url in host.get_node_urls()]
        self.processes.start_process("bench", command + self.arguments.bench_arguments)

    def record_usage(self) -> None:
        with open(self.directory / "usage.jsonl", "w", buffering=1) as file:
            while True:
                print(self.processes.sample_usage(), file=file)
                time.sleep(1)

    def run_event(self, event_time: float) -> None:
        indexes = list(self.host.node_indexes)
        if self.arguments.event == "kill":
            period, offset = self.arguments.kill_period, self.arguments.kill_offset
            indexes = [index for index in indexes if index % period == offset]
            time.sleep(max(0, event_time - 1 - time.time()))
            self.summary["killed_nodes"] = {
                index: self.get_node_status(index)["led_namespaces"] for index in indexes
            }
        time.sleep(max(0, event_time - time.time()))
        self.summary["event_time"] = time.time()
        if self.arguments.event == "faults":
            url = f"{self.endpoint}/_emulator/faults"
            request_json(url, self.token, "PUT", self.arguments.faults.read_bytes())
            time.sleep(self.arguments.fault_duration)
            request_json(url, self.token, "PUT", b"{}")
            return
        self.processes.kill_processes([f"node-{index}" for index in indexes])
        if self.arguments.event == "restart":
            self.start_nodes(self.host.node_indexes)
            self.summary["restart_s"] = time.time() - event_time

    def save_results(self) -> None:
        killed_nodes = self.summary.get("killed_nodes", {})
        self.summary["exited_processes"] = self.processes.get_exited_names()
        self.summary["exited_processes"].remove("bench")
        self.summary["store"] = self.get_store_statistics()
        self.summary["nodes"] = {
            index: self.get_node_status(index)
            for index in self.host.node_indexes
            if index not in killed_nodes and f"node-{index}" not in self.summary["exited_processes"]
        }
        (self.directory / "summary.json").write_text(json.dumps(self.summary))
        for path in [self.directory / "timeline.jsonl", *self.directory.glob("*.csv")]:
            Path(f"{path}.gz").write_bytes(gzip.compress(path.read_bytes(), compresslevel=6))
            path.unlink()

    def run_benchmark(self) -> int:
        """Returns the generator's exit code."""
        start_time = self.start_cluster()
        self.summary["measure_start_time"] = start_time + self.arguments.warmup
        self.start_generator(start_time)
        threading.Thread(target=self.record_usage, daemon=True).start()
        if self.arguments.event:
            self.run_event(self.summary["measure_start_time"] + self.arguments.event_start)
        timeout_s = self.arguments.warmup + self.arguments.duration + END_TIMEOUT_S
        wait_until(lambda: "bench" in self.processes.get_exited_names(), "the load", timeout_s)
        self.save_results()
        # The other hosts' generators still read through this host's nodes and emulator.
        self.coordinator.announce_phase("finished")
        for host in self.hosts:
            self.coordinator.wait_for_end(host, END_TIMEOUT_S)
        return self.processes.get_exit_code("bench") or 0


def main() -> int:
    run = HostRun(parse_arguments())
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    try:
        return run.run_benchmark()
    finally:
        run.processes.kill_processes()


if __name__ == "__main__":
    sys.exit(main())
