"""Runs the scripts of bench/fleet with three hosts on loopback."""

import json
import os
import random
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BINARY_DIRECTORY

SCRIPT_DIRECTORY = Path(__file__).parents[2] / "bench" / "fleet"
HOST_COUNT = 3
TOTAL_NODES = 6


def find_first_port():
    """Returns the start of a free range below the ephemeral ports."""
    for _ in range(100):
        first_port = random.randrange(20_000, 30_000)
        try:
            for port in range(first_port, first_port + 2 * (HOST_COUNT + TOTAL_NODES)):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first_port
    raise RuntimeError("no free port range")


def run_fleet(tmp_path, *arguments):
    command = [
        sys.executable,
        SCRIPT_DIRECTORY / "run_host.py",
        "--bin-directory",
        BINARY_DIRECTORY,
    ]
    command += ["--hosts", ",".join(["127.0.0.1"] * HOST_COUNT), "--run-name", "test"]
    command += ["--first-port", str(find_first_port()), "--nodes", str(TOTAL_NODES)]
    command += ["--warmup", "1", "--duration", "6", "--event-start", "3", *arguments]
    command += ["--bench-arguments=--rate 120"]
    directories = [tmp_path / str(index) for index in range(HOST_COUNT)]
    hosts = [
        subprocess.Popen(
            [*command, "--host-index", str(index), "--output-directory", directory],
            env=os.environ | {"DEED_TOKEN": "fleet-test-token"},
        )
        for index, directory in enumerate(directories)
    ]
    assert [host.wait() for host in hosts] == [0] * HOST_COUNT
    merge_command = [sys.executable, SCRIPT_DIRECTORY / "merge_results.py", *directories]
    return json.loads(subprocess.check_output(merge_command))


@pytest.mark.parametrize("event", ["faults", "kill", "restart"])
def test_shares_add_up_to_one_checked_run(tmp_path, event):
    faults = ["--faults", SCRIPT_DIRECTORY / "brownout.json", "--fault-duration", "2"]
    report = run_fleet(tmp_path, "--event", event, *(faults if event == "faults" else []))
    assert 100 < report["offered_parts_per_second"] < 140
    assert report["violation_count"] == report["unresolved_count"] == report["error_count"] == 0
    assert report["verified_part_count"] == report["surviving_part_count"] > 0
    assert report["publish_p50_ms"] <= report["publish_p99_ms"] <= report["publish_max_ms"]
    assert report["store_requests"]["PUT"] > 0
    assert report["exited_processes"] == []
    assert len(report["timeline"]) == 7
    assert ("restart_s" in report) == (event == "restart")
    if event == "kill":
        assert report["failover"]["lost_table_count"] > 0
