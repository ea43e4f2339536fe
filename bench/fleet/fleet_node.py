"""One `deed node` of a run: its restarts and its counters."""

import urllib.error
from collections import Counter, deque
from pathlib import Path

from coordination import REQUEST_TIMEOUT_S
from fleet_plan import FleetPlan, Host
from fleet_timeline import BUCKET_SEPARATOR, STAGE_PREFIX, Sample
from processes import JsonObject, NodeProcess

# With the default of 8 minutes, the garbage would not fit in the store's memory.
RETENTION_S = 20
UPLOAD_WINDOW_S = 5


def parse_table_index(shard_name: str) -> int:
    """`deed bench` names its tables RUN.shared, which has index 0, and RUN.tINDEX.

    The shards of a split table are NAMESPACE#NUMBER.
    """
    namespace = shard_name.partition("#")[0]
    return 0 if namespace.endswith(".shared") else int(namespace.rpartition(".t")[2])


class FleetNode:
    def __init__(self, plan: FleetPlan, host: Host, index: int, log_directory: Path) -> None:
        """Starts the process, without waiting until it is ready."""
        self._plan, self._host, self.index = plan, host, index
        self._caller = plan.get_access(index).create_caller(REQUEST_TIMEOUT_S)
        self._port_generation = 0
        self._health_counts: Counter[int] = Counter()  # Of unhealthy responses, by pid.
        self._uploaded_totals: deque[int] = deque([0], maxlen=UPLOAD_WINDOW_S + 1)
        self._led_namespaces: list[str] = []
        self.process = NodeProcess(self._describe_process(), log_directory)

    def wait_until_ready(self) -> None:
        self.process.wait_until_ready(self._get_status)

    def change_peer_port(self) -> None:
        """Takes effect at the next restart."""
        self._port_generation += 1
        self.process.description.update(self._describe_process())

    def get_recently_uploaded_bytes(self) -> int:
        return self._uploaded_totals[-1] - min(self._uploaded_totals.copy())

    def get_led_tables(self) -> list[int]:
        return sorted({parse_table_index(name) for name in self._led_namespaces})

    def sample_counters(self) -> list[Sample]:
        pid = self.process.description["pid"]
        status = self._get_status()
        self._led_namespaces = status["led_namespaces"]
        self._uploaded_totals.append(status["counters"]["store.bytes_sent"])
        self._health_counts[pid] += not self._is_healthy()
        totals = status["counters"] | {"node.unhealthy_samples": self._health_counts[pid]}
        for stage, buckets in status.get("stages", {}).items():  # Version 0.2.0 has none.
            totals |= {f"{STAGE_PREFIX}{stage}{BUCKET_SEPARATOR}{us}": n for us, n in buckets}
        return [Sample(pid, totals, {"node.led_table_count": len(self._led_namespaces)})]

    def _is_healthy(self) -> bool:
        try:
            self._caller.fetch_bytes(self.process.url + "/healthz")
        except urllib.error.HTTPError:
            return False
        return True

    def _get_status(self) -> JsonObject:
        return dict(self._caller.fetch_json(self.process.url + "/v1/status"))

    def _describe_process(self) -> JsonObject:
        options, host = self._plan.options, self._host
        peer_port = host.get_peer_port(self.index, self._port_generation)
        settings: dict[str, object] = {
            "server-id": f"server-{self.index}",
            "listen": f"{options.bind_address}:{host.get_api_port(self.index)}",
            "peer-listen": f"{options.bind_address}:{peer_port}",
            "peer-advertise": f"{host.address}:{peer_port}",
        }
        if not any(argument.startswith("--gc-retention") for argument in options.node_arguments):
            settings["gc-retention"] = RETENTION_S
        if not options.no_zones:
            settings["zone"] = f"zone-{host.zone_index}"
        return self._plan.get_access(self.index).describe_node(
            options.node_bin_directory or options.bin_directory,
            host.get_node_url(self.index),
            settings,
            options.node_arguments,
        )
