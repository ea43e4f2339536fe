"""Applies the steps of a scenario to a cluster."""

import collections
import contextlib
import http.client
import signal
import sys
import threading
import time

from collector_actor import CollectorActor
from deed_processes import wait_until
from fault_scenarios import Action, Scenario, Step
from local_cluster import LocalCluster
from measurements import measure_failover, measure_halves
from network_cluster import NetworkCluster
from processes import NodeProcess

NODE_SIGNALS = {
    Action.KILL: signal.SIGKILL,
    Action.PAUSE: signal.SIGSTOP,
    Action.RESUME: signal.SIGCONT,
}
ACTOR_SIGNALS = {
    Action.KILL_ACTOR: signal.SIGKILL,
    Action.PAUSE_ACTOR: signal.SIGSTOP,
    Action.RESUME_ACTOR: signal.SIGCONT,
}


class FaultInjector:
    def __init__(
        self, cluster: LocalCluster, scenario: Scenario, actors: list[CollectorActor]
    ) -> None:
        # The results of the MEASURE_ actions, by action name.
        self.measurements: dict[str, list[object]] = collections.defaultdict(list)
        self.deleted_object_count = 0  # Before the last change of the store's faults.
        self._cluster = cluster
        self._scenario = scenario
        self._actors = actors

    def run_steps(self) -> None:
        start_time = time.monotonic()
        for step in self._scenario.steps:
            self._wait_until_time(start_time + step.time_s)
            print(f"{time.monotonic() - start_time:6.2f} s {step.describe()}", file=sys.stderr)
            if (measurement := self._apply_step(step)) is not None:
                self.measurements[step.action.name.lower()].append(measurement)
                # An overrun shifts the schedule, so that no later fault is shortened.
                start_time = max(start_time, time.monotonic() - step.time_s - step.duration_s)

    def _wait_until_time(self, due_time: float) -> None:
        while (remaining_s := due_time - time.monotonic()) > 0:
            time.sleep(min(remaining_s, 1))
            for node in self._cluster.nodes if self._scenario.has_healthy_nodes else []:
                try:
                    self._cluster.get_status(node)
                except OSError as error:
                    raise RuntimeError(f"{node.server_id} does not serve: {error}") from error

    def _list_namespaces(self, node: NodeProcess) -> None:
        """The node may be down, and the store's listing incomplete, so any result is legal."""
        with contextlib.suppress(OSError, http.client.HTTPException):
            self._cluster.send_request(node.url + "/v1/namespaces")

    def _apply_step(self, step: Step) -> object:
        """Returns the step's measurement, if it has one."""
        cluster = self._cluster
        node, peer = cluster.nodes[step.node_index], cluster.nodes[step.node_index - 1]
        match step.action:
            case action if action in NODE_SIGNALS:
                node.send_signal(NODE_SIGNALS[action])
            case action if action in ACTOR_SIGNALS:
                self._actors[step.node_index].send_signal(ACTOR_SIGNALS[action])
            case Action.RESTART:
                cluster.restart_process(node)
            case Action.SET_STORE_FAULTS:
                self.deleted_object_count = cluster.get_store_statistics()["deleted_object_count"]
                cluster.set_store_faults(step.store_faults)
            case Action.LIST_NAMESPACES:
                threading.Thread(target=self._list_namespaces, args=[node], daemon=True).start()
            case Action.KILL_STORE if cluster.emulator:
                cluster.emulator.send_signal(signal.SIGKILL)
            case Action.RESTART_STORE if cluster.emulator:
                cluster.restart_process(cluster.emulator)
                wait_until(cluster.get_store_statistics, "the restarted emulator serves")
            case Action.SET_PARTITION if isinstance(cluster, NetworkCluster):
                cluster.set_partition(step.partition)
            case Action.MEASURE_HALVES:
                return measure_halves(cluster, step.duration_s)
            case Action.MEASURE_RESTART:
                return measure_failover(cluster, node, node, signal.SIGKILL)
            case Action.MEASURE_KILLED_LEADER:
                return measure_failover(cluster, node, peer, signal.SIGKILL)
            case Action.MEASURE_PAUSED_LEADER:
                return measure_failover(cluster, node, peer, signal.SIGSTOP)
            case _:
                raise RuntimeError(f"this cluster does not support {step.action.name}")
        return None
