"""A seed replays exactly, in any process and with or without a trace."""

import os
import subprocess
from pathlib import Path

import pytest

DEFAULT_BIN_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release/bin"
SIMULATOR = Path(os.environ.get("DEED_BIN_DIR", DEFAULT_BIN_DIRECTORY)) / "deed-sim"


def run_simulator(*arguments):
    return subprocess.run([SIMULATOR, *arguments], capture_output=True, text=True, check=False)


@pytest.mark.parametrize("seed", range(1, 41))
def test_seed_replays_exactly(seed):
    arguments = ["--seed", str(seed), "--counters"]
    trace = run_simulator(*arguments, "--trace").stdout
    assert "store wrote pool" in trace
    assert run_simulator(*arguments, "--trace").stdout == trace
    summary = run_simulator(*arguments).stdout
    assert "digest" in summary
    assert trace.endswith(summary)


def test_result_does_not_depend_on_earlier_seeds_of_the_process():
    arguments = ["--seeds", "1..60", "--counters", "--jobs"]
    output = run_simulator(*arguments, "1").stdout
    assert "60 seeds passed" in output
    assert run_simulator(*arguments, "4").stdout == output


@pytest.mark.parametrize("seed_range", ["5..4", "a", "1..", "1..2..3"])
def test_malformed_range_is_named(seed_range):
    result = run_simulator("--seeds", seed_range)
    assert result.returncode != 0
    assert seed_range in result.stderr
