"""The cases in which a node, the network or the store fails."""

import io
import os
import signal
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from recovery_cluster import Json
from recovery_run import SMALL_PARTS, Case, Measurement, Run, ViolationError, get_percentile


def start_reference_load(run: Run, duration_s: int, warmup_s: int = 20) -> None:
    run.cluster.start_nodes(12)
    run.start_main_load(SMALL_PARTS, run.get_fleet_rate(), duration_s, warmup_s=warmup_s)


def select_victim(run: Run) -> int:
    """Returns the index of the busiest leader, at time 0."""
    run.sleep_until(-0.5)
    index = run.cluster.find_busiest_leader()
    table_count = run.cluster.count_led_tables(index)
    run.sleep_until(0)
    run.record_event(f"fault at node {index}, which leads {table_count} tables")
    return index


def fail_busiest_leader(
    run: Run, signal_number: int, limit_ms: int, workload: Json = SMALL_PARTS
) -> list[Measurement]:
    run.cluster.start_nodes(12)
    run.start_main_load(workload, run.get_fleet_rate(), 12)
    index = select_victim(run)
    run.cluster.nodes[index].send_signal(signal_number)
    run.sleep_until(9)
    run.cluster.nodes[index].kill()
    run.finish_loads()
    latencies = run.select_latencies(-1, 8, excluded_nodes=[index])
    return [Measurement("slowest_publish_ms", max(latencies), limit_ms)]


def kill_after_throttling(run: Run) -> list[Measurement]:
    """The store answers 503 to a random 9% of the requests for 3 s, and then a leader is killed."""
    start_reference_load(run, 18, warmup_s=4)
    run.sleep_until(0)
    index = run.cluster.find_busiest_leader()
    run.cluster.set_store_faults({"throttle": 0.09})
    run.sleep_until(3)
    run.cluster.set_store_faults({})
    run.sleep_until(4)
    run.cluster.nodes[index].kill()
    run.record_event(f"SIGKILL to node {index}, 1 s after the last 503")
    run.finish_loads()
    latencies = run.select_latencies(3, 18, excluded_nodes=[index])
    return [Measurement("slowest_publish_ms", max(latencies), 2000)]


def list_after_kill(run: Run) -> list[Measurement]:
    """One node lists 600 idle tables of a killed leader, and then a table of a healthy one."""
    run.cluster.start_nodes(6)
    run.start_main_load(SMALL_PARTS, 60, 12, warmup_s=8)
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as file:
        file.addfile(tarfile.TarInfo("data"))

    def time_call(index: int, method: str, table: str) -> int:
        start_s, body = run.get_time_s(), archive.getvalue() if method == "PUT" else None
        target = f"/v1/namespaces/{table}/parts" + ("/part" if body else "")
        reply = run.cluster.call_node(index, method, target, body)
        if [part["name"] for part in reply["parts"]] != ["part"]:
            raise ViolationError(f"{method} of table={table} returned {reply}")
        return int(1000 * (run.get_time_s() - start_s))

    tables = [f"idle_{index}" for index in range(600)]
    with ThreadPoolExecutor(len(tables)) as executor:
        list(executor.map(partial(time_call, 0, "PUT"), tables))
        time_call(1, "PUT", "healthy")
        run.sleep_until(0)
        run.cluster.nodes[0].kill()
        latencies = executor.map(partial(time_call, 1, "GET"), tables)
        time.sleep(0.3)
        healthy_ms = time_call(1, "GET", "healthy")
        slowest_ms = max(latencies)
    run.finish_loads()
    return [
        Measurement("slowest_listing_ms", slowest_ms, 2000),
        Measurement("healthy_listing_ms", healthy_ms, 400),
    ]


def restart_nodes(
    run: Run, signal_number: int, period_s: int, limit_ms: int, node_fraction: float = 1
) -> list[Measurement]:
    """Restarts `node_fraction` of 48 nodes, at even intervals within `period_s`."""
    cluster = run.cluster
    cluster.start_nodes(48)
    run.start_main_load(SMALL_PARTS, run.get_fleet_rate(40), period_s + 15)
    restart_count = int(node_fraction * len(cluster.nodes))

    def restart_node(index: int) -> tuple[float, float]:
        run.sleep_until(index * period_s / restart_count)
        signal_s = run.get_time_s()
        cluster.nodes[index].send_signal(signal_number)
        cluster.nodes[index].wait()
        exit_s = run.get_time_s()
        cluster.start_node(index)
        return exit_s - signal_s, run.get_time_s() - exit_s

    with ThreadPoolExecutor(restart_count) as executor:
        durations = list(executor.map(restart_node, range(restart_count)))
    for phase, values in zip(("exit", "start"), zip(*durations, strict=True), strict=True):
        print(f"{phase}_s: median {get_percentile(values, 0.5):.2f}, maximum {max(values):.2f}")
    run.finish_loads()
    end_s = period_s + 3
    for counter in ("cpu_ms", "store", "node.terms_bound", "net.peer_connection_opened"):
        extra_rate = run.get_mean_rate(counter, 0, end_s) - run.get_usual_rate(counter)
        print(f"additional {counter} for each restart: {extra_rate * end_s / restart_count:.0f}")
    return [Measurement("publish_p99_ms", run.get_p99(0, end_s), limit_ms)]


def restart_nodes_on_two_cores(run: Run) -> list[Measurement]:
    """The nodes share two cores, which they nearly fill without a fault."""
    run.cluster.node_cores = sorted(os.sched_getaffinity(0))[-2:]
    return restart_nodes(run, signal.SIGTERM, period_s=30, limit_ms=600)


def starve_busiest_leader(run: Run, run_s: float, stop_s: float) -> list[Measurement]:
    """For 20 s, the leader runs for `run_s` and stops for `stop_s` in turn."""
    start_reference_load(run, 25)
    index = select_victim(run)
    while run.get_time_s() < 20:
        run.cluster.nodes[index].send_signal(signal.SIGSTOP)
        time.sleep(stop_s)
        run.cluster.nodes[index].send_signal(signal.SIGCONT)
        time.sleep(run_s)
    run.record_event(f"end of the fault; it leads {run.cluster.count_led_tables(index)} tables")
    run.finish_loads()
    p99_ms = run.get_p99(5, 20, excluded_nodes=[index])
    return [Measurement("other_callers_p99_ms_after_5_s", p99_ms, 300)]


def slow_down_busiest_log(run: Run) -> list[Measurement]:
    """The store answers the requests for the busiest log 20 times as slowly, without a 503."""
    start_reference_load(run, 25)
    log_id = run.cluster.get_node_status(select_victim(run))["log_id"]
    run.cluster.set_store_faults({"key_prefix": f"pool/logs/{log_id}/", "latency_multiplier": 20})
    run.sleep_until(20)
    run.cluster.set_store_faults({})
    run.finish_loads()
    return [Measurement("publish_p99_ms_after_10_s", run.get_p99(10, 20), 400)]


def saturate_store(run: Run) -> list[Measurement]:
    """The queue of the logs serves 0.2 times the usual rate for 10 s, and then 1.25 times."""
    proxy = run.cluster.start_store_proxy()
    run.cluster.start_nodes(16)
    workload = SMALL_PARTS | {"read_back_fraction": 0.3, "tables_per_node": 2}
    run.start_main_load(workload, run.get_fleet_rate(5), 50)
    run.sleep_until(0.5)
    usual_rate = run.get_usual_rate("log_requests")
    for time_s, factor in ((1, 0.2), (11, 1.25)):
        run.sleep_until(time_s)
        proxy.requests_per_second.value = factor * usual_rate
        run.record_event(f"capacity {factor * usual_rate:.0f}/s")
    run.sleep_until(50)
    proxy.requests_per_second.value = 1e9
    run.finish_loads()
    return [Measurement("recovery_s", run.get_recovery_s(11, max_p99_ms=1500), 5)]


def partition_zones(
    run: Run, zone_pairs: list[tuple[int, int]], duration_s: int
) -> list[Measurement]:
    """The zones of each pair cannot reach each other. All reach the store."""
    run.cluster.create_zone_networks()
    start_reference_load(run, duration_s + 18)
    for time_s, is_active in ((0, True), (duration_s, False)):
        run.sleep_until(time_s)
        run.cluster.set_partition(zone_pairs, is_active)
        run.record_event(f"partition of {zone_pairs}: {is_active}")
    run.finish_loads()
    ratio = run.get_mean_rate("store", 2, duration_s) / run.get_usual_rate("store")
    return [
        Measurement("publish_p99_ms", run.get_p99(0, duration_s), 800),
        Measurement("store_request_ratio", round(ratio, 2), 1.5),
        Measurement("recovery_s", run.get_recovery_s(duration_s, max_p99_ms=600), 2),
    ]


def drop_store_replies(run: Run) -> list[Measurement]:
    """No request to the store gets a reply for 2 s."""
    start_reference_load(run, 15)
    run.sleep_until(0)
    run.cluster.set_store_faults({"drop_reply": 1, "methods": ["GET", "PUT", "LIST", "DELETE"]})
    run.sleep_until(2)
    run.cluster.set_store_faults({})
    run.finish_loads()
    return [Measurement("slowest_publish_ms", max(run.select_latencies(-1, 15)), 3000)]


FAULT_CASES: dict[str, Case] = {
    "killed_leader": partial(fail_busiest_leader, signal_number=signal.SIGKILL, limit_ms=800),
    "paused_leader": partial(fail_busiest_leader, signal_number=signal.SIGSTOP, limit_ms=1100),
    "killed_leader_of_many_tables": partial(
        fail_busiest_leader,
        signal_number=signal.SIGKILL,
        limit_ms=1000,
        workload=SMALL_PARTS | {"tables_per_node": 500, "table_zipf_exponent": 0},
    ),
    "kill_after_throttling": kill_after_throttling,
    "listings_after_kill": list_after_kill,
    "rolling_restart": partial(
        restart_nodes, signal_number=signal.SIGTERM, period_s=30, limit_ms=400
    ),
    "rolling_restart_on_two_cores": restart_nodes_on_two_cores,
    "fast_rolling_restart": partial(
        restart_nodes, signal_number=signal.SIGTERM, period_s=5, limit_ms=800
    ),
    "killed_third": partial(
        restart_nodes, signal_number=signal.SIGKILL, period_s=0, limit_ms=1000, node_fraction=1 / 3
    ),
    "killed_fleet": partial(restart_nodes, signal_number=signal.SIGKILL, period_s=0, limit_ms=2500),
    "starved_leader": partial(starve_busiest_leader, run_s=0.004, stop_s=0.036),
    "stuttering_leader": partial(starve_busiest_leader, run_s=0.25, stop_s=0.25),
    "long_stuttering_leader": partial(starve_busiest_leader, run_s=0.5, stop_s=0.6),
    "slow_log_partition": slow_down_busiest_log,
    "saturated_store": saturate_store,
    "partial_partition": partial(partition_zones, zone_pairs=[(0, 1)], duration_s=12),
    "complete_partition": partial(partition_zones, zone_pairs=[(0, 1), (0, 2)], duration_s=15),
    "store_outage": drop_store_replies,
}
