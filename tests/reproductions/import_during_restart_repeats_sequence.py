#!/usr/bin/env python3
"""SEQ1: an import during a restore with --restart of another table repeats a sequence.

The restore must copy a removed part, and a proxy holds its read. Meanwhile an export is imported
into the target: once before the first transaction of the restore, and once after it. With
--control, the import follows the restore.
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
from _backups_helpers import ReadDelayProxy, create_empty_put, put_empty_parts
from _deployment import report_findings


def find_repeated_sequences(earlier_part_count):
    with OperatorDeployment() as deployment:
        node, export = deployment.start_node("server"), deployment.get_path("export")
        put_empty_parts(node, "source", [f"a{index}" for index in range(earlier_part_count)])
        put_part(node, "source", "restored", {"data": os.urandom(8 << 20)})
        sequence = max(part["sequence"] for part in list_parts(node, "source"))
        commit_mutations(node, create_empty_put("other", "imported", sequence=sequence))
        deployment.run_json("export", "other", export)
        removal = {"type": "remove", "namespace": "source", "name": "restored"}
        options = ("--before", commit_mutations(node, removal)["operation_id"], "--to", "t")
        store_endpoint, proxy = deployment.endpoint, ReadDelayProxy(deployment.endpoint)
        deployment.endpoint = proxy.url
        process = deployment.start_command(
            "restore", "source", *options, "--keep-existing", "--restart"
        )
        deployment.endpoint = store_endpoint
        check_setup(proxy.arrival_event.wait(60), "the restore has read nothing")
        check_setup(bool(list_parts(node, "t")) == bool(earlier_part_count), "wrong batch is held")
        if not IS_CONTROL:
            deployment.run_json("import", "t", export, "--first-import")
        proxy.release_event.set()
        result = finish_command(process)
        check_setup(result.returncode == 0, result.stderr)
        if IS_CONTROL:
            deployment.run_json("import", "t", export, "--first-import")
        sequences = {part["name"]: part["sequence"] for part in list_parts(node, "t")}
    check_setup(len(sequences) == earlier_part_count + 2, "the target lacks a part")
    finding = f"after {earlier_part_count} parts, two parts have the sequence {sequence}"
    return [finding] * (len(set(sequences.values())) < len(sequences))


def main():
    findings = find_repeated_sequences(0) + find_repeated_sequences(1000)
    report_findings(findings, "no sequence is repeated")


run_main(main)
