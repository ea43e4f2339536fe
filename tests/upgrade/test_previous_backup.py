"""This release updates a backup that release 0.3.0 has made."""

import json
import subprocess

import pytest
from harness import (
    DEED,
    TIMEOUT_S,
    create_environment,
    create_files,
    run_deed,
    wait_until,
    write_directory,
)

REFUSED_EXIT_CODE = 3


def test_backup_with_import_markers_is_updated(start_node, format_3_deed, environment, tmp_path):
    backup_url = "s3://deed/backup"

    def list_backup_parts(namespace):
        result = run_deed("ls", namespace, "--pool", backup_url, "--json", env=environment)
        return [part["name"] for part in json.loads(result.stdout)["parts"]]

    node = start_node(DEED, "a")
    write_directory(tmp_path / "source" / "imported", {"data": b"data"})
    run_deed("import", "table", tmp_path / "source", env=environment)
    run_deed("backup", "--to", backup_url, env=environment, executable=format_3_deed)
    assert len(list_backup_parts("~deed-import")) == 1

    node.publish("table", "later", create_files()).expect(200)
    run_deed("backup", "--to", backup_url, env=environment)
    assert list_backup_parts("table") == ["imported", "later"]
    assert list_backup_parts("~deed-import") == []


@pytest.mark.parametrize("older_run", ["complete", "killed_after_switch", "killed_in_assembly"])
def test_older_run_makes_pending_switch_obsolete(
    start_node, store, format_3_deed, environment, tmp_path, older_run
):
    command = ("backup", "--to", "s3://deed/backup")

    def run_on_backup(*arguments, **options):
        return run_deed(*arguments, "--pool", command[-1], env=environment, **options).stdout

    def list_backup_parts(*arguments):
        return [
            part["name"] for part in json.loads(run_on_backup("ls", *arguments, "--json"))["parts"]
        ]

    def commit_on_backup(transaction, **options):
        path = tmp_path / "transaction.json"
        path.write_text(json.dumps(transaction))
        run_on_backup("transaction", path, "--server-id", "deed-backup-test", **options)

    node = start_node(DEED, "a")
    node.publish("b", "first", {}).expect(200)
    run_deed(*command, env=environment)
    # Their removals exceed one transaction, so the update assembles "b" in another namespace.
    clone = {"type": "clone", "namespace": "b", "name": "first"}
    commit_on_backup({"mutations": [clone | {"to_name": f"{index}"} for index in range(10_001)]})
    node.commit({"type": "drop", "namespace": "b"}).expect(200)
    node.publish("b", "second", {}).expect(200)
    node.publish("a", "blocked", {"f": bytes(2 << 20)}).expect(200)

    # A foreign part that follows the plan ends the update after it has stored its transactions.
    store.set_faults(read_error=1, key_prefix="upgraded/blobs/")
    with subprocess.Popen([DEED, *command], env=create_environment(environment)) as process:
        wait_until(lambda: list_backup_parts(".deed-backup", "--prefix", "staged/"))
        run_on_backup("publish", "b", "foreign", write_directory(tmp_path / "part", {}))
        store.set_faults()
        assert process.wait(TIMEOUT_S) == 1
    run_on_backup("rm", "b", "foreign")
    transaction = json.loads(run_on_backup("cat", ".deed-backup", "pending/1", "transaction.json"))

    node.publish("b", "third", {}).expect(200)
    if older_run == "complete":
        state = run_on_backup("ls", ".deed-backup")
        for options in ((), ("--prefix", "c")):
            result = run_deed(
                *command, *options, env=environment, executable=format_3_deed, exit_code=1
            )
            assert b"updates need deed 0.4 or later" in result.stderr
        assert run_on_backup("ls", ".deed-backup") == state
        # The guards remain for a claim that an operator has replaced with one of 0.3.0.
        claim = json.loads(run_on_backup("resolve", ".deed-backup", "claim", "--json"))
        attributes = {"source_pool_id": claim["attributes"]["source_pool_id"].split()[0]}
        claim_clone = {"type": "clone", "namespace": ".deed-backup", "name": "claim"}
        replacement = {"to_name": "claim", "overwrite": True, "attributes": attributes}
        commit_on_backup({"mutations": [claim_clone | replacement]})
        run_deed(*command, env=environment, executable=format_3_deed)
    elif older_run == "killed_after_switch":  # Each switch replaces the version record.
        record = {"type": "clone", "namespace": ".deed-backup", "name": "versions/b"}
        commit_on_backup({"mutations": [record | {"to_name": "versions/b", "overwrite": True}]})
    else:  # Each assembly starts with this drop.
        (snapshot,) = (entry for entry in transaction["mutations"] if entry["type"] == "snapshot")
        run_on_backup("drop", snapshot["namespace"], "--permanent")
    expected_names = list_backup_parts("b")
    commit_on_backup(transaction, exit_code=REFUSED_EXIT_CODE)
    assert list_backup_parts("b") == expected_names

    run_deed(*command, env=environment)
    assert list_backup_parts("b") == ["second", "third"]
    assert list_backup_parts(".deed-backup", "--prefix", "pending") == []
