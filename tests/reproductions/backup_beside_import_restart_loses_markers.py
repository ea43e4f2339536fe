#!/usr/bin/env python3
"""MIG6, S104: a repeated import brings back no merged part, also in a recovered backup.

Two parts are imported and merged. A backup run opens the view of that table, and then those of
further tables. Meanwhile the table is dropped, and `import --restart` forgets its import markers
and starts its uploads. The backup is recovered, and the import is repeated there with
`--if-removed skip`. With --control, the drop and the restart follow the backup run.
"""

import os
import threading

from _assumptions import StoreProxy
from _backup import IS_CONTROL, OperatorDeployment, check_setup, finish_command, run_main
from _backups_helpers import (
    BACKUP_COMMAND,
    create_source_directory,
    list_names,
    merge_parts,
    put_empty_parts,
    report_merged_sources,
)
from _deployment import wait_until

SOURCE_NAMES = ["p1", "p2"]
OTHER_TABLE_COUNT = 12


class UploadDelayProxy(StoreProxy):
    """Holds each request with a body above 1 MiB until `release_event` is set."""

    def __init__(self, endpoint):
        self.arrival_event, self.release_event = threading.Event(), threading.Event()
        super().__init__(endpoint)

    def handle_exchange(self, method, target, headers, body):
        if len(body) > 1 << 20:
            self.arrival_event.set()
            self.release_event.wait(60)
        return self.forward_request(method, target, headers, body)


def main():
    with OperatorDeployment("express") as deployment:
        node = deployment.start_node("server")
        source_directory = create_source_directory(deployment, "source", SOURCE_NAMES)
        for name in SOURCE_NAMES:
            (source_directory / name / "data").write_bytes(os.urandom(4 << 20))
        deployment.run_json("import", "events", source_directory)
        merge_parts(node, "events", "merged", *SOURCE_NAMES)
        other_node = deployment.start_node(
            "other", environment={"AWS_ACCESS_KEY_ID": "deed-access-key.other"}
        )
        for index in range(OTHER_TABLE_COUNT):
            put_empty_parts(other_node, f"other_{index}", ["p"])
        # The other tables take a few seconds, as thousands of them do at the default concurrency.
        deployment.set_faults([{"client": "other", "latency_multiplier": 60}])
        backup = deployment.start_command(*BACKUP_COMMAND, "--concurrency", "1")
        if IS_CONTROL:
            backup.wait(120)
        else:
            wait_until(
                lambda: (
                    backup.poll() is not None
                    or deployment.run_json("view", "ls", "events")["views"]
                ),
                "the view",
            )
        deployment.run_json("drop", "events")
        store_endpoint, proxy = deployment.endpoint, UploadDelayProxy(deployment.endpoint)
        deployment.endpoint = proxy.url
        for name in SOURCE_NAMES:  # Otherwise the import would reuse the stored blobs.
            (source_directory / name / "data").write_bytes(os.urandom(4 << 20))
        restart = deployment.start_command("import", "events", source_directory, "--restart")
        deployment.endpoint = store_endpoint
        check_setup(proxy.arrival_event.wait(60), "the import has uploaded nothing")
        deployment.set_faults({})
        result = finish_command(backup)
        check_setup(result.returncode == 0, f"the backup failed: {result.stderr}")
        proxy.release_event.set()
        check_setup(finish_command(restart).returncode == 0, "the restart failed")
        deployment.run_json("recover", prefix="backup")
        names = list_names(deployment, "events", prefix="backup")
        print(f"the recovered table has {names}")
        result = deployment.run_command(
            "import", "events", source_directory, "--if-removed", "skip", prefix="backup"
        )
        names = list_names(deployment, "events", prefix="backup")
        report_merged_sources(result, names, "merged", SOURCE_NAMES)


run_main(main)
