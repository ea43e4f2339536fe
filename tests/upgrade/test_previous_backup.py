"""This release updates a backup that release 0.3.0 has made."""

import json

from harness import DEED, create_files, run_deed, write_directory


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
