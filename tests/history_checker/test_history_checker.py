"""One short fault run of the history checker, and false replies that it must detect."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from planted_faults import PLANTED_FAULTS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")


def run_history(tmp_path, *arguments):
    script, directory = Path(__file__).with_name("run_history.py"), tmp_path / "run"
    exit_code = subprocess.run([sys.executable, script, directory, *arguments]).returncode
    report = json.loads((directory / "report.json").read_text())
    assert exit_code == (1 if report["violations"] else 0)
    return report


def test_the_promises_hold_while_nodes_the_network_and_the_store_fail(tmp_path):
    report = run_history(
        tmp_path,
        *("--seed=1", "--duration=25", "--nodes=4", "--owners=12", "--cold-owners=2"),
        *("--max-fault-s=3", "--fault-interval-s=2"),
        "--extra-options=--split-load 10 --join-delay 0.5",
    )
    assert report["violations"] == []
    for name in ("operations", "python operations", "gateway calls", "observations", "faults"):
        assert report["totals"][name] > 0, name


def test_the_promises_hold_beside_exchanges_of_tables_with_catalog_runs(tmp_path):
    report = run_history(
        tmp_path,
        *("--seed=2", "--duration=25", "--nodes=4", "--owners=12", "--cold-owners=2"),
        *("--max-fault-s=3", "--fault-interval-s=2", "--exchange-weight=4"),
        "--extra-options=--split-load 10 --join-delay 0.5 --catalog-limit 64KiB",
    )
    assert report["violations"] == []
    assert report["totals"]["operations"] > 0


@pytest.mark.parametrize("kind", PLANTED_FAULTS)
def test_a_false_reply_is_detected(tmp_path, kind):
    report = run_history(
        tmp_path,
        *(f"--plant={kind}", "--faults=", "--nodes=3", "--period=0", "--rare-factor=2"),
        *("--owners=10", "--cold-owners=0", "--tables=0", "--gateway-owners=0"),
        *("--row-features=", "--interrupted-clients=0", "--command-readers=0"),
        *("--id-racers=0", "--copy-groups=0"),
    )
    assert not report["is_plant_pending"]
    assert {promise for promise, *_ in report["violations"]} & PLANTED_FAULTS[kind]
