"""The repetition of an interrupted restore with --restart does not add its sequence offset.

`deed restore source --to target --keep-existing --restart` is killed after its first transaction,
and repeated as docs/views.md describes. With --control, it is not killed. With --repeat-restart,
the repetition has --restart too.
"""

import sys
import time

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, call_api, commit, list_parts, require

PART_COUNT = 5000


def insert_parts(node, namespace, names):
    for index in range(0, len(names), 500):
        puts = [
            {"type": "put", "namespace": namespace, "name": name, "empty": True}
            for name in names[index : index + 500]
        ]
        require(commit(node, puts)[0] == 200, "an insert failed")


with OperatorDeployment("--latency", "s3") as deployment:
    node = deployment.start_node("server")
    source_names = [f"all/source_{index:05}" for index in range(PART_COUNT)]
    insert_parts(node, "source", source_names)
    insert_parts(node, "target", [f"all/own_{index:05}" for index in range(PART_COUNT)])
    revision = call_api(node, "GET", "/v1/namespaces/source/parts?limit=1")[1]["revision"]
    arguments = ["restore", "source", "--revision", revision, "--to", "target", "--keep-existing"]
    command = deployment.start_command(*arguments, "--restart")
    first_page = "/v1/namespaces/target/parts?limit=1&prefix=all/source"
    while command.poll() is None:
        if not IS_CONTROL and call_api(node, "GET", first_page)[1].get("parts"):
            command.kill()
        time.sleep(0.01)
    if not IS_CONTROL:
        time.sleep(2)
        require(len(list_parts(node, "target")) < 2 * PART_COUNT, "the restore has finished")
        options = ["--restart"] * ("--repeat-restart" in sys.argv)
        exit_code, report = deployment.run_json(*arguments, *options)
        require(exit_code == 0, f"the repetition gave {report}")
    source, target = list_parts(node, "source"), list_parts(node, "target")
    require(len(target) == 2 * PART_COUNT, f"the target has {len(target)} parts")

repeated_count = len(target) - len({part["sequence"] for part in target.values()})
offsets = {target[name]["sequence"] - source[name]["sequence"] for name in source_names}
report_findings(
    [f"{repeated_count} sequences are in the target twice"] * (repeated_count > 0)
    + [f"the restore has added the offsets {sorted(offsets)}"] * (len(offsets) > 1),
    f"the sequences are unique, and the offset is {offsets}",
)
