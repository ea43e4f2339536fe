"""A store with enough CPU time for 1.35 times the unique bytes of a load makes reads fail.

A first run without a limit measures the emulator's CPU time, and the share of the uploaded bytes
that are repeated segments. In a second run, SIGSTOP and SIGCONT limit the emulator to the CPU time
of the other bytes, plus the margin. So the result does not depend on the speed of the machine. With
--control, the second run has no limit either. Needs 2 cores and 3 GiB.
"""

import contextlib
import json
import signal
import threading
import time

from _deployment import report_findings
from _stress_helpers import IS_CONTROL, LatencyDeployment, fail_setup, start_bench, sum_counters

NODE_COUNT = 4
PARTS_PER_SECOND = 400
CAPACITY_FACTOR = 1.35
MAX_FAILED_READ_FRACTION = 0.05


def get_cpu_time_s(process):
    return time.clock_gettime((~process.pid << 3) | 2)  # See clock_getcpuclockid.


def limit_cpu_time(process, core_count, has_ended):
    balance_s, last_time, last_cpu_s = 0, time.monotonic(), get_cpu_time_s(process)
    while not has_ended.wait(0.002):
        now, cpu_s = time.monotonic(), get_cpu_time_s(process)
        balance_s = min(0.005, balance_s + (now - last_time) * core_count - (cpu_s - last_cpu_s))
        last_time, last_cpu_s = now, cpu_s
        process.send_signal(signal.SIGSTOP if balance_s < 0 else signal.SIGCONT)
    process.send_signal(signal.SIGCONT)


def run_load(duration_s, max_core_count=None):
    """Returns the report of `deed bench`, the nodes' counters, and the emulator's busy cores."""
    with LatencyDeployment() as deployment, contextlib.ExitStack() as cleanup:
        emulator = deployment.processes[-1]
        nodes = [
            deployment.start_node(f"server-{index}", "--gc-retention=5", "--gc-interval=5")
            for index in range(NODE_COUNT)
        ]
        if max_core_count:
            has_ended = threading.Event()
            limiter = threading.Thread(
                target=limit_cpu_time, args=(emulator, max_core_count, has_ended)
            )
            limiter.start()
            cleanup.callback(limiter.join)
            cleanup.callback(has_ended.set)
        start_cpu_s = get_cpu_time_s(emulator)
        arguments = [f"--rate={PARTS_PER_SECOND}", f"--duration={duration_s}"]
        bench = start_bench(
            deployment, nodes, {}, *arguments, "--verify-parts=100", "--settle-timeout=20"
        )
        time.sleep(duration_s)
        core_count = (get_cpu_time_s(emulator) - start_cpu_s) / duration_s
        counters = sum_counters(nodes)
        cleanup.close()
        return json.loads(bench.communicate()[0]), counters, core_count


def get_repeated_fraction(counters):
    return counters["log.repeated_bytes"] / counters["store.bytes_sent"]


report, counters, core_count = run_load(20)
if report["failed_read_count"] > 0:
    fail_setup(f"{report['failed_read_count']} reads failed without a limit")
max_core_count = CAPACITY_FACTOR * core_count * (1 - get_repeated_fraction(counters))
print(
    f"without a limit, the emulator used {core_count:.3f} cores, and "
    f"{get_repeated_fraction(counters):.0%} of the bytes were repeats; "
    f"the limit is {max_core_count:.3f} cores"
)
report, counters, _ = run_load(40, None if IS_CONTROL else max_core_count)
message = (
    f"{report['failed_read_count']} reads failed beside {report['resolve_count']} resolves; "
    f"{report['parts_per_second']:.0f} of {PARTS_PER_SECOND} parts a second committed; "
    f"{get_repeated_fraction(counters):.0%} of the uploaded bytes were repeated segments, and "
    f"{counters['node.failed_packs']} packs timed out"
)
has_failed = report["failed_read_count"] > MAX_FAILED_READ_FRACTION * report["resolve_count"]
report_findings([message] if has_failed else [], message)
