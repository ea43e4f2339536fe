#!/usr/bin/env python3
"""SEQ3, docs/tables.md: only an unfinished copy of another table causes a sequence offset.

A restore with `restart` of `source` into `events` is killed after its first transaction. The
operator completes the table with an import of an export of the same state. With --control, the
restore has no `restart`.
"""

import os

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    finish_command,
    list_parts,
    put_part,
    run_main,
)
from _backups_helpers import ReadDelayProxy, put_empty_parts
from _deployment import report_findings


def list_sequences(node, namespace):
    return {part["name"]: part["sequence"] for part in list_parts(node, namespace)}


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        put_part(node, "source", "z_oldest", {"data": os.urandom(8 << 20)})
        put_empty_parts(node, "source", [f"a{index}" for index in range(1000)])
        expected = list_sequences(node, "source")
        deployment.run_json("export", "source", deployment.get_path("export"))
        outcome = commit_mutations(
            node, {"type": "remove", "namespace": "source", "name": "z_oldest"}
        )
        options = ["--before", outcome["operation_id"], "--to", "events", "--keep-existing"]
        store_endpoint, proxy = deployment.endpoint, ReadDelayProxy(deployment.endpoint)
        deployment.endpoint = proxy.url
        process = deployment.start_command(
            "restore", "source", *options, *["--restart"] * (not IS_CONTROL)
        )
        deployment.endpoint = store_endpoint
        check_setup(proxy.arrival_event.wait(60), "the restore has not read z_oldest")
        process.kill()
        proxy.release_event.set()
        finish_command(process)
        check_setup(len(list_parts(node, "events")) == 1000, "the first transaction is missing")
        deployment.run_json("import", "events", deployment.get_path("export"), "--first-import")
        actual = list_sequences(node, "events")
    changed = {
        name: (value, actual[name]) for name, value in expected.items() if actual[name] != value
    }
    finding = f"exit code 0, and only these sequences have changed: {changed}"
    report_findings([finding] * bool(changed), "all parts have the sequences of the source")


run_main(main)
