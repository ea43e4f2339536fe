"""A host that runs nodes, and the generator of their load."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from deed_processes import create_environment, run_deed
from fleet_events import Event
from fleet_node import FleetNode
from fleet_plan import SEED_TIMEOUT_S, ZONAL_BUCKETS, FleetPlan, Host
from generator_output import EventScope, import_calls, import_timeline
from host_run import HostRun
from processes import Process
from store_host import PROBE_CLIENT

PROBE_PUTS_PER_SECOND_PER_NODE = 1
VERIFIED_PARTS_PER_HOST = 200
# The rate rises linearly during this fraction of the warm-up, while tables get their first leaders.
RAMP_FRACTION = 2 / 3
SLOW_CPU_FACTOR = 10
SLOW_CPU_SLICE_S = 0.004


def send_signal(nodes: list[FleetNode], signal_number: signal.Signals) -> None:
    for node in nodes:
        node.process.send_signal(signal_number)


def restart_killed_nodes(nodes: list[FleetNode]) -> None:
    for node in nodes:
        node.process.restart()


class NodeHost(HostRun):
    def __init__(self, plan: FleetPlan, host: Host, output_directory: Path) -> None:
        super().__init__(plan, host, output_directory)
        self._nodes: list[FleetNode] = []

    def start_servers(self) -> None:
        for host in self.plan.store_hosts:
            self.coordinator.wait_for_value("emulator", host)
        if self.plan.seeded_pool:
            self.coordinator.wait_for_value(
                "seed.install", self.plan.store_hosts[0], SEED_TIMEOUT_S
            )
        indexes = self.host.node_indexes
        if self.host.index == 0:
            self._start_nodes(indexes[:1])  # It creates the pool, so the others skip the probe.
            if self.options.zonal_logs:
                self._enable_zonal_logs()
            self.coordinator.publish_value("pool", True)
            indexes = indexes[1:]
        self.coordinator.wait_for_value("pool", self.plan.hosts[0])
        self._start_nodes(indexes)

    def start_measurement(self) -> None:
        environment = self.plan.get_access(self.host.index).get_environment(PROBE_CLIENT)
        description = {"command": self._build_generator_command(), "env": environment}
        self._generator = Process(description, self.output_directory / "generator.log")
        self.processes.append(("generator", self._generator))
        for node in self._nodes:
            self.start_sampler(node.sample_counters)

    def run_event(self, event: Event) -> None:
        uploads = [node.get_recently_uploaded_bytes() for node in self._nodes]
        self.publish_event_value("uploads", event, uploads)
        if self.host.index == 0:
            self.publish_event_value("affected_nodes", event, self._select_affected_nodes(event))
        indexes = [] if event.kind.target == "none" else self.get_affected_nodes(event)
        nodes = [node for node in self._nodes if node.index in indexes]
        self.wait_for_start(event)
        tables = [table for node in nodes for table in node.get_led_tables()]
        self.publish_event_value("affected_tables", event, tables)
        self._apply_event(event, nodes)

    def finish_measurement(self, deadline: float) -> None:
        scopes = [self._fetch_scope(event) for event in self.plan.events]
        if not self._generator.wait_for_exit(max(0, deadline - time.time())):
            raise RuntimeError("the generator did not exit before the deadline")
        lines = self._generator.log_path.read_text().splitlines()
        if not lines or not lines[-1].startswith("{"):
            raise RuntimeError(f"the generator printed no report: {lines[-1:]}")
        report = json.loads(lines[-1])
        self.summary["generator"] = {
            name: value for name, value in report.items() if not name.endswith("_histogram")
        }
        warmup_s, seconds = self.options.warmup, self.timeline.seconds
        with self.timeline.lock:
            import_timeline(self.output_directory / "timeline.jsonl", warmup_s, seconds)
            for kind in ("publish", "resolve"):
                path = self.output_directory / f"{kind}.csv"
                import_calls(kind, path, warmup_s, scopes, seconds)
        self.summary["scopes"] = [scope.encode_json() for scope in scopes]

    def _start_nodes(self, indexes: range) -> None:
        for index in indexes:
            self._nodes.append(FleetNode(self.plan, self.host, index, self.output_directory))
            self.processes.append(("node", self._nodes[-1].process))
        for node in self._nodes:
            node.wait_until_ready()

    def _enable_zonal_logs(self) -> None:
        """Restarts the running node, which would keep its log while it is idle."""
        environment = create_environment(self.plan.get_access(0).get_environment())
        executable = self.options.bin_directory / "deed"
        run_deed("zonal", "enable", *ZONAL_BUCKETS, env=environment, executable=executable)
        send_signal(self._nodes, signal.SIGKILL)
        restart_killed_nodes(self._nodes)
        self._nodes[0].wait_until_ready()

    def _build_generator_command(self) -> list[str]:
        options, indexes = self.options, self.host.node_indexes
        settings = {
            "run-name": options.run_name,
            "start-time-ms": int((self.timeline.start_time - options.warmup) * 1000),
            "duration": options.warmup + self.plan.duration_s,
            "first-loaded-node": indexes.start,
            "loaded-nodes": len(indexes),
            "settle-timeout": options.settle_timeout,
            "verify-timeout": options.settle_timeout,
            "verify-parts": VERIFIED_PARTS_PER_HOST,
            "probe-rate": PROBE_PUTS_PER_SECOND_PER_NODE * len(indexes),
            "timeline": self.output_directory / "timeline.jsonl",
            "publishes": self.output_directory / "publish.csv",
            "resolves": self.output_directory / "resolve.csv",
        }
        command = [str(options.bin_directory / "deed"), "bench", "--json", "--histograms"]
        command += [f"--{name}={value}" for name, value in settings.items()]
        for change in self._list_rate_changes():
            command += ["--rate-change", *map(str, change)]
        for host in self.plan.node_hosts:
            command += [f"--node={host.get_node_url(index)}" for index in host.node_indexes]
        return [*command, *options.bench_arguments]

    def _list_rate_changes(self) -> list[tuple[int, int, float]]:
        """Returns the start since that of the warm-up, the duration and the factor of each."""
        warmup_s = self.options.warmup
        ramp_s = int(warmup_s * RAMP_FRACTION)
        changes = [(second, 1, round((second + 1) / ramp_s, 4)) for second in range(ramp_s)]
        factors = {"burst": self.options.burst_factor}
        if self.host in self.plan.last_zone_hosts:
            factors["zone-loss"] = 0  # The zone's callers are lost with it.
        return changes + [
            (warmup_s + event.start_s, event.end_s - event.start_s, factors[event.name])
            for event in self.plan.events
            if event.name in factors
        ]

    def _select_affected_nodes(self, event: Event) -> list[int]:
        if event.kind.target == "none":
            return []
        if event.kind.target == "last-zone":
            return [index for host in self.plan.last_zone_hosts for index in host.node_indexes]
        hosts = self.plan.node_hosts
        with ThreadPoolExecutor(len(hosts)) as executor:
            lists = executor.map(lambda host: self.fetch_event_value("uploads", event, host), hosts)
            uploads = [byte_count for byte_counts in lists for byte_count in byte_counts]
        if event.kind.target == "busiest-node":
            return [uploads.index(max(uploads))]
        busiest = max(hosts, key=lambda host: sum(uploads[index] for index in host.node_indexes))
        return list(busiest.node_indexes)

    def _apply_event(self, event: Event, nodes: list[FleetNode]) -> None:
        """`nodes` are this host's affected nodes."""
        match event.name:
            case "slow-cpu":
                self._limit_cpu(nodes, event.end_s)
            case "kill-leader":
                send_signal(nodes, signal.SIGKILL)
                self.timeline.sleep_until(event.end_s)
                restart_killed_nodes(nodes)
            case "pause-leader":
                send_signal(nodes, signal.SIGSTOP)
                self.timeline.sleep_until(event.end_s)
                send_signal(nodes, signal.SIGCONT)
            case "zone-loss":
                send_signal(nodes, signal.SIGSTOP)  # A lost machine closes no connection.
                self.timeline.sleep_until(event.end_s)
                send_signal(nodes, signal.SIGKILL)
                restart_killed_nodes(nodes)
            case "restart-all":
                send_signal(self._nodes, signal.SIGKILL)
                for node in self._nodes:
                    node.change_peer_port()
                restart_killed_nodes(self._nodes)
            case "rolling-restart":
                with ThreadPoolExecutor(len(self._nodes)) as executor:
                    list(executor.map(lambda node: self._restart_in_turn(event, node), self._nodes))

    def _limit_cpu(self, nodes: list[FleetNode], end_s: float) -> None:
        """Lets the nodes run for a fraction of the time, as a hypervisor does. Needs no cgroup."""
        while nodes and self.timeline.get_time_s() < end_s:
            start_s = time.monotonic()
            send_signal(nodes, signal.SIGCONT)
            time.sleep(SLOW_CPU_SLICE_S)
            send_signal(nodes, signal.SIGSTOP)
            time.sleep((time.monotonic() - start_s) * (SLOW_CPU_FACTOR - 1))
        send_signal(nodes, signal.SIGCONT)

    def _restart_in_turn(self, event: Event, node: FleetNode) -> None:
        """The restarts are evenly spaced: each host's first node, then each host's second."""
        position = self._nodes.index(node) * len(self.plan.node_hosts) + self.host.index
        interval_s = (event.end_s - event.start_s) / self.plan.node_count
        self.timeline.sleep_until(event.start_s + position * interval_s)
        node.process.send_signal(signal.SIGTERM)
        node.process.restart()

    def _fetch_scope(self, event: Event) -> EventScope:
        """A failed exchange is an error of the run, but the calls are still imported."""
        nodes: set[int] = set()
        tables: set[int] = set()
        with self.record_error(f"the scope of {event.name}"):
            if event.kind.target != "none":
                nodes.update(self.get_affected_nodes(event))
            for host in self.plan.node_hosts:
                if nodes.intersection(host.node_indexes):
                    tables.update(self.fetch_event_value("affected_tables", event, host))
        return EventScope(event, nodes, tables)
