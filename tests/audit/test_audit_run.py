"""A short audit on this machine. How much of the coverage it reaches depends on the machine."""

from audit_local_run import record_locally
from audit_report import check_run


def test_clients_under_faults_observe_no_violation(tmp_path):
    record_locally(tmp_path, seed=1, duration_s=20, server_count=3)
    report = check_run(tmp_path)
    assert report.violations == []
    for interface in ("http", "library", "s3"):
        assert report.counts[f"{interface}.put.committed"]
    assert report.counts["shard.splits"] and report.counts["busy_table.listings"]
