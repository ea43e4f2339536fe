"""A host that runs one shard of the emulator."""

import json
import os
import subprocess
import time
from pathlib import Path

from backlog_figures import STATUS_FIELDS, STATUS_PREFIX
from coordination import REQUEST_TIMEOUT_S
from deed_processes import run_deed, wait_until
from fleet_events import Event
from fleet_plan import SEED_TIMEOUT_S, ZONAL_BUCKETS, FleetPlan, Host
from fleet_timeline import Sample
from host_run import EXCHANGE_TIMEOUT_S, HostRun
from host_usage import MEMORY_BYTES
from processes import JsonObject, Process
from seeded_pool import SeededPool

PROBE_CLIENT = "probe"
SLOW_STORE_FACTOR = 30
COLLECTOR_SAMPLE_INTERVAL_S = 2
# The emulator's share of a host's memory, above which it spreads new keys over all shards.
LOCAL_MEMORY_FRACTION = 0.7


class StoreHost(HostRun):
    def __init__(self, plan: FleetPlan, host: Host, output_directory: Path) -> None:
        super().__init__(plan, host, output_directory)
        self._shard_index = plan.store_hosts.index(host)
        self._access = plan.get_access(self._shard_index)
        self._caller = self._access.create_caller(REQUEST_TIMEOUT_S)

    def start_servers(self) -> None:
        options, certificate = self.options, self.options.tls_certificate_file
        arguments = ["--random-etags", "--enforce-prefix-rates", "--exempt-client", PROBE_CLIENT]
        arguments += [f"--tls-certificate-file={certificate}", f"--shard-ca-file={certificate}"]
        arguments += [f"--tls-key-file={options.tls_key_file}", f"--seed={self._shard_index}"]
        arguments += [f"--max-local-bytes={int(MEMORY_BYTES * LOCAL_MEMORY_FRACTION)}"]
        if options.zonal_logs:
            arguments += [f"--bucket={name}" for name in ("deed", *ZONAL_BUCKETS)]
        if self.plan.seeded_pool:
            arguments += self.plan.seeded_pool.get_emulator_arguments()
        arguments += [f"--shard-index={self._shard_index}", *options.emulator_arguments, "--shard"]
        arguments += [self.plan.get_access(i).endpoint for i in range(len(self.plan.store_hosts))]
        address = f"{options.bind_address}:{self.host.emulator_port}"
        description = self._access.describe_emulator(options.bin_directory, address, arguments)
        emulator = Process(description, self.output_directory / "emulator.log")
        self.processes.append(("emulator", emulator))
        emulator.wait_until_ready(self._get_statistics)
        self.coordinator.publish_value("emulator", True)
        if self.plan.seeded_pool:
            self._seed_pool(self.plan.seeded_pool)

    def start_measurement(self) -> None:
        self.start_sampler(self._sample_emulator)
        if self._shard_index == 0:
            self.start_sampler(self._sample_collector)

    def run_event(self, event: Event) -> None:
        settings: object
        name = "faults"
        if event.kind.request_limits:
            name, settings = "limits", event.get_request_limits(self.plan.node_count)
        elif event.name == "brownout":
            settings = json.loads(Path(__file__).with_name("brownout.json").read_text())
        elif event.name == "bucket-outage":
            methods = ["PUT", "DELETE", "GET", "LIST"]
            settings = {"bucket": ZONAL_BUCKETS[0], "methods": methods, "drop_reply": 1}
        elif event.name == "slow-store":
            settings = [
                {"client": f"server-{index}", "latency_multiplier": SLOW_STORE_FACTOR}
                for index in self.get_affected_nodes(event)
            ]
        else:
            return
        self.wait_for_start(event)
        self._configure_emulator(name, settings)
        self.timeline.sleep_until(event.end_s)
        self._configure_emulator(name, {})

    def finish_measurement(self, deadline: float) -> None:
        self.summary["store"] = self._get_statistics()

    def _seed_pool(self, pool: SeededPool) -> None:
        """Each store host writes its share to its own shard. The first runs the other two steps."""
        hosts, start_time = self.plan.store_hosts, time.monotonic()
        arguments = [*pool.get_seed_arguments(), f"--jobs={2 * len(os.sched_getaffinity(0))}"]
        arguments += [f"--workers={len(hosts)}", f"--worker-index={self._shard_index}"]
        for host in hosts:
            self.coordinator.wait_for_value("emulator", host)
        for step, step_hosts in (("create", hosts[:1]), ("write", hosts), ("install", hosts[:1])):
            if self.host in step_hosts:
                run_deed(
                    *arguments,
                    step,
                    env=self._access.get_environment(PROBE_CLIENT),
                    timeout_s=SEED_TIMEOUT_S,
                    executable=self.options.bin_directory / "deed-seed",
                )
                self.coordinator.publish_value(f"seed.{step}", True)
            for host in step_hosts:
                self.coordinator.wait_for_value(f"seed.{step}", host, SEED_TIMEOUT_S)
            if step == "create":
                self._configure_emulator("synthetic-blobs", {})
        self.summary["seed_duration_s"] = round(time.monotonic() - start_time, 1)
        # The seeded catalog and index are no garbage, and synthetic blobs take no space.
        self.summary["seeded_overhead_bytes"] = self._get_statistics()["stored_bytes"]
        if self.host == hosts[0]:
            self.summary["seeded_overhead_bytes"] -= self._get_collector_status()["logical_bytes"]

    def _configure_emulator(self, name: str, settings: object) -> None:
        """Retries, because a retry storm of the nodes can delay this request too."""

        def send_settings() -> bool:
            self._caller.configure_emulator(self._access.endpoint, name, settings)
            return True

        wait_until(send_settings, f"the emulator's {name}", EXCHANGE_TIMEOUT_S)

    def _get_statistics(self) -> JsonObject:
        return self._caller.get_store_statistics(self._access.endpoint, prefix="pool/")

    def _sample_emulator(self) -> list[Sample]:
        statistics = self._get_statistics()
        totals = statistics["requests"] | statistics["faults"]
        totals |= {f"server_errors.{name}": n for name, n in statistics["server_errors"].items()}
        for name in ("delete_key_count", "deleted_object_count", "uploaded_bytes"):
            totals[name] = statistics[name]
        totals = {f"emulator.{name}": total for name, total in totals.items()}
        gauges = {f"emulator.{name}": statistics[name] for name in ("object_count", "stored_bytes")}
        blobs = statistics["prefixes"].get("pool/blobs/", {})
        gauges["emulator.blob_count"] = blobs.get("object_count", 0)
        return [Sample(0, totals, gauges)]

    def _get_collector_status(self) -> JsonObject:
        result = run_deed(
            *("gc", "status", "--json"),
            env=self._access.get_environment(PROBE_CLIENT),
            executable=self.options.bin_directory / "deed",
        )
        return dict(json.loads(result.stdout))

    def _sample_collector(self) -> list[Sample]:
        if round(self.timeline.get_time_s()) % COLLECTOR_SAMPLE_INTERVAL_S != 0:
            return []
        try:
            status = self._get_collector_status()
        except (RuntimeError, subprocess.TimeoutExpired):  # An event can fail its requests.
            return []
        return [Sample(0, {}, {STATUS_PREFIX + name: status[name] for name in STATUS_FIELDS})]
