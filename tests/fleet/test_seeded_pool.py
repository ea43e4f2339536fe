"""Runs the benchmarks of seeded pools at a small size."""

import json
import subprocess
import sys

from deed_processes import REPOSITORY_ROOT


def measure_pool(*arguments):
    """Returns the report of each step. The script itself checks every answer."""
    command = [sys.executable, REPOSITORY_ROOT / "bench/volume/measure_pool.py", "--duration=1"]
    lines = subprocess.check_output([*command, *arguments]).splitlines()
    return {report["step"]: report for report in map(json.loads, lines)}


def test_seeded_table_is_served_through_a_kill_a_listing_and_a_drop():
    steps = measure_pool("table", "20000", "20", "--steps", "wake", "kill", "list", "drop")
    assert steps["list"]["result"] > 20_000
    assert steps["drop"]["result"]["purged_part_count"] > 0


def test_seeded_pool_passes_fsck():
    report = measure_pool("pool", "600000", "--steps", "fsck")["fsck"]["output"]
    assert (report["namespace_count"], report["part_count"]) == (2, 60_000)
    assert report["object_count"] > 600_000
    assert report["problem_count"] == 0
