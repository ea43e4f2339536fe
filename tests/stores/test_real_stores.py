"""The history check, fsck and the drain on real stores, behind a proxy that loses replies."""

import pytest
from fault_proxy import FAULTS, start_fault_proxy
from fault_run import run_scenario
from minio import start_minio
from seaweedfs import start_seaweedfs


@pytest.mark.parametrize("start_store", [start_minio, start_seaweedfs])
def test_promises_hold_when_replies_are_lost(tmp_path, start_store):
    with (
        start_store(tmp_path) as store,
        start_fault_proxy(store.endpoint, lost_reply_probability=0.1) as proxy,
    ):
        arguments = ["--nodes=4", "--duration=12", "--rate=30"]
        arguments += [f"--endpoint={proxy.endpoint}", f"--pool=s3://{store.bucket}/pool"]
        result = run_scenario("processes", tmp_path / "cluster", *arguments, env=store.env)
    assert set(proxy.fault_counts) == set(FAULTS)
    assert result["counters"]["attempt.committed_by_read_back"] > 0
    assert result["counters"]["log.seals_created"] > 0
