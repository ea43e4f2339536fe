"""The probe, and the history check with fsck and the drain, on Debian's Ceph RGW."""

import json

import pytest
from ceph_cluster import start_ceph
from fault_run import run_scenario
from harness import run_deed


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    with start_ceph(tmp_path_factory.mktemp("store")) as started:
        yield started


def test_probe_passes(store):
    result = run_deed("probe", "--json", "--pool", f"s3://{store.bucket}/probed", env=store.env)
    checks = json.loads(result.stdout)["passed"]
    assert "overwrite-if-version-matches admits one of several racing writers" in checks
    assert [check for check in checks if check.startswith("warning")] == []


def test_promises_hold_while_processes_fail(store, tmp_path):
    arguments = ["--nodes=4", "--duration=20", "--rate=30"]
    arguments += [f"--endpoint={store.endpoint}", f"--pool=s3://{store.bucket}/pool"]
    result = run_scenario("processes", tmp_path / "cluster", *arguments, env=store.env)
    assert result["counters"]["log.seals_created"] > 0
