"""This release completes an update of a backup that release 0.4.0 has begun."""

import json
import signal
import subprocess

from harness import DEED, TIMEOUT_S, create_environment, run_deed, wait_until, write_directory

BACKUP_URL = "s3://deed/backup"
BACKUP_COMMAND = ("backup", "--to", BACKUP_URL)


def test_pending_switches_are_committed(start_node, store, last_deed, environment, tmp_path):
    def run_on_backup(executable, *arguments):
        return run_deed(*arguments, "--pool", BACKUP_URL, env=environment, executable=executable)

    def list_backup_parts(*arguments):
        result = run_on_backup(DEED, "ls", *arguments, "--json")
        return [part["name"] for part in json.loads(result.stdout)["parts"]]

    node = start_node(last_deed, "a")
    node.publish("b", "first", {}).expect(200)
    run_deed(*BACKUP_COMMAND, env=environment, executable=last_deed)
    # Their removals exceed one transaction, so the update assembles "b" in another namespace.
    clone = {"type": "clone", "namespace": "b", "name": "first"}
    clones = [clone | {"to_name": f"{index}"} for index in range(10_001)]
    transaction_path = tmp_path / "transaction.json"
    transaction_path.write_text(json.dumps({"mutations": clones}))
    run_on_backup(last_deed, "transaction", transaction_path, "--server-id", "deed-backup-test")
    node.commit({"type": "drop", "namespace": "b"}).expect(200)
    node.publish("b", "second", {}).expect(200)
    node.publish("a", "blocked", {"f": bytes(2 << 20)}).expect(200)

    # A foreign part that follows the plan ends the update after it has stored its transactions.
    store.set_faults(read_error=1, key_prefix="upgraded/blobs/")
    command = [last_deed, *BACKUP_COMMAND]
    with subprocess.Popen(command, env=create_environment(environment)) as process:
        wait_until(lambda: list_backup_parts(".deed-backup", "--prefix", "staged/"))
        run_on_backup(last_deed, "publish", "b", "foreign", write_directory(tmp_path / "part", {}))
        store.set_faults()
        assert process.wait(TIMEOUT_S) == 1
    run_on_backup(last_deed, "rm", "b", "foreign")
    assert "pending/1" in list_backup_parts(".deed-backup", "--prefix", "pending")

    node.kill(signal.SIGTERM)
    start_node(DEED, "a").publish("b", "third", {}).expect(200)
    run_deed(*BACKUP_COMMAND, "--prefix", "a", env=environment)
    assert (list_backup_parts("a"), list_backup_parts("b")) == (["blocked"], ["second"])
    assert list_backup_parts(".deed-backup", "--prefix", "pending") == []
    run_deed(*BACKUP_COMMAND, env=environment)
    assert list_backup_parts("b") == ["second", "third"]
    run_on_backup(DEED, "fsck", "--verify-data")


def test_parts_get_the_sequences_of_the_source(start_node, last_deed, environment):
    def run_json(*arguments):
        return json.loads(run_deed(*arguments, "--json", env=environment).stdout)

    def list_sequences(*options):
        return [part["sequence"] for part in run_json("ls", "t", *options)["parts"]]

    node = start_node(last_deed, "a")
    for name in "cba":
        node.publish("t", name, {"f": name.encode()}).expect(200)
    run_deed(*BACKUP_COMMAND, env=environment, executable=last_deed)
    node.kill(signal.SIGTERM)
    start_node(DEED, "a")
    report = run_json(*BACKUP_COMMAND)
    assert report["reused_bytes"] == report["copied_bytes"] > 0
    assert list_sequences("--pool", BACKUP_URL) == list_sequences()
    assert run_json(*BACKUP_COMMAND)["copied_parts"] == 0
