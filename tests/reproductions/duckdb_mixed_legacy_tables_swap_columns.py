#!/usr/bin/env python3
"""docs/duckdb.md, Drops and restores: two tables of 0.5.0 that an undo has mixed are read as one.

The dropped table has exchanged the names of its two columns, and the new one has not. The script
removes from both what the extension of 0.5.0 did not store. With --control, it removes nothing.
"""

import json

from _backup import commit_mutations, list_parts
from _backups_helpers import get_properties
from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error


def remove_fields_after_version_0_5(node):
    definition = json.loads(get_properties(node, "main.t")["attributes"]["duckdb_table"])
    del definition["created_column_count"]
    attributes = {"duckdb_table": json.dumps(definition)}
    mutations = [{"type": "set_properties", "attributes": attributes, "overwrite": True}]
    for part in list_parts(node, "main.t", include_attributes="true"):
        name, attributes = part["name"], part.get("attributes", {})
        if name.startswith("table/"):
            mutations.append({"type": "put", "name": name, "empty": True, "overwrite": True})
        else:
            del attributes["table_id"]
            clone = {"type": "clone", "name": name, "to_name": f"{name}_", "attributes": attributes}
            mutations += [clone, {"type": "remove", "name": name}]
    commit_mutations(node, *(mutation | {"namespace": "main.t"} for mutation in mutations))


with Deployment() as deployment:
    node = deployment.start_node("server")
    process = DuckdbProcess(deployment, "BACKGROUND_MERGES false")
    renames = "".join(f"; ALTER TABLE t RENAME {old} TO {new}" for old, new in ("ac", "ba", "cb"))
    for sql in (
        f"CREATE TABLE t AS SELECT 1 AS a, 2 AS b{renames}",
        "DROP TABLE t; CREATE TABLE t (a INT, b INT)",
    ):
        process.run_sql(sql)
        if not IS_CONTROL:
            remove_fields_after_version_0_5(node)
    (drop,) = json.loads(deployment.run_command("view", "ls", "main.t", "--json").stdout)["drops"]
    options = ("--before", drop["operation_id"], "--to", "main.t", "--keep-existing")
    result = deployment.run_command("restore", "main.t", *options)
    if result.returncode != 0:
        exit_with_setup_error(result.stderr)
    rows = process.try_sql("SELECT a, b FROM t")
summary = f"the dropped table had a = 2 and b = 1, and the query returns {rows}"
report_findings([summary] * (not isinstance(rows, str) and rows != [[2, 1]]), summary)
