"""Breaks one protocol rule at a time, and checks that deed-sim detects each change."""

import argparse
import os
import queue
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from mutant_list import REPOSITORY, Mutant, MutantError, apply_edits, read_mutants

# Decodes any bytes. Only the binary files, which no build reads, have line ends that it changes.
ENCODING = "latin-1"
# An edit may leave a variable unused or a statement unreachable, and the build has -Werror.
IGNORE_WARNINGS = '#pragma clang diagnostic ignored "-Weverything"\n#line 1\n'
MAX_TREE_COUNT = 8
# A failed DEED_CHECK counts only if no checker fires before this many seeds have crashed.
MAX_CRASH_COUNT = 30
FAILED_SEED = re.compile(r"^seed (\d+) failed: (.*)$", re.MULTILINE)


@dataclass(frozen=True, order=True)
class Failure:
    seed: int
    cause: str

    @property
    def is_crash(self) -> bool:
        return self.cause.startswith("the process ")


class ScratchTree:
    """A copy of the sources with its own build directory. It is reused between runs."""

    def __init__(self, root: Path, sources: dict[str, str]) -> None:
        self.root = root
        self.sources = sources

    def build_simulator(self, changed_files: dict[str, str], output: Path, job_count: int) -> None:
        self.write_sources(self.sources | changed_files)
        if not (self.root / "build/release/build.ninja").exists():
            self.run_build_step(["cmake", "--preset", "release"])
        self.run_build_step(["ninja", "-C", "build/release", f"-j{job_count}", "deed-sim"])
        self.run_build_step(["llvm-strip-19", "build/release/bin/deed-sim", "-o", str(output)])

    def write_sources(self, sources: dict[str, str]) -> None:
        """Writes only the files that differ, so that ninja rebuilds only what depends on them."""
        for path in self.root.rglob("*.cc"):  # The build compiles every such file that it finds.
            name = str(path.relative_to(self.root))
            if not name.startswith("build/") and name not in sources:
                path.unlink()
        for name, text in sources.items():
            path = self.root / name
            if not path.exists() or path.read_text(ENCODING) != text:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_text(text, ENCODING)

    def run_build_step(self, command: list[str]) -> None:
        # These settings let all trees share their ccache entries.
        environment = os.environ | {"CCACHE_BASEDIR": str(self.root), "CCACHE_NOHASHDIR": "1"}
        step = subprocess.run(
            command, cwd=self.root, env=environment, capture_output=True, text=True
        )
        if step.returncode != 0:
            raise MutantError(f"{command[0]} failed:\n{(step.stdout + step.stderr)[-1500:]}")


def read_sources() -> dict[str, str]:
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.check_output(command, cwd=REPOSITORY, text=True)
    paths = {name: REPOSITORY / name for name in names.split("\0")}
    return {name: path.read_text(ENCODING) for name, path in paths.items() if path.is_file()}


def build_simulators(mutants: list[Mutant], directory: Path, job_count: int) -> dict[str, str]:
    """Builds `directory`/NAME for "unpatched" and each mutant. Returns the errors by name."""
    sources = read_sources()
    trees: queue.Queue[ScratchTree] = queue.Queue()
    tree_count = min(job_count, MAX_TREE_COUNT, len(mutants))
    for index in range(tree_count):
        tree = ScratchTree(directory / f"tree-{index}", sources)
        if index == 0:
            tree.build_simulator({}, directory / "unpatched", job_count)
        trees.put(tree)
    errors: dict[str, str] = {}

    def build_mutant(mutant: Mutant) -> None:
        tree = trees.get()
        try:
            patched_files = apply_edits(mutant, sources)
            changed_files = {name: IGNORE_WARNINGS + text for name, text in patched_files.items()}
            tree.build_simulator(changed_files, directory / mutant.name, job_count // tree_count)
        except MutantError as error:
            errors[mutant.name] = str(error)
        finally:
            trees.put(tree)

    with ThreadPoolExecutor(tree_count) as executor:
        list(executor.map(build_mutant, mutants))
    return errors


def find_first_failure(program: Path, seeds: range, job_count: int) -> Failure | None:
    """Seeds start in order and all started seeds end, so `job_count` does not affect the result."""
    if not seeds:
        return None
    options = [f"--seeds={seeds[0]}..{seeds[-1]}", f"--jobs={job_count}", "--max-failures=1"]
    run = subprocess.run([program, *options], capture_output=True, text=True, errors="replace")
    failures = [Failure(int(seed), cause) for seed, cause in FAILED_SEED.findall(run.stdout)]
    if run.returncode != (1 if failures else 0):
        raise MutantError(f"{program} exited with code {run.returncode}: {run.stderr[-1500:]}")
    return min(failures, default=None)


def find_catch(program: Path, seed_count: int, job_count: int) -> Failure | None:
    """Returns the first failure that a checker reports, or else the first crash."""
    crashes: list[Failure] = []
    while len(crashes) < MAX_CRASH_COUNT:
        first_seed = crashes[-1].seed + 1 if crashes else 1
        failure = find_first_failure(program, range(first_seed, seed_count + 1), job_count)
        if failure is None:
            break
        if not failure.is_crash:
            return failure
        crashes.append(failure)
    return min(crashes, default=None)


def describe_result(mutant: Mutant, failure: Failure | None, seed_count: int) -> str:
    if failure is None:
        return f"{'redundant' if mutant.is_redundant else 'SURVIVED'}: {seed_count} seeds pass"
    verdict = (
        "NOT REDUNDANT" if mutant.is_redundant else "crashed" if failure.is_crash else "caught"
    )
    return f"{verdict}: seed {failure.seed}: {failure.cause[:150]}"


def check_mutants(mutants: list[Mutant], options: argparse.Namespace) -> bool:
    directory = REPOSITORY / "build/mutants"
    directory.mkdir(parents=True, exist_ok=True)
    print(f"building {len(mutants)} mutants in {directory}", flush=True)
    errors = build_simulators(mutants, directory, options.job_count)
    unexpected_names = list(errors)
    last_seed = 0
    for mutant in mutants:
        if mutant.name in errors:
            result = f"ERROR: {errors[mutant.name]}"
        else:
            seed_count = options.redundant_seed_count if mutant.is_redundant else options.seed_count
            failure = find_catch(directory / mutant.name, seed_count, options.job_count)
            last_seed = max(last_seed, failure.seed if failure else 0)
            if (failure is None) != mutant.is_redundant:
                unexpected_names.append(mutant.name)
            result = describe_result(mutant, failure, seed_count)
        print(f"S{mutant.rule:<2} {mutant.name:36} {result}", flush=True)

    baseline_seeds = range(1, last_seed + 1)
    if failure := find_first_failure(directory / "unpatched", baseline_seeds, options.job_count):
        raise MutantError(f"the unpatched tree fails seed {failure.seed}: {failure.cause}")
    print(f"the unpatched tree passes seeds 1..{last_seed}")
    print(f"{len(mutants)} mutants, {len(unexpected_names)} unexpected", *unexpected_names)
    return not unexpected_names


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutant names or rules such as S8 (default: all)")
    parser.add_argument("--job-count", type=int, default=os.cpu_count())
    parser.add_argument("--seed-count", type=int, default=100_000, help="the limit per mutant")
    parser.add_argument("--redundant-seed-count", type=int, default=2000)
    options = parser.parse_args()
    if min(options.job_count, options.seed_count, options.redundant_seed_count) < 1:
        parser.error("each count must be at least 1")
    return options


def select_mutants(names: list[str]) -> list[Mutant]:
    mutants = read_mutants()
    known_names = {name for mutant in mutants for name in (mutant.name, f"S{mutant.rule}")}
    if unknown_names := set(names) - known_names:
        raise MutantError(f"no mutant or rule is named {', '.join(sorted(unknown_names))}")
    return [
        mutant for mutant in mutants if not names or {mutant.name, f"S{mutant.rule}"} & {*names}
    ]


def main() -> int:
    options = parse_options()
    try:
        return 0 if check_mutants(select_mutants(options.names), options) else 1
    except MutantError as error:
        print(f"error: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
