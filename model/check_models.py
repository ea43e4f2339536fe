"""Checks the Spin models of this directory.

A scenario must have no error after a complete search. Each MUTANT_* flag breaks one rule and each
REACH_* flag asserts that a state is unreachable, so both must end in an assertion violation.
"""

import argparse
import concurrent.futures
import dataclasses
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

MODEL_DIRECTORY = Path(__file__).resolve().parent
MEMORY_MIB_PER_CHECK = 4096
MAX_SEARCH_DEPTH = 100_000
TIMEOUT_S = 3600

# The preprocessor definitions of each exhaustive search. A flag runs in the scenario that its name
# selects, as MUTANT_LOG_... selects SCENARIO_LOG, and otherwise in the model's first scenario.
SCENARIOS: dict[str, list[list[str]]] = {
    "log.pml": [["SCENARIO_LOG"], ["SCENARIO_HANDOVER"], ["SCENARIO_RECEIPT"]],
    "collector.pml": [[], ["OBJECT_COUNT=2", "MAX_ROUND=3", "MAX_ADD_COUNT=2"]],
    "catalog_split.pml": [[]],
    "catalog_runs.pml": [[f"SCENARIO_{name}"] for name in ("LOOKUP", "READER", "VIEW", "ERASURE")],
    "collector_actors.pml": [[]],
    "index_correction.pml": [[]],
    "continued_records.pml": [[]],
    "receipts.pml": [[]],
    "unloading.pml": [[]],
    "shard_commit.pml": [[]],
    "combined_prepare.pml": [[]],
    "timestamps.pml": [[f"SCENARIO_{name}"] for name in ("LABEL", "STATE", "TTL")],
    "lock_queue.pml": [[]],
    "shard_cut.pml": [[]],
    "follower.pml": [[]],
    "min_revision.pml": [[]],
    "disk_cache.pml": [[]],
    "shard_map.pml": [[]],
    "tables.pml": [
        [f"SCENARIO_{name}"] for name in ("PROPERTIES", "SEQUENCE", "ORDER", "EXPIRY", "VIEW")
    ],
    "transfer.pml": [[f"SCENARIO_{name}"] for name in ("PARTS", "VERSIONS", "VIEW", "TRACE")],
    "id_claims.pml": [[]],
    "published_cut.pml": [[]],
    "abandoned_try.pml": [[]],
    "views.pml": [[]],
    "upgrade.pml": [[]],
    "discard.pml": [[]],
    "erasure.pml": [[]],
    "copy_offsets.pml": [[]],
    "copy_sources.pml": [[]],
    "backup.pml": [[]],
    "backup_workers.pml": [[]],
    "import.pml": [[]],
    "restore_progress.pml": [["SCENARIO_UNDO"], ["SCENARIO_STATES"]],
    "repeated_segments.pml": [[]],
    "restored_writer.pml": [["SCENARIO_ORDERED"], ["SCENARIO_TOMBSTONES"]],
    "commit_confirmation.pml": [
        [f"SCENARIO_{name}"]
        for names in (
            ("TOMBSTONES", "DATE", "CLOCK", "WITNESS", "REREAD"),  # With another run of the writer.
            ("REVOCATION", "DELAY", "FENCE"),  # With an unsafe store.
        )
        for name in names
    ],
    "lost_end.pml": [[]],
    "log_handover.pml": [[]],
    "name_ranges.pml": [[]],
    "unsafe_store.pml": [[]],
    "zonal_abandonment.pml": [[]],
    "zonal_fence.pml": [[]],
    "zonal_mirror_check.pml": [[]],
    "zonal_slot.pml": [[f"SCENARIO_{name}"] for name in ("FALLBACK", "RESTORE", "UNANIMOUS")],
}


@dataclasses.dataclass(frozen=True)
class Check:
    model_path: Path
    definitions: list[str]
    expects_violation: bool

    def __str__(self) -> str:
        return " ".join([self.model_path.name, *self.definitions])


def list_checks() -> list[Check]:
    """Returns the checks of every model, with the long exhaustive searches first."""
    checks = []
    for path in sorted(MODEL_DIRECTORY.rglob("*.pml")):
        scenarios = SCENARIOS[path.name]
        checks += [Check(path, scenario, False) for scenario in scenarios]
        for flag in sorted(set(re.findall(r"\b(?:MUTANT|REACH)_\w+", path.read_text()))):
            named_scenario = [f"SCENARIO_{flag.split('_')[1]}"]
            scenario = named_scenario if named_scenario in scenarios else scenarios[0]
            checks.append(Check(path, [*scenario, flag], True))
    return sorted(checks, key=lambda check: check.expects_violation)


def run_verifier(check: Check) -> str:
    """Returns the output of the verifier, or of the build step that failed."""
    definitions = [f"-D{definition}" for definition in check.definitions]
    verifier_options = ["-DSAFETY", "-DNOREDUCE", f"-DMEMLIM={MEMORY_MIB_PER_CHECK}"]
    commands = [
        ["spin", *definitions, "-a", check.model_path.name],
        ["gcc", "-O1" if check.expects_violation else "-O2", "-w", *verifier_options, "pan.c"],
        # -E allows a process to block forever, because the models have no fairness.
        ["./a.out", "-E", "-n", f"-m{MAX_SEARCH_DEPTH}", "-w25"],
    ]
    with tempfile.TemporaryDirectory(prefix="deed-model-") as directory:
        shutil.copy(check.model_path, directory)
        for command in commands:
            result = subprocess.run(
                command, cwd=directory, capture_output=True, text=True, timeout=TIMEOUT_S
            )
            if result.returncode != 0:
                break
    return result.stdout + result.stderr


def summarize_output(output: str, expects_violation: bool) -> str | None:
    """Returns the violated assertion or the state count, or None for an unexpected result."""
    if expects_violation:
        # Spin also reports an index out of bounds as a violated assertion.
        violation = re.search(r"assertion violated (?!- invalid)(.*) \(at depth", output)
        return f"violates {violation[1]}" if violation and "errors: 1\n" in output else None
    state_count = re.search(r"(\S+) states, stored", output)
    is_incomplete = re.search("Search not completed|too small|MEMLIM|out of memory", output)
    if state_count is None or is_incomplete or "errors: 0\n" not in output:
        return None
    return f"{state_count[1]} states, no error"


def run_check(check: Check) -> bool:
    start_time = time.monotonic()
    output = run_verifier(check)
    summary = summarize_output(output, check.expects_violation)
    duration_s = time.monotonic() - start_time
    verdict = "ok" if summary else "FAILED"
    print(f"{verdict} {duration_s:5.1f} s  {check}: {summary or output}\n", end="", flush=True)
    return summary is not None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="run the checks that contain this")
    parser.add_argument("--job-count", type=int, default=2, help="limit on parallel checks")
    parser.add_argument("--memory-mib", type=int, default=8192, help="limit on their total memory")
    arguments = parser.parse_args()
    checks = [check for check in list_checks() if arguments.pattern in str(check)]
    if not checks:
        parser.error(f"no check contains {arguments.pattern!r}")
    worker_count = max(1, min(arguments.job_count, arguments.memory_mib // MEMORY_MIB_PER_CHECK))
    with concurrent.futures.ThreadPoolExecutor(worker_count) as executor:
        results = list(executor.map(run_check, checks))
    print(f"models: {results.count(True)} passed, {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
