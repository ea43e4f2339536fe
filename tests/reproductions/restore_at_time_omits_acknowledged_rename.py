#!/usr/bin/env python3
"""VIEW4: `deed restore --at TIME` must give the state at TIME, or up to 1 s earlier.

Two nodes with default settings and one clock. A part is renamed between two unsplit namespaces with
different leaders. Both nodes crash after the acknowledgement, before the target's leader has
applied the rename, and are restarted 6 s later. Both namespaces are restored to a time 3 s after
the acknowledgement. With --control, the nodes crash after the target's leader has applied the
rename.
"""

import datetime
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _collector import (
    commit_transaction,
    exit_with_setup_error,
    get_node_status,
    list_parts,
    put_part,
    set_store_faults,
)
from _deployment import STORE_CREDENTIALS, Deployment, report_findings


def start_nodes(deployment):
    return [
        deployment.start_node(
            f"server-{index}",
            environment={"AWS_ACCESS_KEY_ID": f"{STORE_CREDENTIALS[0]}.server-{index}"},
        )
        for index in range(2)
    ]


def main():
    with Deployment() as deployment, ThreadPoolExecutor(1) as executor:
        nodes = start_nodes(deployment)
        put_part(nodes[0], "a_staging", "moved", {"data": b"moved"})
        put_part(nodes[1], "b_events", "existing", {"data": b"existing"})
        if "b_events" not in get_node_status(nodes[1])["led_namespaces"]:
            exit_with_setup_error("server-1 does not lead b_events")
        time.sleep(2)

        # A short delay of the home's log separates the prepare phase of server-1 from the decision.
        set_store_faults(
            deployment, [{"client": "server-0", "methods": ["PUT"], "error_before_apply": 1}]
        )
        rename = executor.submit(
            commit_transaction,
            nodes[0],
            {
                "type": "rename",
                "namespace": "a_staging",
                "name": "moved",
                "to_namespace": "b_events",
                "to_name": "moved",
            },
        )
        time.sleep(0.3)
        if "--control" not in sys.argv:
            nodes[1]["process"].send_signal(signal.SIGSTOP)
        set_store_faults(deployment, [])
        rename.result()
        if "--control" in sys.argv:
            list_parts(nodes[1], "b_events")
        for node in nodes:
            node["process"].kill()
        time.sleep(3)
        restore_time = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
        time.sleep(3)
        nodes = start_nodes(deployment)
        commit_transaction(nodes[0], {"type": "require", "namespace": "b_events", "name": "moved"})

        restored = {}
        for namespace in ("a_staging", "b_events"):
            result = deployment.run_command(
                "restore", namespace, "--at", restore_time, "--to", f"restored_{namespace}"
            )
            if result.returncode != 0:
                report_findings([], f"deed restore gave no state: {result.stderr.strip()}")
            restored[namespace] = sorted(list_parts(nodes[0], f"restored_{namespace}"))
    report_findings(
        []
        if restored == {"a_staging": [], "b_events": ["existing", "moved"]}
        else [
            "part 'moved' was renamed to b_events, but the states 3 s after the acknowledgement "
            f"are {restored}"
        ],
        "the restored states contain the rename",
    )


if __name__ == "__main__":
    main()
