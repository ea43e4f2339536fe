"""Runs tests/faults/fault_runner.py from a test."""

import json
import subprocess
import sys

import pytest
from harness import BINARY_DIRECTORY, REPOSITORY_ROOT, create_environment

SKIPPED_EXIT_CODE = 77


def run_scenario(scenario, directory, *arguments, env=None):
    """Returns the result of a run without failures."""
    command = [sys.executable, REPOSITORY_ROOT / "tests/faults/fault_runner.py", scenario]
    command += [f"--dir={directory}", f"--bin-dir={BINARY_DIRECTORY}", *arguments]
    runner = subprocess.run(command, env=create_environment(env), capture_output=True, text=True)
    if runner.returncode == SKIPPED_EXIT_CODE:
        pytest.skip(runner.stderr.strip())
    if runner.returncode != 0:
        pytest.fail(runner.stdout + runner.stderr.rstrip())
    return json.loads(runner.stdout)
