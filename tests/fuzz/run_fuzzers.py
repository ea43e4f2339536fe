"""Runs the libFuzzer targets of build/asan/bin/deed-fuzz, each from its generated seeds."""

import argparse
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build/asan"
PROGRAM = BUILD_DIRECTORY / "bin/deed-fuzz"
CORPUS_DIRECTORY = BUILD_DIRECTORY / "corpus"
LIMITS = ("-max_len=4096", "-malloc_limit_mb=64", "-timeout=60")
DEFAULT_RUN_COUNT = 30_000
RUN_COUNTS_OF_SLOW_TARGETS = {"history": 5000, "index": 5000, "loader": 5000, "peer_request": 1000}


def run_target(name: str, duration_s: int | None) -> bool:
    run_count = RUN_COUNTS_OF_SLOW_TARGETS.get(name, DEFAULT_RUN_COUNT)
    bound = [f"-max_total_time={duration_s}"] if duration_s else ["-seed=1", f"-runs={run_count}"]
    command = [str(PROGRAM), f"--target={name}", str(CORPUS_DIRECTORY / name), *LIMITS, *bound]
    command += ["-reload=0", f"-artifact_prefix={BUILD_DIRECTORY}/{name}-"]
    run = subprocess.run(command, capture_output=True, text=True, errors="replace")
    summary = re.search(r"^#(\d+)\s+DONE\s+cov: (\d+)", run.stderr, re.MULTILINE)
    if run.returncode != 0 or summary is None:
        report = re.sub(r"(?m)^(#\d+\t|\tNEW_FUNC).*\n", "", run.stderr)
        print(f"{name} failed with exit code {run.returncode}:\n{report}", flush=True)
        return False
    print(f"{name:18} {int(summary[1]):>12,} executions {summary[2]:>6} edges", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="targets (default: all)")
    parser.add_argument("--job-count", type=int, default=os.cpu_count())
    parser.add_argument(
        "--duration-s",
        type=int,
        help="fuzz each target this long, with a random seed and the corpus of earlier runs "
        "(default: a fixed seed and number of runs, from a new corpus)",
    )
    options = parser.parse_args()
    if not options.duration_s:
        shutil.rmtree(CORPUS_DIRECTORY, ignore_errors=True)
    subprocess.run([PROGRAM, "--write-seeds", CORPUS_DIRECTORY], check=True)
    known_names = sorted(path.name for path in CORPUS_DIRECTORY.iterdir())
    if unknown_names := sorted(set(options.names) - set(known_names)):
        parser.error(f"unknown targets {unknown_names}; the targets are {known_names}")
    names = options.names or known_names
    with ThreadPoolExecutor(options.job_count) as executor:
        results = list(executor.map(run_target, names, [options.duration_s] * len(names)))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
