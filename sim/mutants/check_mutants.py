"""Breaks one protocol rule at a time, and checks that the simulator or a unit test detects it."""

import argparse
import os
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from enum import Enum
from subprocess import CompletedProcess

from mutant_builder import MUTANT_BUILD_DIRECTORY, build_programs
from mutant_list import Mutant, MutantError, read_mutants
from mutant_switches import ID_VARIABLE, get_mutant_id

# A failed DEED_CHECK is reported only if no checker fires before this many seeds have crashed.
MAX_CRASH_COUNT = 30
UNIT_TEST_TIMEOUT_S = 600
FAILED_SEED = re.compile(r"^seed (\d+) failed: (.*)$", re.MULTILINE)


class Verdict(Enum):
    """The upper-case values fail the check."""

    CAUGHT = "caught"
    CRASHED = "crashed"
    CAUGHT_BY_UNIT_TEST = "unit test"
    REDUNDANT = "redundant"
    SURVIVED = "SURVIVED"
    NOT_REDUNDANT = "NOT REDUNDANT"
    ERROR = "ERROR"


@dataclass(frozen=True, order=True)
class Failure:
    seed: int
    cause: str

    @property
    def is_crash(self) -> bool:
        return self.cause.startswith("the process ")


def get_program_name(mutant: Mutant) -> str:
    return f"{mutant.unit_test.partition('.')[0]}_test" if mutant.unit_test else "deed-sim"


@dataclass(frozen=True)
class Runner:
    """Runs the program that must detect `mutant`."""

    mutant: Mutant
    job_count: int
    is_mutant_active: bool = True

    def run_program(self, *options: str, timeout_s: int | None = None) -> CompletedProcess[str]:
        mutant_id = get_mutant_id(self.mutant) if self.is_mutant_active else 0
        return subprocess.run(
            [MUTANT_BUILD_DIRECTORY / get_program_name(self.mutant), *options],
            env=os.environ | {ID_VARIABLE: str(mutant_id), "AWS_EC2_METADATA_DISABLED": "true"},
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout_s,
        )

    def find_first_failure(self, seeds: range) -> Failure | None:
        """Seeds start in order and all started seeds end, so `job_count` has no effect on it."""
        if not seeds:
            return None
        options = [f"--seeds={seeds[0]}..{seeds[-1]}", f"--jobs={self.job_count}"]
        run = self.run_program(*self.mutant.simulator_options.split(), *options, "--max-failures=1")
        failures = [Failure(int(seed), cause) for seed, cause in FAILED_SEED.findall(run.stdout)]
        if run.returncode != (1 if failures else 0):
            raise MutantError(f"deed-sim exited with code {run.returncode}: {run.stderr[-1500:]}")
        return min(failures, default=None)

    def find_catch(self, seed_count: int) -> Failure | None:
        """Returns the first failure that a checker reports, or else the first crash."""
        crashes: list[Failure] = []
        while len(crashes) < MAX_CRASH_COUNT:
            first_seed = crashes[-1].seed + 1 if crashes else 1
            failure = self.find_first_failure(range(first_seed, seed_count + 1))
            if failure is None:
                break
            if not failure.is_crash:
                return failure
            crashes.append(failure)
        return min(crashes, default=None)

    def is_unit_test_passing(self) -> bool:
        test_name = self.mutant.unit_test.partition(".")[2]
        run = self.run_program(f"--gtest_filter={test_name}", timeout_s=UNIT_TEST_TIMEOUT_S)
        if "[ RUN      ]" not in run.stdout:
            raise MutantError(f"there is no test {self.mutant.unit_test}")
        return run.returncode == 0


def check_with_simulator(runner: Runner, seed_count: int) -> tuple[Verdict, str]:
    mutant = runner.mutant
    failure = runner.find_catch(seed_count)
    if failure is None:
        verdict = Verdict.REDUNDANT if mutant.is_redundant else Verdict.SURVIVED
        return verdict, f"{mutant.simulator_options} seeds 1..{seed_count} pass".strip()
    seeds = range(failure.seed, failure.seed + 1)
    if other := replace(runner, is_mutant_active=False).find_first_failure(seeds):
        raise MutantError(f"seed {other.seed} also fails without the mutant: {other.cause}")
    verdict = Verdict.CRASHED if failure.is_crash else Verdict.CAUGHT
    detail = f"{mutant.simulator_options} seed {failure.seed}: {failure.cause[:150]}".strip()
    return Verdict.NOT_REDUNDANT if mutant.is_redundant else verdict, detail


def check_with_unit_test(runner: Runner) -> tuple[Verdict, str]:
    test_name = runner.mutant.unit_test
    if not replace(runner, is_mutant_active=False).is_unit_test_passing():
        raise MutantError(f"{test_name} also fails without the mutant")
    if runner.is_unit_test_passing():
        return Verdict.SURVIVED, f"{test_name} passes"
    return Verdict.CAUGHT_BY_UNIT_TEST, f"{test_name} fails"


def check_mutant(runner: Runner, options: argparse.Namespace) -> Verdict:
    mutant = runner.mutant
    try:
        if mutant.unit_test:
            verdict, detail = check_with_unit_test(runner)
        else:
            seed_count = options.redundant_seed_count if mutant.is_redundant else options.seed_count
            verdict, detail = check_with_simulator(runner, seed_count)
    except (MutantError, subprocess.TimeoutExpired) as error:
        verdict, detail = Verdict.ERROR, str(error)
    print(f"S{mutant.rule:<3} {mutant.name:42} {verdict.value}: {detail}\n", end="", flush=True)
    return verdict


def check_mutants(mutants: list[Mutant], options: argparse.Namespace) -> bool:
    print(f"building {len(mutants)} mutants in {MUTANT_BUILD_DIRECTORY}", flush=True)
    build_programs(mutants, sorted(set(map(get_program_name, mutants))), options.job_count)
    runners = [Runner(mutant, max(1, options.job_count // len(mutants))) for mutant in mutants]
    with ThreadPoolExecutor(options.job_count) as executor:
        verdicts = list(executor.map(lambda runner: check_mutant(runner, options), runners))
    counts = [f"{count} {verdict.value}" for verdict, count in Counter(verdicts).most_common()]
    print(f"{len(mutants)} mutants: {', '.join(counts)}")
    return not any(verdict.value.isupper() for verdict in verdicts)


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
