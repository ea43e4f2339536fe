"""SEQ1: a part that is written just before the first transaction of a restore repeats a sequence.

The restore must copy a removed part, and a proxy holds its read. Meanwhile a writer inserts into
the empty target. With --control, it inserts after the restore.
"""

import os
from pathlib import Path

from _backups_helpers import ReadDelayProxy
from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, commit, list_parts, require

TIMEOUT_S = 60


def insert_part():
    put = {"type": "put", "namespace": "target", "name": "own", "empty": True}
    require(commit(node, [put])[0] == 200, "the insert failed")


with OperatorDeployment() as deployment:
    proxy = ReadDelayProxy(deployment.endpoint)
    proxy.release_event.set()
    deployment.endpoint = proxy.url
    node = deployment.start_node("server")
    input_directory = Path(deployment.directory.name, "part")
    input_directory.mkdir()
    (input_directory / "data").write_bytes(os.urandom(8 << 20))
    result = deployment.run_command("publish", "source", "restored", str(input_directory))
    require(result.returncode == 0, f"the publish gave {result.stderr}")
    status, outcome = commit(node, [{"type": "remove", "namespace": "source", "name": "restored"}])
    require(status == 200, f"the removal gave {outcome}")
    proxy.release_event.clear()
    proxy.arrival_event.clear()
    command = deployment.start_command(
        "restore", "source", "--before", outcome["operation_id"], "--to", "target"
    )
    require(proxy.arrival_event.wait(TIMEOUT_S), "the restore has read nothing")
    if not IS_CONTROL:
        insert_part()
    proxy.release_event.set()
    exit_code = command.wait(TIMEOUT_S)
    if IS_CONTROL:
        insert_part()
    sequences = {name: part["sequence"] for name, part in list_parts(node, "target").items()}

summary = f"the restore exited with {exit_code}, and the target has the sequences {sequences}"
report_findings([summary] * (len(set(sequences.values())) < len(sequences)), summary)
