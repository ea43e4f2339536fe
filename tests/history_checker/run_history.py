#!/usr/bin/python3
"""Records what clients send and receive under load and faults, and checks it against the manual.

It needs root, for a network namespace and its packet filters. It exits with 1 on a violation.
"""

import asyncio
import collections
import contextlib
import json
import os
import pickle
import random
import re
import resource
import sys
import time
from pathlib import Path

sys.path.extend(
    str(Path(__file__).resolve().parents[2] / directory)
    for directory in ("clients/python", "scripts", "tests/faults", "tests/reproductions")
)

from cluster import Cluster
from fault_schedule import FaultSchedule
from network_cluster import enter_new_network_namespace, run_script
from record_checker import check_record
from recorder import Recorder, UnsettledError
from run_options import parse_options
from version_switch import switch_programs
from workload import run_workload, verify_final_state


async def collect_counters(recorder, counters_by_pid):
    while True:
        for index, process in enumerate(recorder.cluster.nodes):
            reply = await recorder.client.send_request(index, "GET", "/v1/status", timeout_s=0.2)
            if reply.status == 200:
                counters_by_pid[process.pid] = collections.Counter(reply.json["counters"])
        await asyncio.sleep(1)


async def run_client_process(cluster, script_name, *arguments):
    arguments = map(str, (cluster.options.nodes, cluster.options.duration, *arguments))
    environment = cluster.environment | {"PYTHONPATH": os.pathsep.join(sys.path)}
    process = await asyncio.create_subprocess_exec(
        sys.executable, Path(__file__).with_name(script_name), *arguments, env=environment
    )
    try:
        return await process.wait()
    except asyncio.CancelledError:
        process.kill()
        raise


async def run_row_workload(recorder):
    cluster, features = recorder.cluster, recorder.options.row_features
    arguments = cluster.directory, features, recorder.options.retention
    if await run_client_process(cluster, "row_workload.py", *arguments):
        recorder.report_violation("error", "row_workload.py failed")
        return
    result = json.loads((cluster.directory / "rows.json").read_text())
    recorder.violations += result["violations"]
    for error in result["errors"]:
        recorder.check_client_error(*error)
    recorder.counts.update(result["counts"])


def check_command_results(recorder, faults):
    for exit_code, output, errors in faults.repair_results:
        recorder.counts[f"repair beside traffic {exit_code}"] += 1
        if output.startswith("{") and json.loads(output).get("losses"):
            recorder.report_violation(
                "DMG7", "repair listed a loss in an intact pool", output, errors
            )
    for exit_code, output, errors in faults.fsck_results:
        recorder.counts[f"fsck beside traffic {exit_code}"] += 1
        if exit_code == 1 and output:
            recorder.report_violation("DMG3", "fsck reported a problem", output[-1500:], errors)


async def check_final_state(recorder):
    cluster = recorder.cluster
    recorder.settle_time = time.time() + 40
    fsck = asyncio.create_task(cluster.run_command("fsck", "--verify-data", timeout_s=300))
    with contextlib.suppress(UnsettledError):
        await verify_final_state(recorder)
    exit_code, output, errors = await fsck
    (cluster.directory / "fsck.txt").write_text(output + errors)
    if exit_code != 0:
        recorder.report_violation(
            "B4", f"fsck exited with {exit_code}", output[-1500:], errors[-500:]
        )
    for exit_event in cluster.unexpected_exits:
        recorder.report_violation("REC5", "node exited", exit_event)


async def record_history(cluster):
    """Returns the recorder, the injected faults and the sums of the nodes' counters."""
    options, counters_by_pid = cluster.options, {}
    recorder, faults = Recorder(options, cluster), FaultSchedule(cluster)
    monitors = [
        asyncio.create_task(cluster.supervise_nodes()),
        asyncio.create_task(collect_counters(recorder, counters_by_pid)),
    ]
    tasks = [run_workload(recorder), faults.run_faults(recorder.end_time)]
    for _ in range(options.resolver_processes):
        tasks.append(run_client_process(cluster, "resolve_load.py"))
    if options.row_features:
        tasks.append(run_row_workload(recorder))
    if options.older_bin_directory:
        tasks.append(switch_programs(cluster, options.duration * random.uniform(0.25, 0.45)))
    await asyncio.gather(*tasks)
    check_command_results(recorder, faults)
    await check_final_state(recorder)
    for monitor in monitors:
        monitor.cancel()
    return recorder, faults.events, sum(counters_by_pid.values(), collections.Counter())


def is_caused_by_erasure(violation):
    """An erasure ends views, undo periods and the retention period, but keeps current parts."""
    promise, text, *_ = violation
    pattern = "410|expired early|lacks an entry|undo copied"
    return promise not in ("B1", "B4") and re.search(pattern, text)


def write_report(recorder, fault_events, counters):
    """Checks the record, and returns all violations."""
    record, directory = recorder.get_record(), recorder.cluster.directory
    violations, counts = check_record(record)
    violations, counts = recorder.violations + violations, recorder.counts + counts
    if recorder.options.has_erasures:
        violations = [entry for entry in violations if not is_caused_by_erasure(entry)]
    if violations:
        (directory / "record.pickle").write_bytes(pickle.dumps(record))
    totals = {
        "operations": len(recorder.operations),
        "python operations": counts["python operations"],
        "gateway calls": counts["gateway calls"],
        "observations": len(recorder.observations),
        "faults": len(fault_events),
        "splits": counters["shard.splits"],
        "joins": counters["shard.joins"],
        "clients that ended early": record["ended_early"],
    }
    answered = [entry for entry in recorder.operations.values() if entry["end"] < float("inf")]
    answered.sort(key=lambda entry: entry["start"] - entry["end"])
    report = {
        "arguments": sys.argv[1:],
        "start": recorder.start_time,
        "violations": violations,
        "totals": totals,
        "is_plant_pending": recorder.is_plant_pending,
        "counts": counts,
        "faults": fault_events,
        "slowest_operations": [
            {field: entry.get(field) for field in ("id", "start", "end", "types", "tries")}
            for entry in answered[:5]
        ],
        "counters": counters,
        "errors": {text: [len(cases), cases[0]] for text, cases in recorder.errors.items()},
    }
    (directory / "report.json").write_text(json.dumps(report, indent=1))
    summary = collections.Counter(f"{promise} {text}" for promise, text, *_ in violations)
    totals_text = ", ".join(f"{count} {name}" for name, count in totals.items())
    print(f"{directory.name}: {totals_text}; violations: {dict(summary)}")
    return violations


def main():
    options = parse_options()
    enter_new_network_namespace()
    run_script(["ip", "-batch", "-"], ["link set lo up"])
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    random.seed(options.seed)
    options.output_directory.mkdir(parents=True)
    cluster = Cluster(options, options.output_directory.resolve())
    try:
        cluster.start_cluster()
        history = asyncio.run(record_history(cluster))
    finally:
        cluster.stop_cluster()
    return 1 if write_report(*history) else 0


if __name__ == "__main__":
    sys.exit(main())
