#!/usr/bin/python3
"""Records clients of a local cluster under faults, and checks the record against the promises."""

import argparse
import collections
import copy
import dataclasses
import json
import random
import shutil
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "tests/e2e"), str(ROOT / "scripts")]

import harness  # noqa: E402
from audit_checker import Answer, Call, check_record  # noqa: E402
from audit_recorder import (  # noqa: E402
    CHUNK_BYTES,
    WRITE_FAULTS,
    FaultInjector,
    Recorder,
    list_keys,
)

CLIENT_COUNTS = {"http": 14, "s3": 7, "library": 3}
CLUSTER_OPTIONS = (
    *("--in-memory", "--latency", "express", "--emulator-threads", 2),
    *("--gc-interval", 1, "--gc-retention", 0),
    *("--pack-threshold", CHUNK_BYTES // 2, "--chunk-size", CHUNK_BYTES),
)


def run_load(recorder: Recorder, injector: FaultInjector, duration_s: float) -> None:
    stop, nodes = threading.Event(), recorder.cluster.nodes
    with ThreadPoolExecutor(sum(CLIENT_COUNTS.values()) + 3) as executor:
        futures = [executor.submit(injector.run_brownouts, stop)]
        futures += [executor.submit(injector.run_node_faults, nodes[i::2], stop) for i in (0, 1)]
        for interface, count in CLIENT_COUNTS.items():
            seeds = (f"{injector.seed} {interface} {index}" for index in range(count))
            futures += [executor.submit(recorder.run_client, interface, s, stop) for s in seeds]
        try:
            time.sleep(duration_s)
        finally:
            stop.set()
    for future in futures:
        future.result()


def read_after_restart(recorder: Recorder, injector: FaultInjector) -> None:
    """Kills every node, collects all garbage, and reads every name from new processes."""
    cluster = recorder.cluster
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        injector.restart_node(node)
    cluster.run_deed("gc", "run", "--rounds", 4)
    with ThreadPoolExecutor(16) as executor:
        groups = {call.group for call in recorder.calls}
        futures = [executor.submit(recorder.read_key, g, k) for g in groups for k in list_keys(g)]
    for future in futures:
        future.result()


def plant_violations(calls: list[Call]) -> dict[str, list[Call]]:
    """Returns copies of one group's real record, each falsified in one way."""
    read = next(c for c in reversed(calls) if c.kind == "read" and c.answers[-1].content)
    group = [call for call in calls if call.group == read.group]
    value, end_s = read.answers[-1], time.monotonic()
    writer = next(c for c in group if c.content == value.content)

    def append_call(answer: Answer, **fields: object) -> list[Call]:
        answers = [dataclasses.replace(answer, end_s=end_s + 1)]
        return [*group, dataclasses.replace(read, start_s=end_s, answers=answers, **fields)]

    misreported = copy.deepcopy(group)
    misreported[group.index(writer)].answers = [Answer("refused", "aborted", end_s=end_s)]
    second_owner = Answer("committed", version="planted")
    return {
        "lost part": append_call(Answer("ok")),
        "wrong bytes": append_call(dataclasses.replace(value, content="planted")),
        "second owner": append_call(second_owner, kind="put", source=None, target=read.source),
        "commit reported as refused": misreported,
    }


def summarize_run(calls: list[Call], injector: FaultInjector) -> dict[str, int]:
    counts: collections.Counter[str] = collections.Counter()
    for call in calls:
        answer = call.find_final_answer()
        counts[f"{call.interface}.{answer.result if answer else 'unanswered'}"] += 1
        if answer and call.operation_id and answer is not call.answers[0]:
            counts[f"unresolved_then.{answer.result}"] += 1
    statistics = injector.cluster.get_store_statistics()
    counts.update({f"store.{name}": statistics["faults"].get(name, 0) for name in WRITE_FAULTS})
    counts.update({f"node.{name}": count for name, count in injector.counts.items()})
    for kind in ("blobs", "logs"):
        prefix_statistics = statistics["prefixes"].get(f"pool/{kind}/", {})
        counts[f"deleted.{kind}"] = prefix_statistics.get("deleted_object_count", 0)
    return dict(sorted(counts.items()))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--duration", type=float, default=45, help="seconds of load")
    parser.add_argument("--nodes", type=int, default=5, choices=range(3, 65), metavar="3..64")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="deed-audit-"))
    print(f"seed {options.seed}; a failed run keeps its record in {directory}", flush=True)
    cluster = harness.Cluster(directory, options.nodes, *CLUSTER_OPTIONS)
    try:
        recorder = Recorder(cluster)
        injector = FaultInjector(recorder, options.seed)
        run_load(recorder, injector, options.duration)
        read_after_restart(recorder, injector)
        summary = summarize_run(recorder.calls, injector)
    finally:
        cluster.stop()
    lines = (json.dumps(dataclasses.asdict(call)) + "\n" for call in recorder.calls)
    (directory / "record.jsonl").write_text("".join(lines))
    print(json.dumps(summary))
    failures = check_record(recorder.calls)
    failures += [f"the run never reached {name}" for name, count in summary.items() if not count]
    if not failures:
        planted = plant_violations(recorder.calls)
        failures = [
            f"missed the planted {name}" for name in planted if not check_record(planted[name])
        ]
    print(*failures[:20], f"{len(recorder.calls)} calls, {len(failures)} failures", sep="\n")
    if not failures:
        shutil.rmtree(directory)
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
