"""Checks the files of a run: the promises, the coverage of the run, and the checker itself."""

import collections
import copy
import dataclasses
import signal
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import audit_workload as workload
from audit_checker import check_record
from audit_deployment import RETENTION_S
from audit_faults import CLIENT_FAULTS, NODE_FAULTS, WRITE_FAULTS
from audit_record import Answer, Call, FileDigest, Json, get_target, read_calls, read_events

# A node exits with 1 if it cannot open the pool, and ends a slow shutdown with SIGALRM.
EXPECTED_EXIT_CODES = (0, 1, -signal.SIGKILL, -signal.SIGTERM, -signal.SIGALRM)
NATIVE_KINDS = (*workload.NATIVE_WEIGHTS, "drop_and_snapshot")
S3_KINDS = (*workload.S3_WEIGHTS, "upload_part", "complete_upload", "abort_upload")
REQUIRED_COUNTS = (
    *(
        f"{interface}.{kind}.committed"
        for interface in ("http", "library")
        for kind in NATIVE_KINDS
    ),
    *(f"s3.{kind}.committed" for kind in S3_KINDS),
    *(f"{name}.{kind}.ok" for name in ("http", "library", "s3") for kind in ("read", "list")),
    *("cli.put.committed", "cli.read.ok", "http.final_read.ok", "http.list_namespaces.ok"),
    *("large_part.committed", "cross_namespace_rename.committed", "replaced_version.expired"),
    *(f"unresolved_then.{action}.committed" for action in ("submit", "wait", "abort")),
    *("unresolved_then.abort.refused", "rejected_reuse"),
    *(f"fault.{kind}" for kind in (*NODE_FAULTS, *CLIENT_FAULTS, "brownout")),
    *(f"store.{name}" for name in WRITE_FAULTS),
    *("deleted.pool/blobs/", "deleted.pool/logs/"),
    *("shard.splits", "shard.joins", "shard.commits", "busy_table.commits", "busy_table.listings"),
)


@dataclasses.dataclass
class Report:
    call_count: int
    counts: dict[str, int]
    violations: list[str]
    coverage_gaps: list[str]


def count_calls(calls: list[Call]) -> collections.Counter[str]:
    counts: collections.Counter[str] = collections.Counter()
    for call in calls:
        answer = call.find_final_answer()
        result = answer.result if answer else "unanswered"
        counts[f"{call.interface}.{call.kind}.{result}"] += 1
        counts["rejected_reuse"] += any(a.reason == "operation_id_reused" for a in call.answers)
        if answer and call.answers[0].result == "unresolved" and call.operation_id:
            counts[f"unresolved_then.{answer.action}.{result}"] += 1
        if sum(file.size for file in call.content) >= workload.LARGE_FILE_BYTES:
            counts[f"large_part.{result}"] += 1
        first = call.mutations[0] if call.mutations else {}
        if call.kind == "rename" and first["namespace"] != first["to_namespace"]:
            counts[f"cross_namespace_rename.{result}"] += 1
        if call.version:
            counts[f"{'replaced' if result == 'expired' else 'pinned'}_version.{result}"] += 1
    return counts


def count_events(events: list[Json]) -> collections.Counter[str]:
    counts: collections.Counter[str] = collections.Counter()
    for event in events:
        if event["kind"] == "statistics":
            counts |= collections.Counter(event["counts"])  # Takes the maximum of each count.
        elif event["kind"] in (*NODE_FAULTS, *CLIENT_FAULTS, "brownout"):
            counts[f"fault.{event['kind']}"] += 1
    return counts


def check_events(events: list[Json]) -> list[str]:
    crashes = (e for e in events if e.get("exit_code", 0) not in EXPECTED_EXIT_CODES)
    violations = [f"node crashed: {event}" for event in crashes]
    violations += [f"command failed: {event}" for event in events if event["kind"] == "failure"]
    server_ids = next(event["server_ids"] for event in events if event["kind"] == "deployment")
    recorders = {"final", *(name for name in server_ids if name.startswith("embedded"))}
    missing = recorders - {event["source"] for event in events if event["kind"] == "finished"}
    return violations + [f"missing record: {name}" for name in sorted(missing)]


def plant_violations(calls: list[Call]) -> dict[str, list[Call]]:
    """Returns copies of one group's real record, each falsified in one way after its last call."""
    writers = {
        (target, version): call
        for call in calls
        if call.operation_id and (answer := call.find_final_answer())
        for target, version in zip(map(get_target, call.mutations), answer.versions, strict=False)
    }
    reads = (call for call in calls if call.kind == "final_read" and call.answers[-1].parts)
    read = next(r for r in reads if (r.key, r.answers[-1].parts[0].version) in writers)
    part = read.answers[-1].parts[0]
    group = [call for call in calls if call.group == read.group]
    end_s = max(answer.end_s for call in group for answer in call.answers) + 1

    def append_read(**fields: object) -> list[Call]:
        parts = [dataclasses.replace(part, **fields)] if fields else []
        answers = [Answer("ok", parts=parts, end_s=end_s + 1)]
        return [*group, dataclasses.replace(read, start_s=end_s, answers=answers)]

    writer_index = group.index(writers[read.key, part.version])
    misreported = copy.deepcopy(group)
    misreported[writer_index].answers = [Answer("refused", "aborted", action="abort", end_s=end_s)]
    put = {"type": "put", "namespace": read.key[0], "name": read.key[1]}
    answers = [Answer("committed", versions=["planted"], evidence="planted", end_s=end_s + 1)]
    second_owner = Call(read.group, "put", "http", end_s, "planted", [put], answers=answers)
    return {
        "lost part": append_read(),
        "wrong bytes": append_read(content=(FileDigest("data", 1, 1),)),
        "wrong owner": append_read(owner="planted"),
        "second owner": [*group, second_owner],
        "commit reported as refused": misreported,
    }


def check_run(directory: Path) -> Report:
    """Reads the records of all processes from `directory` and its subdirectories."""
    calls, events = read_calls(directory), read_events(directory)
    counts = count_calls(calls) + count_events(events)
    with ProcessPoolExecutor(4) as executor:
        violations = check_events(events) + check_record(calls, RETENTION_S, executor.map)
    if not violations:
        for name, record in plant_violations(calls).items():
            if not check_record(record, RETENTION_S):
                violations.append(f"the checker missed the planted {name}")
    gaps = [name for name in REQUIRED_COUNTS if not counts[name]]
    return Report(len(calls), dict(sorted(counts.items())), violations, gaps)
