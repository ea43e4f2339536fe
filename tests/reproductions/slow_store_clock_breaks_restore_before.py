#!/usr/bin/env python3
"""VIEW4 and VIEW7: `deed restore --before ID` of a split table gives the state before that
operation, or is `expired`.

Part A is removed by mistake. Afterwards the leader of another shard restarts while the store's
clock is 60 s behind, and removes part B. All clocks are right at the mistake and at the restore.
With --control, the store's clock stays right. Needs the Debian package libfaketime.
"""

import glob
import signal
import sys
import time
from pathlib import Path

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup, spread_namespace, wait_for_logged_cut

libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or fail_setup(
    "libfaketime is not installed"
)
with Deployment() as deployment:
    offset_path = Path(deployment.directory.name, "offset")

    def set_store_clock(offset_s):
        offset_path.with_suffix(".new").write_text(f"{offset_s:+}")
        offset_path.with_suffix(".new").replace(offset_path)

    set_store_clock(0)
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "none", "--threads", "1"],
        {
            "LD_PRELOAD": libraries[0],
            "FAKETIME_TIMESTAMP_FILE": str(offset_path),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        },
    )["endpoint"]
    nodes = [deployment.start_node(f"server{index}", "--split-load", "20") for index in range(3)]
    spread_namespace(nodes, "table")
    connection = Connection(nodes[0])
    names_by_shard = {}
    for name in (f"part{index}" for index in range(20)):
        version = connection.publish_part("table", name)["parts"][0]["version"]
        names_by_shard[f"table#{int(version.split('-')[1]) % 256}"] = name
    wait_for_logged_cut(nodes[0], "table")
    leaders = [
        (index, names_by_shard[shard])
        for index, node in enumerate(nodes)
        for shard in [shard for shard in Connection(node).list_led_shards() if "#" in shard][:1]
    ]
    if len(leaders) < 2:
        fail_setup(f"the shards need two leaders, and have {leaders}")
    (_, first_name), (restarted_index, second_name) = leaders[:2]
    expected_names = {part["name"] for part in connection.list_page("table")["parts"]}
    mistake = connection.commit_transaction(
        [{"type": "remove", "namespace": "table", "name": first_name}]
    )
    time.sleep(6)
    set_store_clock(0 if "--control" in sys.argv else -60)
    stopped = nodes.pop(restarted_index)["process"]
    stopped.kill()
    stopped.wait()
    node = deployment.start_node(f"server{restarted_index}", "--split-load", "20")
    connection = Connection(node)
    connection.get_json(f"/v1/namespaces/table/parts/{second_name}")  # Caches the shard map.
    for peer in nodes:  # Otherwise a peer may take over the shard instead of the restarted node.
        peer["process"].send_signal(signal.SIGSTOP)
    connection.commit_transaction([{"type": "remove", "namespace": "table", "name": second_name}])
    for peer in nodes:
        peer["process"].send_signal(signal.SIGCONT)
    set_store_clock(0)
    time.sleep(3)
    result = deployment.run_command(
        "restore", "table", "--before", mistake["operation_id"], "--to", "restored"
    )
    if result.returncode != 0:
        report_findings([], f"deed restore gave no state: {result.stderr.strip()}")
    names = {part["name"] for part in connection.list_page("restored")["parts"]}
report_findings(
    []
    if names == expected_names
    else [
        f"deed restore succeeded with a state that never existed: {first_name} was removed before "
        f"{second_name}, and the state before that lacks {sorted(expected_names - names)}"
    ],
    "the restored state is that before the operation",
)
