"""The phases of a run, which node hosts and store hosts share."""

import contextlib
import dataclasses
import json
import lzma
import os
import threading
import traceback
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from pathlib import Path

from coordination import Coordinator
from fleet_events import Event
from fleet_plan import FleetPlan, Host
from fleet_timeline import Sample, Timeline
from host_usage import sample_host, sample_process
from processes import JsonObject, Process

SUMMARY_NAME = "summary.json.xz"
# Lets every host leave the barrier, and every generator query all nodes.
START_DELAY_S = 3
START_DELAY_PER_HOST_S = 0.04
# The affected nodes of an event are selected this long before its start.
SELECTION_LEAD_S = 2
EXCHANGE_TIMEOUT_S = 30
# For a generator's last tries and its check, beyond its settlement and its verification.
REPORT_TIMEOUT_S = 60


class HostRun(ABC):
    def __init__(self, plan: FleetPlan, host: Host, output_directory: Path) -> None:
        self.plan, self.options, self.host = plan, plan.options, host
        self.output_directory = output_directory
        output_directory.mkdir(parents=True)
        self.coordinator = Coordinator(self.options.run_name, self.options.bind_address, host)
        self.timeline = Timeline(0, plan.duration_s)
        self.processes: list[tuple[str, Process]] = []  # With the kind of each.
        self.summary: JsonObject = {
            "host_index": host.index,
            "host_count": len(plan.hosts),
            "node_host_count": len(plan.node_hosts),
            "role": "node" if host.node_indexes else "store",
            "core_count": os.cpu_count(),
            "node_count": plan.node_count,
            "healthy_duration_s": self.options.duration,
            "events": [dataclasses.asdict(event) for event in plan.events],
            "errors": [],
        }

    @abstractmethod
    def start_servers(self) -> None:
        """Returns once they are ready."""

    @abstractmethod
    def start_measurement(self) -> None:
        """Runs before the warm-up."""

    @abstractmethod
    def run_event(self, event: Event) -> None:
        """Runs from shortly before the event until it is undone."""

    @abstractmethod
    def finish_measurement(self, deadline: float) -> None:
        """Runs after the load. `deadline` is a Unix time."""

    def run_phases(self) -> bool:
        """Returns whether there was no error. Once the load has started, none ends the run."""
        self.start_servers()
        start_time = self.coordinator.pass_barrier("servers", self.plan.node_hosts)
        start_time += START_DELAY_S + START_DELAY_PER_HOST_S * len(self.plan.hosts)
        self.timeline.start_time = start_time + self.options.warmup
        self.start_measurement()
        self.start_sampler(self._sample_usage)
        for event in self.plan.events:
            self.timeline.sleep_until(event.start_s - SELECTION_LEAD_S)
            with self.record_error(event.name):
                self.run_event(event)
        self.timeline.sleep_until(self.plan.duration_s + 1)
        deadline = self.timeline.start_time + self.plan.duration_s
        deadline += 2 * self.options.settle_timeout + REPORT_TIMEOUT_S
        with self.record_error("after the load"):
            self.finish_measurement(deadline)
        for kind, process in self.processes:
            if kind != "generator":
                with self.record_error(kind):
                    process.check_running()
        # The other hosts' generators still read through this host's nodes or emulator.
        self.coordinator.publish_value("finished", True)
        self._write_summary()
        self.coordinator.wait_for_end(self.plan.node_hosts, deadline)
        return not self.summary["errors"]

    def stop_processes(self) -> None:
        for _, process in self.processes:
            process.stop()

    def start_sampler(self, read_samples: Callable[[], list[Sample]]) -> None:
        record = self.timeline.record_samples
        threading.Thread(target=record, args=[read_samples], daemon=True).start()

    def get_affected_nodes(self, event: Event) -> list[int]:
        """The first host selects them."""
        return list(self.fetch_event_value("affected_nodes", event, self.plan.hosts[0]))

    def publish_event_value(self, name: str, event: Event, value: list[int]) -> None:
        self.coordinator.publish_value(f"{name}.{event.start_s}", value)

    def fetch_event_value(self, name: str, event: Event, host: Host) -> list[int]:
        name = f"{name}.{event.start_s}"
        return list(self.coordinator.wait_for_value(name, host, EXCHANGE_TIMEOUT_S))

    def wait_for_start(self, event: Event) -> None:
        self.timeline.sleep_until(event.start_s)
        delay_ms = round(1000 * (self.timeline.get_time_s() - event.start_s))
        with self.timeline.lock:
            self.timeline.seconds[event.start_s].peaks["event.start_delay_ms"] = delay_ms

    @contextlib.contextmanager
    def record_error(self, context: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            traceback.print_exc()
            self.summary["errors"].append(f"host {self.host.index}, {context}: {error!r}")

    def _sample_usage(self) -> list[Sample]:
        samples = [sample_host()]
        for kind, process in self.processes:
            with contextlib.suppress(OSError):
                samples.append(sample_process(kind, process.description["pid"]))
        return samples

    def _write_summary(self) -> None:
        with self.timeline.lock:
            self.summary["seconds"] = [second.encode_json() for second in self.timeline.seconds]
        text = json.dumps(self.summary, separators=(",", ":"))
        (self.output_directory / SUMMARY_NAME).write_bytes(lzma.compress(text.encode(), preset=6))
