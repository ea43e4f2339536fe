"""The exit code of deed-load-sim follows the marks of the targets, and a run replays exactly."""

import subprocess

import pytest
from test_determinism import SIMULATOR


def run_scenario(directory, target, *arguments):
    scenario_file = directory / "scenarios.toml"
    options = "--nodes 3 --rate 30 --warmup 5 --duration 5 --fault kill"
    scenario_file.write_text(f'[small]\noptions = "{options}"\n{target}\n')
    command = [SIMULATOR.with_name("deed-load-sim"), "small", "--scenario-file", scenario_file]
    return subprocess.run([*command, *arguments], capture_output=True, text=True, check=False)


@pytest.mark.parametrize(
    ("target", "exit_code", "expected_text"),
    [
        ('"seals >= 1" = "met"', 0, "met        seals >= 1"),
        ('"seals >= 1" = "missed"', 0, "newly met"),
        ('"seals <= 0" = "missed"', 0, "known miss"),
        ('"seals <= 0" = "met"', 1, "MISSED"),
        ('"unknown <= 0" = "missed"', 1, "no metric is named unknown"),
        ('"seals < 1" = "met"', 2, "seals < 1"),
    ],
)
def test_exit_code_follows_the_mark(tmp_path, target, exit_code, expected_text):
    result = run_scenario(tmp_path, target, "--check")
    assert result.returncode == exit_code
    assert expected_text in result.stdout + result.stderr


def test_run_is_a_function_of_its_options(tmp_path):
    output = run_scenario(tmp_path, "", "--metrics", "--nodes", "4").stdout
    assert output.startswith("small: 4 nodes")
    assert run_scenario(tmp_path, "", "--metrics", "--nodes", "4").stdout == output
