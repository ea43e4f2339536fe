#!/usr/bin/env python3
"""docs/migration.md: a running import fails if its table is deleted.

An import has bound one part, and a proxy delays the upload of the second. Meanwhile the table is
deleted, and created again with another schema. The import must not bind a part in that new table.
With --control, the table is only deleted.
"""

import os

from _backup import IS_CONTROL, OperatorDeployment, check_setup, finish_command, run_main
from _backups_helpers import UploadDelayProxy, create_source_directory, describe_result, list_names
from _deployment import report_findings, wait_until


def main():
    with OperatorDeployment() as deployment:
        deployment.start_node("server")
        create_table = ("set-properties", "t", "--attribute")
        deployment.run_json(*create_table, "schema=old")
        source_directory = create_source_directory(deployment, "source", ["p1", "p2"])
        (source_directory / "p2" / "data").write_bytes(os.urandom(8 << 20))
        store_endpoint, proxy = deployment.endpoint, UploadDelayProxy(deployment.endpoint)
        deployment.endpoint = proxy.url
        process = deployment.start_command("import", "t", source_directory)
        deployment.endpoint = store_endpoint
        check_setup(proxy.arrival_event.wait(60), "the import has uploaded nothing")
        wait_until(lambda: list_names(deployment, "t") == ["p1"], "the first part")
        deployment.run_json("delete-namespace", "t")
        if not IS_CONTROL:
            deployment.run_json(*create_table, "schema=new")
        proxy.release_event.set()
        result = finish_command(process)
        names = list_names(deployment, "t")
        description = f"the import got {describe_result(result)}, and the table has {names}"
        report_findings([description] * (result.returncode == 0 or bool(names)), description)


run_main(main)
