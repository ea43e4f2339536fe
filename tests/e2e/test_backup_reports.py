"""A backup and its recovery report only what they know."""

import subprocess

import pytest
from backups import Backup, pause_process
from harness import DEED, TIMEOUT_S, create_environment, send_request, wait_until
from migration import publish_parts, run_json


@pytest.fixture
def source(start_cluster):
    source = start_cluster(1, "--in-memory")
    publish_parts(source.nodes[0], "t", {"p": {}})
    return source


@pytest.fixture
def backup(start_cluster, source, tmp_path):
    backup = Backup(start_cluster(1, "--in-memory"), tmp_path / "node.log")
    run_json(source, *backup.command)
    return backup


def test_recovery_of_an_update_without_a_report_omits_the_previous_one(backup, tmp_path):
    """Version 0.4 has enabled its transactions with only this part."""
    (tmp_path / "empty").mkdir()
    backup.run_deed("publish", ".deed-backup", "pending-enabled", tmp_path / "empty")
    for options in (("--keep-backup",), ()):
        (text,) = run_json(backup, "recover", *options).values()
        assert text.startswith("unknown")


def test_delayed_run_accepts_the_removal_of_an_old_marker(source, backup):
    (marker,) = run_json(source, "ls", ".deed-backup")["parts"]
    key = f"pool/namespaces/{b'.deed-backup'.hex()}.ns"

    def count_failed_reads():
        statistics = send_request(source.endpoint, "GET", "/_emulator/stats", prefix="pool/").json
        return statistics["server_errors"]["GET"]

    source.set_faults(read_error=1, methods=["GET"], key_prefix=key)
    earlier_count = count_failed_reads()
    command = [DEED, *backup.command, "--dir", source.directory, "--timeout", str(TIMEOUT_S)]
    with subprocess.Popen(command, env=create_environment(), stderr=subprocess.PIPE) as process:
        wait_until(lambda: count_failed_reads() > earlier_count)  # The run has read the claim.
        with pause_process(process):
            source.set_faults()
            run_json(source, *backup.command)
            source.run_deed("rm", ".deed-backup", marker["name"])
        error_output = process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 0, error_output
